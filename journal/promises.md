# What became of the doubts about the promises

A model that had not written the manual of 0.4.0 listed where it disagrees with the brief (N) and with itself (X). It also listed the failures that nobody had explained (K), and the tests that had given way.
These are the verdicts, from the code between 4622afb6 and 338b032c.

"Processes" means a run of real nodes, on four cores of a busy machine. A named Java test was run, and "fails" means that it is expected to and did. An end-to-end test or a script with "(CI)" was not run for this page: its result is that of CI, or of the run of all testers' scripts, on 4622afb6.
"Open" names the bug's line in the [README](../README.md#known-issues), and "a limit" is one of the [limits of the promises](../docs/reference/guarantees.md#limits-of-the-promises).

## The manual against the brief

| | The doubt | Check | Verdict |
|---|---|---|---|
| N1 | Two old disks lose writes, and the shard serves until it halts. | `WitnessTest`, of which one case fails | Narrower: a host now asks the witnesses before it votes. Open: "Two old disks". |
| N2 | All replicas share a region, and a backup lacks its last 10 s. | `backup-last-seconds.mjs` fails (CI). | A limit. The brief asks that writes survive crashes, and this takes three lost disks. |
| N3 | Two stopped clocks make a cut-off read region stale. | `ReadRegionsTest` | [Fixed](bugs/stopped-clock-outlasts-deadline.md), unless the wall clocks stop too. That stays an assumption. |
| N4 | A lone node's old disk, or a region that was replaced, serves and loses writes. | `ReplacedRegionTest` and `raft.KnownBugsTest` each have a case that fails. | The writes are now set aside. The first is a limit, and the second is open: "A replaced side serves on". |
| N5 | A fleet's restore undoes deletes. | `RevocationsTest`; `backup.test.ts` (CI) | [Fixed](bugs/fleet-restore-undoes-deletes.md). |
| N6 | A created database answers 503 for good. | `OverrideTest` | Fixed for an override that loses nothing. Open: "A create during an override". After a restore it is N2. Quarantine is meant: the database has crashed a node. |
| N7 | Crashes and reboots stop a shard that has two replicas up. | Both `history-` scripts fail (CI). | Open: "Two faults in a row". |
| N8 | Queries wait for the centre. | `HealingTest` passes. `OverrideTest` and `sim.fleet.KnownBugsTest` each have a case that fails. | [Fixed for a healing](bugs/healing-waits-for-centre.md). Open: "Waiting for the centre" and "A lone host". A routing replica that is far behind makes the edge ask another, and not the centre. |
| N9 | One node's fault excuses nearly every call. | `ExcusesTest` | [Narrowed](bugs/one-fault-excuses-too-much.md). A call whose shard the record lacks is still excused while that node leads any. |
| N10 | "Never waits" is judged only at 3 s. | Processes: with the centre cut off, 150 first reads of new databases took at most 244 ms, over links of up to 170 ms. | No wait was seen. The judge is as coarse as before. |
| N11 | A create needs CPU for its 3 s, and is refused outside central outages. | `record-starved-edge-deadline.mjs` fails (CI). | Open: "A starved edge" and "Cold starts". With too few sites or full disks, a create could not be made durable. |
| N12 | Faults in two sites excuse late usage at every edge. | Read | A gap in the judge, which stays: the record does not show which objects could reach their ledger. |
| N13 | Lost writes are never counted, and a lost ledger forgets its hours. | Two scripts fail (CI). | The first is a limit. Open: "A lost ledger". |
| N14 | A failover loses a second of the other counts. | A case of `host.KnownBugsTest` fails. | The brief asks only for writes. Open: "Usage that is too low". |
| N15 | Deletes may double a blocked database, and again with each leader. | `DeleteAllowanceTest`, which is new; one case fails. | [Confirmed](bugs/delete-allowance-starts-again.md), and newly listed: "Growth by deletes". The brief bounds the overshoot in time, and not in bytes. |
| N16 | A large sort fails on a nearly full host. | `DiskRoomTest` | Fixed while some replica has room. Open: "Full disks". |
| N17 | The sites overrule an older or empty central store. | `CentralFaultsTest` | No bug. To obey such a store would undo confirmed creates and deletes. |
| N18 | Misses and heartbeats have no judge, and queries fail after a full restart. | `scale.test.ts` (CI) bounds the store's operations and the heartbeats, with few databases. | Not measured again at scale. Open: "Cold starts". |
| N19 | The brief's load is answered at 99.6%, and at 99.1% on 1,000 nodes. | Not run, since it needs many machines | **Not settled.** [Scale](../docs/operate/scale.md) lists both as missed. |
| N20 | A create that is retried with no key may leave an orphan. | Processes: twelve such creates of one name at three edges gave one 200, eleven 409s and one database in the usage. | No bug. An unknown object is kept because it may be the only copy of its data. |
| N21 | The fault harness lacks some conditions. | Read | A gap, which stays, and which the guarantees list. |

