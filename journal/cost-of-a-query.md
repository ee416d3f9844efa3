# The cost of a query

**Problem.** The target is half of PostgreSQL's CPU a query and a fifth of workerd's: about 47 µs, over all
processes. [docs/performance.md](../docs/performance.md) has where Flotilla stands, which is about twice that.

## Where it goes

One site's node under `bin/compare`, 10,000 databases and 256 clients, at commit 2466ae1. It is one sample of 8 s with
async-profiler on a busy machine, so only the shares mean anything.

| Part | Share of the node's CPU |
|---|---|
| System calls on the loop, mostly writing the answer, which on loopback includes delivering it | 19% |
| SQL, with the calls between Java and SQLite | 16% |
| RocksDB: seven puts and two gets for each write, on each replica | 12% |
| Waking workers | 6% |
| The collector | 5% |
| The compiler, still at work after a minute | 5% |
| fsync | 4% |
| Java on the loop: HTTP, JSON, protobuf, Raft and futures, in pieces of at most 3% | the rest |

No part is large enough to give a factor of two. Three replicas make the 10% of queries that write cost about as much as
the 90% that read: one database takes 58 µs a read and 474 µs a write.

## What was tried

| Change | Why |
|---|---|
| One worker takes a whole turn's queries, and another joins only on a stall (56d9b08) | Each query had woken a thread. |
| Page 1's change counter is stored as its distance from the version (56d9b08) | Every commit had stored a delta of page 1. |
| Recent receipts in blocks, not a map (56d9b08) | Each had been an object that lived long enough to be promoted. |
| A sleeping database's connection goes to the next one with its schema (4c1dde7) | With 100,000 databases a tenth of queries woke one, and the SQL threads outspent the loop. It does nothing for databases whose schemas all differ. |
| [Four other designs](trade-offs.md) | None was better. |

Timed against the baseline, these changes together gave 119 µs against 127 with 10,000 databases, within the baseline's own
spread, and 169 against 191 with 150,000, in single runs. So no gain is shown. The connection hand-over is the one that adds
real complexity, and it should go if a longer trial with many sleeping databases shows none either.

**Wrong guesses.** The first profile, at 706 µs a query, was taken for a fault in the code. It was five cold JVMs on four
busy cores, with the compiler starved: a node needs a minute of load before it can be measured. Running SQL on the loop and
pacing fsyncs were expected to be the large wins, and neither showed under load.

## Not tried

- A cache of database records and account totals in front of RocksDB: about 5% of the profile.
- Followers that apply in batches every 100 ms, so that repeated keys are written once.
- A collector that does not pause. With 100,000 databases G1 copies the page cache's arrays, and pauses for 16 to 54 ms about
  once a second, which alone rules out a p99 of 5 ms.
- `io_uring`, to write a turn's answers in one call.
- Caching results was set aside on paper: with one write in ten, a database's results rarely live to be asked for again.
