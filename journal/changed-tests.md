# Tests that were changed, and their review

A test may be replaced only by one as strict, which someone else checks. Each verdict below is that of a review by a non-author, which read the change
and the behaviour behind it. *Sound* means that a deliberate change forced it, and that it is as strict. The tests that the review itself added have had no second review.

## Since 0.2.0, up to 42ed942

| Test | Change | Verdict |
|---|---|---|
| `HttpServerTest.largeRequestsCannotCrowdOutSmallOnes` | The refused request grew from 1 to 6 MiB (266f7d7) | **Tightened.** An account's share left room, so the test now fills that too, and refuses 1 MiB again. |
| `warm-read.test.ts` | The 500 bytes hold on one host, not three (5adb15c) | Forced, but **weaker**: a read now asks a quorum, and nothing bounds what that allocates. It guards speed, and no promise. Writes and rotations are checked on both. |
| `ElectionTest`, `RestartRuleTest` | Reads wait for a quorum, and not a lease (bb8854a) | Sound. A stopped clock is tested too. |
| The simulator's `Leases`, now `VoteHolds` | Keyed by round (bb8854a) | Sound: the same 212 ms. |
| Planted bugs | Two on leases became two on rounds; three on usage follow the source | Sound: those five and the renamed `RESTART_FORGETS_VOTE_HOLD` were planted, and caught by seed 28. |
| The simulator's `Name` and `Workload` | A refusal may be the kept answer to an earlier attempt (222da4d) | Sound, and stricter: a repeat must give the same refusal, and a delete cannot act after its deadline. |
| The simulator's `FeedInvariants` | Reads answers out of receipts | Sound. |
| `DeadlineTest`, `DatabasesTest` | Lose only the sequencer's answer, not all that it sends | Sound: with all lost, the change is never sent. |
| `ManagementTest`, `FakePeers` | A refusal travels in place of `only_if_repeat` | Sound. |
| `DeduplicatorTest` | A restarted replica vouches for no time at all | Stricter. |
| `UploaderTest` | An idle backup is complete as of its last mark, under 4 s ago; a fork leaves a marker | Sound: it claimed a time that the store could not show. |
| `backup.test.ts` | A restore from a missing folder must fail first | Stricter. |
| `BackupAudit` | Past times, shards and a fleet are restored | Stricter; every earlier check remains. |
| `DifferentialTest` | The reference compiles a statement again after a wait (5d1b74b) | Sound: rows and errors are still compared exactly. |
| `RequestsTest.resettingLeavesNoTrace` | The pragma is reset apart, as its connection is no longer pooled | Sound: the same assertions. |
| `StatefulSql` | 6 of 33 writes became changes of the schema | Sound, though a seed now means another run. |
| `RecoveryTest.newerFormatIsRefused` | Format 4 for 3 | Sound. |
| `ObjectTest.readersAreLetInWhileTheQueueOfWritersIsFull` | 3,400 writes for 1,100 (42ed942) | Sound: the queue is longer, and must still fill. |
| `RandomFaultsTest` | A second form moves nodes between machines | Stricter; the first keeps its seeds. |
| All others | New signatures, helpers or cases | No expectation changed. |

### Testers' scripts that were replaced

The replacements were not kept, so the project's tests were compared with the originals.

| Script | Why it cannot pass | Verdict |
|---|---|---|
| `clients-alter-changes-values`, `sql-alter-changes-old-values` | They demand that `quote(v)` stays the same under a new type, and `3.0` now becomes `'3.0'` | Sound as a test: `AlterColumnPropertyTest` demands exactly what SQLite's own copy gives, or a refusal with nothing changed. But it is a **change of a promise**: 0.2.0 said that rows are neither checked nor converted, which is what corrupted indexes. |
| Those two, and `sql-alter-default-rewrites-rows` | Their set-up, an `ALTER COLUMN` that leaves rows unfit, is now refused | **Tightened.** No test gave a new default to such rows, which 0.2.0 may have left. `AlterColumnTest.newDefaultChangesNoRowThatAnEarlierReleaseLeftUnfit` does. |
| `clients-backup-not-restorable` | The same | Sound: `ConversionTest` makes that state, and compares rows and schema through a file and a dump. |

## Before 0.2.0

The numbers are those of the round's list of known bugs.

| Entry | Change | Verdict |
|---|---|---|
| 6.1 | Half of the soaks failed | Not reviewed: it needs the long soaks. |
| 6.2 | eb21704 told the edge which shards to ask | **Undone** by b0b5057, which mended the product. The audit asks once, as a client does. |
| 6.3, 6.4 | 4910e71 and 74f1925 took `SQLITE_BUSY` and `SQLITE_INTERRUPT` for a whole batch | **Tightened:** only once the request's time has run out. |
| 6.5 | c4b588a: `exports` ignores a failed audit | Sound: that audit has no log to compare with, and `progress` fails the run. |
| 6.6 | a5eea0a: a cluster for each six cores | Sound: no assertion changed, and `BusyMachineTest` has the stall. The cause stays inferred. |
| 6.7 | Limits added to the manual | No test changed. They are bugs in their own right. |
| 6.8 | Wider windows on separate machines | Cannot be checked: the margin was not recorded. That run proves nothing about the edges of its windows. |
| 6.9 | 9ae38a0 and 2f0afb0 wait for leaders to be in place | The waits are sound, as those tests must know the leader. **Added:** `failover.test.ts` kills the giver and the taker during a hand-back, and `ElectionTest` crashes each member at 40 points of one. |
| 6.10 | 94ea02b: conditions for times | **Undone** for the 40 s of `shared-store.test.ts`, which now count from the edge's first answer. The other three are as strict. |
| 6.10 | cedf849: `UNAVAILABLE` for `NOT_READY` | Sound: a5eea0a gave that code to a change whose time ran out before it was numbered. Both are 503. |
| 6.11 | 933c384: `NO_FALSE_ALARM` passes repeats, and `ONE_FEED` ignores a link | **Tightened:** only a removal may be a repeat. Trimming does change the link. |
| 6.11 | e99fe01: full disks; 91eba7f: "plain deletes" | Sound: no read or delete is excused, and growth through a trigger must be refused. |
| 6.11 | cf97795: accounts that restore in place | Nothing that was judged was dropped, as that account was new. Its `writes` and `rows_written` are **still not judged** under faults. |
| 6.12 | Failures on a busy machine | **Open.** The short soak failed beside a second soak on shared cores, with late management calls and reads and no wrong answer, and passed alone. `restart.test.ts` was not run. |
| 6.13 | `bin/test` skips what lacks a program | Sound: it names them, and `.ci/run` installs them all. |
| 6.14 | Planted bugs that need many seeds | **Open:** CI checks only that each still applies to the source. |
| 6.15 | a6b384f8 had no review | Superseded by a5eea0a and 222da4d. `DeadlineTest` demands 503 before a change is sent, and 504 after. |

## Tests changed after that review

Another non-author read these diffs, and did not run them.

| Test | Verdict |
|---|---|
| `ObjectTest`, with a load for the larger queue; `WaitingRequestsTest`; the fixtures of `RecoveryTest` and `RaftTest` | As strict |
| `Twins`, which no longer takes an open temporary database for a tied stream | As strict, and stricter after `ALTER` or an integrity check |
| `OverrideTest`, which also takes 404 for the deleted database | Looser, but sound: the write must still fail, and 404 is true |
| `DeduplicatorTest`, for a repeat with stored SQL | As strict on the results, and weak on the baton: see [that bug](bugs/streams4-repeat-with-stored-sql.md) |

## The judges' excuses

| Before | Now |
|---|---|
| One node's fault excused every call | A transaction on a lasting database is excused only at that node's edge, or if the node has led its shard, or if a shard already lacked a member. Other calls are excused as before. |
| A fault of several nodes or of links excused late usage and limits until 15 s after its end | A fault within one site, or of its links, excuses them only at that site's edges. Faults in two sites excuse them until the status shows every shard whole, at most 10 s after their end. The 5 s count from then. |

In 7 minutes of `pairs` with 33 faults, `usage-on-time` made 2,454 checks, and 1,332 when the faults' nodes and the statuses were left out of the same record. `available` made 46,318 and 38,494.
That run shared its cores and failed, but the narrower excuses added no violation.

## The narrower judges, and tests changed from 94ae9a3 to 9086f24

A review by a non-author read these diffs. It ran only the two cases marked *run*.

