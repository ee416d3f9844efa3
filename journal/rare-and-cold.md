# What is rare is cold

**Problem.** The usual load's peak was 1.84 times that of 702dbc66, for a goal of 2. At the customer's rate a query cost 0.75 as much, for a goal of 0.5.
Two attempts had found a [flat profile](thinner-path.md). So we profiled every thread again, and divided each part by how often it happens.

One part stood out. Only 2% of queries had to load their schema again, but that took 5% of the CPU: several hundred µs each, where a [tight loop](cheap-misses.md#a-missing-connection) takes 45.
The likely reason is that SQLite's parser and planner have left the core's cache by the next miss. **The wrong guess** had been that misses were cheap enough to stop counting them.

## What was kept

- **Connections get the memory that pages cannot fill** (e4b8ed69). A host's pool was at its ceiling of 320 MiB, while its cache of pages had filled 250 MiB of 832.
- **jemalloc trims a thread's cache after 16 MiB, and uses huge pages** (8de42c49). Its default is 64 KiB, and a read allocates and frees about five pages, so its slow path ran all the time.
  Huge pages had been [taken back](allocator.md#huge-pages) because each arena holds whole ones. There are now at most eight arenas.

| How to give connections more | Verdict |
|---|---|
| A larger fixed share | Reasoned about. The full load needs all of its pages. |
| The slabs that pages have not reached yet | Reasoned about. Deleted databases' pages fill every slab in time, so the gain would last only as long as a benchmark. |
| Move memory to the side that misses more | Reasoned about. New databases and wakes miss at any size, and the wide load misses on both sides. |
| A larger part of the [statements' loan](borrowed-memory.md) | Reasoned about. Connections cannot close before a draw returns, and the budget's slack covers only the present part. |
| **A part of the page cache's own share, by the size of the awake databases** | Chosen. Pages still repay the loan at once. |

## Each change's own gain

On a busy machine, each of three hosts ran its own variant at 9,000 queries a second, and they changed cores every four seconds.
A cell has the loop's µs a query outside the kernel, in three windows from 100 to 170 s after a restart. Only figures in one row were taken together.

| Change | Without | With |
|---|---|---|
| A pool twice as large, by a budget of 8 GiB | 176, 169, 175 | 168, 159, 160 |
| jemalloc's options | 176, 169, 175 | 164, 163, 166 |
| Huge pages, with the rare trim on both sides | 171, 169, 178 | 165, 169, 173 |
| Both commits | 173, 169, 177 | 161, 160, 161, and on another host 169, 161, 159 |
| Both commits, in a later run | 177, 172, 171 | 161, 163, 171 |
| More inlining, guesses at the commonest receiver, and no AVX-512; not kept | 165, 169, 173 | 170, 171, 170 |

With both commits, a host loaded 14,400 schemas in place of 29,900. Loading and compiling on the loop fell from 5.3% of its CPU to 1.6%, and allocating from 1.55% to 1.1%.
The larger pool then filled with the connections of deleted databases, which 24fdc830 ended.

**The benchmark machine showed much less.** Three clusters ran `bin/load usual 5000:5 11000:45 11000:20 5000:15` side by side, on five cores each, beside two runs of `bin/compare`.
The machine's cores waited 642, 310 and 89 s for their host in the three runs. The first was stopped before its last step and its check of the answers, and the others had no wrong answer.

| In runs 1, 2 and 3 | c9bb743f | The larger pool | With jemalloc's options too |
|---|---|---|---|
| First 45 s at 11,000 a second, overloaded: the loop's µs | 203, 204, 177 | 198, 195, 174 | 191, 190, 177 |
| The next 20 s: CPU µs a query | 271, 272, 254 | 269, 270, 252 | 267, 269, 250 |
| A read's p99 there, in ms | 708, 3,019, 26 | 943, 708, 22 | 337, 234, 17 |
| At 5,000 a second, in runs 2 and 3: CPU µs a query | 535, 362 | 531, 355 | 535, 370 |

So near the peak the waits are shorter, and **at the customer's rate no gain showed.** We see two reasons, and did not test either. Those nodes had served for about a minute, so many misses were
a database's first. And at a fixed rate, a quicker loop sleeps more often and batches less, which gives part of the gain back to the kernel.

## No regression with 32 clients

`bin/compare` had given 1.07 of PostgreSQL's CPU at 0cb7a622, and [1.28 later](fewer-packets.md#a-sync-thread-that-waits-for-the-loop). In the runs above both builds ran at once, and PostgreSQL after one of them.
A cell has the CPU µs a query, in windows of 5 s.

| Run | Clients | 0cb7a622 | c9bb743f with both changes | PostgreSQL |
|---|---|---|---|---|
| 1 | 32 | 195, 186, 181 | 199, 180, 172 | 180 |
| 2 | 32 | 140, 144, 135 | 133, 135, 134 | 109 |
| 3 | 32 | 88, 96, 91 | 103, 95, 90 | 85 |
| 1 | 256 | 88, 88 | 91, 89 | 135 |
| 2 | 256 | 81, 80 | 82, 79 | 110 |
| 3 | 256 | 61, 61 | 65, 65 | 79 |

With 32 clients the builds cost the same, and each ranges from about 1.0 to 1.3 of PostgreSQL. So **the goal of 1.1 was never safely met.** With 256, the later build was 7% dearer in one run of three.

## The profile beside the roofline

These are shares of the hosts' CPU on a busy machine. The usual load ran at 4f38c946, in its third and fourth minutes, and `bin/compare` at 55925714.

| % | Usual, 5,000 a second | 13,000 a second | 256 clients | 32 clients |
|---|---|---|---|---|
| The kernel, answering clients | 7 | 7 | 15 | 14 |
| The kernel otherwise: peers, reading, polling and sleeping | 16 | 8 | 13 | 21 |
| Syncs, with their hand-over | 9 | 4 | 10 | 14 |
| Raft, and messages with their TLS | 11 | 7 | 7 | 8 |
| SQLite on the loop, with its pages | 12 | 14 | 12 | 10 |
| **Those five** | **55** | **41** | **57** | **68** |
| Migrations, the catalog, management calls and tokens | 11 | 14 | 1 | 1 |
| Applying, checkpoints, compactions and the sweep of history | 7 | 10 | 6 | 5 |
| The compilers and the collector | 4 | 8 | 2 | 1 |
| Usage and its ledger | 3 | 3 | 1 | 1 |
| Insights, quotas, fair shares and metrics | 2 | 3 | 2 | 1 |
| JSON | 3 | 3 | 5 | 4 |
| The rest of our Java: HTTP, routing, objects and the sandbox | 16 | 19 | 25 | 19 |

The first five rows are what this design needs: three replicas, a sync for each round, a witness for each read, and SQLite.

| Goal | In µs | Those five | Left for the rest | The rest takes |
|---|---|---|---|---|
| Half of 702dbc66, at the customer's rate | 257 | 200 | 57 | 160 |
| 0.55 of PostgreSQL, with 256 clients | 43 | 37 | 6 | 28 |
| 1.1 of PostgreSQL, with 32 clients | 93 | 65 | 28 | 30 |

So the first two goals need two thirds and four fifths of everything else to go. Otherwise queries would have to wait for each other: in a short try at 16,800 a second, the same code cost 183 µs a query.

## Only reasoned about

| Idea | Its ceiling, by the profile |
|---|---|
| Netty's io_uring | Entering the kernel, finding descriptors and polling sockets take 1.3% of the usual load, and 2% with 256 clients. TCP and wake-ups would stay, and epoll would still be needed where io_uring is forbidden. |
| A B-tree in place of the overlay's skip list | 2.4% at the peak, of which it might save half. Readers on other threads would need a lock. |
| Logging each database's reads less often than each second | About 2%. A leader's death would lose more of the count. |
| Checkpoints twice as far apart | About 1%. A pause would copy larger layers. |
| A rest between sweeps of history | 0.8%. Abandoned uploads would stay longer. |
| Maps with plain numbers as keys, for records and fair shares | 1.2%, of which they might save half |
