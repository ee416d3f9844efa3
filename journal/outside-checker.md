# Checking the promises from outside

**Problem.** The promises are about what clients see while things break. The simulator runs the
protocols, but not Netty, RocksDB, the JVM's start-up or a kernel's TCP. The checker was written from
the API's contract by a model that wrote none of the code under test.

## Judging without a search

| Option | Outcome |
|---|---|
| Registers, and a search for a linearization | Reasoned about. Each write with an unknown outcome stays open for ever and doubles the search, and one failover makes hundreds. |
| A dependency graph over several keys | Reasoned about. A database has one writer at a time, so a graph finds nothing that a total order does not. |
| One log table, and values that are each appended once | Built. SQLite's row ids are the serial order, so every rule is a comparison. |

The last read of each log settles every unknown outcome, which is what lets usage be judged exactly
and not just within bounds. Names get the same treatment: their client numbers the generations, and
retires a name when a request on it is left in doubt.

A change of settings with an unknown outcome can overtake later ones, so the setting goes unjudged until the fleet has next
been well. Retiring the database, as with names, was only reasoned about: a limit would need a new account each time.

A restore is judged like a read at its time, give or take 0.2 s between clocks. The checker cannot see a
commit's time, so one clock jump leaves a database unjudged for good. Restores therefore also come from
young branches, which keeps some judged all through a long run.

## Making faults

Network namespaces were the plan, but the kernel at hand had no `netem`, and the tests should need no
root. A proxy for each ordered pair of nodes turned out to be the harsher network: it can deliver ten
seconds of old messages after a partition, and its one-way cut does not stall the other direction, as
lost ACKs would. Real packet loss is left to the run on separate machines.

One preloaded library of 100 lines replaces libfaketime, a small tmpfs and a failing block device
(none of which was tried). It also gives power loss, by noting each file's size at each sync. The log
is written just before it is synced, so at first sight a power loss has nothing to drop; the fault
therefore slows the syncs before it strikes.

Adding and draining nodes opens no fault window, so every refusal that it causes is a violation. A founder
returns under its old name, which keeps its proxies and its place in the list of edges.

## Does it see anything?

The first runs passed, which proved little. Seven bugs were planted in a scratch copy of 0a13917,
 and each got one run, of a minute of the faults that should expose it.

| Planted bug | First judge to object | Violations |
|---|---|---|
| The log is not synced | `linearizable` (judged offline, as the fleet never healed) | 77 |
| Reads ignore the lease | `linearizable` | 21 |
| An old or empty disk votes at once | `linearizable` | 926 |
| Replies do not wait for replication | `linearizable` | 3,126 |
| A delete is acknowledged before its shard has it | `deleted-stays-deleted` | 3,179 |
| An unknown name is 404 without a catch-up round | `not-found` | 58 |
| The ledger counts a write too many, now and then | `usage-exact` | 7 |

They were planted again in ad14cda and b109f41, by the edits that the simulator uses, and each was caught by the same judge.
Two more tried the newer judges.

| Planted bug | Judge | Violations |
|---|---|---|
| A change of settings is acknowledged before its shard has it | `settings` | 6 |
| An export stops after 64 pages | None: in a run of that length the largest database has about 53 | 0 |
| An export stops after 8 pages | `exports` | 20 |

## What it found

No lost write or stale read; the last section has the runs. What it did find takes real time and real sockets to show.

