# Shares among an account's databases

**Problem.** Every share was by account, and a platform has one account. Fifty visitors on one bad join made a query of 6 ms on another
database take 29 s: they held all 32 of the account's workers, and its other tasks waited behind them.

**Options for what is held** (workers, places, memory, disk). Only the last was built; the others were reasoned about.

| Option | Outcome |
|---|---|
| Shares by database alone | An account takes everything by using many databases. |
| A database may hold a share of its account's share | One database falls from two thirds of a pool to four ninths. A stream could no longer reach its documented 512 MiB, and a busy database's write queue would halve. |
| What the account's other databases hold counts three quarters | After one greedy database, a second gets 4 of 64 workers and a third none. |
| It counts half | Chosen. One database keeps exactly its old share, and one inequality (`Holdings.countedFor`) serves every pool. |

The cost is that an account of many databases can now hold four fifths of a pool of bytes, where it could hold two thirds. For workers, the pool grew
from 64 to 96, so one database still gets 32 and other accounts are still left 32.

**Options for what waits** (the loop, the workers' queue). A plain rotation among databases was rejected without being built. Under uneven traffic the busiest
database would absorb each whole backlog, which is the slowest 1%. `FairQueue` keeps the order of arrival within an account, but gives one database only four places in that line,
and one more for each other database there. A test shows that a database with a third of the traffic keeps its exact order, and that a quiet one waits for 5 of a flood's 1,000.

**What went wrong.** The first version asked whether an account had room by the tenant that also stands for the account's own work. When that tenant was full, the whole account stopped.
It also let an account that was passed over keep its place, so the one behind it ran up a debt without end.

**Result.** On a busy machine, in one run, the neighbour's slowest query beside the fifty visitors took 24 ms.

## The resources that were left

| Resource | Now | Why so |
|---|---|---|
| Listeners, uploads and dumps, copies of templates | `Holdings`, by database | One app's 30,000 listeners had locked out every other app of its platform. The first list had missed listeners and dumps. |
| A day's idempotency keys | The same inequality, over a room that is half as large again | A stored count for each database would cost every keyed write a read and a record. So it is in memory, and starts once the account has 16 MiB. A restart forgets it, and the account's bound still holds. |
| Spacing of large messages | A database has a debt of its own, beside its account's | Giving an account of many databases twice the rate would have halved its neighbours' protection. So a database gets half of the rate when both kinds of neighbour are there. |
| Restores in place | Unchanged | A database can hold only one place. |

**Still by account:** a link's bandwidth and the memory for half-received messages, since a frame names no database. The spacing of large messages now bounds
what one database can put there. So are the daily room for kept answers of over 4 KiB, and an account's outposts.
