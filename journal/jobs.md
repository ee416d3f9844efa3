# Jobs: one script over all of a tenant's databases

## The problem

A platform with 80,000 databases migrated them with a client's script. One took 26 s for 20,000. Such a script must keep its own record of what
it has done, cannot settle a 504 after a day, and competes with the apps as an equal. [The manual](../docs/use/jobs.md) says what was built.

## The options

Only the chosen ones were built. The others were rejected by argument, with no figures.

| Question | Chosen | Rejected |
|---|---|---|
| Where a job lives | The account's ledger shard, which needs no centre | The catalog, which stops in a central outage. A hidden database, which would need a name and a place from the catalog. |
| Who walks the targets | The ledger's leader sends lots of 64 to each data shard | Each shard walks its own with a logged cursor. A database that moves behind the new shard's cursor is missed, and canaries and `max_failures` need one count. |
| What proves a migration | Its id in the database's record, put there by its own commit | A receipt alone, which lasts a day. A table in the database, which the tenant would see, export and branch. |
| A job's id | Random | A counter, which a restored ledger would give out again. The new job would then count as applied. |
| How a retry finds its targets | It raises the job's round, and a failure of an earlier round counts as waiting | Rewriting 80,000 records in one entry |
| Where `reduce` runs | An ordinary session over pages on the heap | The scratch database of imports, whose sandbox is made for dumps |

In the first version the commit's format did not change. A migration was a keyed request whose key is `job:` and the id, so receipts already keep two attempts from
racing, and applying the commit copies the id into the record. An ordinary query pays one increment, and a keyed commit one look at its key's start.

A record keeps 32 ids. That is enough because only an account's latest 16 migrations may run: while one is among them, at most 15 earlier and 15
later ones can mark a database.

A target is logged as started before it is sent. That costs a second entry for each lot. Without it, a job that is cancelled during a failover could
not tell which of 80,000 databases to ask, and would report as unchanged some that were changed.

With 64 targets on each of a dozen shards, `max_failures: 5` would have let hundreds fail. So the number under way starts at the failures that are
left, and grows by one with each database that does not fail. A script that fails everywhere now fails on exactly six.

A first draft let a lot wait for its turn without limit. With slow scripts on a busy host, every lot would then have outlasted its call, and
its results would have been lost each time. A lot that has waited 5 s now starts nothing. This was found by reading, and has no test.

## What was checked

`JobsTest` crashes the ledger's leader or another host within 12 ms of a job's start, while eight databases are moving, six times on each of four
seeds. With the commit's key taken out, all four seeds fail, and so do the tests of a cancel during a failover and of the mark after a move.
`e2e/src/jobs.test.ts` kills each of three hosts during a job, with the centre down.

## Speed of the first version

The target was three times the rate of the best client's script. It is missed: a job was a quarter slower. These are single runs at 1ca9668d on
a busy machine, with five new nodes and the client on three cores. The `reduce` showed the update exactly once in all 80,000.

| On 80,000 databases | Time |
|---|---|
| Making a job | 0.6 to 0.7 s |
| Adding a column and updating a row, as a job | 29.8 s |
| Adding a column by a script with 128 connections, afterwards. Its update left the row as it was. | 22.8 s |
| A read-only job | 7.8 s |
| A `reduce` over its 24 MB | 0.7 s |

An earlier run on 10,000, beside a compiler, gave 12.8 s against 7.8 s.

Nothing was profiled. The guess is that both spend their time on the same work in the host: a change of schema closes its connection, so each
database opens one and loads its schema. A job saves only HTTP and one hop. If so, the target needs a migration to keep its connection from one
database to the next.

## Speed of the second version