## The manual against itself

The other X lines [were settled earlier](manual-disagreements.md), as were X10 and X20.

| | The doubt | Check | Verdict |
|---|---|---|---|
| X2 | Reads and deletes work on full disks, or only small ones. | As N16; a case of `host.KnownBugsTest` fails. | The promise stands. Open: "Full disks". |
| X3 | Usage never goes down, or does. | `override-lowers-usage.mjs` fails (CI). | It stands. Open: "Usage that is too low". |
| X6 | A clean stop fails no query, or some. | Processes: none of 1,939 writes at the other edges failed in 12 restarts. `known-clean-restart-race.mjs` is expected to fail. | It stands. Open: "Clean restarts". |
| X7 | With nothing broken every call is served, or not. | The soak of K67 | It stands. Open: "Large transfers", "Clean restarts" and "Lossy links". No fleet can serve more load than it has room for. |
| X8 | Every call is answered in 35 s, or not. | `upload-outlasts-35-seconds.mjs` fails (CI). | It stands. Open: "Large transfers". |
| X9 | "Repeat it with its key", which most calls refuse | Processes: a setting got 400 with a key, and 200 without. | The advice was mistaken, and is mended. So is "read whether it took effect", which [can mislead](leads.md). |
| X18 | Read regions change no promise, or do. | As N3 | The page had left out the assumption on clocks, and now has it. It already gave the writes' wait. |
| X19 | Which creates get 200 for a lost database | `OverrideTest` | [None does now.](bugs/create-confirmed-though-lost.md) |
| X21 | The limits omit a replaced region's writes. | As N4 | It is no limit, but an open bug, and is listed as one. |

## The unexplained failures

