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
A batch forms only when three writers wait at the end of a turn, so the busier the loop is, the more it hands over.

A draft's own commits have numbers that another's may get. So the page cache is asked for the draft's base version, or a draft that read after its commit could see a mix of two histories.

| Thousands a second | Before | With drafts and batches |
|---|---|---|
| The usual mix: 10% writes, and a fifth forwarded | 56; 66 | 77; 74 |
| The same with none forwarded; the loop's busy share | 68; 77% | 75; 51% |
| Only writes | 13 | 26; 21 |
| Only writes, to one database | 18; 18 | 26; 27 |

Under 1% of the drafts were stale. The second figure for only writes met a compaction, which took two thirds of a core.

## Wrong guesses

- **That a write which begins with `WITH` could simply stop counting as a read.** A change of leader lets a pipeline pass if only its last statement can write, and it had relied on the old guess. Three tests of `StreamHandoffTest` showed that.