| Judge or harness, 923f892 to 94ae9a3 | Verdict |
|---|---|
| `Timeline`, `LivenessRules`, `Reach` | Stricter: each excused span lies within an old one, and every call that was judged still is. |
| `NetworkFaults`, `Stage`, `UsageRules` | As strict: the same faults, times and random draws. Only the record and the messages changed. |
| `FeedInvariants` | Stricter: no restored object passes as a repeat. |
| `shared-store.test.ts` | Stricter once the edge answers (40 s for 90), but **looser in all**: 90 s and then 40, where 0.2.0 had 90 for both and its forerunner 40. No promise names that time. |

| Test, 94ae9a3 to 9086f24 | Verdict |
|---|---|
| The simulator's seed 1774, now a case of `LongOutageTest` | The new case is as strict on the deadline, but the seed was **dropped** and not made ordinary. It passes (*run*). |
| The known bugs on a stale external index, a mistyped column and a unique index, now in `IndexUpgradeTest` | As strict. The first has a new fixture; its old case passes too (*run*). |
| `anUpdateKeepsAnOlderStoredColumnInItsIndex`, now `noUpdatePartsAnOlderStoredColumnFromItsIndex` | As strict on the index, but **weaker** on the `UPDATE`: it had to succeed, and now must be refused. No test that is expected to fail shows that refusal of valid SQL. |
| `ConversionTest` | Stricter on integrity. The comparison of schemas leaves out only the added triggers of two tables. |
| `aFlippedRecordThatSpreadsBySnapshotDoesNotOutvoteTheSoundCopy` | Sound: nothing tells one flipped copy from one sound one, and the sound one must stay. |
| The stay elsewhere, now in `RestartRuleTest`; `Format1MoveTest`, `CommitTimeTest`, `BirthTimeTest`, `OverrideTest` | As strict or stricter, and now ordinary. |
| `core4-frozen-move-waits.mjs`, now a case of `MovesTest` | As strict: 2 simulated seconds for 5 real ones. |
| `TrackedTransactionsTest`, which asserts only the baton's mark | Sound: the rest is a hash, and a new case demands that it differs each time. |
| `backup.test.ts`, `backup-s3.test.ts` | Stricter. |
| All others | New signatures, helpers or cases. No expectation changed. |

## Tests changed from 9086f24 to 78ed511

A review by a non-author read these diffs, and ran nothing.

| Test, rig or script | Verdict |
|---|---|
| `CommitTimeTest`, with two hosts that start with slow clocks (c97b8ef) | **Weaker**, and forced: a restore to 15 s before the jump had to be exact, and now must get 400. When the commit is dated, the readings equal those of three fast clocks of which two are put right, so an exact answer in one case is a wrong past in the other. C17 already refuses a time that a jump leaves in doubt, and its words are unchanged, but more times now count as such: a span as long as the clocks' error, which can cover the whole history period. The state before the span must still be restored. Not shown: that the doubt must outlast the return of both clocks. |
| `WrongClocksTest.theLastOfSeveralFastClocksGivesNoWrongPast`, which is new with that change | It takes any failure for a refusal, and passes if every time is refused. Nothing demands an exact answer once all clocks are right again. |
| `StreamHandoffTest.aDatabaseThatOnceHadALongRequestDoesNotWaitForAnothers` (d13f90f, just before this range) | Forced, since a hand-over now ends a transaction that is never idle, which a new case demands. The neighbour's bound is the same. **Not shown:** that this form fails without its fix, ce97bda. |
| `HostRig.duringNextTurn` | As strict: it passes over tasks that run no SQL, and the action must still come in the middle of a statement. |
| `CatchUpRoomTest` | Stricter: it read a counter under a wrong name, which was always zero. |
| The known bugs on a row over the limit and on a transaction that grows a small database | As strict, and now ordinary. The second, in `SpillTest`, also checks integrity. |
| `twoOldDisksLoseNoWrite`, and the simulator's `Disk` | As strict: the test is only renamed, and `restore` does what it did. |
| `late-changes.test.ts` | As strict: it waits until the node has stopped, with the same assertions. |
| `shared-store.test.ts`, `SimulationTest` | Stricter: 90 s in all again, and seed 1774 is back. |
| `backup-fleet-rotation.mjs` | Sound: its old case is ordinary in `backup.test.ts`, and the script shows what is left. |
| Seven scripts deleted from `e2e/known/` | Each has an ordinary test, which its bug's file names. `fleet-drained-audit` and `large-restore-refuses-queries` are partly fixed, and also have one that is expected to fail. These are unit tests, where the scripts ran real processes. |
| All others | New constants, helpers or cases. No expectation changed. |

## Tests changed from 683e5ef6 to 6db3371b, both included

A review by a non-author read these diffs, the manual's and the bug files'. It ran only the cases marked *run*, in the simulator, and did not keep them.

| Test or script | Verdict |
|---|---|
| `CatchUpRoomTest.aMemberThatTheQuorumNeedsTakesItAll`, `andElectsALeaderWhileItWaitsForItsSnapshot` | **Weaker.** The old ones were wrong: 60 KB do not fit in 0 bytes. Nor do they in the new 5,000, which is the code's own threshold: at 4,999 both fail (*run*). They pass because a simulated disk never fills. Below it the shard takes no write or delete (O20), which no known issue says. |
| `aBacklogThatDoesNotFitGivesWayToASnapshot`, now ordinary | **Weaker.** It frees 12,000 bytes for a state whose size it reports as 0. Without that, the member drops its state and never catches up (*run*). Under half of the reserve, a state is dropped for any snapshot that is no larger, though the room then ends before the snapshot does. |
| `IndexUpgradeTest.anOlderStoredColumnCanBeIndexedLater`, and the known bug on a column that a trigger names | As strict on the index, but **weaker** on the `UPDATE`: it had to succeed, and now must be refused. That demand was not wrong, and the first test used to pass. Only a column that a key names has a test that is expected to fail. |
| `ConversionTest.uploadChangesNoStoredValueInATableWithNoComputedIndex` | Sound: as exact, and no promise asked for the rewrite. |
| `StreamHandoffTest.sendStatementThatWaitsAfterLongWork`, with its reads wrapped | Forced, and as strict for simple requests. With the old SQL, `soIsOneThatBeginsWhileScriptsAreWaitedFor(40)` fails: the lock holder's transaction is ended, which D20 allows. The request itself is still answered (both *run*). |
| `DiskRoomTest`, `LimitsTest` and the known bugs on a large sort and delete | Sound: the old ones demanded the bug, and a refusal is still demanded. Nothing that is expected to fail shows the refused sort, or work that would fit in the free room. |
| `LeaderLogTest.leaderThatStopsSoonAfterARefillLeavesNoGap` | As strict: the added line is what a real node does at its start. |
| The end of `theLastOfSeveralFastClocksGivesNoWrongPast` | Stricter: one exact answer is demanded, and only a 400 counts as a refusal. |
| `aDatabaseThatOnceHadALongRequestDoesNotWaitForAnothers`, `ChangesTest`, `edge.Wire` | As strict or stricter. The first bystander goes unwatched only while the second is brought to be held. |
| The known bugs on keys, old copies, a hung disk, a silent member's clock, FTS4, a stale index and a CR in a comment | Now ordinary, and as strict or stricter. |
| Two scripts deleted from `e2e/known/` | Each has ordinary unit tests, where it ran real processes. |
| `elastic.alone.ts`, whose cut-off edge now names a sequencer | Stricter. |
| All others, and the simulator | New signatures, helpers or cases. No expectation changed, and no judge. |

| Where the manual now promises less | Verdict |
|---|---|
| A repeat of a keyed write inside a transaction gets 409, and a transaction may have 10,000 such writes | **Narrower** than D24 and D25, which give the first answer. It used to be applied twice, and the changelog has both. |
| A stopping leader gives `SQLITE_INTERRUPT` to the rest of a request that has committed | Better than 504, but **short of** O14 and D8, and no known issue. |
| A refilled voter gets the backup's log only "if its disk has room" | A gap in the backup stays possible (O27), in [a bug](bugs/refilled-leader-leaves-gap.md) that is called fixed. |