| Finding | How it showed | Outcome |
|---|---|---|
| Queued `BEGIN IMMEDIATE`s of a dead edge each held the write lock for 10 s | Commits came in bursts 10 s apart, and then reads got 429 | Fixed: [the write queue](write-queue.md) |
| A busy edge accepted one connection a turn, so creates waited up to 12 s before their timer started | Late answers with status 200; `ss` showed up to 378 connections in the accept queue | 256 a turn: [the load generator](load-generator.md) |
| Five JVMs' optimising compilers took both cores of a small machine | The short form failed 6 runs of 8 on 2 cores, and none of 4 with the quick compiler alone (but 1 of the next 4) | `flotilla up` picks the quick compiler there |
| Cold nodes drain a hot database's backlog slowly | 429 for 36 writes, 10 s after a restart of everything; commits rose steadily from 3 to 100 a second | Fixed: [cold starts](cold-start.md). The same seed and rate then ran for 22 minutes with no violation. |
| One commit under a fast clock gave its time to the database's later commits, so restores into the next hours silently gave an old state | Found by reading, while working out what the judge of restores could demand | Such a restore now gets 400 |
| A move lifted its account's block for 0.4 s, since the source reported the size gone before the target reported it | 3 violations of `storage-limits` in 12 minutes on ca63c59, and 6 in 2 minutes once the workload aimed at it | A move now changes no account's total. None in the next 63 minutes. |
| An edge waited 38 s, and a resent query got a fresh 30 s, so it could win the write lock for a client that had gone | 65 violations of `no-hung-call` in the same run, at a load average of 80, which made a queue 30 s long | One deadline for each query. No later run had such a queue on purpose. |
| Edges went on sending creates through a node that was drained and stopped | 4 violations of `available`, with seed 43 on 82f48c1 | A draining node is no gateway. The same seed passed on 5b2fabd. |
| A queued write whose snapshot was already stale waited the whole 30 s for the lock | 12 violations of `available`, with seed 52 on a draft of d555886, at a load average of 65 | It now fails at once. |
| An edge that was cut off blamed an upload's client, with 408 | 1 violation of `known-errors`, on separate machines on 4e8214a | 503, since faf6e4d |
| A routing replica that recovered slowly fenced the sequencer with calls open, long after the fault | 4 violations of `available`, with seed 64 on 0350869 | It warns the sequencer first: ea1e468 |
| That warning went by a survey 11 s old, to a sequencer that had gone | 6 violations of `available`, with seed 64 on 442bd02. The same seed had passed on 783f94d and 556dfc7. | It surveys again: d8e1bef |
| A list of groups or API tokens showed a change with an unknown outcome, and the next list showed it undone | 5 violations of `rosters`, with seeds 122 and 132 on 89dcd2c, and the short form once on a draft after 6cf38ff | A replica tells a write quorum before it shows the change: 442bd02. The other choice, to bind only acknowledged changes, would have weakened the judge. |

These came before the runs in the docs. Only those lists were wrong answers.

| Commits | Minutes | Operations | Violations |
|---|---|---|---|
| Eight, from 51d3bd0 to 267a7bd | 226 | 6.9 million | 36 refused writes, 36 late creates and deletes, and one database whose writes froze for 100 s, all from the first four findings |
| cd1c384, 82f48c1 | 199 | 6.6 million | The 4 of seed 43 |
| 5b2fabd, a draft of d555886, 728cae0 | 58 | 1.9 million | The 12 of seed 52, and in that run 2 late answers, 3.2 and 3.3 s, from edges that had just started |
| 4e8214a, four soaks cut short for a newer commit, with no audit | 44 | 1.3 million | None before they were stopped |
| 0350869, and 4e8214a on separate machines | 122 | 3.5 million | The 4 of seed 64, one create of 3.04 s in that run, and the 408 |
| 783f94d: eight soaks, and one run on separate machines | 99 | 4.2 million | None |
| 556dfc7: nine, and one | 166 | 5.9 million | 1 of `moves` with seed 112, the checker's mistake |
| 89dcd2c: eleven, and one | 154 | 5.4 million | The 5 of `rosters`. 45 of `available-without-centre` with seed 123, while three soaks and a build shared 8 cores. |
| b01eba1: four | 48 | 1.6 million | None |
| 6cf38ff: four | 24 | 0.7 million | 4 of `management-deadline` with seeds 153 and 154, in the first 5 s |
| 442bd02: twelve, and one | 214 | 6.4 million | See below |

