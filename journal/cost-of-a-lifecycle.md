# The cost of a lifecycle

**Problem.** A lifecycle is a create, a migration, a seed, a query, a delete and a query that gets 404. It cost three hosts 9 ms of CPU, or 0.88 of what it cost 702dbc66.
The goal was 0.7, and the aim 0.5. **This work did not reach either.** It removed about 6%.

Shares are from async-profiler on a busy shared machine, at 200 lifecycles a second, among 36,000 databases.

## What a lifecycle and a write do

The counts are for all three hosts, before these changes. A write's are those of the usual load, less its lifecycles, and so are rough.

| | A lifecycle | Share of its CPU | A write |
|---|---|---|---|
| Entries in the shard's log | 5: create, two commits, rows read, delete | 9%, to log and apply | 1 |
| Entries in the catalog | 2, on each of three replicas | 3%, with their trimming | 0 |
| Syncs | 5.7, or 18 if none were shared | 11% | About 1.5, or 3 |
| Raft's messages | 10, and 1.6 questions for reads | 17% for all messages, with TLS and waiting for sockets | About 3, or 4 |
| Other calls | 2 to the sequencer, 2 from it to the replicas, 1.9 to the shard, 0.5 for a 404's round, and 0.4 forwarded queries | | 0.2 |
| HTTP requests | 6 | 15%, with JSON, tokens and the audit list | 1 |
| Signatures | 1 made, and about 1 checked | 2%, within the row above | 0 |
| SQLite opens; schema loads | 1; 2 | 3%; 4% | 0; 0.08 |
| Compiling and running the SQL | | 14% | |
| Hand-overs to a worker | 2 | 2% | Almost none |
| Keys deleted in RocksDB | 17 of the shard's and 5 of the catalog's, on each replica | 5 to 9% for all of RocksDB | 0 |
| Context switches | 52 | | |
| The JVM's compilers, in a node's first minutes | | 8% | |

## The roofline

With warm caches, the SQL of a lifecycle takes about [0.3 ms](reusing-connections.md#what-a-request-costs). A sync costs 0.16 ms here, and a message about 0.06 ms from send to receipt.
Six steps in a row must each reach two disks. At this rate, sharing brings that to about 4 syncs and 15 messages, or 1.5 ms, and six HTTP exchanges add 0.3. So the floor is about 2 ms.
By the same count a write's floor is about 0.3 ms.

**Most of the gap is cold caches.** One `put` into a Caffeine cache took 44 µs, and signing a token 70 µs. A host runs each such piece of code once in 15 ms, and much else in between.
So the cost follows how much distinct code runs, and it falls with the rate: unpinned hosts that were given 500 a second spent 5.8 ms on each.

## What each change gained

Each figure is the µs of a lifecycle that were spent in that code, in one profile before and one after. The second node was younger and its machine busier, and unchanged Java took up to 40% longer in it.

| Change | Before | After |
|---|---|---|
| An empty database's connection serves the account's next one | 302 | 44 |
| A spare connection keeps a schema that has just been written to | 355 | 296 |
| Pages that come and go between two checkpoints never reach RocksDB: checkpoints and flushes | 221 | 153 |
| A missing database's failure takes no stack trace | 78 | 1 |
| Audit entries go to the ledger from memory | 97 | 24 |
| A create's token is not parsed by the edge that minted it, and tokens share one parser | 100 | 43 |
| Recent deletes are kept in a queue, and not in a cache with timers | 55 | 7 |
| No pattern for `BEGIN`, a bit set for the names of functions, and fewer reads of the thread's clock | 110 | 70 |
| Less work in routing a management call and checking its token | 79 | 54 |
| Small responses go straight to the socket | 245 | 250 |
| Shortcuts for empty bodies, and for the audit entry's fields | 236 | 247 |
| The catalog trims a delete with one look-up | 101 | 105 |

The last three show no gain of their own. Opens fell from 1 for each lifecycle to under 0.02, and schema loads from 2 to 1.1.
`FirstConnectionTest` holds the opens, and `OverlayTest` the keys.

Together, e56f43da and the same with these changes took turns on a machine that ran nothing else. Its host had other tenants, and that noise is larger than the gain.
The command was `bin/load usual 5000:20 5000:12 lifecycles:14 lifecycles:14 --databases 9000`. No answer was wrong.

| Each of three runs | Before | After |
|---|---|---|
| A lifecycle in the last step, ms | 11.5; 11.9; 9.2 | 10.3; 11.1; 8.2 |
| In the step before it | 12.1; 12.9; 13.1 | 11.3; 12.7; 9.7 |
| A query at the customer's rate, µs | 551; 528; 582 | 492; 543; 480 |
| Seconds that the machine's cores waited for the host's | 41; 57; 19 | 7; 105; 0 |

A second cluster ran beside each, except in the first run after. The nodes were under two minutes old.

## What failed, or was not built

| Idea | Outcome |
|---|---|
| Followers apply their entries together, every 40 ms | Built in 1b6bb74f, and reverted. It is in the runs above. Side by side, a lifecycle cost 11.13 and 8.19 ms with it, and 11.13 and 8.03 without. The likely cause is that applying misses on data, which a batch does not share. |
| Keeping short-lived databases out of RocksDB would be the large step | It is under 1%, and perhaps as much again in compactions, which were too rare to measure. Their pages had mostly stayed out already, and only the deletes of those keys went in. |
| An assertion in the store that a new key is new | The simulator's damage puts keys into tables that the log has yet to put, and that tripped it. The check is now in the simulated store, for undamaged disks. |
| Pool every first connection | One that had to be new was never taken again, so they piled up. Those are still closed. |
| Check tokens without the JWT library | Reasoned only. It would gain under 1%, for hand-written code that guards all data. |
| Let a create share the round of its first commit | Reasoned only. It would save a sixth of the syncs, but the leader would have to serve a database that its log does not have yet. |
| Rounds 4 ms apart | Not tried again. A first answer passes three rounds, and has little of its 50 ms to spare. |
| Let a shard's answer to the sequencer wait for another packet | Reasoned only: about 1%. |

## What is left

Nothing that remains is both large and needless. Messages and syncs are 28%, and shrink only with longer waits. About a fifth of the loop's and the workers' time is in the first compiler's code and the JVM's stubs.
SQLite's allocations, each of which calls into Java, are about 3%, and the overlay's searches 2%.