| Bug | Verdict on what is left |
|---|---|
| [A disk that was swapped out whole](bugs/core6-second-old-copy-vouches.md) | **Unsound, and it loses data.** Put back beside one old copy, it loses an acknowledged write, unnoticed, with no reboot (*run*). The mark could note that a replica has recovered on a later disk, which never happens while old copies are only tried and the shard waits. The known issue names only reboots, and no test is expected to fail. |
| [Slow clocks, then new hosts](bugs/slow-clocks-then-new-hosts.md) | **Not shown**, and not tried. Logging the jump would mend the test's own case. It is set aside for another, in which nobody sees the jump. |
| [Clocks that were fast from the start](bugs/ops6-last-fast-clock-rules.md) | Sound that the cases read alike. The wrong past is **a choice**: C17 allows 400 for both. |
| [A clean restart](bugs/known-clean-restart-race.md) | Sound. But its script still has no second edge, so it fails whatever the product does, and shows neither case that is left. |
| [A late hang-up](bugs/record7-half-closed-hang-up.md) | Sound for the 100 ms. **Not shown** for the write, which a kept byte would stop. Two such writes after a plain close were not looked into. |
| [An answer with no room](bugs/answer-finds-no-room.md), [a dump on a full edge](bugs/dump-on-nearly-full-edge.md) | **Not shown**, and not tried: each names a design that would serve more. |
| [Full-text spelling](bugs/full-text-old-spelling.md), [large work](bugs/large-work-on-full-disk.md) | Sound for the app's own words, and for more than the free room. The rest is a choice. |
| [A lone host's mark](bugs/lone-host-trusts-left-mark.md), [a client that left](bugs/lock-kept-by-client-that-left.md), [a flipped record](bugs/flipped-record-spreads.md), [a long statement](bugs/record5-long-statement-rerun-at-drain.md), [a parent key](bugs/sql6-small.md), [an app's collation](bugs/clients5-app-collation.md) | Sound. |

## Tests changed after 6db3371b, up to e79a82b3

A review by a non-author read these diffs, the manual's and the bug files'. It ran only the cases marked *run*. No judge changed.

| Test or script | Verdict |
|---|---|
| `FullDisksTest.anAddedHostRelievesOneThatHasNoRoom`, now ordinary | **Weaker:** it left out the ledger shards. Restored as `andOfItsLedgersToo`, which fails as expected (*run*). Its bug is now partly fixed, and a known issue. The fakes' new reports are those of real hosts. |
| `known-clean-restart-race.mjs` | The old one was wrong: it had no second edge. The new one keeps its client, but a close after 7 s would have passed. Its idle clients now cover 10 s, which is all of a stop. It fails for 2 of 100, and its control holds (*run*). No test shows a stream that is kept open. |
| `dump-on-nearly-full-edge.mjs`, replaced by a case of `transfer.test.ts` | Stricter on the bytes, but **weaker** on the trigger: an unusable folder, not a disk with under 1 GiB. One `catch` takes both, and no test reaches it by the second. |
| `record-long-request-at-handover.mjs`, deleted | **Weaker.** It failed in one run of nine, and its cause was read, not traced. Two unit tests show that cause, but no script drains a real host under long writes. |
| `streams8-answer-behind-backlog-expires.mjs`, deleted | It has ordinary unit tests, where it ran real processes. |
| `SocketTest.aStreamThatIsHeldBackIsNeverIdleForLong` | As strict: the same bounds, and the stream that it now closes could only have added keep-alives. |
| `IndexUpgradeTest.alterColumnChangesNoOlderStoredValueThatHasACopy` | Sound: the old statement must now succeed and keep the value, in `StoredColumnsTest`. The refusal that is left has a test that is expected to fail. |
| `ConversionTest.whatCannotBeReadOrComputedComesBack` | As strict: it allows one more trigger, which it demands, and also compares that table's values. |
| `SpilledCommitTest.leaderThatIsDeposedHalfwayLosesItWhole` | Stricter: "not applied" in place of "unknown", and still no row. |
| `DeduplicatorTest.andAStreamWithASettingThatIsAskedAbout`, `TrackedTransactionsTest.refusalsOutsideATransactionKeepForeignKeysOff` | As exact. The first no longer demands that a stream which has inserted is untracked. That was meant to change, and `andOneThatHasInsertedARow` demands the opposite. |
| `CatchUpRoomTest`, the refused sort and the two `UPDATE`s beside older stored values | The strict forms that the last review missed are back. All but `aBacklogThatDoesNotFitGivesWayToASnapshot` are expected to fail. |
| The known bugs on a swapped disk, slow and fast clocks, a refill, a copied column and a stop's last second | Now ordinary, and as strict or stricter. The fast clocks' passes by 400s, which it always allowed. |
| `Conversions.dump` | Stricter: each dump is made both ways. |
| `PlantedBug.RECOVERY_FORGETS_FLOOR` | The same bug, at the line that now sets the floor. |
| All others, and the simulator's disk | New names, helpers or cases. No expectation changed. |

| Where the manual now promises less | Verdict |
|---|---|
| A client that ends its requests with `get_autocommit` gets 429 and 5xx inside a 200, once it has inserted a row | **Narrower** than D5 and P13, for nearly every connection of `@tursodatabase/serverless`: it sees no status and no `Retry-After`. It keeps its last rowid in return, and the changelog has the step. |
| A shard whose quorum needs a full member takes no delete. More deletes at once get 503. | **Short of** O20, and known issues. |
| More `UPDATE`s, and some `ALTER COLUMN`s, are refused beside an older SQLite's stored values | **Short of** P15 and P17, and known issues. |
| A dump at a nearly full edge "can run out of time far from the shard" | Better than P25's 503, but **short of** F20. It is reasoned, not shown, and is no known issue. |
| A restore gets 400 while a clock has jumped and no third can outvote it | Within C17. |
| A stopping edge rolls back a WebSocket's write transaction after 8 s | Within O14. |

Each bug that these commits touched, and that is open or partly fixed, has a test that is expected to fail and a row in the known issues.

## Tests changed after 24b50b2e, up to 0ddf409b

A review by a non-author read these diffs, the manual's and the bug files'. It ran only the cases marked *run*. No judge or known bug's script changed.

| Test | Verdict |
|---|---|
| `UploaderTest.aSetBackIsKnownThoughTheLogHasBeenCutPastIt`, now ordinary | **Weaker:** its fake has a witness that can always tell, and a ledger shard has none. Restored as `evenByALedgerShardWhichHasNoWitness`, which fails as expected (*run*). |
| `aViewOfTheAppsIsKeptWhateverItsName`, now ordinary, in `IndexBacklogTest` | **Weaker:** it no longer demanded that the view is all that the schema holds. It does again, and passes (*run*). |
| `DeduplicatorTest.andAStreamWithASettingThatIsAskedAbout` | As exact. It no longer demands that a stream which has updated is untracked. That was meant to change, and `orHasOnlyChangedOne` demands the opposite. |
| `IndexBacklogTest.anIndexThatNoRequestHasTimeForHoldsUpOneOnly`, `CopiesTest.aKeyOutlivesTheUpgradeThatItsRequestBeganWith` | As strict: their lists have the new column. 923f892 wrote no such list. |
| `UploaderTest.aLogThatCannotBeComparedWaitsForTheSequencersNote` | As strict: with the witness on, it would pass without the wait. |
| `StoredColumnsTest`: a dropped trigger, and four cases of `whatComesToRestOnAnOlderStoredValueLaterIsProtected` | As exact, but now expected to fail, since their fix was undone. They came with that fix. The bug is open, and a known issue. |
| All others, and the rigs | New helpers or cases. No expectation changed. |

| Where the manual now promises less | Verdict |
|---|---|
| A client that ends its requests with `get_autocommit` gets 429 and 5xx inside a 200 after an `UPDATE` or a `DELETE` too | **Narrower** again than D5 and P13. It keeps `changes()` in return. |
| A stream with stored SQL loses its last rowid with a lost transaction | A wrong answer with no error, and **short of** D15. It is now a known issue. |
| An `UPDATE` is refused beside an imported or upgraded column that embeds written JSON, or a text that could be | **Short of** P15, and known issues. |
| A WebSocket is cut at the exit if a request still runs or a cursor is open | 923f892 kept no WebSocket through a stop. A known issue. |
| An override waits for each copy in reach, needs a majority to answer, and may take effect after its 409 | Within O24. |
| `shard restore` refuses a backup that is ahead of the catalog, or may be in an earlier place | More refusals than O31 names, each in place of damage or a stale state. |

Each bug that these commits leave open or partly fixed has a test that is expected to fail and a row in the known issues. Four cases had no test. Each now has one that fails as expected (*run*): that last rowid, that `UPDATE`, the open cursor, and usage that most clocks misplace.
The first and the last had no row either, and their bugs are now partly fixed. The row on a replaced backup lacked ledger shards and the bounds of the look back.
No test shows those bounds, the catalog's part of that bug, or a backup's place that was changed before the upgrade from 0.2.0. The manual keeps no diary.

