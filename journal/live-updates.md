# Live updates

## The problem

A chat with 100 open tabs made 1,964 queries to see five messages, because polling was the only way. Listeners had to miss no commit, and a database with none had to pay next to nothing.

## Which tables did a commit change?

| Option | Verdict |
|---|---|
| SQLite's update hook, as sqld does | It misses `WITHOUT ROWID` tables, virtual tables and a `DELETE` with no `WHERE`. |
| The pre-update hook alone | It sees `WITHOUT ROWID`. But SQLite turns the truncating `DELETE` off only if the hook is set while it compiles, and our compiled statements are shared among databases. |
| Map the commit's pages to b-trees | It would catch everything, restores too. But it needs a walk of the whole file for each database that gets a listener, and gives no counts for `/beta/listen`. Not built. |
| The authorizer's list alone | It is free and complete, but too wide: deleting a parent with no children names the child table. |
| The authorizer's list, narrowed by the hook | Chosen. |

The list is computed once for a compiled statement, and travels in the transaction's tally, so savepoints undo it for free. It is kept even with no listener, so a transaction that began before the first listener came still names its tables.
With listeners, the hook counts rows by table. If those counts do not add up to SQLite's own total, something went past the hook, and the whole list is reported.
A first version of that rule compared plain totals. A `REPLACE`, which the hook sees and SQLite does not count, could then hide a trigger's truncation of one row. `CommitNoticesTest` has the case.

Changes of the schema are found by comparing `sqlite_schema` before and after, because the authorizer does not give a renamed table's new name.
We took that to be enough. An independent test then swapped in a rebuilt table, and dropped and added one column, each in one transaction: the definitions were equal, and no event came. So `ALTER TABLE` now names its table too.
A commit that says nothing about its tables, such as a restore, counts as "any table". So a new way to commit fails safe.

## From the leader to the edges

Putting the tables into each log entry would let a new leader go on with no `reset`. But every database would pay bytes on three disks for it. So the notices live in the leader's memory, and a gap means "query again".

The edge polls with a call that waits, and the leader does not push. The call names the last commit that the edge has, so there is no registration to lose, and the existing search for leaders and moved databases serves unchanged.
The price is that a commit made while an answer is on its way waits for the next call: up to one more round trip, for a far edge under steady writes.

An id is a version and a hash of the database's id, the shard's last override and the commit's time. A Raft stamp would be exact without any clock, but does not survive a move, and each move would have cost every embedded replica a whole download.

We first built a second stage that held notices back until read regions had the commit. Read regions then came to be told before the log, so it was deleted before it landed.

## A large audience

With 9,000 listeners of one database on one core, the last got its event after over 100 ms. We guessed that building each listener's JSON was the cost, and meant to share the bytes.
A profile on a busy machine showed 60% in the kernel's `send`, and about 12% in waking listeners and building their events. So that was not built, and 20 ms at p99 is missed from about 1,000 listeners of one database on one core.

The worse harm was to others: all those writes were queued at once, ahead of everybody's queries. `FanOut` now wakes 32 listeners in a turn of the loop.
On a quiet machine, 6e04e577 and 2689df6a took turns, with 9,000 listeners and 20 writes in each run. The first and third runs of the older commit also lost some time to the machine's host.

| In ms | All at once | 32 at a time |
|---|---|---|
| Another database's read, median | 16.6, 16.5, 27.4 | 4.3, 4.3, 5.3 |
| The same, slowest | 31, 37, 53 | 7.3, 6.7, 7.7 |
| The last listener's event, median | 116, 98, 238 | 119, 123, 111 |

So against the one undisturbed run, the audience pays about a fifth more. With no listeners, the code of this feature had 0.4% of the samples in a profile of the usual load, on a busy machine.

## What bounds an audience

A second profile, on a busy machine, again had 60% in `send`. Over half of that was the loopback's delivery to the receiver, and waking it. Netty's pipeline took 10%, and waking listeners and building events 9%.
So of the 13 µs of an event, about 8 are the kernel's. With one `send` for each listener, a core can then reach at most 2,500 in 20 ms, and 20,000 take at least 160 ms.

A small piece of a stream now goes straight to the socket, as a small response does. That can save about Netty's tenth. With 99a16a67 and 5b3eeca0 in turn, an event's median for 1,000 listeners was 12.5, 14.9 and 13.2 ms before, and 10.8, 11.6 and 13.0 after.
`io_uring` was not tried: it would save the entries into the kernel, but `tcp_sendmsg` itself has 55 of those 60 points. An audience that needs 20 ms has to be spread over edges.

A third profile, of 1,000 listeners on a busy machine, had 55% in `send`, 11% in the compilers, and 4% in building events. So sharing an event's bytes was again not built.
It also showed the edge being preempted within `send`. The timing had let the listeners' threads and the other nodes run on the edge's core, and now keeps them off it.

## Holding 20,000

The machine lets a process open only 20,000 files, and an edge gives listeners 60% of its files. A trial build with 97% held **19,000 listeners** of 900 databases on one core, and dropped none.
On a busy machine its live heap grew from 19 to 125 MB, or 5.6 KB each, and its idle CPU from 5 to 11% of the core. One database's events then had a median of 1.6 ms and a p99 of 14.
The first try stopped at 16,626, because all listeners were of one account, which may take six sevenths of the places.
