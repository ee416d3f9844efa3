# A write's SQL on any core

**Problem.** After [lone reads](one-path-for-reads.md) had left the node's loop, every write still ran there. On a host of four cores that led every shard, the loop was full at 13,000 writes a second, while its three client loops were 13% busy.

Unless it says otherwise, a figure here is from one host of four cores with two followers of one core each, on cores that nothing else used, of a busy machine with a shared disk.
There were 6,000 small databases, chosen by Zipf 0.99, and 500 clients in a closed loop. Each span lasted 3 s, and the generator checked only that an answer had rows and no error.

## Where a write's time went

| Part of the loop's 76 µs | Share |
|---|---|
| SQL, with its pages and deltas, and the session's reset | 57% |
| Gates, the receipt and proposing | 10% |
| Applying: the overlay, and the database's record | 9% |
| Putting the changed pages into the cache | 6.5% |
| Raft's messages, with TLS | 6% |
| Releasing the answer | 3% |

**The roofline.** With no SQL, the loop needs 32 µs for a write, which allows 31,000 a second on one loop. The whole host needs about 125 µs, so four cores allow about the same.
One database's writes are serial. Their SQL took 33 µs, which allows 30,000 a second. So 35,000 needs both halves to get cheaper.

## The design

| Option | Verdict |
|---|---|
| The loop admits a write, lends its turn to a client loop, and takes it back | The study built it: 22% more on five cores, and 12% less on three. A write crosses four times, and not twice. |
| The client loop takes the real write lock, and runs the write before it crosses | Reasoned about. Every path between there and the object would have to give the lock back, and a stalled client loop would stall the database. |
| **The same with no lock: a draft** | Chosen. It is plain garbage if anything goes wrong. All gates stay on the node's loop, and there is one new rule: a draft stands only on the version and the rules that it saw. |
| Drafts on top of other loops' drafts, for a hot database | Reasoned about. One write that runs elsewhere breaks the chain. The stale drafts then run on the loop and break the next chain, so it would never recover under load. |
| **Writers that meet wait for the lock, and a worker runs them as drafts** | Chosen. The lock is held for the whole batch, so only a dropped writer breaks the chain. |

There is no switch by the number of cores. A query that arrives on the node's loop has no draft and meets no other on its way, so a host with no client loop runs as before.
A batch forms only when eight writers wait at the end of a turn, so the busier the loop is, the more it hands over.

A draft's own commits have numbers that another's may get. So the page cache is asked for the draft's base version, or a draft that read after its commit could see a mix of two histories.

| Thousands a second | Before | With drafts and batches |
|---|---|---|
| The usual mix: 10% writes, and a fifth forwarded | 56; 66 | 77; 74 |
| The same with none forwarded; the loop's busy share | 68; 77% | 75; 51% |
| Only writes | 13 | 26; 21 |
| Only writes, to one database | 18; 18 | 26; 27 |

Under 1% of the drafts were stale. The second figure for only writes met a compaction, which took two thirds of a core.

## What each later change gave

The machine's speed drifted by a quarter between runs, so shares of a profile say more here than rates.

| Change | Its own gain |
|---|---|
| Each unstored commit has a table of the last commits that changed each class of page. A page used to be sought in all of them, one by one. A busy connection also keeps 64 pages, and not 6. | Reading pages fell from 15% of a batch's worker to under 1.5%. One database took 29,900 and 25,800 writes a second, against 26,000 and 27,400. The two were not measured apart. |
| A full page enters the cache without 64 searches for its gap. | From 8.0% of the loop to 5.7%. The rest is the first touch of a page that another core wrote. |
| A worker gives its SQLite connection back itself, and a request that opens a transaction goes straight to one. | A transaction of three requests cost the loop 116 µs, against 128. We had expected 90. |
| A WebSocket's answers of one turn are flushed together. | Two sends for a query in place of three, and 19% of a client loop in place of 24%. |
| A write that begins with `WITH` is known by the verb after a closing bracket. | With six clients its median wait was 1.3 and 1.2 ms, against 2.0 and 2.1. |

### When a batch begins

These took turns in one warm cluster. The first load offered 45,000 queries a second, of which 3,300 wrote to one database.

| Writers that must wait; to go on | The loop's busy share | A write's median, ms | Only writes to one database, thousands a second | Only writes, by Zipf |
|---|---|---|---|---|
| 3; 1 | 53, 52, 50 | 3.3, 3.4, 2.6 | 28, 28 | 19 |
| **8; 4** | 55, 55, 56 | 3.1, 3.0, 2.7 | 28, 26 | 15, beside a compaction |
| 16; 8 | 58, 55, 55 | 3.2, 3.0, 2.6 | 23, 25 | 17 |
| 32; 16 | 58, 53, 56 | 3.6, 5.2, 2.7 | 26, 28 | 15, beside a compaction |
| Never | 56, 52, 55 | 3.8, 4.7, 2.8 | | |

