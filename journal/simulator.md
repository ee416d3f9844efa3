# The simulator: what it runs, how it judges, and what it found

## The problem

Each part had seeded tests of its own, and the end-to-end tests passed on their first run. Neither
reaches a window of a few milliseconds between two overlapping faults in different roles. The aim was
100,000 whole-fleet runs on about 12 cores, which allows about 100 ms of CPU a run.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| SQL | A fake session; real SQLite | Real. A run costs 170 ms of CPU in all, over the budget but affordable, and the first bug found was in the VFS. Only its memory figure is replaced, because that follows malloc and would not replay. |
| Judging histories | A general search for a linearization (only reasoned about); a workload that shows its own order | Every write appends its number to a list that every answer returns. The check is then a prefix comparison, which names the answer at fault. |
| Judging names | One linearizable register (only reasoned about); a rule for each promise | Rules. A list may show a create that is not yet acknowledged, so the register would be stricter than the contract. |
| When to judge | As answers arrive; at the end | Names at the end. A delete in flight excuses a 404, and later it usually turns out to have been refused. |
| Exceptions in callbacks | Review; a wrapper that every role must use (both only reasoned about); instrumenting `CompletableFuture` | Instrumenting, in tests only. It needs no discipline from the roles. |
| Disks | Copying a sorted map (only reasoned about); an immutable tree | The tree. A snapshot, a backup and each state that a crash may leave are one pointer. |
| Planted bugs | Switches; patch files; substitutions in the source | Substitutions. Switches would ship, and patches break when nearby lines move. |

## Bugs that it found