The simulator passed 60,000 seeds on 556dfc7, 30,000 each on 89dcd2c and b01eba1, and 112,000 on 442bd02. There it also caught all 37 planted bugs.

442bd02 was meant to be the final commit. Seed 61 passed, as did 122 and 132, and four soaks of 5 minutes. Six runs failed.

| Run | Violations | Cause |
|---|---|---|
| Seed 52 | 48 of `available-without-centre` | The harness. A node that was added again got an address behind a control node's proxy, so a cut of the centre cut it off too. Mended in 9a77774. |
| Seed 63 | 12 of `management-deadline` | The checker's first seconds; see the wrong guesses. |
| | 1 of `available-without-centre` | The export of a 1.5 MB upload took 3.46 s, 16 s after a power loss. With nothing broken such exports took up to 2.8 s on that machine. The limit was left as it is. |
| Seed 64 | 6 of `available`, 1 of `management-deadline` | The old survey; the checker's first seconds |
| Seeds 171 and 172, together on 8 cores | 399 of `available`, 2 of `known-errors`, 1 of `no-hung-call` | Both fleets restarted every node within 15 s. A start took 20 s, the median read 0.3 to 0.5 s, and the queue for the hottest database's lock grew to 30 s. Not mended, and not run again. |
| Separate machines | 2 of `available` | The list of faults. A machine's clock had drifted 80 ms from the client's, so a kill was listed just after the calls that it broke. Clocks are now set before a run, and each fault is listed from 0.1 s earlier. |
| | 7 of `management-deadline` | In the first 12 s, with TLS and a client of 2 cores. Put down to the checker, but not measured. The next run's client had 8. |

The whole check was repeated on 67daaec, and the last section has it. Seeds 61, 63 and 64 failed there, and were not run again. On 16 cores, four
soaks run close to the point where the hottest database's lock cannot keep up. The workload had grown since 0350869, and 6e04234 had made
new JVMs compile for longer; which of the two tipped it over was not measured. The same four seeds had passed for 20 minutes on 556dfc7, two to a machine of 8 cores.

It never hit the bug that the simulator found in a resumed sequencer, though it paused sequencers
in builds that had it. Real processes try few interleavings.

## Wrong guesses

- A long lock wait ends in `SQLITE_BUSY` with status 200, which the judges first counted as service.
  The convoy was noticed only because its queue overflowed. `available` now objects to it.
- The judges expected 404 for the token of a deleted database. If the name has been reused the answer
  is 403, which says more, and the judge was changed. That change went too far: it allowed any 403 once a
  delete had been sent. A second reader narrowed it to names that a later create may have taken.
- The workload stopped asking for a branch after two minutes. In a longer central outage one was made all the
  same, and its inherited rows were taken for values that nobody wrote. It now asks until the run is over.
- The first restores could reach back to before the workload had made its tables, which a run of 4 s showed
  and runs of minutes did not.
- The first late creates, with seven JVMs starting on four cores, were put down to the small machine, and
  the runs moved to larger ones. They came back there, and the accept queue turned out to be a cause.
- Uploads make a database refuse queries for a moment, by design. `available` now allows that, only for a
  query that overlaps an upload to the same name.
- The short form kept the centre broken nearly throughout, so on a slow machine too few creates
  succeeded for `progress`. It now ends with 20 s of calm.
- The judge of errors expected `BLOCKED` for the delete of a protected database, and objected 406 times in its first run.
  The answer is `FORBIDDEN`, which the API allows.
- The harness at first let a reboot overlap the loss of another disk. The restart rule cannot tell
  that from two lost disks and waits, so it is now outside the fault model, and stated there.
- The first dumps of uploaded databases were called damaged. The checker's JDBC driver limits a statement to 1 MB unless told otherwise.
- After an order to move got 503, the workload asked where the database was, and took one that had never left for an arrival.
  It now repeats the order.