So these runs cannot rank them. Eight was chosen because a worker on a full host waits for a core while it has the lock, and a few thousand writes a second fit on the loop.

## Through each interface

The first column is c2f1ced3. The second also has that day's other changes, among them client loops' own connections. The followers had two cores and one client loop each.
The builds ran one after the other, and the machine was quieter during the second, so some of each gain is that. Each cell has two spans of 2.5 s.

| Thousands a second, on four cores | Before | After |
|---|---|---|
| The usual mix | 45; 46 | 62; 62 |
| The same with none forwarded | 52; 47 | 68; 53 |
| Its reads as read-only batches | 47; 43 | 57; 44 |
| Its queries over WebSockets | 34; 34 | 44; 38 |
| Only writes, half of them batches, by Zipf | 9.7; 9.0 | 23; 21 |
| The same, spread evenly | 9.3; 8.4 | 29; 27 |
| Single writes over WebSockets, spread evenly | 13; 12 | 29; 30 |
| Interactive transactions of three requests | 6.8; 6.5 | 10.6; 11.2 |
| One database's writes | 14; 14 | 29; 35 |
| The same with a fifth forwarded | 13; 14 | 29; 33 |
| Over TLS, the mix with none forwarded | 48; 46 | 44; 50 |
| Over TLS, only writes | 11; 11 | 18; 19 |
| Ten databases of about 50 MB, the mix with none forwarded | 45; 53 | 58; 55 |
| The same, only writes | 11; 11 | 15; 15 |

The last four rows are from a later run. With ten large databases a write's median rose from 30 to 39 ms at the higher rate, and its p99 fell from 106 to under 71.

### Where drafts cost something

On three cores, the two client loops are full while the node's loop is two thirds idle, so moving SQL to them lowers the mixed peak. These took turns in one warm cluster.

| Thousands a second, on three cores | The usual mix | Only writes |
|---|---|---|
| Always draft, as built | 36; 40; 42 | 14.6 |
| Never draft | 46; 42; 48 | 10.2 |
| Draft unless this loop's scheduler has a backlog and that of the node's loop has none | 41; 46; 45 | 15.9 |

So drafts cost such a host about an eighth of its mixed peak, as the study's lending did. The third row wins most of it back with no switch by cores. It was not built in, because this load had no lifecycles. With them the third core is not idle: in `bin/load region` on hosts of three cores, a query cost the two client loops 87 µs together, and the protocol loop, the workers and the syncs 61.

Hosts of one core ran side by side at 5,000 queries a second, with no lifecycles. A query cost 302, 303 and 274 µs before, and 303, 302 and 299 after, the last under the profiler.

## In the simulator

Its writes mostly began with `CREATE TABLE`, which no brief turn runs, and seldom met. Twenty-four seeds made three batches and no stale draft, and three of four planted bugs escaped 150 seeds.
The workload now has crowds of writers at a warm database's leader, with a transaction among them.

| Planted bug | Caught by | First seed |
|---|---|---|
| `DRAFT_STANDS_ON_AN_OLD_HEAD` | The check that a commit follows the head | 1 |
| `DRAFT_PASSES_A_HELD_LOCK` | `FRESH_READS` | 4 |
| `BATCH_GOES_ON_AFTER_A_GAP` | The check that nothing commits beside a staged commit | 67 |

A draft that outlives its object, or a change of the rules, is held by `DraftsTest`. No test has a draft read while another's commit of the same number is stored, since a simulated task runs whole.

## What is left

- **The loop still takes about 27 µs for a write.** Applying is a quarter of that, the page cache an eighth, and Raft with its messages a fifth. No other part is over a tenth.
- **One database is bound by its worker and by the loop alike.** The next step would be one SQLite transaction and one log entry for a whole part of a batch, with a savepoint and a receipt for each writer. That changes the entry's format, and makes history coarser.
- **An interactive transaction** passes the loop three times, for about 27 µs each, in pieces of at most 4%. Only running its statements without the object would change that.
- **A WebSocket's query costs its client loop 70 to 85 µs,** against 45 over HTTP. The answer to `open_stream` now waits up to 10 ms for that of a statement which came behind it, and a turn's frames share one TLS record. So a query takes one send and one record, where it took two and three. By the profile those were 12% of the loop.
- **Hosts of one core gain nothing.** By the profile, a third of their loop is messages between hosts, a quarter is SQL, and writes are under a sixth.

## Wrong guesses

- **That batches were what kept the workers busy beside a hot database.** With batches off, the workers still took 14 to 36% of a core. Those were probably the reads that a commit had overtaken, which now find their pages on the heap.
- **That a write which begins with `WITH` could simply stop counting as a read.** A change of leader lets a pipeline pass if only its last statement can write, and it had relied on the old guess. Three tests of `StreamHandoffTest` showed that.