The target of three times a script's rate is still missed. A job now has 0.7 to 0.8 of that rate, and had 0.4 to 0.5.
These are seconds on 80,000 databases, on a quiet machine with the two versions alternating. [The manual](../docs/use/jobs.md#speed) has the method.

| Each of three runs | Before | After |
|---|---|---|
| A column and a row, as a job | 14.7, 14.2, 13.4 | 8.2, 9.0, 8.5 |
| By the script | 7.0, 6.5, 6.4 | 5.3, 6.1, 6.2 |
| A row, as a job | 17.2, 16.0, 14.8 | 5.8, 6.4, 6.5 |
| By the script | 6.0, 6.1, 5.4 | 5.3, 5.6, 5.0 |
| The nodes' CPU µs for a row, as a job | 1,137, 1,073, 969 | 423, 491, 511 |
| By the script | 597, 596, 588 | 487, 453, 456 |
| The first job with a column, after the fill or a restart | 16.1, 20.3, 21.4 | 10.9, 15.6, 15.9 |

These changes were measured only together. The last helps scripts too.

- A migration's commit ends with its job's id, and has no receipt. Each had cost two look-ups in the store, and a record on every replica.
- A database gives up its place when it leaves its worker. Before, a host had at most 16 commits on their way to the disks.
- Lots grow to 256, and a lot's reads share one proof of leadership.
- A job's pipeline is never tried on the loop, where it had taken 12% of a host's CPU.
- `PRAGMA foreign_key_check` no longer closes its connection, which it did for every database.

The first guess was partly wrong. In a profile on a busy machine, opening and closing connections took 7% of a host, and all SQL 29%. The loop took 29%,
compilers 13%, and writing to the store 10%. The ledger's three records for each target took 4% to apply. A script pays nearly all of this too, and what
a job saves, HTTP and one hop, is small. So even a job whose SQL cost nothing would not be three times as fast as a script that fills the fleet.

Two larger designs were rejected by argument, and not built.

| Design | Why not |
|---|---|
| Run the script once, and copy its changes to each database whose pages, as far as the script read them, are the same | The check of foreign keys reads rows, and each new table starts at the end of its file. So only fleets of untouched copies would gain. |
| Run sleeping databases in batches, with no object | It would need its own copy of every gate: moves, restores, quotas, listeners and copies for reads. It saves no SQL and no replication. |

A job also uses only about half of the 12 cores. Each shard has one lot at a time, and waits while the ledger logs its end and the next one's start.
That was not measured apart, and is the next thing to try.

## The pace

The first pace never fell below one database at a time, which on a host of one core is the whole core. The places now follow the cores, and below one
place the job rests between two databases. Pages of a database that only a job has woken enter neither the page cache nor the store's.

## Results of pinned groups

| Option | Verdict |
|---|---|
| Put the account's ledger in its region | It fails for an account with groups in two regions. |
| Keep every result on its data shard | Then any shard's outage would hide the results of every job. |
| Keep those of pinned databases there, with a pointer in the ledger | Chosen. It costs one more entry for each lot. |

`JobResidencyTest` searches every host's replicated state for the rows and errors. It caught one slip: a retried target kept its pointer, and showed its old error.

## Speed of the third version

**The target of three times a script's rate is still missed.** The likely bottleneck is each host's one loop, since every host applies every database's commit.
The target gives 80,000 databases 2 s, which is 25 µs of each loop for one. A profile on a busy machine showed about 55 µs. It also needs under 300 µs of all CPU
on 12 cores, where a job that updates a row took 420 to 510.

These are shares of one host's samples, without its compilers, for a job that updates a row in 10,000 databases. The machine was busy.

| Change | What it touches | Before | After |
|---|---|---|---|
| The ledger keeps targets in pages, and their states in blocks of bytes | Applying the ledger's entries | 7.3% | 2.2% |
| A mark changes the record in memory, until the checkpoint | Applying commits | 8.3% | 4.6% |
| Both | Staging keys in the store | 4.0% | 1.1% |
| A lot's end shares a sync with the next start, and listing runs one page ahead | Waits | | Not measured apart |
| A connection that has changed its schema becomes a spare | Opening and closing, in a job that adds a column | 8.7% | 8.8% |

The last failed, and was dropped. The sandbox's guard has a connection closed after any change of the schema, before the pool is asked.

The quiet machine ran the two versions alternately on 80,000 databases. A mistake in the command lost each step's time and its check. What is left is each whole run:
a start, two scripts, two jobs that add a column, and a read of all. Those took 50.0, 49.0 and 50.7 s before, and 45.8, 42.7 and 44.6 s after.

## Beside the usual load

On the quiet machine, `bin/load usual` offered 7,400 queries a second in steps of 12 s. In every other step `jobs.mjs … beside:column` made a job of 80,000 databases,
and then cancelled it. Each pace had one cluster. The first pair of steps is left out, since its step without a job had a p99 of over 100 ms while the generator started.

| Queries a second that halve the pace | Read p99 in ms, without and then with a job | Ratios | Databases a second |
|---|---|---|---|
| 50, as built | 9.7, 24.9; 9.1, 15.1; 6.4, 10.0; 5.5, 10.1 | 2.6, 1.7, 1.6, 1.8 | 134 |
| 20 | 7.5, 13.1; 7.7, 20.8; 8.3, 11.0; 4.4, 8.8 | 1.7, 2.7, 1.3, 2.0 | 58 |

The bound of 2 held in three pairs of four. A slower pace gained nothing. The guess is that the waits come from listing the targets, which each step did anew, in pages of 1,000 and with no pace.

## The fourth version

These changes were [timed](#speed-of-the-fourth-version) only together.

### Starting a job

The listing was not the only burst at a job's start. The driver then read all 80,000 targets at once, queued them in one turn of the loop, and left them for the next collection to copy.

| Option | Verdict |
|---|---|
| Smaller pages, with rests | Rejected by argument. Each page waits for a round among the sites, and 200,000 targets must be listed within one call. |
| The routing replica selects and encodes each page | Chosen. A host used to parse and encode each target on its loop, and now only copies bytes. |
| The driver reads a page when a shard runs short, and rests 10 ms after it | Chosen. If one shard has few targets, it still reads all of them early. |
| Reading takes a place of the job's pace | Rejected by argument. A slow script would hold up the reading that a cancel needs after a failover. |

### Places on an idle host

A further worker joins once a task has waited for 2 ms. Four places for each core make about that much work, which may be why a job used half of the cores.
A host now allows 16 while each database leaves its place within 100 ms. Slower scripts keep four, so that they do not spend their time limit waiting for one another.
Beside queries the pace is as it was, because a faster one could not be checked against the bound on the p99.

### The profile and the roofline

Three times the script's rate is 80,000 databases in 2 s, or 300 µs of CPU for each on 12 cores. These are shares of one host's 3,121 samples, without the 15% of its compilers.
It ran three jobs that add a column to 10,000 databases, on a busy machine, before this version's changes.

| Part | Share | Does a script pay it? |
|---|---|---|
| Compiling and running the statements, with SQLite's calls back | 25% | Yes |
| Reading the first page of a sleeping database from the store | 14% | Yes |
| Reading and loading its schema | 9% | Yes |
| Opening and closing a connection | 10% | Yes. Now neither does. |
| Parsing the altered table in search of stored columns | 2% | Yes. Now neither does. |
| Raft, sockets, the log and checkpoints | 18% | Yes |
| Lots, marks and the driver | 5% | No, but it pays for HTTP |
| Everything else | 17% | |

No part is large, and a script runs nearly the same code. So removing a cost speeds up both, and the ratio stays near 1.
Three times needs work that a job can share among databases, which the designs rejected above would give only to identical copies.

A connection is now kept after `ALTER TABLE`, without its schema, for the same account's next database. It is still closed if anything was undone, dropped or analyzed, or if the schema has virtual tables.
`AlteredConnectionTest` counts one opening for ten databases, and compares the answers and pages with those of new connections.

## Speed of the fourth version

**The bound on the p99 holds, and three times a script's rate is missed: a job has 1.1 to 1.6 times that rate.** Commit 55925714 ran on 80,000 databases on the quiet machine, with two other timings on its other cores.
The nodes were restarted before each of the three runs, and every database was then found to have had each script once.

| In the order of each run | Seconds | The nodes' CPU µs for a database |
|---|---|---|
| A column and a row, as a job, on new nodes | 11.1, 10.3, 10.0 | 1,427, 1,355, 1,356 |
| By the script | 9.4, 9.0, 9.2 | 1,274, 1,234, 1,312 |
| As a job again | 5.9, 5.2, 5.0 | 768, 665, 657 |
| By the script again | 6.0, 5.7, 5.4 | 725, 747, 700 |
| A row, as a job | 3.1, 2.8, 3.0 | 332, 308, 338 |
| By the script | 4.7, 4.4, 4.7 | 466, 407, 368 |

A job now keeps 9 to 10.6 of the 12 cores busy. With all 12 it would take 4.4 s for the column and 2.2 s for the row, where the target allows 1.9 and 1.6.
So only less work for each database could reach it. These are shares of a lone host's samples, without its compilers, for 8,000 databases on a busy machine.

| Part | A column and a row | A row | Does a script pay it? |
|---|---|---|---|
| Reading the sleeping database from the store | 22% | 34% | Yes |
| Reading and loading its schema | 14% | 7% | Yes |
| Compiling and running the statements | 27% | 24% | Yes |
| The loop | 16% | 17% | Yes, and more |

Half of the first row is seeks. A lot could read its databases in one pass, but that would save at most those 12 to 16%, and was not built.

Beside `bin/load usual` at 7,400 queries a second, steps of 12 s without and with a job took turns. No answer was wrong. The first pair, in which the load started, had 251 and 39 ms.

| | Each later step |
|---|---|
| Read p99 in ms, without a job | 14.8, 11.4, 11.4, 6.9, 7.1, 8.5, 5.4 |
| With a job, between those | 13.6, 13.7, 10.4, 9.2, 13.1, 9.8 |
| Over the better of its two neighbours | 1.2, 1.2, 1.5, 1.3, 1.8, 1.8 |
| Databases migrated | 1,386, 1,206, 1,401, 1,486, 1,269, 1,481 |

The ratio rises as the nodes warm up, and leaves no room for a faster pace. So `JobPace.ONE_PLACE_PER_SECOND` stays, and 80,000 databases take about 12 minutes on three such hosts.

## What remains

- No job has run to its end beside the usual load.
- The leader builds a database's whole record on its loop at each look at the marks. That is about 1% of a host's CPU.
