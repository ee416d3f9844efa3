# Taking layers out of a query's path

**Problem.** At the customer's rate a query cost 421 µs, where 257 was the goal. Under `bin/compare` it cost about as much as in PostgreSQL. Earlier work had
[tuned a flat profile](confirming-reads.md), so the plan was to delete whole layers instead. **That gained far less than was hoped.** The layers that could go
were together under a tenth of the cost.

Unless it says otherwise, a figure here is from a busy, shared machine.

## Where a query's time goes

These are shares of the loop at 509e7acc, by the innermost frame that is not the JDK's. The loop is about three quarters of a host's CPU.

| % of the loop | Usual load, 5,000 a second | 10,000 a second | `bin/compare`, 256 clients, after the first two changes below |
|---|---|---|---|
| The kernel | 24 | 17.5 | 32 |
| SQLite, and the calls to and from it | 14.5 | 18 | 12 |
| The store, with RocksDB | 6.5 | 9 | 4 |
| Netty | 8.5 | under 6 | 3 |
| BoringSSL | 2 | 1 | |
| Protobuf's library | 3.5 | 3.5 | 2.5 |
| Objects and the page cache | 4 | 5.5 | 8 |
| JSON | 2 | 2 | 3.5 |
| HTTP | 2 | 2.5 | 2 |
| The sandbox and the statements' life | 2 | 2.5 | 2.5 |

The rest is some sixty packages, none over 4%. The usual suspects were mostly gone already: a small query meets no HTTP object, no timer of its own and no other thread, and the sandbox keeps
what it learns with the compiled statement.

**The roofline is the cache.** A pointer chase takes 4 ns within 256 KiB, 90 ns within 2 MiB and 160 ns within 8 MiB, so the shared cache gives nothing. Ten seconds of samples of one loop fell on 9,600
lines of compiled code, in 2,400 pages, which is most of the core's own 1 MiB before any data. The 1,000 hottest instructions had 43% of those samples. At 160 ns a line, the loop's 300 µs are at most
1,900 misses, and removing an object from the path saves one or two of them. The machine has no counters, so the misses were not counted.

## What was changed

Each of three hosts in one cluster ran its own build, under the usual load at 5,000 a second, and they changed cores every five seconds. The hosts' loads differ by about 1%.
A row gives the loop's µs a query in three windows of 30 s.

| Change | Before | After |
|---|---|---|
| Peers' frames pass the TLS engine in the loop's own buffers, and go straight to the kernel. A read is confirmed with no future, task or parser. | 348, 320, 330 | 337, 308, 317 |
| A witness is late only if the next read of the sockets has no answer either. An object's requests are a linked list, a log remembers its last term and members, a token's first query makes no search, and SQLite writes a journal's header once. | 327, 310, 311 | 330, 308, 306 |
| Sockets are read past Netty's pipeline. | 330, 308, 306 | 328, 302, 310 |

So the first gains 4%, and the others are within the noise on this load. By the profile, the transport is two thirds of the first row, and no part of the second was over 0.7%.

The transport's change replaces Netty's TLS handler with 130 lines of ours, for under the 5% that was meant to justify replacing a library. It was kept because a fleet on many machines spends more on its
messages than this load does. The engine, and so all cryptography, is still the library's, and `TlsRecordsTest` runs our code against the handler. Messages of 60 KB, 1 MiB and 8 MiB take as long as before, within the noise.

## Keeping a loop on its core

Under `bin/compare`, five nodes share four cores, and Linux moved a loop about once in every 50 queries with 32 clients. Each move costs it the core's cache. The loops of one running cluster were pinned
and freed in turn, five times each:

| Median µs a query, on the loop | Free | Pinned |
|---|---|---|
| 256 clients | 57 | 52 |
| 32 clients | 77 | 67 |

