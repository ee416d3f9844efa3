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

## The third division

`sqlite` had 52 files, and was the one exception to the limit of 30, because a single package kept native memory from all other code.
It now has 30 files and seven new subpackages. A rule of the architecture test keeps `sqlite.ffi` from outsiders in place of the compiler.
The connection and its callbacks call each other, so they stay together. The price is that all of `SqliteApi` and `Memory` is public, and a few methods of `Connection` and `Statement`.

- Widening declarations by the compiler's error messages failed, since a hidden overload is reported as a wrong argument. An index from javac's own name resolution, taken before the move, was exact.
- `object` had 31 files. Its `RequestShares` was first moved to `limits`, which made three cycles through `protocol`. It is in `object.port`.
- The tests of `sql`, `control` and `sim.fleet` went into subpackages. JUnit finds the same 2,980 test methods as before. `e2e/src` still has 77 files.
- Of the 88 planted bugs, one no longer compiled, because its file had lost an import. `PlantedBugTest` checks only that each edit still fits its text.

### Runner, and the cycle in `sql.connection`

`Runner` had 964 lines. It now has about 400, beside `PooledConnection`, `Transaction`, `StatementCheck` and `SchemaUpkeep`.
The second division had called the cycle of the file, the memo, the pool and the runner unbreakable. It hung on six edges:

| Edge | Now |
|---|---|
| The pool held runners | It holds its own `Entry`, which `PooledConnection` extends. That costs one cast. |
| `SchemaMemo` read the schema from its `Backing` | `DatabaseFile` reads it, and tells the memo. |
| `SchemaReader` used a pattern of `UnreportedReads` | Both use `JoinsByName`. |
| `AnswerWriter` held `PipelineTerms` | It holds an interface of five methods. |
| `Sandbox` held `Execution` | It holds an interface of eight methods. |
| `PatternRanges` held the `StatementCache` | It holds one function. |

A stream now touches four more objects, which might have cost cache misses. `SessionBenchmark` showed nothing above its noise.
The builds took turns on twelve cores of a machine whose other cores were busy. These are medians and ranges in microseconds, of three runs on one database, and of nine before and eight after on 10,000.

| Stream | Before | After |
|---|---|---|
| Read, one database | 2.54 (2.52 to 3.15) | 2.66 (2.51 to 2.99) |
| Update, one database | 9.04 (8.25 to 9.31) | 9.38 (8.00 to 9.79) |
| Read, 10,000 databases | 7.46 (5.69 to 8.02) | 7.49 (6.32 to 7.96) |
| Update, 10,000 databases | 14.03 (11.76 to 16.56) | 13.86 (12.12 to 16.19) |

The first three pairs alone made the last two rows look 10% slower.

### Names

| Was | Is |
|---|---|
| `Question`, `News`, `Summons` | `ReadIndexRequest`, `CopyUpdate`, `WitnessRequest` |
| `QuickQuestions`, `NewsDesk` | `QuickReadIndex`, `CopyUpdates` |
| `SessionView`, `ViewSession` | `ReadWriteSession`, `SnapshotSession` |
| `Stays`, `Stocktake` | `HourlyUsage`, `BucketListing` |
| `BatonMarks`, `DateMarks`, `DeliveryMarks` | `BatonFlags`, `DateAnchors`, `DeliveryWatermarks` |
| `JobMarks`, `PushMark`, `WriterMark`, `LevelMark`, `Mark` | `MigrationHistory`, `PushReceipt`, `WriterVersion`, `FolderLevel`, `SyncMark` |

The review proposed `ReadIndexReply` for `News`, but a leader also sends it unasked. Older entries of this journal keep the old names, and so do the sealed lists of formats.
A node's mark and a backup's mark keep that word, since options and stored objects have it.

### Raft's invariants

`raft.log` already checked that terms never fall and that no committed entry is deleted. The core now also checks who may stand or take office, that a leader appends only in its own term, and that no log is ahead of its term.
A follower does not check that a term has only one leader: disks that go back can give it two, and the shard must then halt, not crash its nodes.

### What was not done

**The upgrade of indexes still runs inside a tenant's request.** It was read through and not attempted, since it changes stored data and could not have been tested in the time left. `SchemaUpkeep` now gathers most of its hooks. It needs:

- a fourth reason for `DatabaseGate` to hold a database, and a request of the host's own that has no deadline;
- a way for a copy or a lone read to find that the upgrade is due, and to wait for it;
- a way to serve a database whose upgrade cannot commit, as on a full disk, which `StaleIndexes` gives today;
- a reader for the lists of stale indexes that released versions have stored in databases;
- a rule for upgrades that today let reads go on while a writer has the lock.

The third and fourth would keep part of the 900 lines that the review hoped to delete.

**The server did not shrink back to its 132,202 lines.** It had 147,412 after this work, which itself added 488: the split of `Runner` 274, longer comments 162, and wrapped names 73.
The index of references found ten methods that nothing called, with 54 lines, and about 15 that only tests call. A search for copied code found four runs of some ten lines that are alike to the letter.
Most of the growth is in `edge` (3,544 lines), `backup` (3,019) and `node` (1,381). Only removing features would undo it.