| Bug | Check | How often | Root |
|---|---|---|---|
| A deposed sequencer acknowledged creates and deletes that never happened. | `ONE_OBJECT` | 1 seed in 8,000 | It took a shard's cursor from a later epoch as proof that its own entries, with the same numbers, were committed. |
| One flipped bit on one disk made a scrub condemn the only good copy. | `NO_FALSE_ALARM` | 15 in 8,000 | A damaged leader sent its bytes in a snapshot unchecked, and two bad copies then outvoted the good one. |
| A healthy database answered "file is not a database". | `EXPECTED_ERRORS` | 1 in 1,000 | A refused first commit left its change counter in SQLite's cache. |
| Half-founded shards stayed on hosts, and in `status` as stuck, for ever. | `PROGRESS` | 3 in 1,000 | A founding that lost one message was abandoned, and nothing told the founders. |
| Some shards were never scrubbed. | `PROGRESS` | 1 in 8,000 | When a pass took longer than the period, the lowest-numbered shard that was due always won. |
| A live database vanished from one site's list. | `COMPLETE_LIST` | 1 in 120,000 | The list trusted a delete that had reached that site alone, and that was then dropped. |
| A list showed a database that never came to exist. | `REFUSED_MEANS_NOTHING` | 1 in 50,000 | The same trust, in a create. A crash and an emptied store lost the entry, and the repeat made another database. |
| A shard waited for ever for a drained member. | `PROGRESS`, `PLACER_RESTS` | 3 in 30,000 | See [the restart rule](restart-rule.md#members-that-have-left). |
| A new node was refused by its peers until the centre came back. | `WORKS_WITHOUT_CENTRE` | 1 in 20,000 | It was acknowledged once published, which only the sequencer knew. It now waits until a write quorum knows. |
| A read waited a second with nothing broken. | `WORKS_WITHOUT_CENTRE` | 1 in 50,000 | The edge remembered an idle shard's leader, which had been drained and switched off. The first fix also ignored redirects to a draining node that the placement lacked, which kept a read waiting when the placement was the older news. |
| A query got 503 with nothing broken. | `WORKS_WITHOUT_CENTRE` | 1 in 400,000 | Its name was deleted and created again during each of four rounds, which all ended early. A higher bound would only make that rarer. A second round now runs to its end, and then one absence proves a 404. |
| A branch was acknowledged but never made. | | 1 in 20,000 | A delete hid the shard's verdict, and was then lost. The first fix waited for that delete. Reading it showed that a change to such a branch was acknowledged too, so now nothing is decided about a branch before its verdict. |

For the lists, waiting until the entry is published or dropped was set aside: that can take as long
as a central outage, and lists must work through one. The routing replica asks the object. The first
fix did so for deletes alone, since a list may show a create that is not yet acknowledged. But it may
not show one that is then lost.

## Speed

A profile was flat, with no method above 6%. The time was outside the code: with 24 threads in a heap
of 6 GiB, collections stopped every thread for a fifth of the time, and stack traces for expected
refusals took another 5%. A young generation of 12 GiB or more, huge pages, compact headers and no
stack traces took it from 1.35 to 3.9 seeds a second for each core. The flags were not measured one by one.

## Wrong guesses and mistakes

- The first guess at "file is not a database" was a stale page of zeros in SQLite's cache. It was the
  change counter.
- Two planted bugs escaped the first 1,491 seeds. A leader that counts its own unsynced log loses data
  only if it crashes within one fsync of an acknowledgement, while just one follower has the entry. A
  restart that forgets its lease needs an election and a write inside 500 ms. Checking each rule where
  it is made, and one fault that restarts the node between two that are cut apart, caught them at
  seeds 1 and 7.
- The first run of the planted bugs reported all as caught. Three of those failures were real bugs that
  the seed hit anyway. The command now runs the failing seed without the planted bug too.
- "No replica votes twice in a term" was too strict. A candidate whose requests were all lost, and
  whose disk was then emptied, may vote for another in that term: its candidacy died with its process.
  Only that case is now excused.
- The lease check first fired on a resumed node that had granted a pre-vote and then answered a
  heartbeat, in one turn. Messages leave by peer, not in the order decided, so a promise now binds
  from the next instant.
- "A move brings all of the history" failed in 5 of 50,000 seeds. The target serves before it reports
  the arrival, and its clock was days ahead: replays showed it expiring exactly the revisions that were
  missing. The check now allows that, and only under such a clock.
- A failing seed was kept as a regression test, though it is another run on the next commit. Each fix has
  a named scenario instead.
- Twice the audit itself was wrong. It compared the ledger's count of databases without allowing for
  its lag, and the write that was to pass a limit sometimes shrank its own row.

## The planted bugs, before release 0.1.0

All are caught. The seeds are those of commit `442bd02`.

| Bug | Caught by | First seed |
|---|---|---|
| `FOLLOWER_SKIPS_FSYNC` | `DURABLE_PROMISES` | 1 |
| `LEADER_SKIPS_FSYNC` | `DURABLE_PROMISES` | 1 |
| `VOTE_SKIPS_FSYNC` | `DURABLE_PROMISES` | 1 |
| `VOTE_IGNORES_LOG` | Raft's own assertion | 6 |
| `VOTE_FROM_OLD_DISK` | Raft's own assertion | 25 |
| `RECOVERY_FORGETS_FLOOR` | Raft's own assertion | 25 |
| `LEASE_IS_NOT_CHECKED` | `FRESH_READS` | 97 |
| `LEASE_OUTLASTS_ELECTION` | `FRESH_READS` | 97 |
| `RESTART_FORGETS_LEASE` | `LEASES_ARE_KEPT` | 6 |
| `OUTPUT_GATE_IS_OPEN` | `ONE_HISTORY` | 2 |
| `READS_PASS_THE_GATE` | `FRESH_READS` | 4 |
| `LOST_WRITE_IS_REFUSED` | `ONE_HISTORY` | 41 |
| `STALE_SNAPSHOT_WRITES` | `ONE_HISTORY` | 4 |
| `EDGE_RESENDS_BLINDLY` | `ONE_HISTORY` | 4 |
| `EARLY_DELETE_ACKNOWLEDGEMENT` | `NOTHING_AFTER_DELETE` | 1 |
| `EARLY_CREATE_ACKNOWLEDGEMENT` | `CREATED_IS_FOUND` | 1 |
| `REPEATED_DELETE_HITS_NEW_DATABASE` | `HONEST_CONFLICT` | 4 |
| `PUBLISHED_AT_ONE_SITE` | `CREATED_IS_FOUND` | 21 |
| `ROUTING_SKIPS_FSYNC` | `EXPECTED_ERRORS` | 364 |
| `OLD_ROUTING_DISK_COUNTS` | `CREATED_IS_FOUND` | 423 |
| `NOT_FOUND_FROM_ONE_SITE` | `CREATED_IS_FOUND` | 28 |
| `FROZEN_MOVE_IS_CALLED_OFF` | `ONE_HOME` | 4 |
| `FREEZE_OVERRIDES_BAR` | `ONE_HOME` | 4 |
| `COPY_MISSES_A_CHANGED_PAGE` | `MOVE_KEEPS_HISTORY` | 4 |
| `NEW_SOURCE_LEADER_TRUSTS_ITS_BACKLOG` | `MOVE_KEEPS_HISTORY` | 42 |
| `RECEIPTS_STAY_BEHIND` | `ONE_HISTORY` | 4 |
| `MOVED_SIZE_LEAVES_TWICE` | `NO_ORPHANS` | 2 |
| `OLD_TOKEN_IS_NOT_FOLLOWED` | `CREATED_IS_FOUND` | 2 |
| `RESTORE_TAKES_THE_PRESENT` | `FAITHFUL_BRANCH` | 2 |
| `ROUND_USES_FILE` | `WORKS_WITHOUT_CENTRE` | 196 |
| `VOTERS_CHANGE_AT_ONCE` | `CREATED_IS_FOUND` | 135 |
| `DRAINED_TOO_SOON` | `DRAINED_IS_IDLE` | 3409 |
| `LEADERS_SEESAW` | `PLACER_RESTS` | 7 |
| `DOUBLED_REPORT` | `EXACT_USAGE` | 3 |
| `LATE_REPORT_WINS` | `TIMELY_USAGE` | 22 |
| `NEW_LEADER_REPORTS_NOTHING` | `NO_ORPHANS` | 6 |
| `LIMIT_IS_HEARD_LATE` | `TIMELY_USAGE` | 1 |

## Seeds during the work on release 0.4.0

Seeds 1,000 to 13,999 ran in batches of a thousand, each on the newest commit of its time. None lost data or gave a wrong answer, and 11 failed.

- Nine failed `WORKS_WITHOUT_CENTRE`. The four that were replayed are fleets of one host, which [waits for the centre](bugs/lone-host-waits-for-centre.md).
- Two failed `PLACER_RESTS`: seed 7213 at b15ce812, and seed 9247 at b1c5a238. In the first, moves of replicas went on, but with pauses of 40 to 70 s. A wait for a scrub is a guess, and was not confirmed.

Seeds 24,000 to 77,999 ran in the same way, from 4b860bc0 to 45c1d70e, on cores that were otherwise idle. By then some seeds had a second run with read regions. Of these 54,000, 60 failed.
**Five failures were four bugs that no test and no independent tester had found.** Each was as rare as one seed in some thousands, so the suite's hundred seeds say little.

| Seeds | Cause | State |
|---|---|---|
| 25198 | [A resumed override lost later writes](bugs/override-resumed-without-a-member.md). | Fixed |
| 27572 | [An override left two voters unfenced](bugs/override-leaves-two-voters.md). | Fixed |
| 25067, 36669 | [Usage counted a deleted database](bugs/usage-counts-deleted-mover.md). | Fixed |
| 63342 | [A hot read fenced a sound shard](bugs/spread-read-keeps-an-era.md). | Fixed |
| 28452 and four more | The scenario destroyed a site that held two members of a shard, which is beyond the fault model. One was replayed. | The simulator is mended. |
| 44820, and probably 28650, 50567 and 51095 | The operator took a list of changed placements for all of them, missed an open override, and let the centre go. | The same |
| 36324 | The one lost disk had an override's heir, and the operator never repeated the order as the status asked. | The same |
| 30920 | A shard rightly halted, and the judge missed its fork, whose term was the lower one. | The same |
| 26 seeds, such as 28331 | A fleet of one host [waits for the centre](bugs/lone-host-waits-for-centre.md). Four were replayed, and the others have that layout. | Known issue |
| The others | They are explained [below](#the-seeds-that-were-left-open). | |

Seeds 78,000 to 99,999 ran from 961f4bae to 5b3eeca0. None lost data or answered wrongly, as far as the judges show, and 25 failed. Eighteen have a fleet of one host.

## The seeds that were left open

This table has the open seeds from above, and the failures of seeds 100,000 to 154,999. Where a row names several seeds, we read the replay of those in bold, and the others only fail with the same words.
A fix changes every run, so it is shown by a named test, and not by its seed.

| Seeds | Cause | State |
|---|---|---|
| **115876**, 123004 | [One crash during a change of voters left no sequencer for good](bugs/takeover-ignores-far-voters.md). | Fixed |
| **91012**, **28884** and 14 more | A host's sleep was taken for a jump of its clock. The replay also showed that [commits could be backdated](bugs/sleep-in-clock-comparison.md). | Fixed, but for one case: in **158516** the first member to answer had just restarted, and the 400 stayed. |
| **78244**, **89972**, **111908**, **125220** | Shards that had two members in one site were spread too slowly. In two of them the judge blamed a routing replica, which only trailed a feed that kept growing. | Faster, see below |
| **81004** | A drain was not stuck. Each of its steps waited up to 70 s for a scrub, whose voters were told to hurry one after another. | All are now told at once. |
| **94388**, 35116, 52148, 113596, 116548 | In a fleet's first seconds, a read chased a name that was deleted and made again, in steps of 65 ms between regions. In 94388, three of the ten steps were a wait to hear of a shard that the edge's own routing replica knew. | That wait is gone. A long chase can still take over 500 ms. |
| **53668**, 133621 | A leader was handing over, and waited 1 s for an abandoned transaction. It held the audit's read meanwhile, because a batch of pragmas may commit several times. | By design. The guarantee is 3 s, and the seed still fails the judge's 500 ms. |
| **84620** | An override was closed in the catalog. Its leader was lost while it waited for the leases of read regions to end, and then the centre was. The next leader has to ask a sequencer again. | [Fixed later](bugs/healing-waits-for-centre.md) |
| **77604**, **136644** | A database was moving when a shard was overridden, and the centre was lost 3 s later. It answered 503 for as long as the centre was away. | The same known issue |
| **152289** | An override went on from a newcomer's copy, which made that a fourth voter, in the leaver's site. An ordinary move lets the two stayers form a quorum then, and an override does not. Until the leaver has gone, that site's loss would stop the shard. | [Fixed later](bugs/override-in-move-needs-site.md) |
| **68607**, **69617**, **99392** | An override marked five creates as lost. Each had got 504, and no query on it was ever answered. That is [a known cost](bugs/ops3-override-serves-empty.md), and the runbook says to delete them. | The operator now does. That is a new allowance, and the seed fails if a caller had seen one. |
| **59128** | An old copy of a disk ended in a torn frame, under a later mark. A real node then starts empty, and the simulated one threw. | The disk now does so too, in that case alone. |
| **71485** | The simulated client went on with a transaction that a limit had rolled back, and got the documented `TRANSACTION_LOST`. | It now sends `ROLLBACK`, which must succeed. |

We applied the three changes of the simulator to the seeds' own commits. Seeds 99392 and 59128 were then clean, and 71485 went on to fail as a fleet of one host.

The moves were slow for three reasons. These times are simulated:

| Change | Test | Before | After |
|---|---|---|---|
| The placer starts the next copy when one ends. It forgot that it was repairing whenever a look found all turns taken. | `PlacementTest`: 27 copies of 2 s, four at a time | 27.0 s | Under 20 s |
| All voters hear at once that a move waits for their hashes. | `raft.core.HealingTest` | One after another | Not timed by itself |
| That scrub begins without a pause, and is looked at every 100 ms, where it was every second. | The same: two members of a small shard are replaced | 3.6 s | 1.8 s |

A new sequencer still waits 10 s before it trusts a host with such copies, which is a third of the judge's patience.

For 84620 we thought of logging what the sequencer had told before the wait for the leases. A delete would then be in the log while a read region still serves the database, and the store's format would need a new state.
That is a risk of a wrong answer, against a wait after three faults, so we left it.

**The operator is strict again.** For seed 36324 it had been made to wait up to 60 s for any open override after a lost disk, and to repeat any that asked. That could have hidden a healing that was stuck.
Now it only watches the overrides that were open when the storm ended, on shards of the lost disk. It repeats one once, if the status says that the best copy cannot take part while every node answers, and no judge waits for it.

**A fleet of one host.** We checked [the argument](bugs/lone-host-waits-for-centre.md) again, and it holds. Of 111 fresh seeds with one host, three failed. In each, the host had rebooted, and no sequencer had been in office between that and the centre's loss.
The one design that it leaves is a fleet that can never grow, and growing from one host is promised. Thirty of seeds 100,000 to 154,999 failed with that layout. So about one seed in 1,800 will go on failing, and **100,000 clean seeds cannot be had while the judge demands both promises**.

**Wrong guesses.** We took 89972 for a stuck routing replica and 81004 for a stuck drain, as their messages said, and both were only slow.
The first tests of the sleep passed without the fix. In two that used whole hosts we never found out why, and the third did not let the old comparison end.

## 4,000 new seeds at 433900ef

Eleven of seeds 910,000 to 911,499 and 920,000 to 922,499 failed. None lost a confirmed write or gave a wrong answer.

| Seeds | What happened | Verdict |
|---|---|---|
| 910854, 920467, 921366, 922177, 922401 | A fleet's only host served nothing without the centre. We read the first one's trace, and only the others' layouts. | The [known bug](bugs/lone-host-waits-for-centre.md) |
| 920104 | An override raced an election, and the centre was then lost | [An open bug](bugs/healing-waits-for-centre.md), with a test |
| 920183, 922455 | An override of a shard with one member marked creates that had got 504 as lost | One disk cannot show that nothing is lost. The runbook now says so. No caller had seen those databases, and the audit passes once they are deleted. |
| 911050, 910730 | A site was destroyed, and a second override was decided before the first had closed. The status then asked for a repeat, which the simulated operator does not make while a node is absent. We read only the first one's trace. | That guess was wrong: the second override did not matter. The heir had restarted, which is [an open bug](bugs/override-waits-after-heir-restarts.md). A repeat ends it in both seeds. |
| 910748 | After a node had been suspended with its clock, a branch from a past time got 400, since a clock had jumped. The judge does not expect that in such runs. | A refusal that changes nothing. The first member to answer had restarted, which is [the case that was left](bugs/sleep-in-clock-comparison.md). It now has a test. |

## New seeds before release 0.6.0

**One seed gave a wrong answer,** and none lost a confirmed write. A model read the traces and gave the verdicts.

| Kind of failure | Verdict | 2eaa34fe | ab9396b9 | 51739b29 | 3d7ab919, the final code |
|---|---|---|---|---|---|
| The first seed | | 1,000,000 | 1,100,000 | 1,300,000 | 2,000,000 |
| Seeds that ran | | 6,000 | 2,910 | 5,430 | 30,000 |
| Seeds that failed | | 10 | 5 | 11 | 57 |
| A branch from the past lacked writes, in 2028142 | [A new bug, fixed after these runs](bugs/fast-clock-ages-an-answer.md) | | | | 1 |
| An override raced an election, and the centre was lost, as in 2005954 | [A known bug](bugs/healing-waits-for-centre.md) | 2 | 2 | 2 | 21 |
| It raced an earlier override in the same way, as in 2010660 | The same bug, with no test for this form | | | | 3 |
| A lone host waited for the centre, as in 2000502 | [A known bug](bugs/lone-host-waits-for-centre.md) | 1 | 2 | 6 | 13 |
| Its override was unfinished when the centre was lost, in 2020821 | A shard of one member names no heir. This form has no test. | | | | 1 |
| An override asked for a repeat, as in 2001905 | [A new, open bug](bugs/override-waits-after-heir-restarts.md) | 4 | 1 | 1 | 8 |
| An override marked an unconfirmed create as lost, as in 2000939 | [A documented limit](bugs/override-loses-unconfirmed-create.md) | 3 | | | 5 |
| A restore got a needless 400 after a sleep, as in 2006124 | [An open bug](bugs/sleep-in-clock-comparison.md) | | | | 2 |
| A replica rightly halted, and the judge missed the fork, as in 2016424 | A fault of the simulator | | | 1 | 3 |
| The centre was lost in the instant of an override that the shard needed, in 1300166 | A fault of the simulator | | | 1 | |

Sixty seeds with `--backups` were clean at ab9396b9. A further batch at 2eaa34fe was stopped uncounted, and its four failures were of these kinds.
One verdict is tentative: in 2024831 a create was marked as lost with only one member absent. That member was the heir of an unfinished healing, a case that the runbook does not name.

**A failed seed stops before its audit,** so it says nothing about losses. We therefore replayed each failure with a changed simulator, which is not committed. After a failed wait it brought the centre back, repeated the override or deleted the lost databases, as the runbook says.
It required that no caller had seen a lost database, and then ran the whole audit. Every seed that had failed by a wait or a refusal passed that. The four halts and the wrong answer were not run to their ends.

**The missed fork.** After a set-back, a leader applied an ordinary entry from its old disk at an index where a later term's first entry had been applied. `Histories` compares only the first entries of terms, so it saw no fork. Neither fault of the simulator is mended.

### The testers' scripts

The 196 scripts from earlier independent tests ran on real processes, on a busy machine. Six show known limits or expect an earlier design, and failed as expected on both commits.

| Commit | Held | The others |
|---|---|---|
| 2eaa34fe | 187 | Two were outdated. The set-up of `wan-slow-failover` failed once for a reason that it did not record, and 30 more set-ups worked. |
| 3d7ab919 | 190, with three replacements | None |

Two scripts push without `accept_pushes`. One could not run, and the other held only because its push was refused, so both now set it.
The third replacement keeps its stream open after `PRAGMA foreign_keys = OFF`. Like the original, it fails at 2d959ab8, before its bug's fix.