- Creates were late only in a run's first seconds, and edges had logged their answers 2 s before the checker recorded them. The guess was that its virtual
  threads woke late, but a second clock on the I/O thread agreed with theirs. `TCP_INFO` settled it. With four fleets on 8 cores, the edge took
  at most 2.4 s, and the bytes waited for up to 10 s in the checker's one I/O thread. Creates and deletes now have their own (7e30f04), which
  in that setting left 5 late calls of 40, the worst at 3.3 s.

## The last check before release 0.1.0

On commit 67daaec, 143 minutes of faults on real processes and 4.5 million operations lost no write and returned no wrong data.
**Three of the seven runs failed all the same**, on a machine that was short of CPU: 119 writes gave up waiting for one database's lock, and
a drain was 2 s late. Both are open.

| Run | Minutes | Operations | Faults | Outcome |
|---|---|---|---|---|
| `bin/soak --seed 61 --layout three_sites` | 18 of 23 | 516,272 | 76 | No violation, but a drain took 92 s of the 90 allowed, which ended the run |
| `bin/soak --seed 52 --layout five_sites` | 23 | 681,702 | 100 | Passed |
| `bin/soak --seed 63 --layout split_roles` | 23 | 704,159 | 98 | 72 violations of `available` |
| `bin/soak --seed 64 --layout pairs` | 23 | 737,195 | 90 | 11 of `available`, 36 of `available-without-centre` |
| `bin/soak --seed 132 --layout pairs` | 14 | 506,377 | 72 | Passed |
| `bin/soak --seed 122 --layout three_sites`, with nine kinds of fault, six of them of disks and power | 12 | 279,778 | 65 | Passed |
| `flotilla check` on separate machines | 30 | 1,112,296 | 111 | Passed |

The rate was 200 transactions a second. The first four soaks ran side by side on 16 cores of a 32-core AMD EPYC virtual
machine, whose load average was about 70. They saw about 4,800 moves arrive, and 41 nodes join and leave. The other two shared a machine of 8 cores.

The separate machines were five sites of one node each, two control nodes with PostgreSQL on one of them, and one for nodes
that came and went, all of 2 cores, and a client of 8. Nodes and clients used TLS. The faults were real partitions (also one-way),
packet loss and delay between nodes, power losses that drop unsynced writes (three times of every machine of the fleet), kills,
pauses, slow, old and empty disks, an old and an empty store, and clock jumps of up to 6 hours. Meanwhile 2,046 moves
arrived, and `fleet apply` added and drained a site, a node and a control node three times each. A process or power
fault that struck several machines counts once for each, as does the first start. Each is listed from 0.1 s before it began, since the machines' clocks drift apart.

| Simulator seeds | Simulated hours | Faults | Failed |
|---|---|---|---|
| 100,000, from 3,000,001 | 840 | 1,327,149 | 0 |

### Open

None of these loses data. New JVMs compiling on too few cores probably make them more likely.

| What | When | Seen in |
|---|---|---|
| Writers that keep a stream open get `SQLITE_BUSY` after 30 s, with nothing broken. | They come to one database faster than their round trips let them take turns at its lock. The workload's hottest database has about 11 a second, which is too many once a read takes about 70 ms. | 119 writes with seeds 63 and 64, and on 40 sites |
| In such a queue, a writer may get `SQLITE_INTERRUPT` instead, or its answer after more than 35 s. | Its 30 s run out just as it gets the lock, or the shard's leader changes. | Two writes, and one 503 after 35.02 s, on 442bd02 with seeds 172 and 171 |
| A drain is slow. | A host takes two copies at a time, and on starved cores a snapshot of a few megabytes took up to 22 s. | 92 s for 32 shards, with seed 61 |
| An export of 1.5 MB takes over 3 s, which `available-without-centre` counts as waiting for the centre. | Its node is cold and starved. | One of 3.46 s, on 442bd02 with seed 63 |
| The checker counts its own delay against a create's 3 s. | In its first seconds, if it is starved itself. | Five creates of up to 3.3 s, with four soaks on 8 cores |