[Pinning had been set aside](cost-of-a-query.md#what-was-tried), since a node cannot know that a core is its own. It need not know. `HomeCore` holds a busy loop on the core that it is on, and lets go for
a tenth of a second whenever the loop has waited for that core for over a fifth of its running time. The price is that a thread is born with its starter's cores, which has to be undone. A host of one core gains nothing.

## On the benchmark machine

`bin/compare` with 10,000 databases of mixed schemas. The four systems ran at the same time, each on 4 cores with 4 more for its client, and changed cores from run to run.
The first row already has the first change of the table above. Each cell has the three runs.

| | 256 clients: CPU µs a query | p99 in ms | 32 clients: CPU µs a query | p99 in ms |
|---|---|---|---|---|
| eb2b8138 | 87, 79, 82 | 23, 16, 16 | 119, 113, 111 | 4.2, 3.9, 3.8 |
| 0cb7a622, with its loops free | 81, 74, 78 | 21, 16, 16 | 111, 104, 110 | 4.1, 3.8, 3.9 |
| **0cb7a622** | 75, 71, 80 | 19, 17, 18 | 98, 86, 91 | 3.6, 3.6, 3.6 |
| PostgreSQL | 88, 77, 80 | 61, 57, 58 | 87, 85, 83 | 5.3, 5.2, 5.2 |

So here the small changes gain 6% with 256 clients, and 1 to 7% with 32. Keeping the core gains 12 to 18% with 32 clients. With 256 it gained in two runs and lost in the third.
With 32 clients a query costs 1.01 to 1.12 of PostgreSQL's, for a goal of 1.1. **With 256 it costs 0.85 to 1.01, and the goal of 0.55 is missed.** The kernel's share of the loop, the sync threads and SQLite's steps
are about half of the nodes' CPU, which is nearly that goal before any of our Java runs.

## What did not help

These also ran side by side in one cluster. Each figure is the loop's µs a query in the last window.

| Idea | With it | Without | Verdict |
|---|---|---|---|
| The serial collector, for its smaller barriers | 346 | 346 | |
| Far more inlining than the JVM's own, with simpler loops and earlier profiling | 332 | 346 | The second compiler had worked for 43 s in place of 14, and still took a fifth of the core. Earlier profiling alone gains more, so the limits on inlining stay. |
| No unrolling or vectors, no continuations, and trust in final fields | 297 | 301 | |
| Prefetching twice as far ahead of allocation, and for writing | 297 | 301 | |
| Huge pages for native memory, by the allocators' environment variables | 317 | 317 | Only about a fifth of that memory got them. |

**Optimising sooner** does gain. With the AOT cache, a method waits for 50,000 calls before it is profiled, so the code of writes and lifecycles stays the first compiler's for up to 40 minutes.

| Calls before profiling; profiled calls | The loop's µs, 30 to 60 s after a start | After four minutes | The second compiler's seconds by then |
|---|---|---|---|
| 50,000; 5,000, as shipped | 317 | 272 | 13 |
| 4,000; 1,500 | 328 | 259 | 20 |
| 1,000; 500 | 330 | 255 | 26 |

It was not kept. A node should reach the same code either way, so the gain would last for its first hour at most, and its price falls on the minute after a restart of every node.

**Batching clients' queries** was the last large idea, since a query at the peak costs a third less. An edge held them so that they started 1 or 2 ms apart, while messages between nodes went at once. It was
switched in one warm cluster, four times 8 s each, and was a patch of ten lines that was not committed.

| Gap | The loop's µs a query | A read's median wait in ms |
|---|---|---|
| None | 345, 333, 330, 338 | 3.6, 2.3, 1.8, 2.7 |
| 1 ms | 333, 344, 334, 330 | 2.9, 3.2, 2.5, 3.0 |
| 2 ms | 315, 349, 316, 318 | 3.2, 4.3, 3.4, 3.0 |

The guess had been 12% for 1 ms. It was wrong, and it takes with it the other ways to share messages.

## Only reasoned about

| Idea | By the profile |
|---|---|
| One connection for each pair of nodes, so that a turn sends each peer one packet | 3% of the usual load, and 6% of `bin/compare` with 32 clients. It is worth more where packets cross a virtual network. It would undo the lanes, and the rules for one-way cuts. |
| Asking the witness before the SQL runs | A shorter wait, and 1% |
| Flat messages for Raft's appends | 2% |
| Writing JSON straight from SQLite's columns | 1%, and a second writer of every result |
| A global pool of pages for SQLite, so that they need no call into Java | 1%, and those pages would count against no limit |
| Questions as datagrams with a keyed hash, in place of TLS | 3%, for another port and our own cryptography |