## Tests changed after 702dbc66, up to d18063f7

A review by a non-author read every change to a test, a rig, a judge or a workload. It ran only the cases marked *run*. No judge of `flotilla check` changed. The tests that it added have had no second review.

| Test | Verdict |
|---|---|
| `StaleIndexesTest.aStatementThatUsesOneIsRefusedAndItsTransactionGoesOn` | **Weaker:** 74a4a511 dropped its check of `changes()`, and gave no reason. A refused write now leaves 0, as a failed write does in SQLite. The test demands that, and 1 after the other statements (*run*). |
| `ConversionTest`, three tests of older stored values | **Weaker:** they looked for the protecting triggers, which are gone, and nothing then showed that an imported value is protected. `ImportedStoredValuesTest` does, for a file and for dumps (*run*). |
| `e2e/src/support/browser.ts` | **Weaker:** any test's page could go to another edge unnoticed. Now only a link that the test follows may lead there. |
| The simulator's `Operator` | **Weaker, and forced.** A storm in which a shard was surveyed now ends only once the fleet is healthy, so the centre is not lost in mid-recovery there. An open override or healing needs the centre. A narrower rule, which waited only for an open one, passed 240 seeds (*run*). It was not kept, since it cannot see an override that is stored and not yet published. |
| The simulator's `Nemesis`, `Scenario` and `Workload` | More faults and layouts, so a seed means another run. Creates stop in a storm with an operator's override, because that may mark an unconfirmed create as lost. On real processes it did so twice, and never to a confirmed one. |
| The simulator's `FeedInvariants` | **Weaker, and forced:** the sequencer now answers before the shard has a create or a delete. The entry's number must still mean that change, and a planted bug covers the edge's wait. |
| The simulator's `RaftInvariants`; `HealingTest` and `ReplicationTest` | Sound: they leave out only the keys of terms. No replica may halt, which is stricter. |
| Three of `consensus.KnownBugsTest`, now in `WitnessTest` and `LoneHostTest` | They were expected to fail, and now pass, but **demand less**: a 503 after 10 or 20 s, where they demanded that no leader ever lacks a write. The guarantees state that window. `SetBack` bounds it at 1.5 s. |
| `OverrideLimitsTest`, now `OverrideStepsTest`; `OverrideErasTest`; `OverrideInMoveTest` | Stricter: all six cases remain, three more must pass, and one no longer needs a second override. |
| `OverrideTest.aLostDeleteAndALostBlockHoldBeforeTheFirstAnswer` | Sound: the centre is lost after the order, since an override now needs it. The assertions are the same, with one more. |
| `CatalogEraTest.anEdgeDeposesOneWhoseHostsHaveNotHeardFromTheCatalog` | Sound: a partition keeps the era from the hosts until the query is sent. A deposed leader that answered would fail it. |
| `CommitWitnessTest`, deleted; `UploaderTest`; `backup.RestoreTest`; `TrimmingTest` | Sound: their subject was replaced by the ids of terms. The two cases that were expected to fail cannot arise, and the archive's four endings are new. |
| `RaftTest`, on a contradicted entry | Sound: the replica halts and keeps its log, where it threw. |
| `RandomFaultsTest`, `CatalogFaultsTest` | Stricter: each has a new form, and the old ones keep their seeds and faults. |
| `LimitsTest`, on a request's time | As strict: four speeds of the clock include the earlier three, and the assertions are the same. Deep brackets may succeed only on Arm's SQLite. |
| `IndexUpgradeTest.noStatementUsesAnIndexUntilItHasBeenRebuilt` | Stricter for answers, with a stale index that shows and many more speeds. It **demands less** of progress: the owner may have to run `REINDEX`, which is a known issue. |
| `IndexUpgradeTest`, the rest; `StoredColumnsTest` | Sound: they check the refusal where they checked the trigger. `DROP INDEX` ahead of a failed rebuild is now in `StaleIndexesTest`. `@NeedsLongReals` skips nothing on x86. |
| Three of `session.KnownBugsTest`, now in `SqliteLimitsTest` | They now assert what SQLite does, and the SQL page states each limit. That is a **change of a promise**, and no fix. |
| `host.copy.RestoreTest.startSlowRestore` | Sound: the restore is slowed again after it was made faster, and must still outlast 5 s. |
| `AuditTest`, `AuditOfFleetTest`, and the end-to-end tests of the audit list | Stricter for losses. The end-to-end tests now wait for an entry, as the manual's "normally within a second" allows. `aCallIsListedAtOnceAtAnotherEdge` bounds that in virtual time. |
| `e2e/known/backup-fleet-rotation.mjs`, deleted; `backup.test.ts`; `backup-refusals.test.ts` | Stricter: the rotation must get 504 and be in force, and an older backup is refused until it is accepted. |
| `Workload.light` | Sound: only the test of forty sites uses it. The full workload has all its clients and accounts. |
| `bin/test`, the fault harness, and all others | New stages, options, signatures or cases. No expectation changed. |

The testers' script `disk-known-override-delete` cannot run, since it overrides with no centre. Its replacement orders the override with the centre down, and again with a centre that dies during it.
No query at any edge may succeed from the restart to the end, and none did (*run*).

## Tests changed after d18063f7, up to 9ee6d115

A review by a non-author read the changes to tests, rigs and workloads after the division of packages. It ran only what is marked *run*. No judge of `flotilla check` changed.

| Test | Verdict |
|---|---|
| The checker's `Transactions`: at most 8 interactive writers for each database | **Weaker.** Distant sites force it, as [that bug](bugs/record-lock-queue-busy.md) shows, but it holds at every distance. A turn at the lock must now take 4 s to fail a soak, where 0.2 s did, and only virtual time bounds the turn. Writes and judges are the same, and a soak of 3 minutes passed with it (*run*). **The change was then taken back.** |
| `ProcessFaults.CLEAN_STOP`, 45 s for 20 | **Weaker, and forced** by a change of a promise: a stop now waits for a request of up to 35 s. The longer limit also holds when no request waits, so only `SocketTest` would notice a stop that idles. It is within the manual's 70 s. |
| `SocketTest`, on a clean stop | As strict at the stop's new times, with the same outcomes. Two cases that were expected to fail must now pass. `aCleanStopWaitsForARequestUnderWay` closes its stream, and a new case bounds the wait for an open one at 10.1 s. |
| `restart.test.ts` | Stricter: the old callers remain, and four more use interactive transactions. |
| `SequencerHandoverTest`, with the case from `control.KnownBugsTest` | As strict. A refusal is no longer demanded, but the vacancy and the new epoch that it stood for are, within the same 300 ms. The moved case is unchanged, and must now pass. |
| `OverrideTest.overrideAndLoseCentre` | Looser, but sound: any member may report the wait for a sequencer, since the lead may have been handed on. The checks of answers are the same. |
| `RestartRuleTest.aDiskThatWasLeftServesAgainOnceItHasRecovered` | Sound: it waits for a sync before the next crash. A member whose recovery is not yet stored must recover again, which it cannot with a second member down. The assertion is the same. |
| `raft.core.HealingTest`, on a move off every copy | Sound: the same three members, in any order. |
| `LedgerShardTest.everythingSurvivesARestart` | **Weaker, and forced:** its rig has no log, so it takes a checkpoint first, and no longer covers a crash. On real processes, writes stayed exact through kills of all hosts, and through power cuts (*run*). |
| The simulator's `Scenario` and `Workload`; the checker's `Heating` | More load and the same judges. A third of the seeds have copies, and all of them fold, so a seed means another run. |
| `PlantedBug` | Six bugs follow the source, and are the same bugs. Eleven are new. The review planted none. |
| `HotReadsTest.eachReadIsBilledOnceAlsoAcrossMoves` | Stricter: several moves for one. |
| `PageCacheTest.pagesInUseOutlastAScan` | Sound: only a copy for SQLite now counts as a use, and an unused page must go. |
| `PatternDifferentialTest`, `ReuseDifferentialTest` | Stricter: more outer joins, so a seed means another run; and a second form with a full pool. |
| `BulkThreadsTest` | **Weaker:** it runs with the serial collector, so nothing shows that the threads of G1's pauses keep their priority. It guards speed, and no promise. |
| `AllocatorTest`, 250 allocations for an open where it had 180 | **Weaker:** the limit rose with the fix for a SQLite with ICU. The test is new in this release, and guards only speed. |
| `RaftTest`'s store, and all others | New signatures, helpers or cases. No expectation changed. |