## The check of the rebuilt data path

The checker was again a model that wrote none of the code under test. The final runs are [below](#the-results-of-release-020). None was repeated.

Two judges are new, and each caught a bug that was planted for it: a restore that ignores writes made while it compares (2 violations of
`restores-in-place` in a minute), and a stream that forgets its last row id (128 of `streams`). Their clients add a little load, one site now has client
loops, and the deck has new faults. So an old seed is no longer quite the old run. The layouts and lengths of seeds 171 and 172 had not been recorded, so each ran in all four.

The simulator caught the eight planted bugs of the new log and data path within 15 seeds, and `DRAINED_TOO_SOON` at seed 1,751.

### Before the final runs

These had 8 cores of a shared machine of 32, together with the simulator.

| Run | Load: mean; peak | Outcome |
|---|---|---|
| The short form | | Its ports were taken, and it never began |
| The short form | 34; 39 | Passed |
| Seed 201, `three_sites`, 5 minutes | 47; 117 | 967 of the `available`s |
| Seed 202, `five_sites`, 30 MB, 4 minutes | 76; 121 | Passed |
| Seed 203, `two_regions`, 4 minutes | 57; 70 | Passed |
| Seed 204, `split_roles`, 4 minutes | 83; 116 | 16 of `available`, 1 of `no-hung-call` |
| Seed 205, `pairs`, 4 minutes | 85; 126 | 7 of `available`, 1 of `management-deadline` |
| Seed 206, `three_sites`, 600 a second, 3 minutes | 63; 107 | 878 of `available` |
| 9,000 simulator seeds | | One failed |

### Mended

| Finding | Cause | Outcome |
|---|---|---|
| 429 at 200 transactions a second, 17 s after a fault (seed 201) | Probably that waiting queries got 1 ms of each turn, however long the turn. A unit test shows that starvation. | They get a third of the loop: 15f533d6. Seeds 205 and 206 still saw such 429s. |
| An export was answered after 44 s (seed 204) | Four searches for a leader, on each of two routes | 402d091e |
| Drains never ended, in 10 simulator seeds of 100,000 | Moves that kept a dead member held every turn to copy, and redirecting them needed a turn. | 3c94450c |
| Seed 7000464 got `SQLITE_INTERRUPT` for a whole batch | The simulator's mistake. The host was paused past the request's limit, and ran no step. | It takes that as a batch that must leave no trace: 74f19251 |

### Not mended

- **The hot database's lock.** The rebuilt data path did not cure what failed seeds 63, 64, 171 and 172 before the release. Only the first
  violations of each judge were read, and most were writers that had waited 30 s.
- **Seed 61.** A site was away for 66 s and lost its vote in the catalog. That left three voters in two sites, all of which a write needs. One was destroyed
  2.5 s after the site's return, before the change that gave the vote back was published. It is the cost that [silent voters](silent-voters.md) names for
  shards. Five minutes later the lost node was started by hand with an empty disk, and there was a sequencer within 5 s. The run's last reads overlapped that.
  Its 6 violations of `usage-exact` come from a database whose `block_reads` could not be lifted for the audit.
- **Seed 132.** While one site was away, replicas were made again in the other two. Two minutes later another site was lost, with two members of 16 shards.
  The judge of exports then objected 282 times, by its own mistake: it compares with the empty log of an audit that failed. The 201 exports of databases that were audited are right.
- **A restart of everything**, on 3c94450c: five nodes on five cores, 30,000 databases, 4,000 queries a second in an open loop. One run a row, on two machines.

  | JVM | Answered 10 to 20 s after | 30 to 40 s | All from |
  |---|---|---|---|
  | As shipped | 25% | 23% | 90 s |
  | As shipped; the optimising compilers took 2.4 cores | 2% | 23% | Not within 80 s |
  | `-XX:TieredStopAtLevel=1` | 87% | 99% | 40 s |

  At 15,000 a second, of which 88% were answered before the restart, half were answered 100 s after it.

### Its final runs

On f87148b3, two of 17 soaks passed (10.7 million operations), with no lost write or wrong read. Most of the others began at the hot database's lock.
Thirty minutes on separate machines failed by one call, a restore whose source had just moved. The simulator passed 100,000 seeds on b239eca4.

## The last check before release 0.2.0

The checker was a model that wrote none of the product's code. `docs/reference/guarantees.md` has the final runs. No judge was changed, and no run repeated.

Two checks are new. The audit holds the sum of usage by database to the account's bounds. `bin/soak --backup` kills the fleet 10 s after the last read,
verifies the backup and exports 32 databases from it. That held in all 10 runs that had it. No bug was planted to try either.

### Before the final runs

| Commit | Seeds that passed | Seeds that failed |
|---|---|---|
| 966d8f29 | 402, 403, 404 | 401, with 30 MB: one export of 4.7 s |
| A draft of 92ea2b67 | 411, 413, and 412 at 800 a second | |
| 92ea2b67 | 421, 423 | 422, with 20 MB: two reads of 3.1 and 3.2 s |
| 6ddec7d4 | 431, 433 | 432, at 700 a second: 474 violations of `available` |
| 3d9d716a | 441, 443, and 9.5 minutes on separate machines | |

Each took 8 or 9 minutes, but seed 413, which took 3.

### Findings

- **Usage by database left out a database that was moving,** in 3 simulator seeds of 3,000. The first answer was to let the audit retry for 5 s. That would also have
  excused counting too much, so the strict audit came back, and 80fd18a7 mended the sum.
- **Seed 64.** Shard 1004 was moving from `site-3-a` to `site-3-b` when that site was lost. After the power cut 50 s later, its two other members waited to hear from both.
  Probably both were voters, so two of four were left, too few to take their votes away. That is read from the status, and was not reproduced. The audit could not read
  that shard's databases, which accounts for the one database by which usage differed from it. The harness never restarted the site, and the first violations of `available` are its refused connections.
- **The hot database's lock** still fails runs, though fewer. With seed 432 a stream's round trip rose from 5 ms to between 20 and 68 ms while three nodes joined and left,
  and 35 interactive transactions a second no longer fitted. Only the first violations of each judge were read.
- **Large exports.** The judge times the whole download. Timing the first byte would say more about the centre, but is a weaker test, so it was left.
- **`SQLITE_BUSY` for a whole batch** (seeds 9205604, 9208242, 10011996 and 10034099) was new in 4e7160f5, and the simulator knew only `SQLITE_INTERRUPT` there.
  The batch must still leave no trace.
- **A full machine.** Two final soaks ran where failed runs had left 15 GB behind, and only 3 GB were free. The nodes slowed their writers and said so, as they should.

## The results of release 0.2.0

In 12 soaks of 7.8 million operations, on commit 8e4fca6e, no write was lost and no read was stale or wrong.
**Six passed, which makes 126 minutes, and six failed.** Four of those refused or delayed calls for the [open](#open-at-that-release) reasons below, and two ran out of disk.
None was repeated.

| `bin/soak` | Minutes | Operations | Outcome |
|---|---|---|---|
| Seed 61, `three_sites` | 23 | 644,652 | Passed |
| Seed 63, `split_roles` | 23 | 733,740 | Passed |
| Seed 171, `three_sites` | 23 | 654,353 | Passed |
| Seed 172, `five_sites` | 23 | 719,894 | Passed |
| Seed 132, `pairs` | 14 | 437,054 | Passed |
| Seed 302, `two_regions`, `--backup` | 20 | 698,793 | Passed |
| Seed 52, `five_sites` | 23 | 750,007 | 36 violations of the two `available`s |
| Seed 64, `pairs` | 21 of 23 | 683,547 | One shard waited for a lost site, which ended the run. Its databases could not be read at the end, so `progress` and `usage-exact` objected, as did `available`. |
| Seed 301, `five_sites`, `--megabytes 40` | 20 | 775,961 | One read of a 40 MB database took 4.4 s |
| Seed 303, `three_sites`, `--rate 800` | 15 | 1,266,294 | 7,508 violations of the two `available`s |
| Seed 171, `split_roles` | 9 of 15 | 281,711 | Earlier runs had nearly filled the machine's disk. A drain did not end, and 25 violations of `known-errors` began with `BLOCKED` writes. |
| Seed 172, `pairs` | 6 of 15 | 193,825 | On the same disk, the status never became clean. No violation. |

Seeds 301 and 303 had a virtual machine of 8 cores each, at load averages of 10 to 12. The others ran two to such a machine, at 25 to 33.
A seed does not fix the outcome: seeds 61 and 171 [failed](write-queue.md#the-soaks) with the same program on a slower machine.

On separate machines, `flotilla check` **passed** 30 minutes with the same program: 1,035,954 operations and 100 faults. There were five sites of one node, two control nodes with
PostgreSQL, a node that joined and was drained three times, and the client, each on 2 cores, with TLS. The faults were real partitions (also one-way), loss and delay, power losses
(three of the whole fleet), kills, pauses, slow, old and empty disks, an old and an empty store, and clock jumps. Each counts once for each machine, and was timed by the client's clock.
Those of the network, the disks' speed and the power are listed from just before their order until just after their end.

The simulator ran 85,000 seeds of that program, and caught all 45 planted bugs. Three seeds failed, and a fourth in a batch that was cut short, because it did not expect `SQLITE_BUSY` for
a whole batch that had waited for the lock. They pass since it does.

Two changes to the program came later: how a node shares out its cores, and restores of a shard during a move. With them, 517f1c22 passed 17,000 further seeds, and 5 minutes of
seed 451 in `five_sites` with `--backup`.

### Open at that release

None of these loses data. The [journal](#the-last-check-before-release-020) has the evidence.

| What | When |
|---|---|
| A new fleet has no sequencer after two and a half minutes. | [1,000 nodes](scale-of-earlier-releases.md#a-thousand-nodes) of one core start at once, and the hosts' calls keep the routing replicas too busy to answer each other. A fix has been tested only in simulation. |
| Writers wait 30 s for one database's lock, and get `SQLITE_BUSY` or 429. | Interactive transactions come faster than their round trips let them take turns. In the soaks, that is once starved cores make a read take over about 60 ms for minutes. The [journal](write-queue.md#the-soaks) has those runs. |
| A shard has no leader until a lost site returns, or an operator overrides. | One of its replicas was moving between two hosts of that site, and the rest of the fleet then lost power. Seen once, with seed 64. |
| One database refuses writes with 429. | The same queue for its lock holds 512 writes. In the soaks that takes 700 or 800 transactions a second, a third of them on that database. |
| A long request gets 503, though nothing is broken. It has changed nothing. | Its shard's leader changes while it runs, on starved cores. |
| An export of 20 to 40 MB takes over 3 s, which `available-without-centre` counts as waiting for the centre. | The cores are busy. Such exports took 1 to 6 s over a whole run. |
| A create or a delete is answered after 3.3 s. | Its edge is starved of CPU. Seen once, with seed 61 on a slow machine. |
| After every node restarts under load, queries fail for 15 to 30 s. | The new JVMs are compiling. Seen with 7,000 queries a second, and five nodes on three cores. |
| A paused leader costs over 1 s. | Up to 1.7 s at [12,000 queries a second](figures-of-earlier-releases.md#failover), with five nodes and their load on six cores. |
| A database answers 503 for good, and cannot be deleted. | It was moving, its source was [restored from the backup](../docs/operate/backups.md#a-shard), and its target was founded empty by the override. `flotilla backup restore` still has its data. |