| | What was seen | Check | Verdict |
|---|---|---|---|
| K61 | Seed 165288 | `ConfirmedAnswersTest`. A non-author read the change, and planted 22 of the bugs: the first ten, and twelve on confirming reads. All were caught. | [The judge was wrong.](bugs/judge-counts-dead-candidacy.md) The change is sound: only a node's own candidacy lapses, if it was not won and its disk's life has ended. |
| K62 | A follower died with no log. | [46 more rounds](unexplained-failures.md) | Not reproduced, and the cause is unknown. |
| K63 | A confirmed create was lost, with no 504. | | See [that bug](bugs/override-loses-unconfirmed-create.md). |
| K64 | No leader for 200 s after a one-way cut | [Twelve more cuts](unexplained-failures.md) | Not reproduced. A bug with the same signs is fixed. |
| K65 | Runs under loss that timed out or failed | [Both ran again.](pacing-large-writes.md) | They pass since [the lossy link's fix](bugs/lossy-link-starves-follower.md). |
| K66 | The placer did not rest in two seeds. | [Both were replayed.](placer.md) | [Fixed](bugs/move-waits-for-all-scrubs.md). The soak's slow drain was never traced. |
| K67 | Soak 151603 had 504s with nothing broken. | Processes: it ran again for 5 minutes. | **[Reproduced](bugs/change-times-out-on-lossy-links.md)**, once in 136,131 operations. |
| K68 | Management calls failed in a rolling upgrade. | Processes: a host and a control node were restarted together 12 times, on one build. | Not reproduced: all 5,817 creates, changes and deletes at the other edges got 200. |
| K69 | A host nearly used up its memory. | [An overload](bugs/host-memory-past-peak.md) | Fixed. No run had a real limit on memory. |
| K70 | A move was not called off. | Processes: a setting was changed 0 to 1.5 s into each of 40 moves. | Not reproduced. Up to 81 ms it called the move off, and from 100 ms the move went on, as it must after the freeze. The setting held each time. The slow reads and the stalls [stay partly unexplained](unexplained-failures.md). |
| K71 | Five old leads | The journal; `StoredColumnsTest` | Fixed: [the leader with no state](bugs/damaged-leader-removes-only-copy.md), [the killed restore](bugs/ops9-up-restore-cut-short.md), [the unrestorable shard](leads.md) and [the last rowid](bugs/integrity-check-zeroes-rowid.md). A write that would orphan rows is refused. |

## The last leads

| Lead | Check | Verdict |
|---|---|---|
| Hot reads outside the leader's region | Processes: two regions of three hosts, with reads at every edge and a writer. One database moved across three times, and another was pinned. | No bug. Of 32,527 reads that began after a move had ended or been refused, copies served 19,648, and none was served outside the leader's region. No read was stale. `HotReadsTest` has a new case. |
| An index of 0.3.0 that reaches `LIKE` through virtual columns | Processes: 702dbc66 wrote it, and 4622afb6 read it. | No bug. It was rebuilt, and agrees with a scan. |
| A stored column of 0.3.0 with `LIKE` on a blob, and no index | The same | It keeps its old value until the row's next `UPDATE`. Open: "Values from before an upgrade". |
| Tables of 0.3.0 named `generate_series` and `vector_top_k` | The same | No bug. They can be read and written. |
| Usage of deleted databases across that upgrade | The same, with 5,200 deletes on four shards | No bug. The account's and the group's totals were unchanged. |
| A move that is under way at that upgrade | Not run | No verdict. |

## Tests and judges that had given way

| Commit | What gave way | Now |
|---|---|---|
| e4a99e1f, d18063f7 | The simulator deleted lost databases, and created none during overrides. | Undone by 2ff218bd. Seeds that meet the open bug fail. |
| 944f8cd3 | It never lost the centre during an override or a healing. | Undone: `Simulation.recover` waits for neither. |
| f9e43891 | Three tests took a later halt for no loss. | `WitnessTest` demands that old disks serve nothing. The case with no witness is expected to fail. |
| 0f56b861 | Three tests asserted wrong answers. | Two now assert the remedy, and `sql.KnownBugsTest` demands the right answers. The third asserts what plain SQLite 3.40.1 gave for the same statements. |
| 080a6d5c, 154767f7, b78e1f01 | Open bugs became limits. | Those that stay have their tests, which the guarantees link. |
| 856c1657 | The model of TCP became quicker. | It stands, and was tried on the kernel's TCP: three regions, 60 and 170 ms apart. Each of the two cases ran three times, and all 629 look-ups got their 404 within 1.1 s. That was at about 460 creates a second, where the model stands for 6,000. |
| 05aca33f | Reads in a read region could be stale. | See N3. |
| 6a54885a, 422d3d9a, 4acc4764, 8fb69c9b | Failing runs became known issues, with no test. | Each has a test now: [the lossy link](bugs/lossy-link-starves-follower.md), [the hot leader](bugs/hot-leader-collapses.md), [the healing](bugs/healing-waits-for-centre.md) and [the override in a move](bugs/override-in-move-needs-site.md). |
| 7cabc85c, 0f7837ae, c3aee683, 063782d9 | | They were fair, or had been undone. |

The script `disk-known-override-delete` is replaced by `e2e/src/override-delete.test.ts`, which [a non-author has read](changed-tests.md).

## Three tests that had become weaker

**`WriteCostIT`** takes the least of 25 passes, and a database's life must allocate under 307,200 bytes. In a plain run only one pass was under that, with 305,178. There were three causes:

- The passes differ by up to 40 kB. About two fifths of the sum is the simulation's own.
- The fixes since 0.4.0 added about 6 kB. Sampled profiles of both builds show no large part. We first blamed the checksums in `ChangeList`, but most of that had only moved to a new method.
- Compiled code allocates less, so the count depended on when the compiler's thread got a core. Only this part changed from run to run.

The test now makes the JVM wait for each compilation, with the same bounds and workload. The least pass had 300,783 bytes on four cores and 301,238 on one, and 298,784 after later fixes. With `-Xbatch`, three runs agreed to the byte, but that option would have slowed every other test.
We did not make the simulated disk cheaper, since that would have loosened the bound on the product.

**`SqliteCatalogStoreTest`** has the 3 s again, with the old test's steps. The whole case took 2.05 s, of which 2 s are the wait for the lock. Its store is in shared memory, so the bound does not cover a slow disk.

**`BackgroundCostTest`** counts 885 idle messages a second, where 0.4.0 has 879, and 56 more for the routing witnesses. Those are the price of N1's fix, so the old sum of 925 cannot be had.
The bound on the rest is now 900, which leaves 15 messages of slack where 0.4.0 had 46.