After that review, `regions.test.ts` came to expect no round trip of confirmation for a read from a follower's edge. Both of its bounds moved with that.
The set-up of `hostile.alone.ts` came to repeat its first create, which once met the sequencer's old view of a restarted host under a clean status. The next review judges both.

## Tests changed after 9ee6d115, up to dde31ac1

A review by a non-author read every change to an existing test, rig, invariant, planted bug, judge, bench check or guarantee. It ran only what is marked *run*, on a busy machine. The cases that it added have had no second review.

| What an earlier review called weaker | Now |
|---|---|
| The simulator's `Operator` | **Restored**, but for an open override, which needs the centre, and a wait of 3 s after the last survey. In 100 seeds, 82 recoveries began with the fleet unwell, and 81 were still unwell where the centre may be lost (*run*). |
| The simulator's `FeedInvariants` | **Restored** at the edge: when a client is told of a create or a delete, a shard must have been given it. The sequencer's earlier answer reaches no client. |
| `ProcessFaults.CLEAN_STOP`, now `CleanStop` | **Restored** to 20 s. The 45 s hold only if the record has a request of 5 s or more at that node's edge, which ended within 5 s of the exit. |
| `LedgerShardTest.everythingSurvivesARestart` | **Restored**, and stricter: a crash and a replay from three places of the checkpoint (*run*). |
| `BulkThreadsTest` | **Restored**, and stricter: it runs with G1, and names seven threads (*run*). |
| `AllocatorTest` | **Restored** to 180 (*run*). |

| Earlier changes that had no review | Verdict |
|---|---|
| `regions.test.ts` (b59fbf31) | As strict: the window is still 30 ms wide, and a read at a follower's edge must now be faster. The edge that is no replica must still wait for the confirmation, and so must the leader's. |
| The set-up in `hostile/cluster.ts` | It was **weaker**, since its repeat hid a 503 under a clean status. That bug is fixed, and the file is that of 702dbc66 again. |
| The bench's `Model` | As strict: the bounds are the same, in a map and under a lock. A database of one block is read back as before. Of a larger one, only the blocks that were written to are. |
| The bench's `Failover` | As strict: two helpers moved, unchanged. |

| Test, rig or judge, from 509e7acc on | Verdict |
|---|---|
| `SqlWorkersTest`, `BudgetTest`, `CpuQueueTest`, `QuerySchedulerTest` | **Weaker, and restored.** When shares came to be counted by database, each account in these tests became one database, so they no longer bounded an account that uses many. Each now has that case too, and another account is left the same room and the same waits (*run*). Of the workers it is left a third of 96, for half of 64. |
| `EdgeRig.flood` | Sound: a flood of one database no longer gets another refused, so it floods many. The refusals that are demanded are the same. |
| `BillingTest`, `api/configuration.ts` | As strict: every old value is still compared exactly. One case demands only that the new `egress_bytes` is positive. |
| `watch/openapi.ts` | As strict for every old operation. Of the new ones, nothing compares the 200 and the 409 of `restoreRegion` with the file, and a stream of events is checked there only for its type. |
| `StoresTest`, `UploaderTest`, `FleetStatusTest`, `IntakeTest`, `Platter` | As strict: only signatures changed. |
| `HotReadsTest`, `JobsTest`, `api/example.ts` | As strict: their helpers moved, and every assertion remains. |
| `ArchitectureTest` | As strict: five new packages have their layers, and no old order changed. |
| The simulator's `ConfirmedAnswers`, `Client` and `Scenario` | As strict in the old runs, whose draws of layouts and faults are the same. Only the new runs with read regions take a second host's word, and keep changes from the node whose clock stops. |
| `PlantedBug.COPY_OUTLIVES_A_DELETE` | The same bug, in the moved code. It was caught by seed 2, and four other old ones, on copies, confirmations and the edge's wait, by seed 9 (*run*). |
| The judges `available`, `available-without-centre`, `usage-exact` and `usage-on-time` | As strict: all that they newly leave out are the new calls and accounts. A quota's change is classed as a setting, and its write as a write. `quotas` judges those accounts' `rows_written`. **Not judged** are their `writes`, both counts of the account that runs jobs, and the calls that set `read_regions`. |
| The bench's `Load` and `Lifecycle` | Every answer is checked as before. But in `bench site`, `create_to_first_answer` now **leaves out** the round trips between sites. Only `whole_create_to_first_answer` can be compared with earlier runs. |
| `bin/compare --small-hosts`; `lock-timings.ts` | No check changed. A node is now told of one core and not two, and the lock has a third round of warm-up, so older figures have another method. |
| All others | New signatures, helpers or cases. No expectation changed. |

| Where the manual now promises less | Verdict |
|---|---|
| Two bad monotonic clocks can make a read stale in a read region that is cut off | **Narrower** than "reads are still never stale", but only for a database that has been given read regions. |
| After an override that loses entries, or a restore from the backup, a read region may show the lost history for 2.5 s | It was narrower in the same way. Since 6fa26fd8 the shard waits out the leases first. |
| An account of many databases can hold four fifths of a pool of bytes, and not two thirds | **Narrower** for other accounts, and the price of protecting an account's databases from each other. An edge still has room for another's largest request and answer (*run*). |
| In its first minute, a node that is behind with many accounts' queries refuses creates with 429 | It is overload, which always got 429. But it can outlast the 10 s for which `available` excuses a restart, and that judge did not change. |

Of the testers' 120 scripts that hold on 702dbc66, 97 were run once each on 28ad6833. None broke, 96 held, and `disk-known-override-delete` cannot run, as an earlier review says.
Time ran out before the other 23, which include all ten on routing and the three that upgrade a fleet.

## Tests changed after 4b860bc0, up to d53b9836

A review by a non-author read every change to an existing test, rig, judge, scenario, generator or promise. It ran only what is marked *run*, on a busy machine. What it added has had no second review.
No judge of `flotilla check` changed, and no test was deleted.

| Test, rig or judge | Verdict |
|---|---|
| The simulator's `Operator`, which repeats an override | **Weaker** for progress, and forced: the runbook asks for that repeat. But after a lost disk, any open override now gets up to 60 s more, and a healing that asks for an operator gets one too. All members must take part, and no loss is excused. Seeds 1 to 100 never came to that wait, and nor does seed 36324 any longer (*run*). |
| `Operator`'s list of open overrides | Sound: it now follows the rule of the last review. |
| `Reshaping.lost` | Narrower, and sound: two lost disks of one shard are beyond the fault model. In 20,000 seeds it spares none of the 1,040 ordinary runs that plan to lose a site, and 55 of 786 with read regions (*run*). |
| `Histories` | Sound. It allows more halts, but only after a true fork, since the terms of one log never fall. |
| `ConfirmedAnswers` | It had to take a follower's word to a copy. That was **weaker, and is tightened**: the word of the leader itself counted, and so did a witness's for a shard that it was never asked about. Seeds 1 to 100 pass (*run*). |
| `PlantedBug` | Three follow the source, and are the same bugs. They and the new one are all caught (*run*). |
| `LateCommitsTest`, two cases | Stricter: a reader that had to be sent back must now succeed, and see nothing of the lost commit. |
| `SharedPlacesTest`, `LargeMessageLimiterTest` | **Weaker, and restored.** Their shares came to be counted by database, so they no longer bounded an account that uses many. Each now has that case (*run*). We found no such case for listeners, templates or the room for keys. |
| `ConfirmationTest`, `ReplicationTest` | As strict: they match a method by its number, which keeps the same messages in their counts. |
| The simulator's `Endpoint` | **A gap:** real replies to log entries now need the leader's connection, and simulated ones do not. |
| The simulator's `MemoryStore`; `transfer.test.ts` | Stricter: each has one more check. |
| `HeirTest`, which is new | Three of its four cases fail on the `Copies` from before e3545210 (*run*). `itGoesOnWithoutThatNodeIfTheOthersHaveLostNothing` passes on both, and guards against a fix that waits too often. |
| All others | New signatures, helpers or cases. The marks of batons have the same values. |

