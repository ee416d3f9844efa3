# Statements that will not stop, or that kill their host

## Sharing one core

**Problem.** The kernel shares a core between threads, so beside 24 scans the loop had a 25th of it. Earlier figures hid
this, because their nodes had cores to spare. One account could also take every worker.

| Heavy workers | Neighbours' reads beside 24 scans, p50; p99 | Their errors, in about 3,600 queries |
|---|---|---|
| Keep their priority | 7.5 s; 10 s, and 8.2 s; 10 s | 1,420 and 1,661 |
| Are made nice, to weigh as one thread together (chosen) | 5.8 ms; 321 ms, and 3.4 ms; 286 ms | none |

Alone, they waited 4 ms; 22 to 33 ms. The method is in [performance.md](../docs/performance.md), and the first row is the same
build without the call of `demote` in `Watchdog`. A priority cannot be raised again, so a demoted thread ends with its task.

The p99 that remains has not been traced. The likely cause is the start of the phase, when all 24 run at full priority until
the loop, which they starve, has ticked twice. Demoting after a few milliseconds might mend that, but would also catch
workers that only wait for the disk. `SCHED_IDLE` was set aside on paper: a busy node would never finish a migration.

## A statement that looks at no clock

SQLite calls its progress handler only where its program jumps back, so one expression of many slow calls never does.

| Option | Verdict |
|---|---|
| Wrap `LIKE` and `GLOB`, as `replace` is | Redefining them turns off their use of indexes, and `length` or a comparison would still overrun. |
| `sqlite3_interrupt` | It is checked in the same places. |
| Bound the size of a program | A long `INSERT … VALUES` is larger than the attack. |
| Answer without the worker, wake a new object, and set the connection's limit on patterns to 0 | Chosen. It costs nothing until it is needed, and `LIKE`, much the slowest, fails at its next call. |

Only the last was built. The first test of it passed for the wrong reason: its text was larger than the page cache, and a page
read checks the clock.

## A request that crashes its leader

The edge sent it to the next leader, and the next, which would take a shard's majority and every other shard on those nodes.

| Option | Verdict |
|---|---|
| Resend nothing | Every failover would fail the innocent requests under way. |
| Resend once | It still kills two of three. |
| Have the node find the culprit when it restarts | Too late: the resend takes a second. |
| Have the host name each request that has run for 20 to 40 ms, and resend all but those | Chosen. |

The JVM's other threads run on while the one that crashed writes its report, so even an instant crash looks like a long
request. We guessed that the report alone takes long enough, but five of seven runs of `crash.test.ts`, whose function reads
address 0, failed; in the one that we read, the next leader died too. So the JVM now also waits half a second, and six of six passed. The client can still send the request again, and
nothing yet sets its database aside. An edge in the same process as the leader dies with it.

## VACUUM of a large database

It rewrites every page in one transaction, which is held in memory until it has been replicated. Spilling that to disk was
not built: a gigabyte would not be done in 30 s either. Answering success and doing nothing would be a lie. It now stops as
soon as its copy passes the limit, and says what to do.
