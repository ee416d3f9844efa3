# Several connections to one replica's file

## The problem

A libSQL connection keeps its generation and count of frames in memory, and shares the file's log with every other connection. The server sees only those two numbers, and a copy of the files sends the same ones.
[A tester showed](bugs/replica-shared-file.md) that a lagging connection took the file back in time, or was stuck. One client is enough for that, since `@libsql/client` before 0.18 opens a new connection after each transaction.

The server has two moves. It can send frames, which the client compares if its log has their numbers and appends otherwise. Or it can end the generation, which empties the log.

## Options

Only the last was built. The others were reasoned through against the client's source.

| Design | Why not |
|---|---|
| Refuse a connection that another has overtaken | Prisma's own second connection would be refused for good at some ends of generations, and so would a replica that was restored from the app's backup. |
| Never end a generation | The log grows without bound. |
| Keep all of a generation's steps | Every sync would rewrite a list of up to 500 steps, and the end of a generation would still rewind the file. |
| End the generation whenever another connection has synced | Each turn costs a checkpoint, which fails beside any reader. Copies would meet at the same small counts, and go wrong. |
| Repeat missed steps as one transaction, and gather all connections in the newest generation | Chosen. The [manual](../docs/internals/sync.md#a-log-for-each-libsql-replica) has the rules. It needs no new stored format. |

## What went wrong on the way

- **SQLite stores a page once in a transaction.** So repeated steps, and our padding, would leave the log shorter than its count, and the next comparison would fail. Such frames now name pages far past the file's end.
- **The client leaks a reader's lock** when it finds the file busy, until it next stores a frame. The first version told such a connection only to end its generation, which that lock forbids. With a `syncInterval`, 1,736 of 1,875 writes then threw. Now a generation that cannot end goes on, and a connection that cannot stay is nudged.
- **That let an old generation run on, and begin a forgotten number again.** A copy that was passing that number took the wrong content for its own. The model test found it in 2 of 12 seeds. A generation now begins only after the newest within 256. Two unrelated replicas whose random generations are that near become as copies of each other, which costs them whole downloads.

## Numbers

Each row is one run of 10 s on three cores, against a local cluster. Workers are processes of `@libsql/client` 0.18.0 on one file, which write 20 kB and read it back four times.

| Load | 0.6.0 | Now |
|---|---|---|
| Three workers, about 250 ms between writes | 88 of 136 writes threw, and two workers were stuck | 6 of 127 threw |
| Three workers, about 10 ms between writes | Two hung. The third had 335 errors in 368 writes, and 3 stale reads. | 381 of 795 threw, and 4 reads were stale. An earlier run had 217 of 748, and 2. |
| A busy worker and an idle one | 4 of 606 threw, and the idle one was stuck | 7 of 479 threw |
| One client of 0.17.4 with `syncInterval: 2`, and a transaction in 50 writes | 0 of 451 threw. A tester's longer run had 947 of 1,052. | 1 of 487 threw |

Now every worker's file was whole and current at the end. The errors that are left come from syncs that overlap, since the client does not wait for the file's lock. The stale reads probably do too: an answer that is stored late lands on a newer one.