| Benchmark | Verdict |
|---|---|
| `bench site` | Every answer is checked as before. It now connects first, which lowers a new database's p99, and the manual says so. The faults and the higher rates also met warmer JVMs than in the last run, so those figures do not compare with its. |
| `bin/load` | The new step `return` changes no other. |
| `bin/compare --one-region` | The hot database's row rose from 216,125 reads a second to 330,011. The earlier build gives 208,216 with the new command, so the gain is the product's. |
| The CPU beside PostgreSQL's | The medians flatter Flotilla, and the manual says so. Its "e2f10575" was c211c120's build, with the threads set back from outside. |
| The timings of vectors, live updates and read regions | Their checks are the same. Each has a new order, count or pause, which the manual's figures predate. |

| Where the manual now promises less | Verdict |
|---|---|
| An override of a moving shard can do without only one node, and an open one may need a repeat | **Narrower**, and the price of two fixes of lost writes. |
| An account can hold 5 of an edge's 8 transfers for 4, six sevenths of its listeners for three quarters, and two thirds of a shard's templates for half | **Narrower** for other accounts. |
| A database's large messages are paced beside its own account's others | **Narrower** for that database. |
| A database may have half of its host's 8,192 requests under way, where it had 1,024 | **Narrower** for its neighbours. |
| A deferred transaction that first reads during a large commit gets `SQLITE_BUSY_SNAPSHOT` at a later write | **Narrower**, though within the SQL page's rule. |
| A copied libSQL replica can stay wrong | It was a warning, and is now a limit of the guarantees. It is not fixed. |
| A moving database can get 503 in a central outage after an override. A write can wait over 5 s for a silent read region. | Both are newly listed as known issues. The review added the second, which only the journal had. |

The rewrite of the manual changed no judge's promise, but **bent four facts**, which are restored. It said that a used key with other statements gets 400, where that request runs; a reader of the manual found this.
It took a repeat's 409 for a write that was wholly applied, and a repeat's 503 for one that needs no key. And it had a group's rotation hold at its answer. Several smaller facts had been lost, and are back too.

## Tests changed after 55925714, up to 000a358a

A review by a non-author read every change to an existing test, rig, judge or promise. It ran only what is marked *run*, on a busy machine.

| Test, rig or judge | Verdict |
|---|---|
| `QuickQuestionsTest` | **Deleted by mistake, and restored.** In 063782d9 a new test was written over the file. That removed four tests, one of which shows that a replaced leader confirms no read. The suite cannot notice such a loss, and only the diff did. All four pass unchanged (*run*). The new test is now `OvertakenNewsTest`. |
| The simulator's `SlowStart`, in `DistantFeedTest` | **Easier**, and closer to TCP: the window now doubles during one large message. The old case keeps its limit, passes on the old model too, and still fails without the fix in `FeedTree` (*run*). The two new cases pass only on the new model (*run*). |
| The judge `progress` | It leaves out the right 404s of deleted databases, and wants a quarter of the other reads, where it wanted a tenth of all. That is stricter while such 404s are under 60% of the reads, and **weaker** beyond, where the old rule could fail a faultless run. |
| The simulator's `LostCreates`, which is new | **A new allowance.** After an override it deletes a database that is marked as lost, as the runbook says, so a status that was stuck now clears. The seed still fails if any caller saw that database exist. A tester's keyed repeat did get 200 for such a database on real processes. |
| The simulator's `Disk` | **A narrow allowance.** An old copy with a torn frame under a later mark starts empty, as a real node with peers does. Any other refusal of a store still fails the seed. |
| The simulator's `Operator` | Stricter. It undoes the weakening that the last review found: there is one repeat, and no extra time. |
| The simulator's `Transactions` | As strict. It sends the documented `ROLLBACK`, and allows no new error. |
| `KnownBugsTest` | It shows the same bug by a scenario, and no longer by a seed. |
| `WriteCostTest`, `ElectionTest` | Stricter: two limits are lower, and both have more cases. |
| The checker's `Heating` | Stricter: with six clients, a database also gets hot where its sites are far apart. |
| All others | They have new helpers or cases. No expectation changed. |
| The last reviewer's own changes, in 83823032 | Sound. `ConfirmedAnswers` accepts only some of the words that it did before. It still does not check the testimony in a copy's plain question, and never forgets a summons. `SharedPlacesTest` and `LargeMessageLimiterTest` keep their old cases (*run*). |

| Benchmark or promise | Verdict |
|---|---|
| `bin/compare` | It now also checks every row of the busiest database. With `--small-hosts`, compilers use all cores during a warm-up, so older figures have another method. |
| `bench site` | A lost site's users now go to three times as many edges as it had, and not to eight. Its figures for a lost site do not compare with older ones. |
| The timings of vectors and live updates | Their checks are the same. Searches are also timed after a longer warm-up, and the listeners' edge has its core to itself. |
| A call that names an organization with the admin token gets 503 at an edge that is cut off | **Narrower**, and the price of the fix for [reused names](bugs/organization-name-reused.md). |

The rewrite of the pages on internals **bent five facts**, which are restored. It had usage's hours go by the steady clock, and a ledger that recounts give no answer, where it only makes questions wait.
It let two copies from one source outvote a third, and had a stopping leader wait for long statements. And it let a transaction wait in place for the lock. What a deleted account leaves behind had been dropped, and is back.

## Tests changed after 933b560f, up to 5a4104b8

A non-author read every change to an existing test, rig or script of a known bug, and ran nothing. No judge of the simulator or of the checker changed.

| Test, rig or script | Verdict |
|---|---|
| `SpilledCommitTest.itIsDroppedOnceItHasFilledAFollowersDisk` | **Weaker, and against the rule** that a failing fault test keeps its timing. It failed after the change to `Checkpointer`, and got 5 ms of latency. Its assertions are the same. The author's reason is plausible: the commit now ends before a heartbeat tells of the full disk. But then such a commit is not dropped, and no test shows that. |
| `SqliteCatalogStoreTest`, for the store's `KnownBugsTest` | Stricter about the data, and **weaker** about time. The claim had 3 s, and now has no limit. That was also the limit of `StoreQueue`, and the fix first waits 2 s for the lock. `paused-control.test.ts` allows 90 s. |
| `RunawayTest`, for `manySlowCallsWithNoLoopCanBeStopped` | **Weaker.** The old test was expected to fail, and wanted a stop 100 ms after an interrupt. That is still not so. The new one sends no interrupt, and gives a request of 1 s up to 3 s of processor time, where the manual says within a second of its time. It has many more kinds of statement. |
| `hostile/sql.ts` | As strict: it wants `SQLITE_INTERRUPT` in place of a 400, with the same words. It no longer reaches an abandoned worker, which `OverdueTest` still does. |
| `DroppedParentsTest`, for `StrandedPragmaTest` and three tests of `MisledClientsTest` | Stricter about the rebuilds that it has: three expected failures must now pass. It has fewer harmless drops, and none beside a temporary copy. **A gap:** by the code, a copy whose columns all have new names is now missed, where the old guard saw it. No expected failure shows a missed copy. |
| `CatchUpRoomTest` | Three expected failures must now pass, and the class runs only at level 5. One is **weaker**: it gets room before its copy must be whole, and may take a snapshot. That is sound, since no disk with no free byte could do what it had asked. |
| `BackgroundCostTest` | **Slightly weaker** in sum: 981 messages a second for 975. The routing witnesses' 56 are counted apart, and the rest is held to 925 again. |
| `sync.test.ts` | The test of `transform` is **weaker**: its upsert now arrives without one, so it would pass if the rewrite did nothing. The other two are as strict. `replica-guards.test.ts` has the single upsert, and `PushTest` keeps the server's refusal of a new key. |
| `PushTest` | Two expected failures must now pass, but **only for a guarded replica**. |
| `ReadRegionsTest` | Stricter: a refusal in place of an unknown outcome, and the database must still answer. The old path, which a fleet below level 5 takes, is no longer tested there. |
| `RevocationsTest` | As strict, for a new behaviour: the late branch is refused, and not the delete. No confirmed branch loses its source either way. |
| `SimulationTest` | Stricter: seed 80 must pass again. Only its run has changed, and `KnownBugsTest` still shows the bug. |
| `JobLossTest` | As strict. It now drops only the checks that go to the shards that were set back, since a job also checks the others. The expected counts are the same. |
| `JsonIndexCheckTest`, `DiskRoomTest`, `ScarceEdgeTest` | As strict or stricter. Their expected failures must now pass: the first by a refusal with a sound index, and the sort at level 5. A large dump is a new expected failure. |
| `CommitNoticesTest` | Stricter: it had expected an internal name. |
| Seven deleted scripts of known bugs | Each has an ordinary test now. That of the failed batch wants a refusal, and not a commit. That of the import has no source to delete, wants the copy itself, and was not seen to fail. Those of shared ids, renames and a reused name have **only guarded replicas**. These three bugs remain where there are no guards, and no expected failure shows them. |
| Six changed scripts of known bugs | Each shows what is left of its bug. The cases that left the five on pushes have counterparts in `replica-guards.test.ts`. |
| All others | They have new helpers, cases or messages, or an expected failure that must now pass. |

