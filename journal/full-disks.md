# Full disks

**Problem.** An account with a limit of 5 MB repeated `UPDATE doc SET body = randomblob(500000)` on hosts with 1.5 GiB disks. In 25 s two
of three hosts had stopped. History was bounded only in time, and replicas hold the same bytes, so they die together.

**What to count as history.** Reasoned about.

| Option | Verdict |
|---|---|
| Every byte written since the floor | An import of 1 GB would count as 1 GB of history, and cutting it frees nothing. |
| Exactly what a cut would free | It needs the size of each record that a commit replaces, so followers would have to read. |
| The records that rewrite an existing page, and the pages cut off the file | Chosen. It is exact in the long run, and a replica counts it from the entry alone. Each revision carries the running sum, so a floor for a given size is found by bisection. |

**Whose history goes.** Cutting the database that is being written is cheapest, but it would empty an active database while an idle one of the
same account held everything. Cutting by one time for the whole account lets one hot database destroy the small histories beside it. So the largest are cut
to one level, first among accounts and then within each. That needs a pass over the shard's records, which runs only when a running total says
that a bound is passed. The totals' storage cannot give the bound, since a move leaves it behind on the old shard.

A transaction that is kept open pins history, and would have been a way round any bound. Its account's writes are refused at twice the bound.

**How a leader hears of a follower's disk.** A field in Raft's heartbeat would tie consensus to disks, and the placer's roll call needs the central region. A host
instead tells the hosts that share its shards, once a second and only while it is short. It also looks at its disk after every 8 MiB applied.

Pressure does not cut history to nothing. Compaction takes and returns hundreds of megabytes within a second, and another program may fill a disk for a moment.
Either would have destroyed every tenant's history.

**Measured** on a busy machine, with three hosts on disks of 1.5 GiB (tmpfs) and four writers. A bystander read and inserted about eight times a second.
No node stopped in any run, and no read failed.

| Load | The bystander's inserts refused, with every account treated alike | With the fastest writers refused first; two runs |
|---|---|---|
| The update above on four databases, 60 s | 125 of 500 | 0 of 450, and 2 of 464 |
| Inserts of 500 KB with no storage limit, 50 s | 387 of 468 | 0 of 467, and 0 of 447 |

The first version had only the stages that refuse everyone. It kept the nodes up, but one account still took the others' writes away, and compaction
took the free space to 0 for a moment. With the heavy writers slowed it never fell below 283 MiB. After the databases were deleted, refused writes resumed within 5 s,
and the space was back within 15 s.

**Another way to fill a disk** was the answer kept for an idempotency key: up to 64 KiB a write, for up to two days, and counted nowhere. Large ones are now bounded by the day.
Small receipts are not, since they are the promise itself; they grow with the rate of keyed writes.

**Free pages** were a third. An account with a limit of 5 MB inserted and deleted 40 MB in one transaction, in each of three databases, and had 24 KB of storage
and 12 KB of history. An export of such a file still held the random bytes. `secure_delete` would zero them, but makes a large delete a large transaction, and a tenant
can turn it off. So the leader reads the freelist's trunks that a commit wrote, and stores each new leaf as an empty image. What it held counts as history. That alone
would have cut the moment before a large `DROP` out of history within a second, so the bound also allows for the free pages of one database. The cost to a commit is not measured.

The pages at a branch's start were a fourth: they stayed, counted nowhere, after both sides had deleted those rows. They now go once no descendant reads them.

**Clocks.** Expiry went by the leader's wall clock. Asking the other members is not enough, since a local cluster has one clock, and following a jump slowly
is not enough, since a node can start with a wrong clock. Both are done.

**Lost databases.** Repair made a missing database again, empty, on the guess that its create had been missed. A shard cannot tell that from a loss, so it now marks it as lost.
