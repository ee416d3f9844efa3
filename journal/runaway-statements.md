# Statements that will not stop, or that kill their host

## Sharing one core

**Problem.** The kernel shares a core between threads, so beside 24 scans the loop had a 25th of it. Earlier figures hid
this, because their nodes had cores to spare. One account could also take every worker.

At first heavy workers kept their priority: beside 24 scans, neighbours' reads had a p50 of 8 s, and two in five failed. Then the loop made
them nice after two ticks, to weigh as one thread together (commit 5b2fabd). That left a p99 of 300 ms, which each thread's `schedstat` and
the safepoint log explained:

- All 24 ran at full priority until the loop, which they starved, had ticked twice.
- From then on the loop stood in the run queue for 250 ms of every 500, against 60 alone. A nice thread that has the core still finishes its kernel slice.
- One collection of 7 ms became a pause of 82, most of it in leaving the safepoint.

So the cure was not a better priority, but fewer runnable threads. SQLite already calls us every few microseconds.

| Long requests | Neighbours' p99 beside 24 scans, in ms | Alone |
|---|---|---|
| Are made nice | 292; 122; 226 | 16; 9.8; 10 |
| Queue for a core after each millisecond of CPU, one run | 32 | 16 |
| The same, and yield every 200 µs (chosen) | 9.5; 11; 81 | 15; 14; 13 |

The first and last rows ran alternately, by the method in [the first release's figures](first-release-figures.md#overload-and-noisy-neighbours). The second is the last without `Thread.yield`.
The 81 was not traced. In another run the only long waits came as the scans started together: 167 ms with new threads, and 49 the second time.

The price is paid on a core that is full. Beside a thread that never sleeps, a scan of about 3.5 s took about 12 s, and 8 s before.
`SCHED_IDLE` was set aside on paper, because there a migration would never finish. So was a limit on the rate of CPU time: when short requests take
their part, the long ones all become runnable again. Niceness remains for statements that never call back.

Other abuse of one core, each for 8 s in one run at commit 999a7d9, beside a throwaway client's 200 reads a second, whose p99 alone was 8.5 ms:

| Clients that each send, again and again | Neighbours' p99 in ms | |
|---|---|---|
| 24, a scan of a few milliseconds | 16 | |
| 8, an endless sort | 10 | |
| 8, a statement that allocates 512 MiB | 146 | One stall of 200 ms; no collection at that time |
| 4, a request of 15 MB | 169 | The loop decodes it. |
| 8, an answer that passes 32 MiB | 752 | Collections of up to 440 ms copy the rows. |

The last three have [a page of their own](large-messages.md).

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

## Overwriting a running program, which failed

We built a stop for any statement: the watchdog sets SQLite's interrupt, and turns each instruction but the first and last into `Noop`. The last is a `Goto`, which heeds the interrupt.
Its author measured that statements of 30,000 calls on 7 MB, stopped after 1 s, ended within 1.5 s. It needed no lower limit on values.

A review dropped it, by reading and with no crash seen:

- SQLite's source reads an instruction's opcode again while it runs it. A comparison uses the opcode as an index into a table of six entries, after its slow part, which is just when a stop comes. With `Noop` that reads past the table, unless the compiler happened to keep the old value.
- It writes into private structures while their thread runs, and is safe only if we know every way in which SQLite frees a program. One that we missed would corrupt a heap that all tenants share.
- No test here runs on Arm's weaker order of memory.

The bug costs one database its streams. That is not worth such a risk.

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
address 0, failed; in the one that we read, the next leader died too. So the JVM now also waits half a second, and six of six passed. An edge in the same process as the leader dies with it.

The client can still send the request again, so its database is put in quarantine.

| How to find it | Verdict |
|---|---|
| Mark each worker's database in shared memory, and read that at the next start | On paper: a kill leaves the same marks, every long query is a suspect, and the retry reaches the next replica before the first is back. |
| Count the leaders that an edge has lost under one database | On paper: a kill or a partition looks the same. |
| Install a signal handler | On paper: the JVM needs `SIGSEGV` for itself, and Java cannot run in a handler. |
| Use the half second: the thread that crashed is the one that waits for the `OnError` command | Released in 0.1.0. But a process whose memory may be damaged went on committing, and once SQL runs on the loop, the thread that would tell the others can be the one that crashed. |
| Point `-XX:ErrorFile` at a pipe, whose reader takes the thread's id from the first lines, sends the members a datagram, and exits | Chosen. It needs no other thread, and no mapped file: the reader is still in the process. The price is a UDP port, and a report that ends after the frame that crashed. |

The list is kept by each
host and not in the shard's log, so it needs no majority, and a new member or a move loses it at the cost of one more crash.

## VACUUM of a large database

It rewrites every page in one transaction, which is held in memory until it has been replicated. Spilling that to disk was
not built: a gigabyte would not be done in 30 s either. Answering success and doing nothing would be a lie. It now stops as
soon as its copy passes the limit, and says what to do.