It also read these older changes, made after 839cf090.

| Test or rig | Verdict |
|---|---|
| `override-delete.test.ts` | New, and never edited. It fails on any 200 from the deleted database. |
| `limits.test.ts` | Reversed with the rule, and as exact: a history stays whole while the disk has room. The cut moved to `history-cut.test.ts`, which is **skipped where it may not mount**. |
| `backup-refusals.test.ts`, `SessionFixture` | The same. A helper was moved or split. |
| `support/node.ts` | Stricter: any signal to a node that has died fails the test. |
| `UploaderTest` | As strict. An awaited entry must now be restorable with no further step. The wait after an earlier failure is judged by its result, as it no longer has a state between. |
| `CatchUpTest` | As it was. An expected failure came and went, for a branch whose source was deleted. The fix holds that delete back, and `RevocationsTest` shows it. This class has no case left for a catch-up that still meets that order. |
| `Healer` | Harder: it heals in more cases, twice at once, and without the centre. **A narrow allowance:** a named heir may serve while its healing is open, as the new design has it. The runs with no named heir remain. |

The same reader saw the next five commits. The old timing of `SpilledCommitTest` is back as an expected failure. The `todo` in `bad-links.alone.ts` is **weaker**, since that test may now fail for any reason.
`WriteCostIT` is slightly easier, and the two planted bugs are the same. `CatchUpRoomTest` then returned to its earlier form, when its fix was undone.

## Tests changed after 4622afb6

These are their authors' accounts. No second reader has checked them.

| Test | Change |
|---|---|
| `RandomFaultsTest` | **Weaker.** One seed of the two healing tests shows [a second leader](bugs/old-disk-revives-removed-member.md), and is now expected to fail. It passed on 4622afb6, and nobody has found which change exposed it. All variants gained a check of redundancy. |
| `QuerySchedulerTest` | **Weaker.** A crowded young node assures creates to 5 accounts a second, and not 98, since that had delayed the return of queries. |
| `JobLossTest` | One case waits 6 s for its overrides to close. Its assertions are the same. |
| `WriteCostIT` | The same bounds, with the compiler in the foreground. |
| `RunawayTest`, `SqliteCatalogStoreTest`, `BackgroundCostTest`, `SpilledCommitTest`, `bad-links.alone.ts` | Stricter again. |
| `HandoverRoomTest`, `TableTokensTest` | New cases became expected failures when their fixes were undone. |

## Tests changed after 9219f978

Two testers who wrote none of the changes read them. They ran their own scripts on real processes, and not these tests.

| Test | Change and verdict |
|---|---|
| `DiskRoomTest`, one case of `HealingTest` | They ran at level 4, and now at 5. As strict. |
| `SimulationTest` | Client loops make every seed a new run, under the same judge. Seeds 61 and 107 met two known outages for a while, and pass again only by another reshuffle. |
| `RoutingTest.theFleetComesBackFromAPowerCutEverywhereWithoutItsCentre`, one case each of `AccountViewsTest`, `CatalogEraTest` and `RaftTest` | Rebooted routing replicas and restarted voters now refuse more. As strict, given that decision. |
| `set-back.test.ts`, `backup-old-disks.test.ts` | They delete the second marks too, and a new case keeps them. As strict. |
| `ReplayedFeedTest.norIsOneFromTheLastMoment` | It passes with 20 ms for the shard's answer to reach the sequencer. Its first form is kept, still expected to fail, as a limit of the guarantees. |
| `RestoredCopyTest`, parts of `RevocationsTest` and `LostUploadTest` | Deleted with the waits that they tested. `LateDeletesTest` and `backup-recovery.test.ts` replace them. The reader saw only a list of these changes. |
| "a fleet that is lost" in `backup.test.ts` | **Weaker, by decision.** The last moment's branch may be marked as lost, and its deleted source must then come back. |
| `DroppedParentsTest`, `ForeignKeysOffTest`, `orms/foreign-keys.ts` | Stricter. One expected failure had been deleted though its case, a close in a later request, was not fixed. The reader found that, and it is back. |
| `DifferentialTest` | **Slightly weaker.** No write is compared while an ignored `PRAGMA foreign_keys = OFF` is in force, since those are refused on purpose. |
| `replica-guards.test.ts`, seven scripts of known bugs, `PushTest` | `push-merge.test.ts` and `stored-replicas.test.ts` replace them. Stricter by default, and **weaker by decision** with `accept_pushes`. Two deleted cases hid a push that deletes the wrong row. The reader found that too, and they are back. |
| `KeysInTransactionsTest`, `DeleteAllowanceTest` | They run at level 6. As strict there, but the first no longer runs at level 5. |
| `DoubtfulWordsTest`, `IndexUpgradeTest` | Stricter: a stale search is now refused. |

A third tester, who wrote none of them, read these changes.

| Test or rig | Change and verdict |
|---|---|
| `RandomFaultsTest` | Stricter. Seed 34 is back in both healing tests, and must pass. No seed, fault or check was taken out. |
| `raft.Rig` | Its catalog now also gives the members with which a move ended. It does so as soon as a leader has committed them, and it always answers. So these runs do not cover a late or absent catalog. |
| `HostRig` | As strict. It gained a catalog that knows no placements, and lost a hook whose product code is gone. `restoreSource` still waits until the database's object has stopped. |
| `stored-data.test.ts` | The same. Two helpers moved unchanged, and it opens one more archive. |
| `backup-recovery.test.ts` and `backup.test.ts` in c2f1ced3 | The same. Only the order in which clusters are stopped after the last assertion has changed. |
| `api-tokens.ts` | As strict. The scope `read` is now honoured, so an unknown scope takes its place. |
| `TrackedTransactionsTest.afterARefusalNothingRunsUntilTheRollback` | Its lone `COMMIT` became `COMMIT; INSERT`. A lone one still fails and runs nothing, but now ends the transaction, which a new test covers. |
| `OverrideTest.aLostDeleteAndALostBlockHoldBeforeTheFirstAnswer` | A routing replica may now start an overridden shard, so the test drops that call too. Its assertions are the same. |
| `api-tokens.ts` | A mint with the scope `read` was refused, and now makes a narrow token. The test refuses an unknown scope instead, and `narrow-tokens.ts` has the rest. |
| `StreamHandoffTest` | Four tests of a stop's last steps now ask for the 3.5 s that every stop used to have. `aStopCutsNoRequestShort` was expected to fail, and now allows `SQLITE_BUSY`, which those requests get with no stop too. |
| `ConfirmationTest`, a later life of the leader | As strict. The test changes the core by hand, and now lets the driver have its turn, since an ack comes from the published role. |
| `PlantedBug`, with query links | `ACK_FOR_ANOTHER_LEADER_COUNTS` became two bugs of one edit each, as its checks are now in two files. Three others moved with their code, and three are new. |
| "counts queries that have no answer yet" in `watch/busiest.ts` | Stricter. It read the status as soon as the banner turned, and failed once at that point, probably because the test before it had left slow answers in the window. It now waits for an age of 4 s and a p99 of 3 s first. |
| `PlacementTest` | Two tests state how many moves a host receives at once. That is now four, where it was two. |
| The simulated network, and `BackupSimulationTest` | A node that does not know its caller now learns the caller's published record, as the real handshake has it. That is a gentler network. In return, every run with a backup restores its fleet, where those that had grown were skipped. |
| `SimulationTest.aSeedReplaysExactly` | **Weaker for one seed.** Since writes run as drafts, seed 107 meets the open bug "A lone host". It still runs under the same judge, but is expected to fail for want of the centre. Seed 112 has joined those that must pass. |

A tester read the changes of `TrackedTransactionsTest`, `OverrideTest`, `ConfirmationTest` and `PlantedBug`, and found them as strict. `aStopCutsNoRequestShort` is weaker, though a new test covers its point, and so is seed 107.

## Go's pool

| Test | Change |
|---|---|
| `TrackedTransactionsTest.onlyTheRepeatOfAKeyedRequestThatMayHaveCommittedReachesItsHost` | Its keyed request is now `INSERT; COMMIT`, with every assertion kept. After a lone `COMMIT` other statements now run, on purpose, and `aKeyedCommitInDoubtCanBeRepeatedOrLeftBehind` holds that. A tester found it as strict. |

