# Names, packages and modules

A review found the design sound and the code hard to enter. Its names were metaphors, some with three meanings. `control` was 43 flat
files, twelve classes of `host` were one cycle, and the load generator and the checker were compiled with the server.

## What was chosen

- **Names** are the field's own. Only identifiers changed: calls, metrics and stored fields keep theirs.
- **`control`** parted into four packages as it stood. With `catalog.feed` and `host.state`, that made about 190 declarations public.
  The architecture test holds the direction between them in place of the compiler.
- **Moves and copies** could not leave `host` while they held `Leadership` and `DataShard`, which hold them. `ShardLeader` lists the 18
  methods that they use. That is wide, but it is all in one place.
- **Modules** put the tools out of the server's reach. The first build of them failed: two server classes imported the checker's types
  and never used them, which a test of bytecode cannot see.

## What was left

- The simulated world and the fakes stay among the server's tests, most of which run on them. `testing` takes them as a test jar.
- `limits` has one token bucket and one fair share, but that has two sizes: half for places and threads, and two thirds for bytes. One size
  would change who is refused.
- `session` is one cycle of 33 classes, and `ShardState` and `MoveState` hold each other.
- "Try the next node" stays in five places. They share about six lines, and differ in what matters: the sequencer's caller must not resend
  what may have applied, routing's must, a relay's remembers its detour, a gateway's shuns a way, and a shard's follows redirects
  and allocates nothing. One caller would take a policy as long as each of them.
- Queries are matched before the table of management calls, by a cache of whole URLs, so there are two routers and not one.

The cycles of `host` and `object` hung on few edges: one method of `ShardPort` that named the object, and helpers that took `DataShard`
and `Leadership` where `ShardLeader` would do. The architecture test now keeps both free of them.

## The second division

Two releases later, `session` had 76 flat files, `consensus` 47 and `backup` 37, and 61 class names had two or more meanings across the program.
They became `sql` in seven layers, `raft` in five and `backup` in four. `host`, `edge` and `edge.api` were divided too. The architecture test holds each order, and that no name repeats.

- A script did the move, and the compiler's own name resolution said which declarations had to become public: about 1,000, tests included. That is the price. For Raft's roles, the architecture test keeps other packages out.
- `consensus`, `host` and `edge` parted with no change at all. `session` and `backup` needed four shared types in files of their own.
- The review proposed `sql.file` below `sql.connection`. That failed: a database's `SchemaMemo` holds its bucket of pooled connections, so the file, the memo, the pool and the runner are one cycle. It is `sql.connection`.

## The tests' lanes

The full run took 38 minutes, with its stages in turn. They now run in four lanes, each on cores of its own, with no assertion, seed or time-out changed.
The lanes are pinned because nodes that another test starves take each other for dead. The lint has an output folder of its own, since it deletes classes that other stages are running.

## A request's states

`Request` had five states and ten loose booleans. It now has seven sealed states, and one method that checks each move.
A state holds what only it needs, such as the version that a worker has pinned. Three of the booleans were four modes, and two were three states of the client.
Writing the moves down showed two states that had hidden under other names: a request that waits for its edge to look for its client, and one that has been dropped but not yet answered.

`DatabaseObject` went from 742 lines to 353. Hand-overs and repeats each get a view of it, which is made on demand, so an awake database pays nothing for them.