## A reused group name

| Test | Change |
|---|---|
| `ReachesTest`, and one line of `TokensTest` | They tested the sequence number by which usage told groups apart, which is gone. Two tests of `BillingTest` now check the sums themselves. A tester read the change, and found it as strict. |

## A reading of the changes after e1f6b6b3

A tester who wrote none of them read these changes, and ran other scripts on real processes.

| Test or rig | Verdict |
|---|---|
| "counts queries that have no answer yet" in `watch/busiest.ts`, from before e1f6b6b3 | Stricter about the wait and the percentile. It now checks the fleet's `running_queries` in place of a node's, so no test read the field behind the console's column *Running*. It has since been given both checks. |
| `TrackedTransactionsTest` | As strict. Every assertion is kept, and the lone `COMMIT` has its own test. |
| The simulated network, and `Simulation` with a backup | Sound, and stricter in sum. `NettyNetwork` adopts a caller's record in the same way, and a real fleet that had grown was restored with its first fleet files. Expiry is still checked in half of the runs. |
| `StoreMeter`, `Aftermath`, `Outages` | As strict as before they were weakened. |
| `Flood`, `Driver`, `bin/compare` | As strict. The new options leave the default loads alone. In the new large databases, the final count covers only the first 50 rows. |
| `PlacementTest` | Its bounds went from two copies into a host to four, with the product's. The bound of 12 s for a drain was kept, so it had more slack. It has since been halved to 6 s. |
| `HomeCoreTest` | Deleted with the code that it tested. |
| `ArchitectureTest`, `StartRehearsalIT`, `BulkThreadsTest`, the simulator's `Client` | Stricter, or as strict with a new error code. |
| `PlantedBug`, the tests of witnesses, the chart's test | Only names and helpers changed. |
| `QuerySchedulerTest`, `CatalogFaultsTest` | Stricter. They gained cases, and lost none. |

## A database that has moved to its users

| Meter | Change |
|---|---|
| `bench site` | It took the round trip to a database's first site off every wait, even after the placer had moved it. So a tenth of the reads at the target counted as 0 ms. Once an answer comes in half of that trip, nothing more is taken off. It is stricter. |

## The comparison's WebSockets and large databases

| Meter | Change |
|---|---|
| `bin/compare`, the check after a measure | It read the first 50 rows of the first database. It now checks each row's count and label, and at the end does so in every large database. |
| `bin/compare --via websocket` | A statement that gets `OVERLOADED` is sent again, as it is over HTTP, and its wait and CPU count against the answer. Before, it ended the run. Any other error still does. `--per-socket` is new, and off by default. |

## For 0.7.0

| Test | Change | Why |
|---|---|---|
| `OverrideTest.theyHoldTooIfOnlyRoutingReplicasAreLeftToTellOfThem` | The asking edge's own heartbeats are no longer dropped. Those of the shard's members still are. | A dropped message breaks its connection. With the timing of level 7, the edge's heartbeat broke its connections to all three routing replicas under a look-up, which rightly got 503. |
| `DeduplicatorTest.aKeyedCommitRepeatsOnlyThatOfATransactionThatDidTheSame` | It updates a row, where it inserted one. | The rigs now start at level 6, where a second run that is shown another row id gets 409. |
| `TwinsTest.restartsAreNoTwins` | It lost its case of a return to 0.5.0. | No node of that release can dial one of this release. |
| The tests of what a fleet at level 5 refuses | They are deleted with their gates. | No node of this release runs at that level. |

## The clients of 0.7.0

| Test | Change |
|---|---|
| "keep their PRAGMAs" in `e2e/src/api/streams.ts` | It sends its `PRAGMA` under a token that has the keys off, on a stream that has them on. |
| The dump in `e2e/src/api/sockets.ts`, and Knex in `e2e/src/orms/foreign-keys.ts` | The dump passes only on an empty database. Knex used a WebSocket in both halves, and now uses the URL that it is given. |
| `flotilla check`'s lingering streams | They open their streams with a token that has the keys off, since the `PRAGMA` is now refused. The checker goes on under the ordinary token, so a replaced stream still shows. |
| The outside script `record-keyed-write-ends-stream` | `e2e/src/keyed-streams.test.ts` replaces it, with the same 48 streams, five kills and repeat. It opens them in that way, and also checks the setting and the count of rows. |
| `e2e/src/orms/foreign-keys.ts`, `sync.test.ts`, `libsql-proxy.test.ts` | Four flows went from working to refused, as the changelog says: Go's pinged connection, the serverless driver's lone `PRAGMA`, a dump beside other tables, and `migrate()` behind an unknown proxy. |
| `e2e/known/pull-loses-unsent-change.mjs` | It rebuilds the table in several commits, since its `DROP COLUMN` is now refused. It has the same three cases. |
| `MisledClientsTest.anInsertThatAddsNoRowCountsAsItsFirst` | It demanded the 0 that its neighbour called a bug. One test now demands the refusal. |
| "for pushed pages" in `e2e/src/sync.test.ts` | An offline replica can no longer write, so the test demands that error, and sends the push itself. |

## Requests that have waited

| Test | Change |
|---|---|
| Two tests of `SocketTest`, and `DeliveryTest.anAttemptThatIsBeingSettledIsVouchedForButNotAwaited` | They leave the edge's clock, a new field, out of the answer that they compare. |

## A failed COMMIT ends its transaction

| Test | Change |
|---|---|
| `LockingTest.lostTransactionFailsUntilRollback`, `LimitsTest.limitNeverLeavesAStatementHalfDone` | They send their `COMMIT` after their other statements, which must still get `TRANSACTION_LOST`. So must the `COMMIT`. |
| `MisledClientsTest.aDropTakesNoChildWithItAfterAPragmaThatWasIgnored` | Its second `COMMIT` must now fail for want of a transaction. |
| `RefusedReleaseTest.soDoesADiskThatFillsOnceSqliteHasCommitted` | Its case with a `COMMIT` is now in `FailedCommitTest`, which also checks that nothing of the transaction is kept or billed. |

## Missing objects of a backup

| Test | Change |
|---|---|
| `BackupCostTest.requestsGrowWithHostsAndNotWithShards` | **Weaker.** A busy host may make 9 requests in a round, where it was 8, for the put and the delete of the [marks that follow a bundle](missing-objects.md#the-last-object). A second reader found that a first bound of 10 let the rejected design's 470 requests pass. The bound is now 450, and 425 were measured. |
| `BundledLogTest.sectionsCountOnlyThroughPointer` | Reversed, since it had expected the bug. |
| The export from a lost fleet in `backup.test.ts` | Stricter. It must be refused first, and then passes with `--accept-older`. |
| `BackupAudit`, and the damaged object in `region-restore.test.ts` | As strict. The first exports from its stopped fleet with `--accept-older`, and the second expects that option in the refusal. |
| `BackupPromises` | Its checks of expiry, healing and restores leave out a shard that was led for a moment and never placed. They used to wait for its restore, or throw. Every placed shard is still checked. A second reader found that the list of placed shards came from the very backup under judgement, so a backup that lost a placement excused itself. It now comes from the sequencer. |
| `SimThreads` | A thread that reads ahead may now pause, which takes no time, as its requests take none. |

## Several connections to one replica's file

| Test | Change |
|---|---|
| `ModelReplica` | Stricter. It takes the edge's real frames, and compares and appends them as the client does. |
| `SyncPlansTest.aStepFromBeforeThatIsRepeatedAsItWas` | The replica's log now really has the first step, so a repeat that differs fails. The step with the mark comes in the same answer. |
| "brings two copies to the database that has taken their name" in `sync.test.ts` | **Weaker about cost.** The first copy syncs once more before its download is measured, since it now gets the whole database again. Every check of content is kept. |

`WriteCostIT.aLifeAllocatesLittleBeyondItsPages` allows 302 KiB, where it allowed 300. At its best pass, a life allocated 305,571 bytes on 0.6.0, and 306,896 with the new counts of memory and checks of owners. That left 304 bytes to spare, and the test now has about its old margin.

`ClusterDifferentialIT` sent a lone `PRAGMA foreign_keys = 0` over HTTP, which the new rule refuses. It now demands that refusal, and turns the keys on again on both sides. So it no longer compares writes with the keys off, as `DifferentialTest` still does.
