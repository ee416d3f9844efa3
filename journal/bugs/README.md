# Bugs since 0.2.0

Each file says who found a bug, its cause, its fix, and the tries that failed. The [known issues](../../docs/reference/known-issues.md) tell users of those that are open.
After the list come the [tests that found them](#independent-tests), and what became of [the bugs that 0.2.0 had admitted](#what-020-had-admitted).

A promise's id is from a list that was made of 0.2.0's brief and manual. Its letter gives the subject: B the brief, D data and transactions, C the catalog, U usage and limits, S security,
P protocols and clients, O operations, F the fault model, and N where the manual promised less than the brief.

## Every bug

Some of the files share a cause.

| Bug | Promise | State | Test | Cost |
|---|---|---|---|---|
| [The last defence counted network buffers twice, and never ended its bar](buffers-counted-twice.md) | whoever was barred is soon served again | fixed | `ProcessMemoryTest`, `MemoryWatchTest.networkBuffersThatStayAllocatedKeepNobodyBarred` | none |
| [libSQL's refused COMMIT and ROLLBACK left its transaction open, and later writes were lost](libsql-refused-end-stays-open.md) | Acknowledged writes survive | fixed | "refused before they run" in `e2e/src/api/failed-commits.ts` | Any refusal but a 404 now ends a transaction of libSQL's. |
| [A second connection to a replica's file took it back in time, or was stuck](replica-shared-file.md) | A sync brings every acknowledged write, and a forgotten replica recovers by itself | fixed, unless the syncs overlap or one has idled very long | `SharedFileTest`, and "serves a second connection" in `e2e/src/sync.test.ts` | A connection or a copy that is forgotten costs the others a whole download too. |
| [Slow pulls of one database ended an edge](slow-pulls-end-an-edge.md) | one tenant cannot stop a node | fixed | "slow pulls" in `e2e/src/floods/one-node.ts` | A pull whose plan has no room gets 503. |
| [The last defence barred a neighbour of requests that it could not shed](defence-bars-the-innocent.md) | the database that took a resource goes without | fixed | `MemoryWatchTest.holdersThatCannotBeShedGetNobodyElseBarred` | none |
| [A refused COMMIT waited for a ROLLBACK that Knex never sends, and wrecked a replica's migration](refused-commit-waits-for-rollback.md) | Reads are never refused for storage, and foreign keys are off only while `migrate()` runs | fixed | `FailedCommitTest`, and `e2e/src/api/failed-commits.ts` | One more field in a baton, which a host of level 6 ignores. |
| [Writes of under 1 MiB to many databases at once ended the hosts](many-commits-kill-hosts.md) | A node stays within its memory | fixed | `HeldMemoryTest.commitsToManyDatabasesWaitForRoomAndLetOthersPass` and `aCommitIsChargedBeforeTheLoopHearsOfIt` | An account's writes wait while it has about 170 MiB of commits on a host |
| [Large answers that waited for links ended the host](answers-on-links-kill-host.md) | A node stays within its memory | fixed | `WaitingAnswersTest.allOfANodesConnectionsShareOneBound` | A database whose answers are stuck on one link has less room on the others |
| [A full link gave 504 to a tenant that had nothing waiting on it](full-link-fails-others.md) | Only the accounts that have most waiting are turned away | fixed | `WaitingAnswersTest.largeMessagesOfManyAccountsLeaveTheRoomThatIsKeptForSmallOnes` | A message of over 1 MiB has only half of the room past a full link |
| [Transactions that waited for the write lock had no bound on their memory](waiting-transactions-outgrow-memory.md) | A node stays within its memory | fixed | `HeldMemoryTest.transactionsThatWaitPastTheirShareAreRefusedAndNoOtherIs` | Each request of an open transaction takes two more locks, twice |
| [Idle streams and cursors of WebSockets ended the edge](socket-streams-kill-node.md) | It is the database that took it that goes without | fixed | `SocketWeightsTest` | One database can keep about 120,000 streams open on an edge |
| [A WebSocket's script that ended with a COMMIT lost its PRAGMA at a later close](keys-ws-dump-closes-later.md) | P1 | fixed | "has the socket's next request fail" in `e2e/src/api/sockets.ts` | one more query before such a script |
| [migrate() under a token for tables committed with the keys on](keys-table-token-migrate-cascades.md) | P1 | fixed | "none of migrate() runs" in `e2e/src/orms/foreign-keys.ts` | such a token cannot call `migrate()` |
| [A refused PRAGMA left its stream alive, and the next statement deleted the children](keys-refused-pragma-stream-goes-on.md) | P1 | fixed before any release | `ForeignKeysOffTest.afterThatRefusalNoWriteCascadesUntilTheStreamAsksForThemAgain`, and "queued behind the PRAGMA" in `e2e/src/orms/foreign-keys.ts` | such a stream keeps a connection until it turns the keys on, or ends |
| [User tokens with lists in their claims ended the edge](user-tokens-kill-node.md) | An idle listener takes under 6 KB | fixed | `TokenWeightsTest`, `ConnectionWeightsTest` | The cache has room for about 50,000 usual tokens, and had 100,000. It now grows with the budget. |
| [Awake databases kept their last commit's table names](awake-databases-keep-names.md) | A node stays within its memory | fixed | `HeldMemoryTest.anAwakeDatabaseKeepsNoNameOfItsLastCommit` | none |
| [Calls of one stored operation stalled the whole edge](operation-calls-stall-edge.md) | Accounts take equal turns | fixed | `WorkBeforeAdmissionTest`, `SocketWeightsTest.storedSqlThatRequestsNameCountsAsLargeRequests` | A batch or a management body of over 8 KiB takes two more tasks of its loop |
| [Four clients lose a transaction or an argument's name](clients-lose-transactions.md) | Acknowledged writes survive, and a transaction commits whole or not at all | open, in the clients | Four scripts in `e2e/known`, expected to fail | none |
| [A rate limit refused the sync after a replica's BEGIN, and its later writes were lost](replica-begin-sync-refused.md) | LibSQL's own syncs pass whenever their statement did | fixed | `SyncsAfterStatementsTest` | While a database is awake, no limit refuses a known replica's first five calls for a version, or a poll that brings nothing. |
| [nginx sent a DELETE twice, and the second deleted a newer database](nginx-repeats-delete.md) | A database is there until a delete is sent | fixed | "passes a change on only if no edge has got it" in `e2e/src/proxies.test.ts` | A `DELETE` or a `PUT` gets 502 if its edge fails under it. |
| [A restore that was cancelled through `flotilla mcp` replaced later writes](mcp-ignores-cancellation.md) | A restore that you gave up on never replaces a later write | fixed | `e2e/src/api/mcp-transport.ts` | Each call opens its own connection. |
| [A provider's withdrawn last key went on signing users in](last-key-withdrawn.md) | A withdrawn key stops working within 10 minutes | fixed | `KeyFetcherTest.aSetWithNoKeyToUseIsAnAnswer`, and "tries each key" in `e2e/src/end-users/sign-in.ts` | none |
| [`require` refused a call for a row that its statement did not give](require-before-sort.md) | It is checked for each row that its statement gives | fixed | `RequireTest` | A failed `require` reads its program once. |
| [A push succeeded, and dropped the row that broke a constraint](push-drops-refused-row.md) | If a row breaks a constraint, `push()` throws and the server keeps nothing | fixed | `PushTest.butNoOtherRowMakesUpForIt` | A refused row whose key is NULL cannot be made up for by a later change. |
| [An upload or a restore committed after a block or a rotation had been acknowledged](stand-in-commits-after-block.md) | A change holds by the time of its answer | fixed | `StandInRulesTest` | The change waits for one more round of the log if it meets such a write. |
| [A long number that D1 had stored as text is not found after an import](d1-long-numbers-as-text.md) | queries stay as they are | a difference that the manual now lists | "finds a long number" in `e2e/src/d1/binding.ts` | none |
| [A DROP committed what a child's trigger did to a full-text table](drop-commits-unseen-full-text.md) | D41 | fixed | `DroppedParentsTest.soDoesOneThatKeepsItsChangesInMemory` | none |
| [A push overwrites another replica's new row of the same id](push-overwrites-new-row.md) | acknowledged writes survive | open, and only with `accept_pushes` | `e2e/known/push-overwrites-new-row.mjs`, expected to fail | none |
| [A push put a dropped column's value into the next column](push-shifts-dropped-column.md) | a push runs as the rules of a merge say | fixed | `PushTest.noValueArrivesUnderTheNameOfAColumnThatADropHasMoved` and `e2e/src/push-merge.test.ts` | such a push is refused, and holds up the replica's later changes |
| [A pull lost unsent changes after the server had dropped a column](pull-after-dropped-column.md) | unsent changes survive a pull | partly fixed | `KeptColumnsTest` and `e2e/src/push-merge.test.ts`. For what is left, `e2e/known/pull-loses-unsent-change.mjs`, expected to fail | no column can be dropped or moved while a database accepts pushes |
| [A libSQL replica keeps PRAGMA FOREIGN_KEYS=OFF to itself](replica-keeps-pragma.md) | P1 | open; only the client can mend it | `e2e/known/replica-keeps-pragma.mjs`, expected to fail | none |
| [A libSQL replica's prepared SELECT misses its transaction's writes](replica-reads-outside-transaction.md) | D3 | open; only the client can mend it | `e2e/known/replica-reads-outside-transaction.mjs`, expected to fail | none |
| [A transaction of the native libsql client committed in part](clients7-native-transaction-splits.md) | D3 | fixed | "keeps a transaction whole" and its neighbours in `e2e/src/api/native-libsql.ts` | one more call between nodes for each of that client's transactions, to close its stream. Below level 7, or with no URL to give, such a transaction is refused |
| [A libSQL replica kept a successful write to itself, and never synced again](clients7-replica-keeps-write-local.md) | acknowledged writes survive | fixed, from level 7 | "never stay in the replica" in `e2e/src/sync.test.ts`, and two tests of the mark in `SyncPlansTest` | each existing replica fetches one more page, and no program can write to a replica's file |
| [The smaller findings of the builders' test](builders-smaller-findings.md) | Several | fixed | "is copied once by such a branch" and "gets the command line's numbers" in `e2e/src/end-users/calls.ts` | none |
| [On Kubernetes, a retired signing key went on working](chart-retired-key-works-on.md) | A retired key ends its tokens | fixed | "a signing key that is retired in the admin pod stops working" in `e2e/src/kubernetes/chart.ts` | The admin pod can read the Secret that has the certificate authority's key. |
| [A replaced region that reached its backup went on confirming writes](replaced-region-serves-on.md) | It stops within 4 s of reaching its backup's place | fixed | `RegionMarkersTest` | The sequencer lists the markers once, and puts one for each rehomed shard. |
| [A new control node backed the catalog up to an unmounted folder, and a confirmed delete came back](new-control-backs-up-nowhere.md) | Nothing is backed up while the disk is not mounted | fixed | `BackupFoldersTest` | A new backup in a folder begins only once most hosts are up. |
| [The status hid a drained node's set-aside copies, and called it safe to stop](drained-node-hides-set-aside.md) | The status warns until the file is deleted | fixed | "the warning outlasts a drain" in `e2e/src/set-aside.test.ts` | A drained node that is silent can hold a status up for a second. |
| [The D1 binding refused a text that was cut inside an emoji](d1-refuses-cut-emoji.md) | Your own queries stay as they are | fixed | "takes a text that was cut inside an emoji" in `e2e/src/d1/binding.ts` | none |
| [A lost note sent a restore to a place that the shard had left](lost-note-restores-older.md) | O37, O38 | fixed | `EveryObjectTest` | With regions' places, a listing of each for a reader, and a request for each shard every 15 s |
| [A lost pointer hid a shard's bundles, and a lost last segment left no trace](lost-pointer-restores-older.md) | O38 | fixed | `EveryObjectTest` | A busy host makes one more put and delete every 4 s |
| [A large backup noticed a lost object only after an hour](lost-object-unseen-in-large-backup.md) | O37 | fixed for the newest objects | `DamagedBackupTest` | Three requests for each shard every 15 s |
| [An export exited with 0 though it could not know that it had the last writes](export-of-a-lost-fleet-exits-with-0.md) | O30 | fixed | `e2e/src/backup.test.ts` | It needs an option while the fleet is down |
| [Rot in a store passed for an outage](rot-passes-for-an-outage.md) | O37 | fixed | `DamagedBackupTest` | Two more requests for each failed read |
| [One damaged part kept a whole shard from being restored](damaged-part-costs-whole-shard.md) | O38 | fixed for pages | `DamagedBackupTest` | none |
| [Bringing deleted databases back was one try, inside one command](recovery-was-one-try.md) | BK10, BK13 | fixed | `e2e/src/backup-recovery.test.ts` | One listing every 5 s, and a restore must write to the backup |
| [A restore kept an organization's delete, and recovered none of its databases](organization-delete-loses-copy.md) | BK10 | fixed | `LateDeletesTest` | none |
| [Deleted data stayed in what the expiry could not list](expiry-misses-what-it-cannot-list.md) | O34 | fixed | `StoresTest` | A listing of every place, 16 times in each retention |
| [A leader read a damaged segment, and went on building on it](leader-builds-on-damaged-segment.md) | BK9 | fixed | `UploaderTest` | A sixteenth of the log since the last snapshot is read back every 10 hours |
| [A region's restore filled the disks of healthy hosts, and stopped them](restore-fills-healthy-hosts.md) | O20, B17 | partly fixed | `DamagedBackupTest` | A restore can be refused for want of room |
| [A restore undoes the confirmed delete of a checkpoint](deleted-checkpoint-returns.md) | O33 | open | `BackupContentTest`, expected to fail | none |
| [One shard's large expiry keeps the old backups of a host's other shards](expiry-waits-for-other-shards.md) | O34 | open | `ExpiryQueueTest`, expected to fail | none |
| [An export claimed a gap just after a snapshot](export-claims-gap.md) | O30 | fixed | `RestoreTest` | It may wait 4 s longer |
| [One organization's backfill gave other tenants' creates and deletes 504](bulk-writer-starves-disk.md) | A flood takes only its share of a node | open | `e2e/known/long/bulk-writer-starves-disk.mjs` | none |
| [Reads got 503 when every disk stalled during a hand-back](hand-back-in-stall-stops-reads.md) | Reads go on even when every disk stalls | open | `e2e/known/long/hand-back-in-stall-stops-reads.mjs` | none |
| [Steady downloads were cut once their tenant had filled its share](slow-downloads-cut.md) | With nothing broken, every call is served | fixed | `ConnectionWeightsTest` | A tenant's stalled downloads can hold up its others for two minutes, which then ends them. |
| [Reading the program of a cached statement could crash a host](failed-listing-corrupts-memory.md) | No tenant can stop a node | fixed | `AllocatorTest` | Such a listing compiles the statement again. |
| [An old copy passed both marks if the marks had never seen it](first-copy-on-a-machine-unseen.md) | A node notices an old copy | fixed | `MarksLifeTest` | One flush at each start after a reboot. |
| [On Kubernetes, a restored snapshot of both volumes passed the second mark](snapshot-of-both-volumes.md) | A node notices an old copy | narrowed | the chart's test | none |
| [A second mark that was deleted came back without its history](cleaned-mark-loses-history.md) | A node notices an old copy | fixed | `RecoveryTest.aSecondMarkThatIsDeletedComesBackWhole` | none |
| [A write that had waited committed after its client had gone or its token had died](waited-write-commits-unwanted.md) | D30, S8, S31 | fixed | `StillWantedTest`, `DeliveryTest` | A write that comes over 100 ms late keeps the lock for a round trip to its edge. |
| [One failed question to an edge dropped all of its waiting requests](silent-edge-drops-requests.md) | D9 | fixed | `StillWantedTest.aSilentEdgesWriteWaitsAndCommitsOnlyOnceItAnswers` and the two after it | A paused edge's write can keep its database's lock for up to 2 s. |
| [Some answers to a repeat do not keep its first try from writing](some-answers-fence-nothing.md) | D6 | open | three tests in `EarlierTriesTest`, and `e2e/known/long/app-key-refusal-fences-nothing.mjs`, expected to fail | none |
| [A move let a first try write after its repeat had been answered](fence-lost-in-move.md) | D6 | fixed | `EarlierTriesTest.norDoesItPayWhileAMoveIsEnding` and `evenIfTheRepeatsEdgeHasGone` | If the repeat's edge has gone, a sound retry gets 503 until the move has ended. |
| [A write can commit just after its client has hung up](late-hang-up-missed.md) | D30 | open | `StillWantedTest.soIsOneWhoseClientHasOnlyJustGone`, expected to fail | none |
| [A keyed payment whose repeat was refused was then made by its first try](refused-repeat-applied-later.md) | D6 | fixed, but for a limit | `EarlierTriesTest`, `e2e/src/paused-edge.test.ts` | A keyed write that changes nothing takes a round of the log, and about 200 bytes for a day. |
| [A race at an edge stopped a node, or dropped every tenant's waiting requests](edge-race-on-pooled-query.md) | D9 | fixed | `AttemptsOfClientLoopsTest` | One small object for each query that leaves its edge or waits |
| [A fast monotonic clock dated commits late, and a branch from the past lacked confirmed writes](fast-clock-ages-an-answer.md) | `restores` | fixed | `CommitClockTest.aFastMonotonicClockDatesNoCommitLate` | none |
| [An import of 10 GiB gets 503](import-starts-again.md) | An import may have `database_bytes` | open | `LostUploadTest.oneWhoseLeaderChangesGoesOnWhereItWas`, expected to fail | none |
| [An override waits for a repeat if its heir restarts while a member is away](override-waits-after-heir-restarts.md) | An override finishes by itself | open | `OverrideCrashTest.oneThatLosesNothingEndsThoughItsHeirRestartsWhileAMemberIsAway`, expected to fail | none |
| [A fleet's restore put a deleted database within a narrow token's prefix](recovered-copy-enters-prefix.md) | A narrow token sees nothing else | fixed | "puts no copy within the prefix" in `e2e/src/backup-recovery.test.ts` | Such a copy goes to the operator. |
| [A group's API token saw the usage of an earlier group of its name](group-token-sees-earlier-group.md) | A narrow token sees nothing else | fixed | `BillingTest.aGroupsIdLeavesOutAnEarlierGroupOfItsName` and the test after it | Such a token does not see its own group's databases that were deleted before level 6. |
| [A rotated group token worked again though the routing replicas knew that their disks were old](rotated-token-on-old-routing-disks.md) | S8 | fixed, but for a limit | `StaleRoutingTest.replicasWhoseMarksShowOldDisksLetNoGroupTokenInUntilTheCentreIsBack` and the three after it | An edge that reaches only such replicas gives 503 to every group token. |
| [The token with foreign keys off did not work with Sequelize](clients7-token-fails-sequelize.md) | that token works with every tool | fixed | `ForeignKeysOffTest.itsDropRunsNoActionEvenThen` and `norDoesOneThatHasWaitedForTheLock` | such a `DROP` is compiled twice |
| [The D1 binding and flotilla mcp swallowed a PRAGMA, and children were deleted](clients7-d1-pragma-cascades.md) | P1 | fixed | "kysely-d1" in `e2e/src/orms/foreign-keys.ts`, `e2e/src/d1/binding.ts` and `e2e/src/api/mcp.ts` | a call that leaves the keys off, or ends with another setting, is refused |
| [A script that ended with a COMMIT passed for a dump, and lost its PRAGMA](script-passes-for-dump.md) | P1 | fixed | `ForeignKeysOffTest.aDumpMayCloseItsStreamOnlyIfTheDatabaseHadNoTables` | a dump that is sent as a script beside other tables needs a last line that turns the keys on |
| [The serverless driver's transaction lost the PRAGMA, and children were deleted](clients7-serverless-transaction-cascades.md) | P1 | fixed | "the PRAGMA and then a transaction" in `e2e/src/orms/foreign-keys.ts` | no stream over HTTP can keep the keys off without the token |
| [A driver closed the PRAGMA's stream in a later request, and a DELETE cascaded](late-http-close-loses-children.md) | P1 | fixed | `ForeignKeysOffTest.overHttpNoRequestOfAStreamMayEndWithThemOff`, and the real 0.3.0 in `e2e/src/orms/foreign-keys.ts` | no stream over HTTP can keep the keys off without the token |
| [`backup export` and `db export` exited with 0 and lacked confirmed rows](export-lacks-confirmed-rows.md) | None | fixed | `RestoreTest.uploadsThatBeganEarlierAndLandLateDoNotPassForThePresent` and the two after it, `ConfirmedEndsTest`, `ExportCommandTest`, `ConversionTest.noPartOfAnOwnDumpPassesForTheWhole` | A dump's bytes pass through one more loop in the command. An export of an idle database no longer waits for two uploads. |
| [Open transactions took a disk's whole reserve, and stopped one host after another](open-transactions-fill-disk.md) | O20, F20, S15 | fixed | `DiskRoomTest.noOpenTransactionSpillsIntoTheLastOfTheDisk` | In the last quarter of the reserve, a delete that outgrows memory fails if all spills together would hold more than they leave free. |
| [A quick, large commit went on after it had filled a follower's disk](quick-commit-fills-follower.md) | O20 | fixed | `SpilledCommitTest.evenIfItEndsBeforeTheNextHeartbeat` | a follower applies its entries early once in each 4 MiB of log. Not timed |
| [ON CONFLICT (u) DO NOTHING needed the right to read](ignored-conflict-needs-read.md) | an `INSERT` needs `data_add` | open | `TableTokensTest.namingTheColumnsOfAConflictToIgnoreReadsNothing`, expected to fail | none |
| [A shard is handed back to its full home, and reads that worked are refused](handed-back-to-full-home.md) | B17, F20 | partly fixed | `HandoverRoomTest`; for what is left, its `aFullLeaderMakesWayForOneThatIsLessFull`, expected to fail | When all of a shard's disks are short of room, it is more often led from another site than its home. |
| [An UPDATE got SQLITE_IOERR on the stream that had taken a schema past 16 MiB](own-large-schema-fails-update.md) | P1 | fixed | `StoredColumnCheckTest.aStreamThatHasMadeItsSchemaTooLargeToReadIsStillChecked`, which failed before | a stream that needs its definitions after changing them reads the schema once more; not measured |
| [The guards broke programs that worked on 0.4.0](sync-guards-broke-programs.md) | a program that follows the manual of 0.4.0 keeps working | fixed | `e2e/src/stored-replicas.test.ts`; "gets no trigger or view of ours" in `e2e/src/pushes.test.ts` | see [the design](../accepting-pushes.md) |
| [After a fleet's restore took a move back, lists got 503 without end](undone-move-stalls-delivery.md) | C8, D9 | fixed | `FleetRestoreTest`, which now checks each shard's last entry | One more entry for each shard that such a move had reached. |
| [A job's reduce that crashed SQLite could crash each host of its ledger](reduce-crashes-every-host.md) | one tenant cannot stop a node | fixed | "a job's reduce that crashes its host" in `e2e/src/crash.test.ts`, which failed before | none |
| [A new leader let deletes double a blocked database again](delete-allowance-starts-again.md) | B15 | fixed | `DeleteAllowanceTest`, `DeleteCeilingTest` | A delete that needs over 64 pages beyond the size at which its database was blocked gets `BLOCKED`. A large delete from a full-text index can. Level 6 has a flag in a commit and a field in a volume. |
| [A small entry made a narrow link seem wide, and changes got 504](narrow-link-seems-wide.md) | C5 | fixed | `LinkQueueTest`, and the last test of `e2e/src/bad-links.alone.ts` | a link's window grows a little more slowly. Not timed |
| [One lost disk loses a whole shard, since both followers have deleted their states for snapshots](both-followers-drop-their-states.md) | B8, D1, F3, F10 | fixed | `SecondStateTest`. `RandomFaultsTest` checks `Redundancy` after every event, unless a disk has already been lost and not yet refilled. | While one member has no sound state and another is away, the leader cuts no log, and the absentee keeps its vote. A second full member waits for the first one's snapshot. No format changes. |
| [A node on an old disk led a shard beside its true leader](old-disk-revives-removed-member.md) | B9 | fixed, but for a limit | `FormerMembersTest`, `RestartRuleTest.norDoTwoFormerMembersOnAnOldDiskAndAnEmptyOne`, and seed 34 of `RandomFaultsTest` | A replica on an empty or old disk whose shard has no leader waits for a quorum of routing replicas. A placement grows by a membership, which edges do not get. |
| [Writes that a fleet's restore brought back were not counted, if their database had just moved](restored-writes-uncounted.md) | B11 | fixed | `OverrideTest.writesThatAShardHasLostAfterAMoveTookThemAreCountedOnce`, `UncountedStaysTest` | After an override or a restore, the ledger asks each account's shards once more. If it finds a gap, it asks every shard twice. Level 6 has a call and a command. |
| [On lossy links, a change can get 504 though nothing is down](change-times-out-on-lossy-links.md) | D9 | open | None shows it each time. `bin/soak --seed 151603 --site-delay 30 --loss 2 --minutes 5` showed it. | none |
| [A request that has run gets 504 when its edge has no room for the answer](answer-finds-no-room.md) | U16, X11 | open | `BudgetTest.anAnswerWaitsForRoom`, expected to fail | none |
| [A restore exits with 0 though a host's bundles are gone](lost-bundles-pass-for-the-end.md) | A restore gives all that was claimed, or says what is missing | open | `e2e/known/long/lost-bundles-pass-for-the-end.mjs`, expected to fail | none |
| [A catalog's backup that had lost its end passed for sound](lost-catalog-end-undoes-delete.md) | A restore gives all that was claimed, or says what is missing | fixed, but open for a loss of the last 10 s | `CatalogEndTest`; `e2e/known/long/lost-catalog-end-undoes-delete.mjs`, expected to fail | The restore past a gap in the catalog can need `--accept-older`. |
| [A restore from the backup loses its last seconds](backup-last-seconds.md) | B8, N2 | open | `e2e/known/backup-last-seconds.mjs`, expected to fail | none |
| [A `content=` table that is named as a shadow table cannot be written](clients5-content-table.md) | P15, P19 | open | `sql.KnownBugsTest.aContentTableCanBeWrittenWhateverItsName`, expected to fail; `GuardTest.contentTableThatIsNamedAsAShadowSaysHowToFreeIt` | none |
| [A power cut within 15 s of a member's loss stops a shard](history-power-cut-after-loss.md) | B7 | open | `e2e/known/history-power-cut-after-loss.mjs`, expected to fail | none |
| [A ledger shard that is founded anew forgets its past hours](lost-ledger-forgets-hours.md) | O25, X4 | a limit | `e2e/known/lost-ledger-forgets-hours.mjs`, expected to fail; `LostLedgerTest` | none |
| [An edge that gets almost no CPU answers a create after more than 3 s](record-starved-edge-deadline.md) | C5 | open | `e2e/known/record-starved-edge-deadline.mjs`, expected to fail | none |
| [At a clean stop, a WebSocket's callers lose queries if the last answers pass one read](streams8-goodbye-behind-large-answers.md) | O14 | open | `SocketTest.aStopFailsNoCallerWhoseAnswerIsReadBeforeTheGoodbye`, expected to fail | none |
| [An upload, a dump or a restore in place can be answered after more than 35 s](upload-outlasts-35-seconds.md) | D10, X8 | open | `e2e/known/upload-outlasts-35-seconds.mjs`, expected to fail | none |
| [Turso's clients lose or misread data by faults of their own](clients-own-faults.md) | P1, E1 | open | the scripts in `e2e/known` that the table names, expected to fail | none |
| [A copy of a libSQL replica's files can stay wrong](copied-replica-stays-wrong.md) | a sync brings every acknowledged write | open | `e2e/known/copied-replica-files.mjs`, expected to fail | none |
| [An override of a data shard and its ledger takes counted writes out of the usage](core-override-lowers-usage.md) | Lost writes that had already been counted stay in the organization's usage | a limit | `e2e/known/override-lowers-usage.mjs`, expected to fail | none |
| [A keyed transaction that is run again showed rowids that were rolled back](rerun-shows-other-rowid.md) | a repeat gets the first request's answer | fixed | `KeysInTransactionsTest.butASecondRunThatWasShownOtherAnswersGets409`, and "give 409 to a keyed transaction…" in `e2e/src/api/streams.ts` | Each answer within a transaction is hashed on the loop, which took 0.4 to 0.7 µs for one row, and 13 to 17 ms for 10 MB. A second run of most transactions that insert gets 409 in place of the first answer. |
| [A token for tables learns hidden keys from constraints](constraint-hints-at-hidden-key.md) | such a token reads only its tables | a limit | `e2e/known/constraint-hints-at-hidden-key.mjs`, expected to fail | none |
| [A host that is cut off from the ledger allows a whole rate limit by itself](rate-limit-in-partition.md) | An organization has one rate limit | open | `RateLimitsTest.alsoWhileOneIsCutOff`, expected to fail | none |
| [Under heavy packet loss, a failover between distant sites can take over 4 s](slow-failover-under-loss.md) | F8 | open | `DistantElectionTest.aFailoverEndsWithinFourSecondsThoughPacketsAreLostRepeatedly`, expected to fail | none |
| [An organization's usage and jobs may be kept outside its pinned groups' region](usage-outside-pinned-region.md) | None says otherwise. The manual promises it only with `--region` | a limit | `PinsTest.aPinnedGroupTakesItsAccountsLedgerAlong`, expected to fail | none |
| [A repeated keyed job misreported a database that was restored in place](restore-undoes-renewed-mark.md) | A migration is applied exactly once. | fixed, but for a limit | `JobRepeatsTest.alsoIfARestoreInPlaceBringsTheOlderMarkBack` and `aMarkThatABranchWasBornWithAndHasUndoneHidesNoLossOfALaterRun` | After a restore, a database can keep up to 16 more marks. The fix needs level 5. |
| [A push did not say what its replica had pulled](sync-push-names-no-revision.md) | acknowledged writes survive, and a change is applied once | fixed, but for a limit | `e2e/src/push-merge.test.ts`; for what a pull loses inside the replica, `pull-loses-unsent-change` in `e2e/known`, a stated limit | see [the design](../accepting-pushes.md) |
| [Harmless pushes are refused, and hold up the later ones](sync-harmless-push-refused.md) | a program that follows the manual of 0.4.0 keeps working | fixed | `e2e/src/push-merge.test.ts`; `PushTest` | see [the design](../accepting-pushes.md) |
| [After every node restarts under load, queries fail for up to two minutes](known-cold-restart.md) | D9 | partly fixed | `StarvedCheckpointTest` and `QuerySchedulerTest.butStillServesFiveAccountsInEachSecond` for creates; for what is left, `e2e/known/cold-start-serves-less.mjs`, expected to fail | while a young node is crowded, most creates get 429, as all did on 0.4.0 |
| [A file or dump that needs a collation or function of the app's is refused](clients5-app-collation.md) | P19, P24 | partly fixed | `AppCollationTest`; for what is left, `transfer.KnownBugsTest.aDumpWithACollationOfTheAppsIsImported`, expected to fail | none |
| [A key on a write inside a transaction counted for nothing if the COMMIT had none](clients5-key-in-transaction.md) | D24, D25 | partly fixed | `KeysInTransactionsTest`, and `MovesTest.soDoesAKeyInsideATransactionThatCommitsDuringTheCopy`; for what is left, `KeysInTransactionsTest.aRepeatGetsTheFirstAnswer`, expected to fail | one more look-up for each key at its commit, and a receipt for each; a transaction may have 10,000 keyed writes; such a repeat gets 409, not the first answer |
| [A second fault stops a shard while a member has no vote](history-second-fault-no-vote.md) | B7 | partly fixed | `HealingTest`, `RandomFaultsTest.staysSafeWhileASequencerHealsSecondFaults`; for a fleet of three nodes, `e2e/known/history-second-fault-no-vote.mjs`, expected to fail | one of two voters that reboots also needs the third member, or a quorum of routing replicas |
| [A clean restart can fail a request, and ends WebSockets](known-clean-restart-race.md) | O14, X6; known bug 5.14 | partly fixed | `SocketTest.aCleanStopWaitsForARequestUnderWay`, `itClosesASocketTogetherWithAnAnswerThatItsClientWaitsFor` and `butLetsAnOpenStreamGoOnAndHoldsNoAnswerBehindASlowOne`; for what is left, `e2e/known/known-clean-restart-race.mjs`, expected to fail | a WebSocket's answers can be 250 ms late during a stop, and an edge with an idle one takes 5 s to stop, not 1 s |
| [A large new fleet got no sequencer, and slow nodes were redialled at once](known-cold-fleet-redials.md) | none listed; the brief asks for 1,000 nodes | partly fixed | `NettyNetworkTest.aPeerThatIsSlowWithEveryHandshakeIsReachedInTheEnd` and `aPeerThatDropsEveryHandshakeIsDialledEverMoreSeldom`; `ColdStartTest`; `LargeFleetTest` | a node that took connections and failed their handshakes is found again up to 0.8 s later |
| [Queries get 503 while a large restore in place writes its pages](large-restore-refuses-queries.md) | D9 | partly fixed | `RestoreTest.aQueryWaitsForALongRestore`; for what is left, `aQueryIsServedDuringARestoreThatOutlastsIt`, expected to fail | the queries that wait count against their account's share of the host, and get 429 past two fifths of its room |
| [A nearly full disk refuses a large delete, and a read with a large sort](large-work-on-full-disk.md) | O20, F20 | partly fixed | `DiskRoomTest.aLargeDeleteWorksOnANearlyFullDiskUnlessItWouldTakeTheLastOfIt` and `aLargeSortCannotTakeTheLastOfTheLeadersDisk`, `SpillTest.onlyDeletesSpillIntoTheReserveAndTheyLeaveAsMuchAsTheyTake`. `host.KnownBugsTest.aDeleteThatIsLargerThanTheFreeRoomWorks` is expected to fail. | Such work takes more of the reserve, so it can bring its host to the next stage while it lasts, and leave a compaction without room. A host that is short of room reports after each 8 MiB, as well as each second. |
| [Some statements are refused beside an older SQLite's stored values](last8-stored-column-refusals.md) | P17, D4 | partly fixed | `StoredColumnsTest.anyUpdateWorksOnceTheIndexOnAnOlderStoredColumnIsDropped`; expected to fail: `sql.KnownBugsTest.anyUpdateWorksAfterAnOlderStoredColumnIsIndexed`, `anOlderStoredColumnThatATriggerNamesCanBeIndexedLater`, `theInputOfAnOlderStoredColumnThatHasACopyCanBeRetyped`, `anyUpdateWorksBesideAStoredColumnThatEmbedsWrittenJson` | none |
| [A client that left as it got the write lock kept it for 10 s](lock-kept-by-client-that-left.md) | D9, D20 | partly fixed | `DeliveryTest.aTransactionWhoseClientLeftAsItGotTheLockIsEnded` and `soIsOneWithAnIdempotencyKey`, `DeduplicatorTest.aStreamWhoseBatonATwinGotOutlivesTheLossOfTheFirstAnswer`; for what is left, `host.KnownBugsTest.aClientThatHasLeftKeepsNoWriteLock`, expected to fail | one log entry for each such client |
| [A fleet's only host does not serve after a reboot in a central outage](lone-host-waits-for-centre.md) | B1, B7 | partly fixed | `sim.fleet.LoneHostTest`, `RestartRuleTest.withNoSequencerItNeedsTheWordOfEveryControlNode`; for what is left, `sim.fleet.KnownBugsTest.aFleetsOnlyHostServesAfterARebootInACentralOutage`, expected to fail | In a fleet of one host, one call from each standby after its start. |
| [A drain runs a long single statement again with too little time](record5-long-statement-rerun-at-drain.md) | D9, F21, U19 | partly fixed | `StreamHandoffTest.aSingleStatementThatHasRunForLongIsWaitedFor` and `aStatementThatIsSentAgainWithTooLittleTimeIsNotBlamed`; for what is left, `soAreThoseThatLeaveNoGap`, expected to fail | a planned change of leader can start `request_millis` later |
| [One JSON column left a trigger's copy unprotected, and makes an UPDATE be refused](sql11-json-guess-unprotects.md) | D4, O19, P19 | partly fixed | `StoredColumnsTest.aTriggersCopyIsProtectedBesideWhatMayBeWrittenJson`; `anyUpdateWorksBesideAnInputThatOnlyLooksLikeJson`, expected to fail | such a table [refuses](last8-stored-column-refusals.md) an `UPDATE` of a stale row if a trigger may read a stored column, as other tables do |
| [A dump with `;` and CR in a comment was refused, and a set-aside parent key stops deletes](sql6-small.md) | P24, O19 | partly fixed | `LineEndsTest.aDumpComesBackWhateverACommentInItsSchemaHolds`; for the parent key, `sql.KnownBugsTest.aRowCanBeDeletedThoughItsTablesParentKeyIsSetAside`, expected to fail | none |
| [An UPDATE corrupted an index on a stored column from an older SQLite](streams-stored-column-upgrade.md) | D4, D1 | partly fixed | `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `ConversionTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `IndexUpgradeTest.noUpdatePartsAnOlderStoredColumnFromItsIndex`; for the updates that are refused, `sql.KnownBugsTest.anyUpdateWorksBesideAnOlderStoredColumnThatAKeyNames`, expected to fail | where a column cannot be computed again, a scan, a trigger, and an error for some updates of its stale rows; not measured |
| [A busy WebSocket with no open stream was cut at a clean stop, with no goodbye](streams10-open-loop-socket-cut-at-stop.md) | O14 | partly fixed | `SocketTest.soDoesOneWhoseQueriesOverlapWithoutEnd`; for what is left, `evenIfOneOfThemOutlastsTheStop` and `aRequestThatIsHeldBackBesideAnOpenCursorHearsThatItWasNotRun`, expected to fail | no socket runs anything new in a stop's last second |
| [At a clean stop, a chained COMMIT that was stored got 504](streams6-chained-commit-unknown-at-stop.md) | D7, D20 | partly fixed | `StreamHandoffTest.aRequestThatHasCommittedAndWaitsBehindAnIdleTransactionFinishesAtAStop` and `thoseThatHaveNoTimeToFinishStillTellOfTheirCommits`; for what is left, `StreamHandoffTest.aStopCutsNoRequestShort`, expected to fail | a request that has committed and still runs in a stopping leader's last quarter second gets `SQLITE_INTERRUPT` for the rest, though it might just have finished |
| [A STRICT table of 0.1.0 with a mistyped virtual column could be neither read whole nor dumped](strict-virtual-column.md) | O17, O19 | partly fixed | `IndexUpgradeTest.whatCannotBeReadOrComputedIsLeftAlone`, `ConversionTest.whatCannotBeReadOrComputedComesBack`; for what is left, `sql.KnownBugsTest.anOlderStrictTableWithAMistypedVirtualColumnCanBeRead`, expected to fail | none |
| [A read that began with a comment waited for another request's commit](core-read-waits-for-stalled-write.md) | A read does not wait for another request's commit | partly fixed | `ObjectTest.aLoneReadDoesNotWaitForAnothersCommit`, `norDoesAPragmaThatOnlyReads`, `norOneThatCannotWriteNorACheck`; for what is left, `norAReadTransactionThatStaysOpen`, expected to fail | none |
| [The finalize to level 5 left some indexes stale, and made a read wait](finalize-and-regular-expressions.md) | O19, D4, D11 | fixed | `EditionUpgradeTest`; `DoubtfulWordsTest` | a stream ends at the finalize if its temporary definitions have a regular expression |
| [A node deleted confirmed writes that no other node had](fork-loser-deleted.md) | Never lose data that was confirmed as saved | partly fixed | `raft.SetAsideTest`, `e2e/src/set-aside.test.ts` | A member whose copy is given up after an override or a restore first writes the whole shard to a file. That takes time and room, and with no room it does not rejoin. |
| [An override marked creates that were under way as lost, though no disk was lost](override-loses-unconfirmed-create.md) | A database can be queried once its create is acknowledged | fixed, but for a limit | `OverrideTest.anOverrideThatLosesNothingMakesTheCreatesThatWereUnderWay`; for the limit, `andSoDoesOneThatCannotProveIt`, expected to fail | If the proof fails only after the fence, the override takes a second attempt. |
| [A Kysely migration that rebuilt a table deleted its children](kysely-migration-deletes-children.md) | P1 | fixed | `DroppedParentsTest`, `ForeignKeysOffTest`, `e2e/src/orms/foreign-keys.ts` | a lone `PRAGMA foreign_keys = OFF` is refused, and so is a teardown that drops a parent first in autocommit. Such programs need a token with the keys off. |
| [A shard stayed stopped for a central outage that began during its healing](healing-waits-for-centre.md) | B1, B7 | partly fixed | `sim.fleet.HealingTest.aHealingEndsThoughTheCentreIsLost`, `itAlsoEndsIfTheHeirThenLosesIts`, `theNextAttemptKeepsTheWritesOfOneThatWasNeverClosed` and `aCutLinkBetweenTheTwoVotersIsHealed`, `OverrideTest.theyHoldTooIfOnlyRoutingReplicasAreLeftToTellOfThem` and `anOverrideThatGivesWritesUpEndsThoughTheCentreIsLost` | A new field and a new call at level 5. A second attempt at a healing waits for the first one's heir, or for every member. |
| [An accepted push gave the server other rows than the replica had](sync-push-differs-from-replica.md) | both of Turso's clients work, and acknowledged writes survive | fixed | `e2e/src/push-merge.test.ts`; `PushTest` | see [the design](../accepting-pushes.md) |
| [Routing replicas on old disks gave false 404s, and revived a revoked API token](old-routing-disk-gives-404.md) | C2, C8, K4, S10 | fixed, but for a limit | `RoutingTest.soAreThoseWhoseMachinesHaveRebooted` and the two tests beside it | If most routing replicas reboot during a central outage, lists, unknown names and API tokens get 503 until the centre is back. |
| [A tenant whose SQL crashes SQLite could go on with another database](crash-with-another-database.md) | one tenant cannot stop a node | fixed | `e2e/src/crash.test.ts` and `crash-regions.test.ts` | after two such crashes, all of the organization's databases get 403 until one is released |
| [A region that is only cut off serves on after its restore](replaced-region-serves-on.md) | Never lose data that was confirmed as saved | fixed, but for a limit | `ReplacedRegionTest`, `e2e/src/region-cut-off.test.ts`; for the limit, `ReplacedRegionTest.itStopsWithNoLinkToo`, expected to fail | A region's restore first watches the backup for 8 s. Each host lists one folder of the store every 4 s. |
| [A statement can outlive its deadline and keep a worker](statement-outlives-deadline.md) | U19, S15 | partly fixed | `RunawayTest`, `OverdueTest.theDatabasesOtherStreamsOutliveIt`, `LimitsTest.abandonedRunOfSlowCallsOnAStoredValueEnds` and `aRunThatNothingCouldStopMeetsOnlyShortValues` | a statement of over 500 calls in a row has a lower limit on values, and fewer calls suffice when little time is left. If it meets long values, it may get only a third of its time. A program of over 15 KiB is listed once, so an `INSERT` of 5,000 literal rows took 19.5 ms and not 11.6 ms (best of 40, on a busy machine) |
| [A new fleet could stay at its release's oldest level](new-fleet-stays-at-old-level.md) | A new fleet reaches its newest level with no operator. | fixed | `NewFleetTest` | A new fleet's catalog has one more entry, with a field that release 0.4.0 ignores. |
| [A host that restarts with a nearly full disk is filled by the log that it missed, and stops](core5-catch-up-overfills-disk.md) | O20, F3, F1 | partly fixed | `CatchUpRoomTest`, with cases that are expected to fail | A shard that does not fit stays a copy short until there is room. If its quorum needs that copy, it commits nothing. Protocol 3 has four more fields. |
| [On a lossy link, large writes left a follower behind, and changes got 504](lossy-link-starves-follower.md) | C5 | fixed, but for a limit | `NarrowLinkTest`, `CongestionControlTest.aConnectionHasBbrOnlyWhileLossHoldsItBack`, `e2e/src/bad-links.alone.ts` | while any follower's link is full, a database that keeps making commits of 8 KiB or more is slowed, by up to 5 s a request. Each connection between nodes makes one more system call for each 64 KiB that it sends |
| [One clock that was under a second off gave a wrong past](core-skewed-clock-wrong-past.md) | A branch from a past time has every write that was acknowledged before that time, and none that was sent after it | fixed, but for a limit | `WrongClocksTest.oneClockThatIsUnderASecondOffIsCorrectedByTheOthers` and `andOneThatHasJustBeenSetByALittle` | A commit waits for a round trip to a member if its leader's two clocks have parted by over 10 ms since the last comparison. |
| [A client that shut down its sending side, and hangs up later, still has its queued write applied](record7-half-closed-hang-up.md) | D30, for a client that P10 allows | fixed, but for a limit | `UnsureClientsTest`, `DeliveryTest`, `late-changes.test.ts`; for the limit, `edge.http.KnownBugsTest.aClientThatHangsUpLongAfterItFinishedSendingIsNoticed`, expected to fail | a write that has waited or run for over 100 ms, from a client that pipelines much or has shut down its sending side, keeps the lock for one round trip to that client. Three new fields between nodes |
| [The audit list could lack a confirmed call](audit-misses-calls.md) | the audit list has every management call but a `GET` | fixed, but for a limit | `AuditTest.aSavedCallOutlastsAPowerCut`, `AuditTest.theListShowsThatACutOffEdgesCallsAreMissing` | a management call that succeeds waits for a sync of its edge's disk, for at most 100 ms. A page of the list costs a call to every edge and control node, and waits up to 2 s for a silent one. |
| [A host on its disk from a fleet of one served its old state](disk-known-lone-old-disk.md) | B8, B9, F3 | fixed, but for a limit | `RestartRuleTest.norWhileItReachesNobodyUntilTheSequencerHasNamedTheHosts`; for what is left, `raft.KnownBugsTest.aNodeWithEveryRoleServesNothingFromItsDiskOfAFleetOfOne`, expected to fail | After a reboot, a shard of one replica waits for the sequencer or [all control nodes](lone-host-waits-for-centre.md), so with those down it serves only after the override. Shards of three are not touched. |
| [A bit that flipped in memory could spread by snapshot, and outvote the sound copy](flipped-record-spreads.md) | B8, F14 | fixed, but for a limit | `HealingTest.aFlippedRecordThatSpreadsBySnapshotDoesNotOutvoteTheSoundCopy` and the three after it, `MemoryFlipTest` and `OverlayTest`; for what is left, `raft.KnownBugsTest.aFlippedRecordDoesNotSpreadWhenBothOtherCopiesNeedASnapshot`, expected to fail | A shard that replaces a second member before its next scrub first scrubs, at 10 MiB a second for each node and a second or more for each shard. A flip in the third copy, between a snapshot and the next scrub, now needs an operator, where it used to heal. Not timed. |
| [A full-text index kept the tokens of SQLite 3.40's spelling of reals](full-text-old-spelling.md) | O19, D4 | fixed, but for a stated limit | `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `fullTextIndexesOfTheAppsTextChangeOnlyInTheirSpelling`, `anOlderFts4IndexOfSomeRowsFindsARealAsItIsNowSpelled`, `onlyRowsThatHoldTheirOldTextAreSpelledAnewWhereverItComesFrom`; `StaleIndexesTest.aListedFullTextIndexIsNotSearchedUnderAnyNameUntilItIsRebuilt`; for what is left, `sql.KnownBugsTest`, expected to fail | the upgrade scans each `content=` table three times, and indexes its rows with such reals three times; not measured |
| [History went before its period, though the disk had room](history-bound-in-bytes.md) | U25 | fixed, but for a limit | `HistoryTest.historyLastsForItsPeriodHoweverMuchIsRewritten`, `HistoryBoundsTest` and `limits.test.ts` | An account that rewrites much now fills up to a quarter of a disk, so its shard's snapshots, scrubs and backups and its databases' moves are larger. Not timed. |
| [Stored text that is not UTF-8, and Prisma's error codes](known-bad-text-and-prisma-codes.md) | P7 | a limit | `e2e/known/known-bad-text-and-prisma-codes.mjs`, expected to fail | none |
| [The last of several fast clocks overruled two right ones](ops6-last-fast-clock-rules.md) | C16, C17 | fixed, but for a limit | `WrongClocksTest.theLastOfSeveralFastClocksGivesNoWrongPast`, `theLastFastClockBesideASilentMemberGivesNoWrongPast`, `aSilentMemberThatWasPutRightStillCounts`, `clocksThatWereFastSinceTheirHostsStartedGiveNoWrongPast`, `clocksThatWereSlowSinceTheirHostsStartedGiveNoWrongPast`, `aRefusalForClocksThatDisagreeEndsOnceMostAgree`, `rightClocksBesideASilentMemberRefuseNoTime`; `BirthTimeTest`, `ClockDoubtsTest`; expected to fail: `clocksThatAreAllFastAlikeGiveNoWrongPast` | While most clocks are behind a time that all had reached, commits are in doubt, and a restore to a moment between the two times gets 400. That includes two clocks that have wrongly gone back, together or in turn. While a clock has jumped and no third can outvote it, a restore to a time near a commit gets 400 too. |
| [An era that an override had ended elected a leader, which gave a stale read](override-old-era-returns.md) | B5, B9 | fixed, but for a limit | `CatalogEraTest` | A query to a shard that has ever been overridden or restored carries 6 more bytes. A host that restarts while another member is down waits for a quorum of routing replicas. |
| [Interactive transactions that come faster than their round trips wait 30 s and fail](record-lock-queue-busy.md) | D9 | a stated limit | `WriteLockTest.oneThatRunsOutOfTimeBehindManyTransactionsIsToldSo` and `aTurnTakesUnderAMillisecondMoreThanTwoReadsWould`; for the limit, `e2e/known/record-lock-queue-busy.mjs`, expected to fail | none |
| [One host's wrong clock changed an organization's usage in an hour that was over](record10-closed-hour-changes.md) | U7, F2 | fixed, but for a limit | `HoursTest.oneWrongClockOfThreeMisplacesNothing`, `aNewLeaderBesideAFastAndASilentMemberGoesByItsHostsTime`; for what is left, `norDoThreeThatAreWrongAlike`, expected to fail | a ledger shard's first report in 2 s waits for a round trip to a follower, or 1 s if two clocks disagree and the third is silent |
| [A voter that was elected just after its snapshot left a gap in the backup](refilled-leader-leaves-gap.md) | O27, O30 | fixed, but for a limit | `LeaderLogTest.refilledMemberThatIsElectedAtOnceHasWhatTheBackupStillLacks`, `refillGoesOnAfterARestartBetweenItsSnapshotAndThoseEntries`, `RandomFaultsTest.staysSafeAndHealsWhileABackupLags`, `LeaderLogTest.refilledMemberThatIsShortOfRoomLeavesNoGapEither`, `refillWaitsForTheBackupIfThereIsNoRoomForWhatThatLacks`; for what is left, `refilledMemberWithNoRoomLeavesNoGapThoughTheBackupStaysAway`, expected to fail | With a backup, a voter's refill also copies the log that the backup lacks: some seconds of it, or up to 512 MiB while the backup's store is down. A voter with no room for that log is refilled up to 10 s later, and a new leader keeps the log that it took over for 10 s, however full its disk. Not timed. |
| [The upgrade silently skipped a row whose new stored value was taken](stored-column-conflict.md) | D4, O19 | fixed, but for a stated limit | `IndexUpgradeTest.onlyARowWhoseNewValueIsTakenKeepsItsOldOne`, `noUpdateGivesARowAStoredValueThatIsTaken`; for what is left, `sql.KnownBugsTest`, expected to fail | a table with such a conflict is updated up to nine times; not measured |
| [Committed writes left the usage after a restore or an override](usage-lost-writes-leave.md) | B11, U2, U9 | fixed, but for a limit | OverrideTest.writesBeforeAndAfterAnOverrideAreEachCountedOnce, OverrideTest.sizesAreRightAfterAShardHasForgottenMovesBothWays; for what is left, `e2e/known/usage-lost-writes-leave.mjs`, expected to fail | None beyond the recount. |
| [`rows_read` is too low](usage-reads-lost-in-failover.md) | U5 | fixed, but for a limit | BillingTest.readsOfManyDatabasesOutliveTheirLeader; for what is left, `host.KnownBugsTest.theLastSecondsReadsOutliveTheirLeader` and `sql.KnownBugsTest.rowsReadHasACountInsideALargerStatement`, expected to fail | One update of a record on each replica for each database that was read in a second. Not measured. |
| [A listener got one `{}` more than its table had commits](listen-gives-extra-event.md) | `beta/listen` gives each commit once, with its counts or none | a stated limit | `CommitNoticesTest.aChangeOfTheSchemaThatIsInTheLogWhenTheFirstListenerComesIsUnknown` | none |
| [A rotated group token worked at a cut-off edge for as long as the partition lasted](rotated-token-at-cut-off-edge.md) | S8 | fixed, but for a limit | `StaleRoutingTest.anEdgeThatReachesOnlyAHostHearsOfARotationThroughIt` | An edge with no current replica calls the hosts that it has used, and six more, once a second. A query of an account that was idle can wait 1 s for that. The fix needs level 5. |
| [A suspended machine carried out an expired change, or read under an expired lease](stopped-clock-outlasts-deadline.md) | C2, and reads are never stale | fixed, but for a limit | `LateOrdersTest.anOrderExpiresWhileItsReceiversMonotonicClockStandsStill` and `andWhileItsSendersDoes`, `DatabasesTest.aChangeIsNotSentAfterItsEdgeHasSleptThroughItsTime`, `ReadRegionsTest.andThoughAllOfThemDo` | When a wall clock jumps ahead, the changes that its node has under way can get 503 or 504, and its leases end early. |
| [A shard on old disks served until a control node polled it](old-disks-serve-until-polled.md) | B8, B9 | fixed, but for a limit | `WitnessTest.twoOldDisksOfRebootedMachinesHaltTheShard`, `aMachineThatIsRestoredWithItsMemoryHaltsTheShard` and `twoOldDisksDoNotFollowTheLeaderThatTheyHadReplaced`; for what is left, `oldDisksServeNothingThoughNoWitnessRemembersMore`, expected to fail | A voter that has just started votes up to 1 s later while a witness is silent. An idle fleet of seven hosts sends 941 messages a second, of which four more witnesses' polls account for 48. |
| [A keyed migration ran twice once its ledger had lost it](keyed-job-after-lost-ledger.md) | A repeat with the same key gives the same job | fixed, but for a limit | `JobRepeatsTest.aKeyedOneRunsOnceThoughItsLedgerShardIsLost`; the two tests after it guard rival and leftover drafts | The same key and body no longer run a migration anew once its job has been dropped. |
| [A node that was cut off from the ledger served a suspended organization](suspension-at-cut-off-edge.md) | Q9 | fixed, but for a limit | `SuspendedAccountTest.aLeaderRefusesItsTokensAnExportOrARestoreButNotTheOperator` and `aRegionThatReachesOnlyTheCentreHearsOfItAndOfItsEnd`, `anEdgeThatKnowsOfItSendsNoQueryToALeaderThatDoesNot`, `andHearsOfAnEndThatCameWhileItsRoutingReplicasWereRestarting`; for the limit, `aLeaderThatIsCutOffFromTheLedgerRefusesToo`, expected to fail | A grant and a relay's news each have one more field, which release 0.4.0 ignores. |
| [One node's fault excused nearly every failed call](one-fault-excuses-too-much.md) | B7. The checker was too lax. | fixed, but for a limit | `ExcusesTest` | None |
| [A fleet's restore kept a delete and lost the copy that a restore in place or an import had made](delete-outruns-restored-copy.md) | O33 | fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below | `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch` | A restored fleet holds some data that its owners meant to delete, for 7 days. |
| [With a slow backup store, deletes and settings got 504](slow-store-fails-deletes.md) | With nothing broken, every call is served | fixed, but for a limit | UploaderTest.anEntryThatIsAwaitedLeavesWithoutAStep, anAwaitedEntryDoesNotWaitForAnEarlierUpload | An entry that somebody waited for is in the backup twice. |
| [One fast clock filed usage in a future hour](usage-in-future-hour.md) | U7 | fixed, but for a limit | `CommitClockTest.theSequencerDecidesForAHostThatStartsBesideAFastAndASilentMember`, `HoursTest.andWaitsForThatIfItsHostIsInDoubtToo` | In that case usage is late until the sequencer's first poll, for at most 3 s. |
| [An outage of the backup's main place stopped the uploads to every region's place](region-uploads-need-main-place.md) | The backup is at most 10 s behind | fixed, but for a limit | `UploaderTest.aRegionsUploadsOutlastAnOutageOfTheMainPlace`; `theyStillStopAtANoteOfAFork` and `norDoTheyBeginBesideAnotherHistorysCatalog` guard it | Such a host makes two requests to the main place every 2 s, and can upload for that long after a fork has been noted. |
| [A shard on old disks deleted confirmed branches, and made confirmed databases again empty](old-disks-replay-the-feed.md) | B8, C32 | fixed, but for a limit | `ReplayedFeedTest`, `YoungDatabaseTest`, `host.copy.CopiesTest.norIsABranchOfALostCommitMadeFromThatOne`; for what is left, `ReplayedFeedTest.norIsOneThatNotEvenTheSequencerHasSeenCommitted`, expected to fail | An unconfirmed branch of a commit that an override gave up is marked as lost, and must be deleted. After a power cut, a create that was under way gets 503 until the centre is back. |
| [The catalog's backup got a gap after 30 s without its store](catalog-gap-despite-room.md) | The backup gets a gap only once there is no room for the log that it lacks | partly fixed | `TrimmingTest.theSequencerKeepsWhatTheBackupLacksUntilThatHasIt` and `soDoesTheNextSequencer`; for what is left, `evenIfItWasAwayAndHasHadToCopyTheCatalog`, expected to fail | While the store is away, each control node's disk holds up to a million more entries. A checkpoint has one more field, which release 0.4.0 ignores. |
| [With the embedded store, a control process that was paused in a write blocked its standby](known-embedded-store-paused-writer.md) | none listed; known bug 4.11 | fixed | `SqliteCatalogStoreTest.aStandbyTakesOverFromAProcessThatIsPausedInAWrite`, `e2e/src/paused-control.test.ts` | such a takeover takes 2 s longer than another, and the time to copy the store. `catalog.db` is a link afterward. Each operation on an embedded store looks at that name twice |
| [The operator's job failed in a suspended organization](operators-job-in-suspension.md) | The operator can still change anything | fixed | `SuspendedAccountTest.theOperatorsJobStillRuns` and `theOperatorCanRetryWhatTheSuspensionFailed` | The fix needs level 5. |
| [A delete that waits for a silent read region holds up its shard's other changes](silent-read-region-holds-feed.md) | C5 | fixed | `ReadRegionsTest.aDeleteThatWaitsForASilentRegionHoldsUpNoOtherDatabasesDelete` | a delete or a change of a database with read regions takes one more round trip between the centre and its leader. While a region is silent it gets 503 and must be repeated, where it got 504 and took effect later. A new call at level 5 |
| [Writes after a failed batch succeeded and never committed](batch-leaves-transaction.md) | B8 | fixed | `MisledClientsTest.noWriteSlipsIntoTheTransactionOfAFailedBatch` and `norAfterAScriptThatHasGoneBackToItAndFailedAgain`, which failed before; `e2e/src/api/clients.ts` | `@tursodatabase/serverless` can no longer commit the first half of a batch that began a transaction and failed |
| [With backups on, a database could not be deleted while it was branched all the time](branches-starve-delete.md) | D9 | fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below | `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch` | A restored fleet holds some data that its owners meant to delete, for 7 days. |
| [A keyed job that was made again said `done` for a database that lacked the migration](keyed-job-done-unrun.md) | Making the same job again catches up the databases that were restored meanwhile | fixed | `JobRepeatsTest.aKeyedOneWhoseRecordWasDroppedCatchesUpARestoredDatabase` | A migration's log entry takes 8 more bytes, and its mark about 4. The fix needs level 5. |
| [A libSQL replica that was first opened while its database was deleted never synced](replica-stuck-after-refused-probe.md) | a replica whose name is reused gets the new database with no help from the app | fixed | "serves a libSQL replica that was first opened while its name had no database" in `e2e/src/sync.test.ts` | a caller of `/info` that sends neither `User-Agent` nor `Accept` gets its 404 one call later |
| [A replica's next push undid a restore](sync-push-undoes-restore.md) | `restores-in-place`; each write is applied once | fixed | "is not sent again after a restore" in `e2e/src/pushes.test.ts` | a restore reads the schema while its database is stopped, and copies the marks if there are any |
| [Routing replicas that lose their disks wait for forgotten nodes](core11-catalog-waits-for-forgotten.md) | N17, O9 | fixed | `ShrunkFleetTest.theyAreRefilledThoughTheirFileNamesTheForgotten` | none |
| [An overloaded host came close to its memory](host-memory-past-peak.md) | a host stays within its memory under overload | fixed | `e2e/src/overload.alone.ts` checks the one arena, and the peak under a short overload. `bin/load full 20000 memory` measures the whole | none |
| [A hot database's copies give their reads to a leader that is already late](hot-leader-collapses.md) | S16 | fixed | `HotReadsTest.aCopyAddsNothingToTheLoadOfALeaderThatIsLate` and `andRefusesTheReadsThatItHasNoRoomToKeep`. `e2e/src/overload.alone.ts` holds the promise on three real hosts, which are too few to show the bug | a read whose copy is on an overloaded host gets 429, though its leader might have had room. A read waits up to 5 s, not 2, for a copy that is stuck but answers pings |
| [A restore keeps a rename's delete but not its branch](restore-loses-renamed.md) | O33 | fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below | `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch` | A restored fleet holds some data that its owners meant to delete, for 7 days. |
| [Some fixes refuse more than they need to](needless-refusals.md) | With nothing broken, every call is served | fixed | `LimitsTest.norIsOneOfComputedRows`, `butOneWhoseRowsAllWorkOnOneLongArgumentIs` | none |
| [An added host did not relieve one that lacked the room](core8-added-host-never-relieves.md) | O20, O4, F20 | fixed | `FullDisksTest.anAddedHostRelievesOneThatHasNoRoom`, `noMoveForBalanceKeepsAMemberThatHasNoRoom`, `MembershipsTest.aNomineeThatFallsBehindKeepsNoOtherLearnerFromItsVote`, `CatchUpRoomTest.itKeepsItsStateUntilTheSnapshotFits`, `FullDisksTest.andOfItsLedgersToo` | A replica that has lacked the room for 15 s is copied to another host, in another region if no nearer one fits, though room might have been made later. Protocol 3 has one more field. |
| [A host that had lost half of its CPU kept its shards](starved-host-keeps-lead.md) | F8 | fixed | `e2e/src/starved-host.alone.ts`, `StarvationTest`, `CpuShareTest` and `StreamHandoffTest.butNotByAStarvedLeaderOnWhichAllAreSlow` | A host has one more thread, which wakes 20 times a second and reads `/proc/stat` once. Not timed. |
| [A database that is created under a fast sequencer expires late](record11-jump-lengthens-life.md) | C24, F2 | fixed | `BirthTimeTest.andItDatesAnExpiryByThemToo` | none |
| [With the first site down, a jump of the sequencer's clock dates births ahead](record11-site-down-births-ahead.md) | C17, U25, F2 | fixed | `BirthTimeTest.aJumpIsComparedWhileTheFirstSiteIsDown`; `andWhileTheLastIs` is its control | none |
| [A create got 200, though an override had marked its database as lost](create-confirmed-though-lost.md) | A database can be queried once its create is acknowledged | fixed | `OverrideTest.aCreateThatAnOverrideMarksAsLostIsNotReportedAsMade`, `norIsABranchOrADatabaseThatWasLostAfterAMove` | A branch takes one more round trip, from its edge to its shard's leader. Not timed. |
| [An import reads CRLF inside values as LF](import-line-ends-in-values.md) | P20 | fixed | `LineEndsTest.aLineEndInAValueIsNeverGuessedAt`, and the same in `ScriptLinesTest` | such a script now needs an option |
| [A stored column that embeds inserted JSON changes at the next UPDATE](last8-inserted-json-drifts.md) | D4 | fixed where an index or anything else relies on the value | `StoredColumnsTest.aStoredColumnThatEmbedsInsertedJsonStaysInItsIndex`, `StoredColumnCheckTest`, `JsonIndexCheckTest`; for the limit, `SqliteLimitsTest` | some writes of JSON are refused until they or the index are changed |
| [The serverless driver's repeat after a 503 stored 0 for `last_insert_rowid()`](serverless-forgets-last-rowid.md) | D5, D15 | fixed | `DeduplicatorTest.andOneThatHasInsertedARow`, `TrackedTransactionsTest.aStreamWithOnlyItsLastRowidHearsSoOfFailuresThatInviteARepeat`, `MisledClientsTest` | once such a client has inserted a row, it gets 429 and 5xx as Hrana errors in a 200, and its requests leave the edge's short path. Not measured. |
| [ALTER COLUMN left NULL in a NOT NULL column](alter-column-not-null.md) | P17, D4 | fixed | `AlterColumnTest.rowsThatDoNotFitMakeItFail` | not measured |
| [A new default was refused for rows that already broke a foreign key](alter-column-old-foreign-key.md) | P17 | fixed | `AlterColumnTest.onlyReferencesThatItWouldBreakStopIt` | not measured |
| [ALTER COLUMN could not retype a column of a table with 2,000 columns](alter-column-widest-table.md) | P17 | fixed | `AlterColumnTest.theWidestTableIsRetypedAndKeepsItsRowids` | such a table's rows are written twice |
| [A restore took a folder that it could not read for an empty one](app-backup-unreadable-folder.md) | O33 | fixed | `StoresTest.folderThatCannotBeReadIsNotEmpty`, `answerThatIsNoListIsNotAnEmptyOne`, `RecoveryTest.fileThatCannotBeReadIsNotTakenForAbsent`, `ArchitectureTest.noErrorPassesForAnAbsentFile` | A question about an absent file takes two more system calls. Not measured. |
| [An import succeeded, and then every insert failed](app-import-unknown-function.md) | P21 | fixed | RequirementsTest | An import compiles five statements for each table and view. Not measured. |
| [A join with USING was billed no reads](app-join-using-unbilled.md) | U5 | fixed | UnreportedReadsTest | About 25 µs when such a statement is compiled. |
| [LIKE and GLOB matched no blob, so NOT LIKE deleted rows that match](app-like-blob.md) | P15 | fixed | PatternsTest, PatternDifferentialTest, PatternUpgradeTest | 43 ns for each row that a pattern is tested on, and about 18 µs for a pattern that an index serves. |
| ['localtime' followed the leader's time zone](app-localtime.md) | none listed | fixed | sql.EnvironmentTest | none |
| [On Arm's SQLite, an upgrade threw, and a dump's extreme reals lost their last bit](arm-sqlite-untested.md) | O19, P20 | fixed | `IndexUpgradeTest` and `ConversionTest.everyRealAndEveryByteSurvivesADump`, run by `bin/test-arm-sqlite` | a dump writes a real above about 1e60 or below about 1e-60 as a product |
| [After the override, an export gave a database as it was at its move](backup-export-after-override.md) | O30 | fixed | RestoreTest.databaseThatItsShardLostHasItsLastStateFromTheEraBefore, earlierStayNeverStandsInForOneThatWasLost | none |
| [A restored fleet kept a database frozen for a move that it had lost](backup-fleet-frozen-move.md) | O33, C2, B4 | fixed | CatchUpTest.freezeForMoveThatTheCatalogLacksIsUndone | none |
| [A fleet was restored from before a hole in its catalog](backup-fleet-missing-object.md) | O33, B10 | fixed | RestoreTest.markShowsThatTheLastSegmentOfTheCatalogIsMissing | to accept the older state, an operator must move the later objects away |
| [A restored fleet gave out token generations and serials again](backup-fleet-rotation.md) | S7, S8, O33 | fixed | RestoreTest.restoredCatalogGivesOutNoNumberOfTheLostSecondsAgain, FleetFileTest.restoredFleetAcceptsTheOldKeyAndSignsWithItsOwn, UploaderTest.anEntryThatIsAwaitedLeavesWithTheNextStep, "a fleet that is lost" in `e2e/src/backup.test.ts`, `RevocationsTest` | one more signing key for each restore; a repeated create gives a token of the new key. With a backup, a revocation takes up to 250 ms and one put longer |
| [A restored fleet counted databases that it did not have](backup-fleet-usage.md) | O33, U2 | fixed | OverrideTest.anAccountThatTheShardHasForgottenLosesItsSizes | None beyond the recount. |
| [`shard restore` failed again with an old error](backup-restore-stale-error.md) | O31 | fixed | backup.test.ts, "shards whose three disks are lost" | a restore that must fail loads the backup twice |
| [One stalled put halted a shard's backup](backup-stalled-put.md) | O27, O28 | fixed | StoresTest.putThatTheBucketStopsReadingIsMadeAgainWithItsChecksum | a link to the bucket must carry 128 KB a second for each put |
| [The status claimed a later time than the backup could be restored to](backup-claims-too-much.md) | O28 | fixed | BackupSimulationTest | none |
| [A deposed leader's late note sent restores to a place that the shard had left](late-note-misleads-restore.md) | O28 | fixed | `ShardPlacesTest.aDeposedLeadersLateNoteMisleadsNoRestore` | one put for each election, in a fleet with several places |
| [A backup went on into an empty mount point](backup-unmounted-folder.md) | O27, O28, O31 | fixed | StoresTest.nothingIsWrittenToTheMountPointOfAnAbsentDisk, UploaderTest.claimsNothingOnTopOfAnObjectThatHasGone | after a backup disk is emptied, an operator must make the fleet's folder again |
| [A pinned database's branch left its region](branch-leaves-pinned-group.md) | A pinned group's databases stay at its site. | fixed | "a branch that names no group" in `e2e/src/api/branches.ts`, and "comes back in its pinned group" in `e2e/src/backup.test.ts` | The token of the group `default` no longer opens such a branch. The pinned group's token does. |
| [A late repeat of a branch went on from a very old snapshot](branch-repeat-old-snapshot.md) | C18 | fixed | `DatabasesTest.aRepeatThatComesMuchLaterTakesANewSnapshot` | none |
| [A finished branch got its account's writes blocked for a minute](catalog-branch-blocks-writes.md) | U25, U26, D9 | fixed | `HeldHistoryTest.branchesBlockNoWritesAndHistoryStaysBounded`, `anExportBlocksWritesOnlyWhileItLasts` | beside branches, history can pass twice its bound by what the account writes in 10 s |
| [A branch into a pinned group said that a source which had moved did not exist](catalog-branch-of-moved-source.md) | C2, C18, C29, F21 | fixed | `DatabasesTest.aCopyForAPinnedGroupFollowsItsSource` | a copy that meets a move starts again. Not measured. |
| [One account's branches into a pinned group got other accounts' refused](catalog-copies-starve-other-tenants.md) | D9, S15, S16 | fixed | `CopiesTest.anAccountThatHasItsShareOfCopiesLeavesRoomForOthersAndGetsItBack` | a shard may hold up to 512 copies, where it held 256 |
| [A list showed a database after its delete was acknowledged](catalog-deleted-still-listed.md) | C8 | fixed | `RoutingTest.aListShowsNoDeletedDatabaseThoughItsShardCannotTellItFromOneThatMoved` | one more round for a list that meets such a database. Not measured. |
| [A lost database with an open move could never be deleted](catalog-lost-database-cannot-be-deleted.md) | C32, O25, C30 | fixed | `MovesTest.theMoveOfALostDatabaseIsCalledOffOnceItsTargetShowsThatItHasNotTakenOver` | none |
| [A keyed create or delete that was refused was carried out later](catalog-refused-key-applies-later.md) | C6, B22 | fixed | `LateOrdersTest.aRefusedDeleteStaysRefusedUnderItsKeyAcrossSequencers`, `aRefusedCreateStaysRefusedUnderItsKey`; the simulator repeats refused calls | a refusal under a key is a row in the central store and an entry at every replica, for a day. Not measured. |
| [A table that was replaced by ALTER TABLE gave no event](change-missed-after-alter.md) |  |  |  |  |
| [ALTER COLUMN turned reals into integers](clients-alter-changes-values.md) | P17 | fixed | `AlterColumnPropertyTest` | not measured |
| [A backup, export or dump could not be imported again](clients-backup-not-restorable.md) | O30, P24, D4 | fixed | `ConversionTest.rowsThatNoLongerFitTheirTableComeBackAsTheyAre`, `fullTextIndexMayDifferFromTheTableOfItsText`, `indexThatLacksRowsIsRefusedUnlessAFleetHeldIt` | a dump runs quick_check first; not measured |
| [A table of 2,000 columns could not be dumped](clients-dump-widest-table.md) | P22 | fixed | `ConversionTest.widestTableIsDumpedWithItsRowids` | a second scan of tables with a hidden rowid; not measured |
| [An imported script lost rows beside a virtual table](clients-import-empties-tables.md) | P20, P21 | fixed | `ConversionTest.scriptKeepsTheRowsOfTablesThatOnlyLookLikeAVirtualTables` | not measured |
| [ALTER COLUMN failed through prepare()](clients-prepare-alter-column.md) | P2, P17 | fixed | `AlterColumnTest.itCanBeDescribed` | none |
| [ALTER COLUMN corrupted indexes and changed values](clients-retyped-index-corrupt.md) | P17, D4, P2 | fixed | `AlterColumnPropertyTest`, `AlterColumnTest` | every ALTER COLUMN now reads the whole table, and a new affinity or collation rewrites it; not measured |
| [A failover committed part of a transaction of @tursodatabase/serverless](clients-serverless-half-transaction.md) | D3, D15, P2 | fixed | `TrackedTransactionsTest`; `DeduplicatorTest.onlyATransactionThatIsAskedAboutHasAMarkedBaton`; `e2e/src/api/clients.ts`, "runs no more of a transaction…" | that driver's requests inside a transaction leave the edge's shortcut, and a refusal made from a query's headers waits up to 15 s for the start of its body; not measured |
| [flotilla shell exited with 0 although its transaction was rolled back](clients-shell-exit-zero.md) | P30, P28 | fixed | `e2e/src/api/cli.ts`, "fails a script whose transaction had expired when it ended" | none |
| [Over its limit, an account grew without bound by deletes](clients3-delete-grows-past-limit.md) | B15, U12, C12 | fixed | `UsageTest.whatDeletesTakeIsBoundedInSum`, under an account's limit, a `size_limit` and a nearly full disk | once deletes have added 64 pages to a database that may not grow, one that takes yet another page is refused. Deletes that take none go on working. |
| [Over the limit, a row could not be deleted from under the usual FTS5 triggers](clients3-fts-trigger-delete-blocked.md) | U14 | fixed | `UsageTest.rowsCanBeDeletedFromUnderAnExternalContentIndex`; `theDeleteCommandIsNoCoverForAnInsert` guards it | none |
| [A keyed repeat got another connection's stream](clients3-repeat-takes-other-stream.md) | D16, D17, D9 | fixed | `DeduplicatorTest.aRepeatFromAnotherStreamTakesNeitherTheFirstsStreamNorItsSettings`, `aRepeatKeepsASettingThatItsOwnStatementsMake` | 9 to 11 bytes in the receipt of a keyed request that has a baton |
| [A drain had a long script run again with too little time](clients3-resent-script-torn.md) | D7, D9, F21 | fixed | `StreamHandoffTest.aScriptThatHasRunForLongIsNotSentBackToStartAgain` | a hand-over waits for such a script |
| [A lost transaction's ROLLBACK turned foreign keys on again](clients3-rollback-resets-foreign-keys.md) | D16, D17, P2 | fixed | `DeduplicatorTest.aLostTransactionsStreamGoesOnWithItsForeignKeysOrNotAtAll`, `TrackedTransactionsTest.theRollbackKeepsForeignKeysOffAndFreesTheLock` | none |
| [A small upload did not outlast a failover](clients3-upload-lost-at-failover.md) | P23, D7 | fixed | `LostUploadTest` | after a lost last part, the edge may read the database back once |
| [A 503 outside a transaction turned foreign keys on again, and a migration's retry deleted child rows](clients5-503-resets-foreign-keys.md) | D17, D5, P2 | fixed | `TrackedTransactionsTest.refusalsOutsideATransactionKeepForeignKeysOff`, `DeduplicatorTest.andAStreamWithASettingThatIsAskedAbout` | Such a stream of `@tursodatabase/serverless` gets its 429 or 503 as an error within a 200, and its requests leave the edge's shortcut. Not measured. |
| [ALTER COLUMN failed while a parent's unique index was dropped](clients5-alter-mismatch.md) | P17 | fixed | `AlterColumnTest.worksWhileAParentsUniqueIndexIsDropped` | none |
| [Inside a trigger, `changes()` gave an earlier request's count](clients5-changes-in-trigger.md) | D16, D17, P15 | fixed | `ChangesTest` | a stream's first write on a borrowed connection, if it calls `changes()`, first makes an empty write of as many rows as the count; not measured |
| [A database could not be dumped if a virtual column failed in `json_patch`](clients5-dump-json-patch.md) | P22 | fixed | `ConversionTest.dumpComesBackWhateverItsFailingColumnIsCalled` | none |
| [An import renumbered the rowids of a file in the legacy format](clients5-import-renumbers-rowids.md) | P19, D4 | fixed | `ConversionTest.repackedFileKeepsItsFormatAndItsRowids` | none |
| [The keyed repeat of a COMMIT that was applied was told that its transaction had failed](clients5-keyed-commit-after-unknown.md) | D6, D23, D24 | fixed | `TrackedTransactionsTest.onlyTheRepeatOfAKeyedRequestThatMayHaveCommittedReachesItsHost` | none |
| [The schema of an imported file with reserved bytes was misread](clients5-reserved-bytes-schema.md) | D16, D4, C14, P19, U14 | fixed | `SchemaReaderTest` | none |
| [The shell changed a byte of its argument that was not UTF-8](clients5-shell-latin1.md) | P30 | fixed | `e2e/src/api/cli.ts`, the shell's refusals | an argument that means U+FFFD is refused too; standard input takes it |
| [In a UTF-16 database, some functions read a blob as UTF-8](clients5-utf16-blob.md) | P15 | fixed | `EncodingTest` | none |
| [`changes()` gave 0 in a write that had waited for a change of the schema](clients7-changes-zero-after-schema-change.md) | D16, P15 | fixed | `ChangesTest.outlastsATransactionsWaitOnTheStreamsOwnConnection` | none |
| [A large write that ran out of time was taken for a runaway](clients7-slow-rollback-ends-streams.md) | U19, D19, D20, D9 | fixed | `OverdueTest` | Such a request is answered when its rollback ends, about 0.25 s for each 100 MB after its time |
| [A drain cut off a long statement that began while it waited for a script](clients7-statement-cut-behind-script.md) | D9, F21 | fixed | `StreamHandoffTest.soIsOneThatBeginsWhileScriptsAreWaitedFor` | with long scripts and long statements in one shard, a planned change of leader can come minutes later |
| [An import changed a stored column that embeds JSON](clients9-import-changes-stored-json.md) | P19, D4 | fixed | `ConversionTest.aStoredValueThatEmbedsWrittenJsonIsImportedAsItIs`, `StoredColumnsTest.theUpgradeKeepsWrittenJsonAndStillComputesOlderJsonAgain` | if an index, a `CHECK`, a key, a trigger or a full-text index may read the column, the table gets our trigger. That [refuses](last8-stored-column-refusals.md) an `UPDATE` of such a row unless it changes the input or sets it as JSON. The table's older values are then kept too. One more scan of a stale column; not measured |
| [An imported script stored 0 for `last_insert_rowid()` beside an FTS4 index](clients9-import-last-rowid.md) | P20 | fixed | `ScriptTest` | A script with no `BEGIN` flushes an FTS3 or FTS4 index after each statement: 100,000 inserts into one took 3.9 s, against 1.4 s for FTS5, in one run. |
| [`db import` of a file that a program was writing imported half of its transactions](clients9-import-live-file.md) | P19 | fixed | `e2e/src/import-live.test.ts` | Every SQLite file is first copied to the temporary folder, which needs room for it, even one that is then refused as too large. Outside WAL mode, the program's commits wait for that copy. |
| [The serverless driver lost its settings in silence, and a repeated migration deleted child rows](clients9-refusal-drops-settings.md) | D5, D15 | fixed | `TrackedTransactionsTest.onlyARequestOfTheAppsHearsThatItsSettingsAreLost` | none |
| [The console doubled a write that it called safe to repeat](console-doubled-write.md) | S25 | fixed | `e2e/src/watch/console.ts`, "keeps a write that is in doubt under its key, whatever is touched or left" | none |
| [The console's guard missed quoted pragmas, and refused an alias named temp](console-guard-quoted-names.md) | S25 | fixed | `e2e/src/watch/console.ts` | none |
| [The console wrote to a later database of the same name](console-later-database.md) | S25 | fixed | `e2e/src/watch/console.ts`, "does not write to a later database of the same name" | none |
| [The console showed things that were not so](console-misleading.md) | S25, O13 | fixed | `e2e/src/watch/console.ts` | the overview asks for the fullest accounts every 2 s, not every 30 s; not measured |
| [The console called a retry safe, and it was applied twice at another edge](console-retry-at-another-edge.md) |  | fixed | `e2e/src/watch/faults.ts`, "a write whose edge died is applied once, if it is repeated at the edge that is linked" | none |
| [An account over its limit could have databases copied](copy-over-limit.md) | U12 | fixed | `CopiesTest.anAccountOverItsLimitGetsNoCopy` | none |
| [A copy read an older version than an export had shown](copy-reads-a-stopped-object.md) |  |  |  |  |
| [A write was applied twice if its host's clock ran faster than its edge's](core-fast-host-writes-twice.md) | D2, D7, F15 | fixed | `RecentWritesTest.whetherAReceiptMayHaveBeenDroppedDoesNotRestOnClocks`; `DeduplicatorTest.aRestartedReplicaDoesNotVouchForWhatCameBeforeIt` | a map update for each commit, and a record for each edge at a checkpoint; not measured |
| [A host whose disk hung left the status clean while nothing was written](core-hung-disk-clean-status.md) | O10, O9 | fixed | `HungDiskTest` | One sync every 5 s on each node |
| [After a failover in a large commit, the database could not be moved](core-move-after-cut-commit.md) | C30, D28, O8 | fixed | `MovesTest.theStagedPartsOfACommitThatWasCutShortKeepNoDatabaseFromMoving` | none |
| [Two hosts that started with a fast wall clock destroyed history at once](core-restart-fast-clock-expires-history.md) | U25 | fixed | `HistoryTest.hostsThatStartWithFastClocksExpireNothingEarly`, `historyStillExpiresAfterTheFleetHasBeenOff` | After two of a shard's hosts have been down, history outstays its period by that time, or by one period at most |
| [A restore to a time kept a write that was sent just after that time](core-restore-same-millisecond.md) | C16, C20 | fixed | `HistoryTest.aTimeBetweenAnAnswerAndTheNextWriteTellsThemApartEvenWithinAMillisecond` | A write that is stored within the millisecond in which it committed waits 1 ms for its answer |
| [With a leader's wall clock steadily off, a restore to a time gave another state](core-skewed-leader-restore.md) | C16, C17, C20 | fixed | `HistoryTest.aLeaderWhoseClockIsOffTimesCommitsByItsPeers` | Nothing beyond [routing-slow-clock-expires-history](routing-slow-clock-expires-history.md) |
| [The status was clean for a moment while every shard had two members in one site](core10-clean-while-crowded.md) | O9 | fixed | `PlacementTest.crowdedShardsAreNamedBeforeThePlacerHearsThatTheSiteIsBack` | none |
| [After an override from a copy of before a drain, the shard stayed on two voters](core10-override-forgets-move.md) | O7, O24 | fixed | `OverrideReachTest.aMoveThatTheCopyHasNotSeenIsMadeAgain` | a host poll carries the members of each shard that has ever been overridden or founded anew |
| [A shard that had a leader did not ignore the override](core10-override-of-led-shard.md) | O24, B7 | fixed | `OverrideReachTest.aFollowerThatIsCutOffDoesNotDeposeItsLeader` | an override that reaches no majority of the members, or of the wanted members, gets 409 and changes nothing |
| [The override threw away the one sound copy if its disk was slow](core10-override-skips-slow-best.md) | O24, F3, B8 | fixed | `OverrideReachTest.theSoundCopyWinsThoughItsDiskIsSlow` | an override first asks each member for its status, for 1 s at most. A member that answers, has a copy, and whose disk hangs must be stopped before the shard can go on without it. |
| [Two overrides of one shard shared an era, and a returning member undid acknowledged writes](core10-two-overrides-one-era.md) | O24, B5, B8, B9 | fixed | `OverrideErasTest`, `OverrideReachTest.aSecondOverrideIsInALaterEraThoughTheClocksHaveGoneBack` | an override needs a sequencer, and two catalog entries |
| [An override that is called off leaves a sound replica distrusting its disk](core11-called-off-override.md) | O9, B7 | fixed | `OverrideStepsTest.twoSoundMembersElectALeaderAfterAnOverrideIsCalledOff` | none |
| [The override cannot go on from a copy of before two members were replaced](core11-override-two-moves.md) | O24 | fixed | `OverrideStepsTest.itGoesOnFromACopyOfBeforeTwoMembersWereReplaced` | none |
| [Branches counted at full size, so a drain never found room](core3-branches-stop-repair.md) | O4, O7, F21 | fixed | `FullDisksTest.pagesThatBranchesShareNeedRoomOnlyOnce` | One estimate by RocksDB every 4 s, off the loop, for each shard of over 64 MiB that a host leads. |
| [A drain put two members in one site for want of room](core3-drain-crowds-site.md) | O7, F8, F9 | fixed | `FullDisksTest.aDrainWaitsForRoomRatherThanPutTwoMembersInOneSite` | Such a drain waits, and the status says so. |
| [A leader's drain waited for good, and the status said nothing](core3-drain-waits-silently.md) | O4, O9, F21 | fixed | `FullDisksTest.aLeaderIsDrainedToAnotherSiteIfItsNeighbourLacksRoom` | none |
| [A fast control node's clock left new databases without history](core3-fast-sequencer-hides-history.md) | C17, U25 | fixed | `BirthTimeTest` | Three small calls from the sequencer every 2 s |
| [A restore whose client had hung up replaced a later write](core3-hung-up-restore.md) | B8, B9 | fixed | `e2e/src/late-changes.test.ts`, "replaces nothing if it is a restore, however fresh" | two round trips to the client for each restore, one of them while queries wait, each with the client's delayed ACK (40 ms on Linux) |
| [A move lost the answer of a keyed pipeline that went on after its last commit](core3-move-drops-late-answer.md) | C29, D24, D25 | fixed | `MovesTest.anAnswerThatIsLoggedAfterItsCommitWasCopiedGoesAlong` | after the source changes leader, one round of a move copies all of the database's receipts again; two fields of a move's progress |
| [A delete that the network held up destroyed a later database](core3-retransmitted-delete.md) | B8, C2 | fixed | `e2e/src/late-changes.test.ts`, "is not made for a client that has closed its socket" | a change on a connection that has been idle for 0.5 s, or has lost a packet, waits for a round trip to its client, and for that one's delayed ACK (40 ms on Linux). Not measured. |
| [With a slow leader's clock, a branch had writes sent 0.6 s after its time](core3-slow-leader-restore.md) | C16, C20 | fixed | `CommitTimeTest` | none |
| [Hosts that started with a slow clock lost history when it was put right](core3-slow-start-expires-history.md) | U25, F2 | fixed | `CommitTimeTest.hostsThatStartWithSlowClocksLoseNoHistoryWhenThoseArePutRight` | none |
| [Over HTTPS, a paused edge carried out a delete whose client had given up](core3-tls-late-delete.md) | B8, C2 | fixed | `e2e/src/late-changes.test.ts`, "is no younger for the bytes that follow it" | each loop that serves clients wakes 10 times a second. A change that is followed by other bytes counts as up to 0.2 s older than it is, or as old as the loop's stall. |
| [After its target's failover, a frozen database waited behind older stuck moves](core4-frozen-move-waits.md) | C31, F8 | fixed | `host.move.MovesTest.aNewLeaderGoesOnWithAFrozenMoveBeforeOlderOnes` | none |
| [A member that was away trusted a disk that its node had left](core4-old-mark-unknown-life.md) | B8, B9, F3 | fixed | `RestartRuleTest.aMemberThatMissedANodesStayElsewhereDoesNotTrustTheDiskThatItLeft` and the three after it, `RandomFaultsTest.staysSafeAndHealsWhenNodesMoveWhileAnotherIsLongAway` | A name and up to 7 bytes in each membership, for each node that has ever recovered in that shard. Not timed. |
| [With one host down, one slow clock backdated every new database](core4-one-slow-host-backdates.md) | C16, C17 | fixed | `BirthTimeTest` | A branch of a commit that is dated ahead has no history until that time |
| [A restart after slow clocks were put right expired history early](core4-restart-after-slow-clock.md) | U25, F2 | fixed | `CommitTimeTest.aRestartAfterSlowClocksArePutRightLosesNoHistory`, `CommitTimeTest.clocksThatAllGoBackAndReturnLoseNoHistory` | After most of a shard's clocks have been set back and forth, history outstays its period by that much, or by one period at most |
| [A restore in place had a long script run again with too little time](core4-restore-tears-script.md) | C22, D9 | fixed | `RestoreTest.aScriptThatIsSentAgainWithTooLittleTimeChangesNothing` | a request that was held up for over 2 s keeps the write lock during the reads that follow its writes |
| [One account's lists of branches stalled other accounts' writes and lists](core5-branch-lists-stall-neighbours.md) | S15, S16, D9 | fixed | `BranchListsTest` | A routing replica runs two such scans at a time, and one for an account. A scan that has waited for 1 s goes to the next replica, and after three gets 429. |
| [In a fleet of two regions, a drain that waited for room said nothing](core5-drain-waits-silently-two-regions.md) | O9, O4 | fixed | `FullDisksTest.theStatusNamesAWaitForRoomThoughAnotherRegionHasSome` | none |
| [One hung disk filled the sound hosts' disks](core5-hung-follower-fills-peers.md) | F3, F8, O20 | fixed | `HealingTest.aFollowerWhoseDiskHangsIsKeptLittleMoreLogThanADeadOne` | A follower that stores nothing for 5 s may need a snapshot where the log would have done. |
| [A member whose disk hung kept its vote, so a later reboot of the others stopped every shard](core5-hung-follower-keeps-vote.md) | F3, F9, F10, B7 | fixed | `HungDiskTest.theOthersRecoverFromAPowerCutWithoutIt`, `itLosesItsVotesWithNoFailedWriteAndGetsThemBackWithItsDisk` | A sync every second on each node, where it was every 5 s. A hung host loses its vote after about 26 s, where a dead one does after 15 s. |
| [A host whose disk hung could not be drained](core5-hung-host-cannot-be-drained.md) | O4, F3 | fixed | `HungDiskTest.thePlacerReplacesIt` | See [the fix](core5-hung-follower-keeps-vote.md) |
| [With one link between two sites cut, usage was late at a third site](core5-relay-detour-late.md) | B12, U1 | fixed | `RelayClientTest` | While a site's first relay is down, its nodes use another site's. |
| [A routing replica whose disk hangs keeps its vote while the catalog is quiet](core6-hung-replica-keeps-routing-vote.md) | F3, F9, B2 | fixed | `HungDiskTest.theOthersHaveASequencerAfterAPowerCutThoughTheCatalogWasQuiet` | One flag in the answer to a heartbeat. |
| [A second old copy on the same machine is not known to be old](core6-second-old-copy-vouches.md) | B8, B9 | fixed | `OldDiskTest.theShardStillWaitsWhenASecondOldCopyIsTried`, `RecoveryTest.everyOldCopyThatIsTriedIsKnownToBeOldAndTheRightDiskIsNot`, `OldDiskTest.aDiskThatWasSwappedOutWholeIsKnownToBeOld`, `RecoveryTest.diskThatWasSwappedOutIsOldForTheShardsThatWentOnWithoutIt` | 16 bytes of shared memory for each disk that a node tries in one boot, and for each replica that begins or recovers after that. A disk that comes back after its shard has gone on from another vouches for nobody, even if nothing was written meanwhile. |
| [Lists of branches that waited for a dead shard got other accounts' lists refused](core7-dead-shard-holds-scan-turns.md) | F8, S15 | fixed | `BranchListsTest.thoseThatWaitForAShardHoldUpNoOther` | none |
| [Eight moves from a dead shard stopped every other move to their target](core7-dead-source-holds-move-places.md) | C30, F8, S15 | fixed | `MovesTest.movesFromAShardThatIsOutOfReachHoldUpNoOther` | a shard may poll each silent source for up to 15 moves, beside its 8 copies |
| [On a detour, one account's large reads gave other accounts 503 and 504](core7-detour-charged-to-nobody.md) | S15, B7 | fixed | `DetourTest.eachLegTakesTheAccountsShareOfItsLink` | One more copy of a detoured answer, on each leg |
| [A deleted database's last reads were missing from its usage](core7-reads-behind-delete.md) | U5, B11 | fixed | `BillingTest.readsThatAreLoggedJustBehindADeleteStayItsOwn` | A leader remembers its last 1,024 deletes for 30 s |
| [Under steady writes, a member that was over 100 ms behind never got a vote](core9-lagging-member-no-vote.md) | O4, F21, F3, F8, F11, F17, B7 | fixed | `ElectionTest.aFarMemberGetsItsVoteBackUnderSteadyWrites`, `aShardMovesToAFarHomeUnderSteadyWrites` and `aHomeTooFarBehindForAHandOverVotesAndHoldsUpNoWrite`; `HealingTest.aFarVoterUnderSteadyWritesIsNoReasonToSkipTheScrubBeforeAMove` | A follower that stops storing is reported, and counted as needed or unfit, up to 1 s later. A hand-over may pick a member that is 0.4 s behind, and holds writes back while it catches up. |
| [A leader whose disk hung under a large write got no vote back for five minutes](core9-stalled-leader-no-vote.md) | F17, F8, F11, B7 | fixed | `ElectionTest.aMemberThatAvoidsLeadingGetsItsVoteBackButNotTheLead` | Protocol 3 has one more field. |
| [A CSV import and `DELETE … LIMIT` could take the wrong values or rows](csv-and-limit-misreads.md) | P19, D4 | fixed, and never released | `CsvTableTest.aColumnHasATypeThatChangesNoValue`, `ForeignSyntaxTest.aKeyTellsRowsApartThoughItsColumnIgnoresCase` | a limited write scans a `WITHOUT ROWID` table whose key is not `BINARY` |
| [Several large deletes at once took the last of a disk](deletes-at-once-fill-disk.md) | O20, F3 | fixed | `DiskRoomTest.largeDeletesAtOnceShareTheRoomThatIsLeft` | Inside a disk's reserve, more of the large deletes that come at once get 503, and must be sent again: 7 and 4 of 12 in two runs of the script, against 3. |
| [A write took a detour though its client had hung up](detour-skips-last-checks.md) | D30, S7 | fixed | `DetourTest.aWriteWhoseClientHasHungUpTakesNoDetour` | none |
| [A corrupt store on a half-full disk filled it, and blocked its shards' writes until an operator acted](disk-corrupt-half-full.md) | O22, F3, O20 | fixed | `CorruptCopyTest`, `RecoveryTest.storeThatWasSetAsideCanBeDropped` | On a disk with under two reserves free, a `corrupt-*` folder is deleted without asking |
| [The first host of a fleet that had grown refused to refill a corrupt store](disk-corrupt-old-file.md) | O22, O6 | fixed | `RecoveryTest.whatTheShardsShowedOverrulesTheFleetFile` | One more small file in the data folder |
| [An export broke off when its database changed leader or moved](disk-export-failover.md) | P23, C29, F21, U26 | fixed | `HeldHistoryTest.anExportOutlasts`, `theHistoryOfAnExportWhoseEdgeIsSilentGoesInTheEnd` | an export of over 512 KiB makes a call every 5 s, and two small log entries. After a failover or a move during an export, that database keeps all its history for a minute. A new call, two new commands and a field of the volume. |
| [A node trusted a disk that it had left](disk-known-old-mark.md) | B8, B9, F3, F16 | fixed, or refused loudly | `RestartRuleTest.aDiskThatItsNodeHasLeftElectsNobodyThoughItsMachineVouchesForIt`, `RandomFaultsTest.staysSafeAndHealsWhenNodesReturnToMachinesThatTheyLeft`; for what is left, which the [witness](../witness.md) now halts, `sim.fleet.WitnessTest.aMachineThatIsRestoredWithItsMemoryHaltsTheShard` | Up to 7 bytes in each Raft message once a replica has recovered, and one sync on each peer for a recovery. Not timed. |
| [The override brought a deleted database back](disk-known-override-delete.md) | B10, C3, C12, C32 | fixed | OverrideTest.aLostDeleteAndALostBlockHoldBeforeTheFirstAnswer, and `e2e/src/override-delete.test.ts`, which replaces the tester's script | After an override or a restore, a data shard answers 503 until a sequencer answers it. The time was not measured. |
| [A leader whose clock stood still in a pause answered a stale read](disk-known-stopped-clock.md) | B9, D1 | fixed | `ElectionTest.aLeaderWhoseClockStoodStillConfirmsNoRead`, `aReadWaitsForAQuorumButNotForAHeartbeat` | Each read takes a round trip to a follower, and none is answered off the node's loop. Over loopback, against 923f892 in alternating runs: 21% fewer queries a second with 32 clients, as many with 256, 14% fewer hot reads, and a read's p50 of 2.1 ms for 0.76. A warm read allocates about 2,000 bytes, not under 500. |
| [In a locale with digits of its own, a restart set every store aside](disk-locale-digits.md) | B8, D2, F1, O22 | fixed | `RecoveryTest.localeWithDigitsOfItsOwnChangesNothing`, `logThatWasNamedInOtherDigitsOpens` | One more listing and three folder syncs at each start; not measured |
| [A deleted database's space did not come back after a restart soon after the delete](disk-space-after-restart.md) | O21, O20 | fixed | `DiskSpaceTest.deletedRecordsGiveTheirSpaceBack`, with `afterRestart` | One more small record in a checkpoint that deletes something; not measured |
| [A leader whose disk stalled took writes into its heap until it died](disk-stalled-leader.md) | F3, O26 | fixed | `HealingTest.aLeaderWhoseDiskStallsKeepsLittleUnsyncedAndHandsOver` | Writes wait while 24 MiB are unsynced. A node where that lasts 1.5 s gives its shards away for 5 minutes. |
| [At a drain, a long write could get 504](drain-unknown-on-young-successor.md) | D7, D9, F21 | fixed | `StreamHandoffTest.butAWriteThatItHeldBackIsRefusedAsNotApplied`, `soIsALargeOneWhoseEndItHadYetToLog` | none |
| [A dump with a bare Infinity was refused](dump-bare-infinity.md) | P20 | fixed | `ConversionTest.bareInfinityIsAReal` | none |
| [A dump was refused at an edge with a nearly full disk](dump-on-nearly-full-edge.md) | F20, against P25 | fixed | "an edge whose disk takes no copy gives the same dump" in `e2e/src/transfer.test.ts`; each dump of `ConversionTest` is now made both ways | On such an edge, a round trip to the shard for each run of 4 to 128 pages, and about 9 MiB of memory for each dump. It holds the history while it lasts, as an export does. |
| [A WebSocket handshake with a wrong Connection header got no answer](edge-bad-handshake-hangs.md) | D10, P13 | fixed | `RequestFuzzTest.http`, seed 134 | none |
| [Commands exited with 0 when their output could not be written](edge-cli-full-output.md) | P28 | fixed | `e2e/src/api/cli.ts`, "takes SQL that starts with a comment, and fails if it cannot print" | none |
| [Abandoned HTTP/1.0 dumps kept an edge's places for transfers](edge-dump-slots-leak.md) | P25, D9, S15 | fixed | `HttpServerTest.aDownloadWhoseClientLeftBeforeItBeganIsClosed` | none |
| [A host name with a final dot did not name its database](edge-host-with-final-dot.md) | P6 | fixed | `ApiTest.aQueryNeedsATokenThatFitsItsUrl` | none |
| [One account's large reads on a slow link gave other accounts 504](edge-link-backlog-fails-others.md) | S15, D7, D9 | fixed | `NettyNetworkTest.anAccountsAnswersNeitherHoldUpNorCrowdOutAnothers` | a connection may have 64 MiB more waiting |
| [On a full link, one account's answers starved another's larger ones](edge-link-starves-larger.md) | S15, D9 | fixed | `NettyNetworkTest.anAccountsAnswersNeitherHoldUpNorCrowdOutAnothers` | an account's own messages of over 8 KiB keep their order on a full link, and each is copied once more; not measured |
| [When a leader could not dial an edge, that edge's slower queries all got 503](edge-one-way-cut-drops-queries.md) | B7 | fixed | `NettyNetworkTest.aCallGoesBackToACallerThatCannotBeDialled` | a paused edge's queued requests are dropped after 1 s, not 0.7 s; the protocol between nodes has calls in both directions |
| [Streams with a baton passed an account's share of a host](edge-open-streams-take-host.md) | S15, S16 | fixed | `WaitingRequestsTest.aStreamWithNoTransactionHasNoMoreRoomThanANewOne` | a request on an open stream can get 429 when its own account has its share of the host |
| [Exports, dumps and cursors went on after a rotation, a block or a delete](edge-reads-after-revocation.md) | S7, C3, C12, B10 | fixed | `LongTransfersTest.aDownloadEndsWithItsDatabasesRotation`; `SocketTest.aCursorGivesNoMoreOnceItsDatabaseIsDeleted` | a call to the leader every 500 ms of a download, and one for each later fetch of a WebSocket's cursor; a download breaks off if its token expires, or its leader is away for 30 s; not measured |
| [A 400 inside a transaction of @tursodatabase/serverless committed part of it](edge-serverless-refusal-splits-transaction.md) | D3, P2 | fixed | `TrackedTransactionsTest.aBodyThatCannotBeReadIsRefusedSoToo` | see the main entry |
| [Waiting writes on a WebSocket kept their own transaction's COMMIT from being read](edge-socket-starves-commit.md) | D9, S16, D20 | fixed | `SocketTest.butNotWhileTheLocksHolderHasYetToCommit`, `aStreamThatFailsWithTheLockGivesItUp` | none |
| [Over HTTPS, a client that shut down its sending side got no answer](edge-tls-half-close.md) | P10 | fixed | `e2e/src/deployment.test.ts`, "answers a client that ends its side of TLS after the request" | clients' TLS runs on the JDK's engine, not BoringSSL; not measured |
| [Half an emoji in a cursor closed the whole WebSocket](edge-unusable-cursor.md) | P7 | fixed | `SocketTest.orItsOwnCursor` | none |
| [A rotated group token could still fill a database by upload](edge-upload-after-rotation.md) | S8 | fixed | `LongTransfersTest.noPartPassesAfterAGroupsRotation`, `norAfterItsTokensExpiry` | an upload fails if its token expires before its last part |
| [A leader's clock that jumped ahead while a member was down gave a wrong past](fast-leader-beside-silent-member.md) | C16, C17 | fixed | `CommitTimeTest`, `WrongClocksTest`, `backup.upload.RestoreTest.timeThatAWrongClockLeavesInDoubtIsRefused` | A host's first term after its start serves one round trip later, or 1 s if two clocks disagree and the third is silent. A doubtful commit makes restores to the time between the two clocks get 400. |
| [Three routing replicas in one or two sites could not spare one](fleet-clean-status-no-spare.md) | O10, F8 | fixed | `QuorumsTest` | in one site a create waits for two disks, not one. In two sites of which one has a single replica, an entry can be published without reaching that one, so it cannot answer a list alone. Not measured. |
| [Draining an edge took its calls off the audit list](fleet-drained-audit.md) | S26, S27 | fixed | `AuditTest.anEdgesCallsOutlastTheDisksOfAllEdgesAndOfEachHostInTurn` | See [the audit list in the ledger](../audit-in-the-ledger.md). |
| [A forgotten routing node captured the edge of its site](fleet-forgotten-replica.md) | S8, O4, O6, O9 | fixed | `StaleRoutingTest.anEdgeTurnsToTheNextReplicaForRotationsAndRevocations`, `aNodeHearsOfTheFleetFromACurrentReplicaAndThenAsksThatFirst` | while replicas are out of date, a question about an account or the shards goes to up to three. Not measured. |
| [In a fleet that grew from one host, the first did not heal a corrupt store](fleet-grown-corrupt-store.md) | O22, O6 | fixed | See [disk-corrupt-old-file](disk-corrupt-old-file.md) | The same |
| [A node that was down while the routing nodes were readdressed never found the fleet](fleet-missed-readdress.md) | O6, O4 | fixed | `NettyNetworkTest.aKnownNodeShowsItsRecordTooSinceItsAddressMayBeNew` | none |
| [A restarted edge refused API tokens just after it was ready](fleet-ready-before-tokens.md) | B7 | fixed | `StaleRoutingTest`, as in [the main entry](routing-revoked-token-after-pause.md) | none of its own |
| [A refused fleet apply had been half carried out](fleet-refused-apply.md) | O5, O4 | fixed | `e2e/src/elastic.alone.ts` | none |
| [One site's loss stopped a shard for good, if a replica was moving between two of its hosts](fleet-site-lost-in-move.md) | F8, F9, B7 | fixed | `HealingTest.aLeaverAndItsReplacementMayFailTogether`, `MembershipsTest`, the simulator's `OUTLASTS_A_SITE` | A new field in a shard's membership, which older releases would misread: one reason for protocol 3 and store format 3 |
| [A partial index from an older SQLite kept rows that it should not have](fleet-stale-partial-index.md) | O19, D4 | fixed | `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `noStatementUsesAnIndexUntilItHasBeenRebuilt`, `IndexBacklogTest`, `StaleIndexesTest`; for the refusal, `sql.KnownBugsTest.anIndexThatRelease020LeftStaleIsMendedBeforeTheFirstStatementHoweverLongThatTakes`, expected to fail | one check and one commit for each database with such indexes, and page 1 is copied at each commit; not measured. Where the check does not fit in one request, every computed index is rewritten, and requests are slow until then |
| [A second routing node in one of three sites made that site's loss stop all changes](fleet-uneven-sites.md) | F8, F9, O4 | fixed | `VotersTest.aSecondReplicaInOneOfThreeSitesDoesNotMakeThatSiteIndispensable`, `thatReplicaTakesTheVoteOfItsNeighbourWhenThatIsAway`, `QuorumsTest` | none |
| [The systemd unit did not let a control node write the embedded store](fleet-unit-embedded-store.md) | none listed; the default of `catalog_url` | fixed | none: it takes a machine that runs systemd | a node may write its own folder in `/etc/flotilla` |
| [flotilla up overwrote an operator's fleet folder](fleet-up-in-fleet-folder.md) | O2, O5 | fixed | `e2e/src/elastic.alone.ts`, "keeps `flotilla up` out of its folder" | none |
| [A database that was moving at the upgrade was counted twice](fleet-upgrade-move-usage.md) | U9, B11, O17 | fixed, but for databases that were deleted before 0.4.0 | Format1MoveTest | A call that meets such a database asks the shards twice. Not measured. |
| [A database that 0.1.0 moved was missing from the usage by database](fleet-upgrade-moved-unlisted.md) | U9, U10, O17 | fixed | None of its own. OverrideTest.usageByDatabaseHasOneThatTheLedgerHasNotHeardOf covers the edge. | A new leader reads one record for each account, off the loop. Not measured. |
| [FTS5's `cont=` was taken for a table that keeps its own text](fts-abbreviated-content.md) | D2, D4 | fixed | `IndexUpgradeTest.whatCannotBeReadOrComputedIsLeftAlone` | none |
| [A healing hid a set-back from the witness and from the backup](healing-hides-set-back.md) | B8, B9 | fixed | `HealingTest.itDoesNotHideThatBothVotersHaveGoneBack` | none |
| [A write that was resent with its baton was applied twice](history-baton-twice.md) | D2, D22 | fixed | `DeduplicatorTest.aBatonThatHasWrittenIsRefusedByEveryLaterLeader`, `norDoesAHandOverThatWasGivenUpBringItBack` | each replica reads and writes one small record for a write on an open stream outside a transaction, and keeps it for up to two days; not measured |
| [A site's loss during a drain stopped shards until it returned](history-site-lost-in-move.md) | F8, F9, B7, F21 | fixed | See [fleet-site-lost-in-move](fleet-site-lost-in-move.md) | The same |
| [A comment swallowed the rest of a dump that had CR line ends and one LF](import-comment-swallows-cr-lines.md) | P20, P21 | fixed | `LineEndsTest` | a dump that has a lone CR is scanned a second time, statement by statement; not measured |
| [After a newer SQLite, a database whose indexes cannot be rebuilt failed every request](index-rebuild-fails-every-request.md) | O19, D8 | fixed | `IndexUpgradeTest.uniqueIndexThatNoLongerHoldsStopsWritesUntilItIsMended`, `StaleIndexesTest.aDatabaseOpensThoughAnOlderUniqueVirtualColumnNoLongerHolds`, `indexesThatDoNotFitInOneTransactionAreRebuiltOneByOne` | such a table has two triggers of ours, and takes no `INSERT` or `UPDATE` until its owner mends it |
| [A job's dry run passed where the real run failed](job-dry-run-skips-commit-checks.md) | a dry run shows on which databases a migration would fail | fixed | `JobsTest.aDryRunFailsWhereItsCommitWould` | a dry run now encodes the commit that it drops; not measured |
| [A job listed a lost migration as done](job-lists-lost-migration.md) | a database that is `done` has had the migration | fixed | `JobLossTest` | a migration's record has about 12 bytes for each shard, and a call about an ended migration asks a routing replica for the shards' eras |
| [A job's retry ran its script on data that had had it](job-retry-after-restore.md) | a migration applies exactly once | fixed | `JobMarksTest.aRetryGoesByWhatTheRestoredDataHasHad`, `aBranchHasHadItsSourcesJobsOnWhicheverShardItIsBorn` and `aRetryThatWaitsForARestoreSeesWhatThatBrought` | a mark takes about 13 bytes in place of 8, and a branch copies its source's marks |
| [A job hung on a route that a restore had lost](job-route-lost-in-restore.md) | a job reaches every database that exists, and skips only those that are deleted | fixed | `JobsTest` | one look at a routing replica for each deleted target |
| [`token key retire` that was cut short left the key in nodes' folders, and could not be repeated](key-retire-cut-short.md) | deployment.md, "Rotating the signing key" | fixed | `KeyCommandTest` | None. |
| [Idempotency keys never aged in a shard whose leader changed every few minutes](keys-never-age-under-short-terms.md) | D24 | fixed | `DeduplicatorTest.keysAgeAtTheirPaceThoughNoLeaderLastsAPeriod` | None. |
| [A planned handover of the sequencer refuses creates where the sites are far away](known-distant-sequencer-handover.md) | none listed; known bug 5.15 | fixed, for round trips of up to 250 ms | `SequencerHandoverTest.theVacancyIsShorterThanAnEdgesSearchWhereTheSitesAreFarAway`, `DistantCentreTest.aPlannedHandoverFailsNoCreateOrDelete` | none |
| [Large messages that were arriving from many nodes had no bound](known-edge-memory-by-account.md) | S15 | fixed | `PartsTest` | an account may have 256 MiB of messages half received at a node; past that a request gets 429, and an answer is fetched again or gets 504 |
| [A large statement failed, though it was within the limits on size](large-statement-within-limits.md) | D8, D9 | fixed | `SpillTest.streamThatBeganOnASmallDatabaseSpillsOnceThatHasGrown`, `transactionSpillsOnceItHasGrownASmallDatabase` | in `SessionBenchmark`, two runs each at a load average of 50, a small database's update went from 7.7 and 8.3 µs to 9.9 and 15.5, and from 14 KB of garbage to 39. One that changes over 256 KiB of its pages now uses a scratch file. |
| [A view of the app's was dropped if it had the name of our list of indexes](last8-backlog-view-name.md) | D4 | fixed | `IndexBacklogTest.aViewOfTheAppsIsKeptWhateverItsName`, `theListTakesAnotherNameIfTheAppHasItsOwn`, `StoredColumnsTest.aTriggerOfTheAppsIsKeptWhateverItsName` | the list's column has another name. No release has written such a list |
| [An older stored value changed in a dump's import, or at ALTER COLUMN of another column](last8-dump-import-recomputes.md) | P17, P24 | fixed | `ConversionTest.anOlderStoredValueWithAnIndexComesBackFromADump`, `StoredColumnsTest.alterColumnKeepsTheOlderStoredValuesThatDoNotRestOnItsColumn` | an imported table that keeps a stale value under an index gets our trigger. An `ALTER COLUMN` that rewrites a table with stored columns checks it once more; not measured |
| [A request on an open stream was sent after its client had hung up](last8-hang-up-with-baton.md) | D30 | fixed | `DeliveryTest.aWriteOnAnOpenStreamGivesWayToACloseOnceItsClientHasHungUp`, `aKeyedWriteLeavesItsStreamToItsRepeat`, `SocketTest.aDisconnectAlsoDropsWhatWaitsAheadOfAStreamsClose` | a keyed request that is dropped so leaves its transaction to a repeat, or to the idle limit |
| [ALTER COLUMN was refused for good beside stored JSON, in a new database too](last8-json-column-blocks-alter.md) | P17 | fixed | `StoredColumnsTest.noValueOfANewDatabaseIsTakenForAnOlderOne`, `ConversionTest.storedJsonOfStoredJsonIsDumpedAsPlainSql` | a second scan of a column that rests on generated JSON; not measured |
| [On a backed-up WebSocket, a keep-alive that was refused ended an idle stream](last8-keepalive-ends-idle-stream.md) | D9, D20 | fixed | `SocketTest.aKeepAliveThatIsRefusedEndsNoStream`, `butOneThatFindsItExpiredIsTheLast` | none |
| [At a clean stop, a request that finished late left its stored SQL behind](last8-late-stream-loses-stored-sql.md) | D18 | fixed | `StreamHandoffTest.andItsStoredSqlStillGoesAlong` | such a stop's hand-over takes one more round trip |
| [An upload took quadratic time in its tables with stored columns](last8-many-stored-tables-upload.md) | P24, O19 | fixed | `ConversionTest.theWorkOfAnUploadGrowsNoFasterThanItsTablesWithStoredColumns`, `norThanItsIndexedTablesWithOlderStoredValues` | none |
| [An UPDATE broke a CHECK or a full-text index that came to rest on an older stored value](last8-stored-column-rested-on-later.md) | D4, O19 | fixed | `StoredColumnsTest.whatComesToRestOnAnOlderStoredValueLaterIsProtected`, `theUpgradeProtectsAnArchiveAndEveryKindOfFullTextIndex`; against harm from the fix, `theUsualFullTextSetupRefusesNoUpdate` and `aNewDatabaseGetsNoTriggerWhateverRestsOnItsStoredColumns` | such a statement scans its table once for each stored column that it rests on, in a new database too; not measured. More updates of stale rows are [refused](last8-stored-column-refusals.md) |
| [Going over the storage limit ended other clients' streams](late4-limit-ends-reads.md) | B17, U14, D18, D19 | fixed | `LateCommitsTest.otherStreamsOutliveACommitThatIsLost` and `theNextCommitsTakeThePlaceOfOneThatIsLost` | a deferred transaction that first reads while a large commit is being sent does not wait for it, so its later write gets `SQLITE_BUSY_SNAPSHOT` |
| [Two leads about streams, both closed by other fixes](leads-of-streams.md) | S18, D22 | fixed | `SqlFuzzTest`, `DeduplicatorTest.norDoesAHandOverThatWasGivenUpBringItBack` | none |
| [On a full disk, deletes were judged by what they could do](ledger-delete-blocked-on-full-disk.md) | O20, F20, B17 | fixed | `UsageTest.fullDiskJudgesADeleteByWhatItDid` | not measured |
| [History stayed far over its bound after the account's storage fell](ledger-history-keeps-old-bound.md) | U25 | fixed | `e2e/src/history-cut.alone.ts` and `HistoryBoundsTest` | None seen |
| [After the override of a ledger shard, usage and blocks were wrong for good](ledger-override-of-ledger.md) | B11, B13, B15, B16, U2, U12, O25 | fixed | OverrideTest.anOverriddenLedgerShardGetsItsTotalsBackAndFreesWhomItHadBlocked, OverrideTest.anOverriddenLedgerShardNeverGivesOutWhatItsOldCopyHad | For 3 s after the override or restore of a ledger shard, its calls for usage wait and its blocks do not change. |
| [After the override of a data shard, later writes were not counted](ledger-override-uncounted-writes.md) | B11, B12, B15, U1, U2, U12 | fixed | OverrideTest.writesBeforeAndAfterAnOverrideAreEachCountedOnce | Once in each new era, a data shard has every ledger shard scan its totals. Not measured. |
| [A ledger shard that was founded anew never got its totals back](ledger-recount-never-sent.md) | O25, B11, B13, U2, U10 | fixed | OverrideTest.anOverriddenLedgerShardGetsItsTotalsBackAndFreesWhomItHadBlocked, LongOutageTest.aLedgerShardThatIsFoundedAnewCountsAndBlocksAgain | See the main entry. |
| [A drain gave a host a replica that was larger than its free room, and the host stopped](ledger-replica-overfills-host.md) | O20, F21, F3 | fixed | `FullDisksTest.aDrainWaitsForAHostThatHasTheRoom`, `HealingTest.aSnapshotWaitsForRoomOnTheDisk` | A drain or a repair waits while no host has the room |
| [A restore in place that shrank a database by over 256 MiB could not be undone](ledger-restore-cannot-be-undone.md) | C21, U25 | fixed | `HistoryTest.whatALargeDropAndVacuumCutOffCanBeBroughtBack` | A pass of the trimmer makes about 500 more look-ups for each database with over 64 MiB of history; not measured |
| [A temporary full-text table was billed as writes](ledger-temp-index-counts-as-write.md) | U2, U3, U4 | fixed | `UsageTest.temporaryTablesCountForNothingHoweverTheyAreWritten` | an upcall for each changed row, on a stream with temporary tables; not measured |
| [One account's temporary tables filled every host's disk](ledger-temp-tables-fill-disk.md) | O20, F20 | fixed | `LimitsTest.temporaryTablesOfAllAnAccountsStreamsStayOutOfTheDisksReserve`, `DiskRoomTest` | with under a quarter of the reserve free, a sort that spills fails; time not measured |
| [A fleet's first host trusted a mark that it had left on an earlier machine](lone-host-trusts-left-mark.md) | B8, B9, F3, F16 | fixed, or refused loudly | `RestartRuleTest.norDoesItOnAMachineThatItLeftWhichStillHasItsMark`; for what is left, `sim.fleet.LoneHostTest.itHaltsOnTheDiskAndMarkThatItLeftUntilTheLaterMembersReturn` | A shard of one replica serves 3 s later after each restart of its process, as it did after a reboot. Shards of three are not touched. |
| [A move just after slow clocks were put right lost history](move-before-leap-is-logged.md) | U25, F2 | fixed | `SlowSpellsTest.byAMoveJustAfterTheLeap`, `byTheShardsMoveJustAfterTheLeap`, `byANewLeadersMoveJustAfterTheLeap`, `byNewDisksWithinSecondsOfTheLeap` | See [the age of history](../age-of-history.md). |
| [A move put a set-back database in place of its newer backup](move-from-forked-shard.md) | B8, O33 | fixed | `e2e/src/backup-moves.test.ts` | While the backup's store is away, no database moves from a shard whose leader was elected meanwhile. Replicas still move, so drains and repairs go on. |
| [A database whose move had lost its target answered 503 for good](move-to-shard-founded-anew.md) | C30, C32, O25 | fixed | `MovesTest.aRestoredSourceServesAgainIfItsTargetHasLostTheDatabase`, `soDoesAFrozenOne`, `LongOutageTest.aMoveToAShardThatIsFoundedAnewIsCalledOff` | none |
| [A replica's move waited for every overdue scrub on its leader's host](move-waits-for-all-scrubs.md) | O4 | fixed | `HealingTest.aScrubThatAMoveWaitsForGoesAheadOfOverdueOnes` | Other scrubs wait while moves keep asking for theirs |
| [An old copy forgot that it was old, if its log cleared an earlier such note](old-note-cleared-by-replay.md) | B8, B9 | fixed | `RecoveryTest.oldCopyWhoseLogClearsAnEarlierNoteIsKnownToBeOld` | none |
| [An only copy lost its last frame silently](only-copy-last-frame.md) | B8, F3 | fixed | `RecoveryTest.onlyCopyTakesNoSyncedFrameForATornTailAfterAReboot` | A second synchronous write of 4 KiB for each sync, on a node whose shards have no peers to refill them. Fleets of three hosts pay nothing. Not timed. |
| [A gap in the catalog's backup gave another database](operator-catalog-gap.md) | O28 to O30 | fixed | RestoreTest.gapInTheCatalogIsNamedAndRefused | a time in such a gap is refused for every database, and so is the last state of one that was deleted before the gap's end, until `--at` is given |
| [Restores stopped at a hole in the backup, and reported success](operator-missing-segment.md) | O27 to O31, O33 | fixed | RestoreTest.missingSegmentRefusesAllAfterIt, timeAfterTheLastMarkIsRefused, branchThatFailedDoesNotHideTheDeletedDatabaseOfItsName, catalogIsWrittenAgainOverAnAttemptOfTheSameFleetOnly; UploaderTest.mendsTheLossOfObjects, snapshotThatLacksPartNeverReplacesWholeOne; StoresTest | an idle shard makes a put, a look-up and a delete every 4 s, and about five lists every 20 s; `backed_up_as_of` of an idle fleet is up to 4 s old; time not measured |
| [A paused leader dated its backup too late](operator-paused-leader.md) | O27, O30 | fixed | UploaderTest.leaderThatNoMajorityConfirmsUploadsAndClaimsNothing, RestoreTest.segmentThatDeposedLeaderOfTheFirstReleaseDatedTooLateHidesNoWrite | a wait for one heartbeat before each upload; not measured |
| [backup restore refused a database with a NULL in a NOT NULL column](operator-restore-altered-column.md) | O30, D4 | fixed | `ConversionTest.rowsThatNoLongerFitTheirTableComeBackAsTheyAre` | not measured |
| [A deleted database outstayed the retention on a quiet shard](operator-retention-idle.md) | O34 | fixed | UploaderTest.dataLeavesInTimeThoughTheLogIsIdle | snapshots by age come 8 s sooner |
| [Nodes that started empty took over a lost fleet's backup](ops-empty-fleet-takes-backup.md) | O30, O33, O34 | fixed | UploaderTest.fleetThatWasSetBackLeavesItsBackupAloneHoweverFarItGoesOn | see the main entry |
| [An upload through an upgraded edge was accepted, and then could not be queried](ops-import-during-sqlite-upgrade.md) | B4, D9, P19 | fixed | `CopiesTest.anUploadThatANewerSqliteHasCheckedIsRefused` | such an upload is refused until the leader is upgraded |
| [Renewing certificates overwrote a restored fleet's central store](ops-renewal-overwrites-catalog.md) | O2, O3, O33, F7 | fixed | FleetFileTest.restoredCatalogNeverReplacesTheLiveOne | none |
| [A fleet's restore dropped every write since a central outage began](ops-restore-after-central-outage.md) | O27, O33, B7, B8 | fixed | RestoreTest.writesPastTheCatalogAreKeptAndSoAreThePagesOfDatabaseThatStays, hostUploadsThePublishedEntriesThatTheSequencerHasLeft, shardVouchesForItsDatabaseDuringCentralOutage | three hosts ask a routing replica every 2 s, and list the end of the catalog's log when it has changed; not measured |
| [A node that a restore added could never be drained](ops-restored-extra-node.md) | O4, O5, O33 | fixed | RestoreTest.restoredCatalogHasTheNodesThatTheNewFleetAdds | none |
| [A fleet on older or empty disks replaced its own later backup](ops-set-back-fleet-takes-backup.md) | O27, O30, O33, O34 | fixed | UploaderTest.fleetThatWasSetBackLeavesItsBackupAloneHoweverFarItGoesOn | two more lists in each review; such a fleet has no backup until an operator acts |
| [After a shard's restore, a branch got a lost commit's content](ops-stale-template.md) | C13, D1 | fixed | DatabasesTest.aTemplateOfALostCommitDoesNotServeTheNextOfItsVersion | none |
| [An API token of a drill, or of a restore's lost seconds, could not be revoked](ops-unlisted-api-token.md) | S9, C10, O33 | fixed | RestoreTest.restoredCatalogGivesOutNoNumberOfTheLostSecondsAgain, FleetFileTest.restoredFleetAcceptsTheOldKeyAndSignsWithItsOwn | see the main entry |
| [A restored fleet that changed its backup's place could get a shard from the first fleet's backup](ops10-new-place-restores-ancestor.md) | O31, O33 | fixed | `e2e/src/backup-refusals.test.ts`, "an earlier fleet's backup does not stand in for one that has just changed its place" | `restored_from` in the fleet file gains `successor_place`. Shards that a restored fleet has not yet restored cannot be had while it names another place, even a corrected typo, until that field is deleted. |
| [`shard restore` loaded a backup that was ahead of the catalog, and later databases were damaged](ops10-shard-restore-across-fork.md) | O31, O32, B4, B8 | fixed | `e2e/src/backup-refusals.test.ts`, "no shard is restored under a catalog that is older than its backup" | such a fleet needs `fleet restore`, where `shard restore` seemed to work |
| [After `up --restore` refused a shard, every `up` stopped the nodes before the override could be run](ops10-up-cannot-reach-override.md) | O1, O25 | fixed | `e2e/src/backup-refusals.test.ts`, "a plain `up` waits for the override of a shard that has no backup" | none |
| [A central outage just after a snapshot left a gap in the catalog's backup](ops3-catalog-gap-after-outage.md) | O27, O30 | fixed | RestoreTest.hostBringsTheLogUpToSnapshotThatWasAheadOfIt | none |
| [A dump could not be imported if a virtual column failed for one row](ops3-dump-virtual-column.md) | P22, P24 | fixed | `ConversionTest.virtualColumnThatFailsHidesNoMisfit`, `virtualColumnThatFailsHidesNoTornIndex`, `ConversionTest.whatCannotBeReadOrComputedComesBack` | a dump computes every virtual column once; not measured |
| [A fleet's restore lost a database that had just moved](ops3-fleet-restore-loses-moved.md) | O33, B4, B8 | fixed | FleetRestoreTest | `fleet restore` reads the catalog's backup once more, and the log of each shard that took a move since its last snapshot (not timed). The restored fleet's file lists the moves that were taken back. A database token that was minted after such a move costs a look at the catalog for each request, until the database moves again. |
| [After a fleet's restore, two objects answered for one database](ops3-fleet-restore-two-objects.md) | B5, B9, B10, C1, C3, O33 | fixed | FleetRestoreTest | none |
| [After a fleet apply that was refused halfway, neither file could be applied](ops3-half-apply-no-way-back.md) | O5 | fixed | `e2e/src/elastic.alone.ts` | going back waits for a drain |
| [A database that was lost after a move dropped its earlier usage](ops3-lost-database-drops-usage.md) | U9, B11 | fixed | Format1MoveTest.targetThatLostTheDatabaseLeavesItsEarlierUsage | One new field of the catalog's entries, `came_by_move`. |
| [After an override, written databases were served empty](ops3-override-serves-empty.md) | C32, O25 | fixed | `OverrideTest.aLostCreateThatOnlyAnEarlierSequencerAcknowledgedIsNotMadeAgainEmpty` | A create that an earlier sequencer had not yet delivered to the overridden shard is marked as lost, and must be deleted and made again. It was never acknowledged. |
| [A healthy database's token got 404 once a shard that it had left was founded anew](ops3-token-404-after-old-shard-lost.md) | C2, B4, O25 | fixed | CatchUpTest.databaseFromBeforeTheLossMayHaveMovedAway | On such a shard, the token of a deleted database from before the loss costs a look at the catalog. |
| [Under the systemd unit, a backup folder was never written](ops3-unit-read-only.md) | O2, O27 | fixed | `ServiceUnitTest` | outside `/usr`, `/boot`, `/etc` and the home folders, only file permissions keep a node from writing |
| [One unreadable full-text table failed its whole database after the upgrade](ops3-upgrade-unusable-fts.md) | O17, O19 | fixed | `IndexUpgradeTest.whatCannotBeReadOrComputedIsLeftAlone`, `IndexUpgradeTest.fullTextTableWithoutItsTokenizerIsLeftAlone`, `ConversionTest.whatCannotBeReadOrComputedComesBack` | an import does not check the index of an FTS4 table with `uncompress=` |
| [A refused correction of a newcomer closed the way back](ops4-apply-corrected-newcomer.md) | O5 | fixed | `e2e/src/elastic.alone.ts`, "goes back to the earlier file after one that was refused halfway" | none |
| [A moved and deleted database was live again in the usage by database](ops4-deleted-database-stays-in-usage.md) | U9, U2 | fixed | `OverrideTest.aDatabaseThatWasDeletedOnALostShardStaysDeletedInTheUsage` | A call that meets a database on its way, or one that its last shard forgot, makes one more look-up. Not measured. |
| [A dump could not be imported if a failing virtual column was named like a type or function](ops4-dump-column-named-like-function.md) | P22, P24 | fixed | `ConversionTest.dumpComesBackWhateverItsFailingColumnIsCalled` | none |
| [The upgrade left a stale index in use beside a mistyped virtual column](ops4-upgrade-keeps-stale-index.md) | O19, D4 | fixed | `IndexUpgradeTest.indexBesideAMistypedVirtualColumnMissesNoSoundRow`, `ConversionTest.uploadLeavesNoIndexStale` | none |
| [An apply that cannot write the folders blocks the way back](ops5-apply-fails-in-folders.md) | O5 | fixed | `elastic.alone.ts`, "goes back to the earlier file after one whose folders could not be written" | none |
| [Rows of a deleted database outstayed the backup's retention, in stored answers](ops5-deleted-answers-outstay-retention.md) | O34, S28 | fixed | `DeletedAnswersTest` | Two seeks for each database that is deleted or has left |
| [A plain drain left gaps in the backup](ops5-drain-leaves-gap.md) | O27, O30, F21 | fixed | `LeaderLogTest.newcomerLeadsOnlyOnceTheBackupHasPassedItsSnapshot`, `leaderThatStopsSoonAfterARefillLeavesNoGap` | In a fleet with a backup, a newcomer gets its vote up to 4 s later, and 10 s later if the store is down. |
| [The status is clean while a certificate has expired](ops5-expired-certificate-clean-status.md) | O10 | fixed | `node.CertificateWatchTest.oneThatHasExpiredIsMoreThanAWarning` | that node's `/ready` fails until the certificate is renewed |
| [A `fleet restore` that was cut short among the nodes' folders could not be run again](ops5-fleet-restore-cut-short.md) | O33 | fixed | `backup-s3.test.ts`, "brings back the fleet" | none |
| [A list of the bucket that breaks off is not asked for again](ops5-list-breaks-off.md) | O30 | fixed | `backup.blob.StoresTest.answerThatBreaksOffIsAskedForAgain` | one more copy in memory of each object that is read |
| [With one host on an old fleet file, the backup claimed writes that it lacked](ops5-old-file-splits-backup.md) | O27, O6, O29, O30 | fixed | `FleetStatusTest.aBackupThatGoesToTwoPlacesCoversNothing`, `VerifierTest.aLogThatEndsLongBeforeTheCatalogsIsAFault` | `backup verify` exits with 3 while a shard's backup is over 20 s behind the catalog's. |
| [A restored fleet shut out a node that the lost fleet had forgotten](ops5-restore-with-forgotten-node.md) | O33 | fixed | `backup.upload.RestoreTest.andThoseThatTheLostFleetHadForgotten` | none |
| [A time before the backup began is refused with a wrong reason](ops5-time-before-backup.md) | O30 | fixed | `backup.upload.RestoreTest.timeBeforeTheBackupBeganIsRefusedWithItsStart` | none |
| [`backup verify` reported faults in a sound backup while old objects expired](ops5-verify-races-retention.md) | O29 | fixed | `VerifierTest.whatExpiresMeanwhileIsNoFault` | one more look-up for each log |
| [One fast clock made a restore from the backup give an older state](ops6-fast-clock-cuts-backup.md) | O27, O30 | fixed | `UploaderTest.objectsAreDatedByTheAgreedClockAndNotByTheNodes`, `RestoreTest.fastClockOfTheFirstReleaseThatWasPutRightHidesNoWrite` | A new leader's first upload waits up to 2 s for the first comparison of clocks. A restore to a time reads 10 s more of the log. |
| [After a fleet's restore, a database that had just moved was in the usage list twice](ops6-restore-lists-moved-twice.md) | O33 | fixed | `BillingTest.aMoveWhoseSourceNeverFrozeIsNoDelete` | None. |
| [`backup verify` called a sound backup faulty after one clock was fast](ops6-verify-blames-clock.md) | O29 | fixed | `UploaderTest.objectsAreDatedByTheAgreedClockAndNotByTheNodes` | None of its own. |
| [`fleet apply` through a cut-off edge left a drain out, and exited with 0](ops7-apply-skips-drain.md) | O4, O5 | fixed | `elastic.alone.ts`, "does not take a node for forgotten because a cut-off edge has not heard of it" | none |
| [Denied calls crowded an operator's call out of the audit list's copy](ops7-audit-copies-crowded.md) | S26, S27 | fixed | `AuditTest.callsWaitForTheLedgerInBoundedRoomAndRefusalsPushOutNoOthers` | An edge reads each entry back from its store once. After the upgrade it copies the entries that it already has. |
| [For 2 s after the bucket was back, a rotation was answered before the backup had it](ops7-revocation-after-blip.md) | S7, O33 | fixed | `UploaderTest.aWaitForAnEntryEndsAtANewFailureButNotAtAnEarlierOne`, `aWaitForAnEntryOutlastsTheFirstSnapshot` | While the store is down, each revocation waits for one more try, of up to 1.4 s |
| [A fleet that was set back spliced its new log onto its backup](ops7-set-back-splices-backup.md) | O27, O29, O30 | fixed | `UploaderTest.fleetThatWasSetBackIsKnownThoughItHasPassedTheBackupInTheSameTerm` | A new leader fetches up to three objects of the backup before its first upload. |
| [Computing a stored column again broke its table's CHECK](ops7-stored-column-breaks-check.md) | D4, O19 | fixed | `IndexUpgradeTest.noStoredColumnGetsAValueThatBreaksACheck` | one more `quick_check` of a table with a stored column and a `CHECK`; not measured |
| [Computing a stored column again corrupted a full-text index that reads it through a view](ops7-stored-column-breaks-view-fts.md) | D4, O19 | fixed | `IndexUpgradeTest.aStoredColumnThatIsCopiedThroughAViewOrAStarKeepsItsValue` | more tables keep their old values, and with a computed index refuse some updates |
| [At a clean stop of the sequencer, rotations were answered before the backup had them](ops8-rotation-at-handover.md) | S7, O33 | fixed | `SequencerHandoverTest.aStopAnswersNoRotationThatTheBackupLacks` | A sequencer's hand-over waits for such uploads, within the 0.7 s that it gives open calls. A revocation that its term does not outlast gets 504. |
| [With two disks lost during a drain, the override ignored the joining host's copy](ops9-override-skips-joiner.md) | O24 | fixed | OverrideInMoveTest, OverrideInDrainTest | one new field in a member's status. A host of an earlier release does not set it, so its copy counts only if it votes, as before. |
| [A shard that lost its three disks during a drain could be neither restored nor overridden](ops9-restore-in-drain.md) | O24, O25, O31 | fixed | OverrideInDrainTest, OverrideInMoveTest.theLearnerHasTheOnlyCopy | none |
| [A restored fleet that was lost before each shard had a snapshot could not be restored whole](ops9-restore-of-half-restored.md) | O33 | fixed | `e2e/src/backup.test.ts`, "has the shards that its successor's backup lacks" | `restored_from` in the fleet file gains `earlier`, once a restored fleet is itself restored. Older releases refuse such a file. |
| [A fleet that was set back went on uploading the shards that had been idle](ops9-set-back-first-seconds.md) | O29, O33 | fixed | `UploaderTest.aNoteAboutTheCatalogStopsAShardBeforeItsNextSegment`, `aShardThatWasIdleKnowsASetBackByItsFeedEntries` | One more list of the store for each segment. Once for each leader and epoch, a list of the catalog's log and a get of one segment. Not measured. |
| [A fleet that was set back while the backup's store was away replaced the catalog's backup](ops9-set-back-while-store-away.md) | O27, O33 | fixed | `UploaderTest.aSetBackIsKnownThoughTheLogHasBeenCutPastIt`, `aSetBackIsKnownWhateverTheArchiveEndsWith`, `aShardThatWasIdleTakesNoSnapshotThatDoesNotFitTheCatalogsBackup`, `TermsTest`, `TrimmingTest.theIdOfAnEpochOutlastsItsEntriesAndReachesANewCopy`, `RestoreTest.hostUploadsNothingOfACatalogThatWasSetBack` | One key for each election. A new leader reads the archive's last object, and a shard's snapshot first lists the catalog's archive and reads its last object. |
| [`up --restore` that was cut short could be neither repeated nor finished](ops9-up-restore-cut-short.md) | backups.md, "A fleet" | fixed | `e2e/src/backup.test.ts`, "comes back by a repeat of a restore that was cut short" | None. |
| [An organization that took a deleted one's name got 404](organization-name-reused.md) | 404 is never a guess | fixed | `ReusedSlugTest` | A call that names an organization with the admin token now waits for a catch-up round, and gets 503 at an edge that is cut off. |
| [An outer join on an indexed pattern lost its unmatched rows](outer-join-on-a-pattern.md) |  | fixed | `PatternsTest.anOuterJoinOnAPatternKeepsItsUnmatchedRows`, and the outer joins of `PatternDifferentialTest` | such a join tests its pattern on each row that its other conditions find |
| [A read region answered for a deleted database after a restore](outpost-outlives-a-restore.md) |  |  |  |  |
| [An override that was called off, and a restart, lost an acknowledged write](override-called-off-then-restart.md) | B8, F3 | fixed | `OverrideStepsTest.anOverrideThatIsCalledOffDoesNotMakeAnOldDiskCount`, `norDoesAFence` | none |
| [An override of a moving shard left two of its voters in the old era](override-leaves-two-voters.md) | B8, B9 | fixed | `HeirTest.itLeavesNoTwoNodesOfAMovingShardUnfenced` | To override a moving shard that lacks two of its old and new members, the operator must start one of them, even empty. |
| [An override founded a shard empty although the backup had it](override-passes-over-backup.md) | O24 | fixed | `e2e/src/override-backup.test.ts` | one option, `--discard-backup` |
| [An override that was finished late lost writes from after the order](override-resumed-without-a-member.md) | B8, B9 | fixed | `HeirTest.itWaitsForANodeThatTheOperatorCountedOn` and `itWaitsForOneWhoseDiskHasHungSince` | If a node fails for good during an override, and another distrusts its disk, the operator must repeat the command. |
| [PRAGMA module_list varied with the pooled connection that served it](pooled-listings.md) | a pooled connection answers as a new one would | fixed | `ConnectionPoolTest.aListingShowsNothingOfTheStreamsThatHadTheConnectionBefore` | each such listing opens a connection |
| [A leader that was cut off denied a commit that its successor had made](record-deposed-leader-denies-commit.md) | D24, D6 | fixed | `DeduplicatorTest.aDeposedLeaderDoesNotDenyItsSuccessorsCommit` | see the main entry |
| [An export broke off when its client paused, or its leader was killed](record-export-loses-history.md) | U26, P23 | fixed | `HeldHistoryTest.anExportOutlasts` | see [disk-export-failover](disk-export-failover.md) |
| [A keyed write ended its stream at a failover, and whenever it was repeated](record-keyed-write-ends-stream.md) | D17, D24 | fixed | `DeduplicatorTest.aStreamGoesOnFromTheAnswerToARepeat` | none |
| [A database's 513th waiting writer got 429](record-lock-queue-full.md) | D9, D12 | fixed | `WriteLockTest.transactionsWaitInTheirThousandsAndNeverTakeTheRoomOfBriefWrites` | one hot database can take 3,276 of its account's 4,096 places on a host, where it took 1,024 |
| [A drain refused writes that had run for over 40 ms](record-long-request-at-handover.md) | D9, F21 | fixed | `DeliveryTest.aHeavyRequestIsSentAgainIfItsLeaderOutlivedIt` and `aLeaderThatWasOnlySilentForAWhileHasOutlivedIt`, "a leader that was only paused" in `e2e/src/crash.test.ts`, `StreamHandoffTest.aLeaderThatStepsDownWithAWriteInDoubtSaysThatItLives` | under a leader that stays paused, the 503 comes up to 3 s later |
| [A drain ended streams with stored SQL once the idle ones passed 1 MiB](record-many-idle-streams.md) | D17, D18, C30, F21 | fixed | `ManyIdleStreamsTest.allStoredSqlFollowsAMove`, `allStoredSqlFollowsAHandOver` | a move or a hand-over holds requests for one more round trip for each 4 MiB of stored SQL; two new fields in the protocol of moves |
| [A keyed write that was repeated at once got 503](record-repeat-dies-with-first.md) | D9, D6 | fixed | `WaitingRequestsTest.aRepeatOutlivesAFirstRequestWhoseClientHasGone` | none |
| [A short restore in place refused the queries that were under way](record-restore-refuses-queries.md) | C22 | fixed | `RestoreTest.aWriteThatWaitsForTheLockIsToBeSentAgainAndThenRuns` | a long read that a restore stops runs again from its start |
| [Half a transaction committed after a refused `RELEASE`](record10-failed-release-half-commits.md) | D3, D14 | fixed | `RefusedReleaseTest` | a call or two into SQLite for each `RELEASE`; not measured |
| [A leader's clock that was 11 h ahead for 3 s ended restores to a time for 11 h](record10-fast-clock-ends-restores.md) | C17, C21, U25 | fixed | `CommitTimeTest.aLeadersShortJumpAheadDatesNoCommit`, `host.copy.RestoreTest.aLeadersJumpAheadDoesNotDateARestore`, `BirthTimeTest.aSequencerWhoseClockHasJustJumpedAheadComparesItFirst` | After a node's clock jumps ahead, its commits and creates wait for one comparison: a round trip to both other members, or 1 s if one is silent. |
| [A standby with a fast clock took over, and its first creates were dated ahead](record11-fast-new-sequencer.md) | C17, U25 | fixed | `BirthTimeTest.andSoDoesAFastOneThatHasJustTakenOver` | a new sequencer's first creates wait for a round trip to the hosts, or 1 s if too few answer |
| [A keyed write was applied twice if its repeat was spelled otherwise](record2-key-depends-on-argument-order.md) | D24, D6 | fixed | `FingerprintsTest`; `DeduplicatorTest.aRepeatIsKnownByItsFormerKeyAndWithoutItsClose` | a second hash and look-up for each keyed request; not measured |
| [Another transaction's COMMIT under the same key was acknowledged, and lost](record2-keyed-commit-of-other-transaction.md) | B8, D2, D3 | fixed | `DeduplicatorTest.aKeyedCommitRepeatsOnlyThatOfATransactionThatDidTheSame`, `norDoesAStatementRepeatOneWhoseStoredTextWasAnother` | a hash of each request that leaves a transaction open; not measured |
| [One account's large answers pushed out the receipts of another's writes](record2-neighbour-evicts-receipts.md) | O14, D7, S15 | fixed | `RecentWritesTest.largeAnswersPushOutNoOtherReceipt` | up to 2 MiB more for each replica of a shard |
| [A planned change of leader rolled back a transaction that had just begun](record2-queued-transaction-at-handover.md) | D20, D9, F21 | fixed | `StreamHandoffTest.aWriteThatWaitsForTheLockIsSentBackAndKeepsItsStoredSql` | the writers that wait lose their order at a hand-over |
| [After an upload was refused halfway, its database refused reads for 10 s](record2-refused-upload-blocks-reads.md) | B17, D9 | fixed | `CopiesTest.anUploadThatIsRefusedHalfwayLetsQueriesInAtOnce` | none |
| [A planned change of leader cut a running script in half](record2-script-torn-at-handover.md) | D7, D9, F21 | fixed | `StreamHandoffTest.aRequestThatHasMadeSomeOfItsCommitsIsWaitedFor` | batches and scripts that may write are now held during a hand-over too, and a request that is half done can prolong that by 2 s, or longer at later attempts; not measured |
| [A planned change of leader ended a stream with stored SQL whose write was waiting](record2-waiting-stored-sql.md) | D18, F21 | fixed | `StreamHandoffTest.aWriteThatWaitsForTheLockIsSentBackAndKeepsItsStoredSql` | none |
| [A growing write landed over 10 s after its account went over the limit](record3-growth-lands-after-limit.md) | B15, U12 | fixed | `LateCommitsTest`: the cases `OVER_LIMIT`, `norDoesARowLandOverTheLimitThatNeedsNoPage` and `norWhileADiskAllowsOnlyDeletes` | such a request runs a second time, or gets 504 if it has earlier commits stored. Every insert and update counts its rows, as those in transactions did. |
| [One tenant's long script stalled its whole shard at a hand-over](record3-handover-stalls-shard.md) | D9, F21, S15, S16 | fixed | `StreamHandoffTest.otherDatabasesDoNotWaitWithARequestThatIsHalfDone` | a hand-over can wait for a request's whole time before it holds anything back |
| [A write that waited at a hand-over outlived its token and its client](record3-held-write-outlives-token.md) | S8, D30, F21 | fixed | `StreamHandoffTest.aWriteThatWasHeldBackRunsOnlyIfItsEdgeStillAwaitsIt` | one round trip to its edge for a request that has waited over 50 ms before its database |
| [A keyed write took the answer of a twin that committed nothing](record3-keyed-twin-not-committed.md) | B8, B9, D2, D24 | fixed | `DeduplicatorTest.aWriteDoesNotTakeTheAnswerOfATwinInATransaction` | A keyed read that overlaps its twin runs a second time. |
| [A clean stop of the leader cut a script in half](record3-script-torn-at-clean-stop.md) | O14, D7 | fixed | see [the fix for stored SQL at a clean stop](streams-clean-stop-stored-sql.md) | the same |
| [Usage by database left out a shard that a database had just left](record3-usage-by-database-falls.md) | U2, U9, U10 | fixed | `OverrideTest.usageByDatabaseHasShardsThatWereLeftBeforeTheLedgerHeardOfThem` | each routing replica writes a key at each delete and move, and keeps one for each account and shard. One database's usage in a period now takes a routing round. Not measured. |
| [Writes landed seconds after `block_writes` was acknowledged](record3-write-lands-after-block.md) | C12, S7, S8 | fixed | `LateCommitsTest` | a change that forbids something takes one more call, to the database's leader, which waits up to 0.5 s for running requests and then for the log. It gets 504 if that leader cannot be reached. Dropping a commit that is being sent ends the database's open transactions, and a script that has earlier commits stored gets 504. Not measured. |
| [A client that sent `COMMIT` and the next `BEGIN IMMEDIATE` in one request starved other writers](record5-chained-transactions-keep-lock.md) | D12, D9 | fixed | `WriteLockTest.aRequestThatCommitsAndBeginsAgainLetsTheWaitingWritersIn` | the answer to such a `COMMIT` waits for the next transaction's lock, and is 504 if the leader is lost meanwhile |
| [A move's failed cut-over opened a restore's gate](record5-move-opens-restore-gate.md) | C22, C29, F21, D9 | fixed | `RestoreTest.aMoveDoesNotLetTheWaitingQueriesIn` | none |
| [A script outlived its group's rotation if its edge had restarted](record5-rotation-after-edge-restart.md) | S8 | fixed | `LateCommitsTest.aScriptOutlivesItsClientOnlyWhileItsEdgeVouchesForItsToken`, `DeliveryTest.anAttemptThatIsBeingSettledIsVouchedForButNotAwaited` | a script that has stored some of its commits is stopped once its edge has been gone or silent for 8 s |
| [Open read transactions put a drain off for ever](record5-transactions-put-off-handover.md) | D9, F21, D20 | fixed | `StreamHandoffTest.aTransactionThatIsNeverIdleDoesNotPutTheHandOverOffForEver` | none |
| [A drain ended a stream with stored SQL whose long statement had just finished](record7-drain-forgets-busy-stream.md) | D18, F21 | fixed | `StreamHandoffTest.theStreamOfARequestThatHasJustFinishedGoesAlong` | a hand-over may wait one more round of the log |
| [At a drain, a request that wrote once and then read got 504, though it had finished](record7-drain-unknown-after-read.md) | D7, D9, F21 | fixed | `StreamHandoffTest.soIsItsAnswerThoughItHasOnlyOneCommit` | a hand-over may wait one more round trip |
| [A move that met a planned change of leader ended the streams with stored SQL](record7-move-meets-handover.md) | D18, C29, F21 | fixed | `MovesTest.storedSqlOutlivesAHandOverAtAnyMomentOfAMove`, for each side | a database that arrives after its target's leader has packed its streams waits for one more message, or a second if the successor is silent |
| [Requests whose writes began with WITH put a drain off for as long as they came](record7-with-writes-put-off-drain.md) | O4, F21 | fixed | `StreamHandoffTest.writesThatBeginWithWithAreHeldBackLikeOthers` | at a hand-over, a read with another statement after one that begins with `WITH` is held back like a script |
| [A WebSocket's cursor gave a deleted database's rows, after its token was renewed](record9-cursor-outlives-delete.md) | B10, C3 | fixed | `SocketTest.norIfItsTokenWasRenewedWhileItRanAndTheNameIsUsedAgain` | none |
| [A large reduce wrote pinned rows to a disk in another region](reduce-spills-pinned-rows.md) | a pinned group's data is stored only in its region | fixed | `ReduceInMemoryTest` | a `reduce` can sort or group 128 MiB at once, and holds that on the heap |
| [A removed replica still counted against its host's history](removed-replica-counts.md) | U25 | fixed | `HistoryTest.aReplicaThatHasBeenRemovedNoLongerCountsAgainstItsHostsHistory` | none |
| [A REPLACE that failed in an index's expression kept its delete](replace-fails-in-index-expression.md) | D14 | fixed | `VectorSearchTest.replaceThatFailsInAnIndexKeepsTheRowThatItWouldHaveReplaced` | none until a statement fails |
| [A shard's restore that was cut short could not be run again](restore-cut-short-looks-like-copy.md) | O25 | fixed | `CutShortRestoreTest` | one flag in the messages of a member that has no state |
| [A rotation could wait over 3 s for a shard that was out of reach](rotation-outlasts-deadline.md) | C5 | fixed | `LongOutageTest.aRotationIsAnsweredInTimeThoughItsShardGoesOutOfReach` | The shard is asked once, so a leader's loss at that moment gives 504, and the change must be sent again. |
| [A group's token needed its account's ledger shard during an outage](routing-group-token-needs-ledger.md) | B7 | fixed | `StaleRoutingTest.aReplicaThatIsOlderThanAnAccountLetsItsGroupTokensInOnlyIfNoOtherCanSay` | while an edge reaches only such a replica, a rotated token of a younger account works where it used to get 503 |
| [A region that was cut off expired history by the old period, after a longer one was acknowledged](routing-history-expires-after-raise.md) | U27, U25, C17 | fixed | `HistoryTest.aStaleRoutingReplicaExpiresOnlyWhatWasDueWhenItWasCurrent` | History does not expire by its period while the nearest routing replica is cut off. The bounds in bytes still hold. |
| [A delete that had timed out deleted a later database of the same name](routing-late-delete-kills-new-database.md) | C2, B4, B8 | fixed | `LateOrdersTest`; the simulator's faults `LATE_ORDERS` and `LONG_PAUSE` | one more round trip to the centre for an edge's first change, and after some 10 s without one; a 504 for a lost answer comes at 2.3 s and no sooner. Not measured. |
| [A paused edge carried out old settings and restores](routing-paused-edge-late-changes.md) | C24, C12, B8, B9 | fixed | `DeadlineTest`, `RestoreTest.oneThatItsClientHasGivenUpReplacesNothing`, `LateOrdersTest.aLateChangeSetsNoExpiry` | a restore makes two round trips to its edge, one of them while queries wait, and ends if its client hangs up. Not measured. |
| [One account's 16 restores got other accounts' refused](routing-restores-shared-limit.md) | S15, S16, D9 | fixed | `RestoreTest.anAccountThatHasItsShareOfRestoresLeavesRoomForOthers` | a shard may run up to 31 restores, where it ran 16 |
| [After a pause, a revoked API token worked again](routing-revoked-token-after-pause.md) | S9, S10 | fixed | `StaleRoutingTest.aHeartbeatFromBeforeAPauseMakesNoReplicaCurrent`, `aSequencerThatHasBeenReplacedMakesNoReplicaCurrent`, `anEdgeThatFindsItsPeersAMomentLateDoesNotGoByAnOldAnswer` | a few bytes in the feed's messages, and history expires about a second later. Not measured. |
| [An edge forgot a rotation, and took the rotated token again](routing-rotation-undone.md) | S8 | fixed | `StaleRoutingTest.aReplicaThatIsOlderThanAGroupDoesNotUndoItsRotation` | none |
| [A leader's clock that was behind for two seconds made history expire early](routing-slow-clock-expires-history.md) | U25, F2 | fixed | `HistoryTest.aLeadersSlowClockExpiresNothingEarly` | Each host asks the members of one shard for the time every 2 s |
| [An edge stuck to a stale replica, and refused databases on newer shards](routing-stale-replica-hides-shard.md) | B7, B4 | fixed | `StaleRoutingTest.aNodeHearsOfTheFleetFromACurrentReplicaAndThenAsksThatFirst` | not measured |
| [A move whose target was out of reach got its account's writes blocked](routing-stuck-move-blocks-writes.md) | B7, F5, C29, C30 | fixed | `HistoryTest.aMoveWhoseTargetIsSilentIsCalledOffBeforeItBlocksWrites` | a move during which an account's history reaches twice its bound is called off, where it used to go on while writes were refused. |
| [A write that needed a scratch file on a full disk got an I/O error](scratch-file-on-full-disk.md) | D8 | fixed | `SpillTest.writeThatGetsNoScratchFileOnAFullDiskIsBlocked` | none |
| [One hung follower stopped all of a leader's scrubs](scrub-waits-for-ever.md) | O23, F3 | fixed | `HealingTest.aFollowerThatNeverFinishesItsHashHoldsUpNoOtherShardsScrub` | a second scrub may start beside one that has taken over an hour |
| [Three more bounds could be used up by one or two accounts](shared-places.md) | S15, S16, D9 | fixed | `SharedPlacesTest`, `LookupsTest` | an account gets fewer than 4 of an edge's uploads and dumps while others run some; twice as many names may wait for a look-up |
| [A shell argument that starts with a comment was taken for an option](shell-argument-starts-with-comment.md) | P30 | fixed | `e2e/src/api/cli.ts`, "takes SQL that starts with a comment, and fails if it cannot print" | none |
| [A host that slept in the middle of a clock comparison backdated its commits](sleep-in-clock-comparison.md) | C17, C21 | fixed | `CommitClockTest.anAnswerFromBeforeTheSleepBackdatesNothing` | After its clock jumps ahead, a leader that most members do not answer holds its commits for 3 s, where it was 1 s. It could not commit them meanwhile. |
| [History that slow clocks had dated expired early on other hosts](slow-clocks-then-new-hosts.md) | U25, F2 | fixed | `SlowSpellsTest`, `WrongClocksTest.newHostsExpireNothingEarlyThatSlowClocksHaveDated` | A leader asks its members for the time every 10 s, and logs an entry after most of them have jumped ahead or been down. History then outstays its period by that much, or by one period at most, on new hosts too. Format 3 has a new command, and a new field in a shard's summary and in a volume. |
| [A WebSocket with a large answer unread did not send its transaction's COMMIT](socket-backed-up-holds-commit.md) | D9, D20 | fixed | `SocketTest.butTheLocksHolderCommitsBehindALargeAnswer`, `whileItsOwnAnswersStayBounded` | a socket that is backed up may hold 1 MiB and one pipeline's answer more |
| [A hot database's read stopped a sound shard](spread-read-keeps-an-era.md) | B1 | fixed | `HotReadsTest.aReadNeverGivesOneShardTheEraOfAnother` | One look-up for each read of a hot database that the edge's own host serves. |
| [ALTER COLUMN changed what old rows read as](sql-alter-changes-old-values.md) | P17 | fixed | `AlterColumnPropertyTest` | not measured |
| [A new default rewrote other columns' values](sql-alter-default-rewrites-rows.md) | P17, D4 | fixed | `AlterColumnPropertyTest`, `AlterColumnTest.rowsThatDoNotFitMakeItFail` | not measured |
| [A new default fired temporary triggers](sql-alter-fires-temp-trigger.md) | P17 | fixed | `AlterColumnTest.newTypeConvertsRowsAndKeepsWhatHangsOnThem` | not measured |
| [PRAGMA data_version missed other streams' commits](sql-data-version.md) | P16, D16 | fixed | `RequestsTest.dataVersionChangesWithTheCommitsOfOtherStreamsAlone` | a stream that has read it keeps its connection, so it ends with its leader and holds a move off |
| [A refused ALTER COLUMN made inserts fail in other databases](sql-refused-alter-lingers.md) | D8, D16 | fixed | `UndoneSchemaTest` | see [streams-failed-add-column](streams-failed-add-column.md) |
| [An undone ALTER COLUMN corrupted indexes, in other databases too](sql-undone-alter-corrupts.md) | D3, D4, D16 | fixed | `UndoneSchemaTest` | see [streams-failed-add-column](streams-failed-add-column.md) |
| [`db import` took a file that was cut short, if a log lay beside it](sql10-cut-file-with-log.md) | P19, P21 | fixed | `e2e/src/import-live.test.ts`, "and so it is with a journal beside it", and the case after it | a read of each frame's header in the WAL |
| [An imported script stored a wrong `changes()` beside a full-text index](sql10-import-changes-count.md) | P20 | fixed | `ScriptTest.soDoesTheCountOfChanges` | in a script with no `BEGIN`, a `CREATE` or a write that calls `changes()` flushes the full-text indexes first. That write may also put that many rows in a temporary table; not measured |
| [After DROP TRIGGER, CREATE VIEW or a rename, an UPDATE takes an older stored value out of a search](sql10-stored-column-search-relinked.md) | D4, O19 | fixed | `StoredColumnsTest.aFullTextIndexIsProtectedWhileTheTriggerThatKeptItUpIsGone`, `soIsOneWhoseViewComesLater`, `orWhoseViewsViewDoes`, `orWhoseTableGetsItsNameLater`, `orWhoseColumnDoes` | none |
| [The dump of a UTF-16 database came back with other stored values](sql10-utf16-dump-stored.md) | P24 | fixed | `ConversionTest.theStoredValuesOfAUtf16DatabaseComeBackFromADump` | the dump of a UTF-16 database with a stored column needs `writable_schema`. Its import protects a value that UTF-8 would change as it does [an older SQLite's](last8-stored-column-refusals.md), and the error blames that |
| [One stored column made a migration of many views run out of time](sql11-create-view-quadratic.md) | P1, D9 | fixed | `StoredColumnsTest.aNewViewCostsNoScanOfATableWithAStoredColumn` | [the bug that the follow-up had fixed](sql10-stored-column-search-relinked.md) is open again |
| [Removing a search left a table that refused UPDATE and DROP COLUMN](sql11-drop-trigger-leaves-stop.md) | P1, D8 | fixed | `StoredColumnsTest.aSearchsTriggerCanBeReplacedAndTheSearchRemoved` | [the bug that the follow-up had fixed](sql10-stored-column-search-relinked.md) is open again |
| [DROP TRIGGER lost the last rowid and the count of changes](sql11-drop-trigger-zeroes-rowid.md) | D16, P1 | fixed | `StoredColumnsTest.droppingATriggerKeepsTheLastRowidAndTheCountOfChanges` | [the bug that the follow-up had fixed](sql10-stored-column-search-relinked.md) is open again |
| [An imported script stored 0 for `changes()` after ANALYZE](sql11-import-analyze-zeroes-changes.md) | P20 | fixed | `ScriptTest.theCountOfChangesOutlastsWhatSqliteCompilesForItself` | the loader reads the text of an `UPDATE` or `DELETE` once more; not measured |
| [A full database refused every statement after the upgrade](sql2-full-database-never-opens.md) | O19, B17 | fixed | `IndexUpgradeTest.databaseThatWasInUseOpensEvenIfNothingCanBeCommitted` | none |
| [A used connection called a sound FTS5 table corrupt](sql2-pooled-fts-integrity.md) | D4, D16 | fixed | `ConnectionPoolTest.integrityCheckSeesNoIndexThatAFullTextTableRemembers`, `ReuseDifferentialTest` | a check of a database with virtual tables or statistics loads the schema again; not measured |
| [Computing stored columns again corrupted an ordinary index](sql2-second-look-breaks-index.md) | D4 | fixed | `ConversionTest.storingColumnsAnewHarmsNothingElse` | none |
| [Computing stored columns again orphaned rows](sql2-stored-column-orphans.md) | D4, P19 | fixed | `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `ConversionTest.storingColumnsAnewHarmsNothingElse` | none |
| [The fix for old spellings rebuilt sound full-text indexes](sql2-upgrade-rebuilds-app-fts.md) | D2, D4 | fixed | `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo` | none |
| [`changes()` gave 0 in a write that had waited for the lock](sql6-changes-zero-after-waiting.md) | D16, P15 | fixed | `ChangesTest.outlastsATransactionsWaitOnTheStreamsOwnConnection` | none |
| [Spelling an FTS5 `content=` index anew left the old words in it](sql6-fts-old-words-stay.md) | O19, D4 | fixed | `IndexUpgradeTest.oldWordsGoAndAMalformedIndexIsLeftToTheApp`, `ConversionTest.noUploadIsRefusedForAFullTextIndexOfTheApps` | none |
| [A failure in spelling a `content=` index anew failed every request, and the import](sql6-fts-respell-fails-database.md) | O19, D8, P19, P20 | fixed | `IndexUpgradeTest.oldWordsGoAndAMalformedIndexIsLeftToTheApp`, `respellingThatTakesTooLongIsUndoneAndTheRestIsDone`, `respellingThatWritesTooMuchIsUndoneAndTheRestIsDone`, `ConversionTest.noUploadIsRefusedForAFullTextIndexOfTheApps` | an upload with such an index is copied once more on the edge's disk. An index too large to spell anew holds up the first request for half its time (15 s, with 400,000 reals in trigrams), and then stays as it was |
| [On a backed-up WebSocket, a transaction that had only read expired](sql6-socket-backed-up-expires-reader.md) | D9, D20 | fixed | `SocketTest.aStreamThatIsHeldBackIsNeverIdleForLong` | an empty pipeline every 5 s for each stream that is held back |
| [An UPDATE corrupted an index that was made later on an older SQLite's stored column](sql6-stored-column-indexed-later.md) | D4, D1, O19 | fixed | `IndexUpgradeTest.anOlderStoredColumnCanBeIndexedLater`, `noTriggerOfTheAppsLetsAHarmfulUpdatePass`, `ConversionTest.uploadChangesNoStoredValueInATableWithNoComputedIndex`, `IndexUpgradeTest.anIndexMadeLaterOnAColumnThatKeptItsOldValueIsProtected`, `noOtherIndexBringsATrigger` | `CREATE INDEX` scans its table once more for each stored column that it rests on; not measured. After an index on a stale column, some updates are refused until the owner follows the error |
| [ALTER COLUMN changed another column's older stored values](sql8-alter-recomputes-stored-column.md) | P17, D4 | fixed | `IndexUpgradeTest.alterColumnChangesNoOlderStoredValueThatHasACopy` | such an `ALTER COLUMN` is refused until the owner has run one `UPDATE`; a scan for each stored column, not measured |
| [A migration's copy of an older stored column was not protected, or took the old table's trigger](sql8-copied-stored-column-unprotected.md) | D4, O19 | fixed | `IndexUpgradeTest.aMigrationsCopyOfAnOlderStoredColumnIsProtectedAndSoIsItsSource`, `StoredColumnsTest.aSearchFindsAnOlderStoredValueThatWasCopiedFromATableWithNoTrigger`, `StoredColumnCheckTest.aTemporaryTableIsChecked` | none |
| [A dump with an older stored value came back changed, or was refused](sql8-dump-recomputes-stored-column.md) | P24, D4 | fixed | `ConversionTest.olderStoredValuesComeBackFromADumpAndAreProtected`, `anOlderUniqueStoredColumnComesBackFromADump` | a dump scans a table once more for each stored column; not measured. One with a stale column needs `writable_schema` |
| [With no computed index, an UPDATE of another column broke a CHECK, a foreign key or a full-text index](sql8-unindexed-stored-column-drifts.md) | D4, O19 | fixed | `IndexUpgradeTest.withNoIndexOnlyAnUpdateThatWouldBreakSomethingIsRefused`, `aDatabaseWithNoIndexOpensHoweverLittleTimeThereIsForItsStoredColumns`, `aDatabaseWithNoIndexOpensEvenIfItsTriggerCannotBeCommitted`, `ConversionTest.olderStoredValuesComeBackFromADumpAndAreProtected` | one commit at the upgrade of a database with a stored column, and a scan of each column that something rests on; not measured. Some updates of stale rows are [refused](streams-stored-column-upgrade.md) until the owner follows the error |
| [The upgrade's commit used up the key of a write that never ran](sql8-upgrade-uses-up-key.md) | D6, D7, D24, D25 | fixed | `CopiesTest.theUpgradeOfAnOlderFileUsesUpNoKey`, `aKeyOutlivesTheUpgradeThatItsRequestBeganWith` | none |
| [A member on a nearly full disk deleted its sound state for a snapshot that could not finish](state-dropped-for-endless-snapshot.md) | O20, F3 | fixed | `CatchUpRoomTest.aBacklogThatDoesNotFitGivesWayToASnapshot`, `itKeepsItsStateThoughTheSnapshotIsSmallerIfThatCouldNotFinish` | A snapshot that replaces a state of at least its size may take its disk down to a quarter of the reserve while it lasts. Below that, a member keeps its old state until the snapshot would bring the disk back above it. |
| [One flipped bit in RocksDB's manifest made an only host delete its tables](store-manifest-bit.md) | O22, F3 | fixed | `RecoveryTest.onlyCopyLosesNoFileToAnyManifestRecordThatRunsPastTheEnd`, `folderInUseIsLeftAlone` | A start opens the tables and reads the log (up to 192 MiB) twice; not measured |
| [A store whose flush had met a full disk never resumed, though the room was back](store-never-resumes.md) | O20, F3 | fixed | `DiskSpaceTest.aStoreThatKeepsReclaimingResumesAfterItsDiskWasFull` | After a compaction has failed, deleted space comes back up to 15 s later. |
| [A new database got another's auto_vacuum](streams-auto-vacuum.md) | D16, P16 | fixed | `UndoneSchemaTest.newDatabaseInheritsNoAutoVacuum` | see [streams-failed-add-column](streams-failed-add-column.md) |
| [SQLite's own SQLITE_BUSY was taken for the write lock](streams-busy-is-not-the-lock.md) | D8, D20 | fixed | `LockingTest.busyOfSqlitesOwnIsAnErrorAndNoReasonToWait` | not measured |
| [A clean stop of the leader ended streams with stored SQL](streams-clean-stop-stored-sql.md) | D18, D20, X5 | fixed | `StreamHandoffTest.aLeaderThatIsStoppedWaitsForATransactionAndPassesStoredSqlOn` | a stop takes a second longer if a transaction stays open, and up to 3.5 s longer for a request that is half done |
| [A deposed leader said that a live transaction had expired](streams-deposed-leader-expires.md) | D21, D15 | fixed | `DeduplicatorTest.aDeposedLeaderDoesNotDenyItsSuccessorsCommit` | see the main entry |
| [A pooled connection kept a schema that was never committed](streams-failed-add-column.md) | D1, D4, D16 | fixed | `UndoneSchemaTest`, `ReuseDifferentialTest`, `LockingTest.writeThatWaitedIsJudgedByTheSchemaThatItMeets` | a new database with a migration, a seed and a query takes 204 µs of a session's CPU (157 to 226), against 163 (136 to 172); a warm read 1.95 µs against 1.64. The machine was busy |
| [A transaction's first write got SQLITE_BUSY_SNAPSHOT on a virtual table](streams-fts-first-write.md) | D12, D13 | fixed | `LockingTest.connectingAVirtualTableTakesNoSnapshot`, `ReuseDifferentialTest` | two more statements when a transaction connects a virtual table; not measured |
| [An integrity check tied its stream to the leader](streams-integrity-check-ties-stream.md) | D17 | fixed | `RequestsTest.checkingADatabaseDoesNotTieAStreamToItsConnection` | not measured |
| [A deposed leader denied a commit that its successor had made](streams-keyed-commit-expired.md) | D24, D6, D21, D15 | fixed | `DeduplicatorTest.aDeposedLeaderDoesNotDenyItsSuccessorsCommit` | `STREAM_EXPIRED` waits for the proof of leadership that a read needs; not measured |
| [A keyed request that went on after its last commit lost its answer](streams-keyed-repeat-409.md) | D24, D25 | fixed | `DeduplicatorTest.aRequestThatWentOnAfterItsLastCommitHasItsAnswerKept` | one more log entry for such a request, of a new kind |
| [A keyed repeat inherited the 503 of a first request whose client had gone](streams-keyed-retry-dropped.md) | D9, D30, D6 | fixed | `WaitingRequestsTest.aRepeatOutlivesAFirstRequestWhoseClientHasGone` | none |
| [A sound database failed its integrity check on the loop](streams-like-on-the-loop.md) | D4, D8, P16 | fixed | `BriefTurnTest.checksGoToAWorkerSinceTheyWouldTakeARefusedLikeForDamage` | inspecting PRAGMAs always go to a worker; not measured |
| [A long SELECT kept the write lock that its request had used](streams-read-holds-write-lock.md) | D11, D8 | fixed | `WriteLockTest.aLongReadAfterAWriteLetsTheNextWriterIn`, `aLongReadBeforeAWriteIsNotRunAgainUnderTheLock` | a worker reads the clock once more at each report of progress; a request that has given up the lock gets 504 if its leader is lost during its read; not measured |
| [A rollback could break the limit on a transaction](streams-rollback-hits-limit.md) | D8, D20 | fixed | `LimitsTest.noLimitStopsARollback` | none measured; a rollback writes less |
| [A rolled-back migration stayed in a pooled connection](streams-rolled-back-migration.md) | D3, D16 | fixed | `UndoneSchemaTest` | see [streams-failed-add-column](streams-failed-add-column.md) |
| [A tenant's SELECT halted the node](streams-select-halts-node.md) | S18, D9, B7 | fixed | `SqlFuzzTest` | part of the cost of a warm read in [streams-failed-add-column](streams-failed-add-column.md) |
| [A statement that met value_bytes kept the rows it had changed](streams-toobig-keeps-rows.md) | U16 | fixed | `LimitsTest.limitNeverLeavesAStatementHalfDone`, `LimitsTest.valueThatIsRefusedBeforeAnyRowHasChangedLeavesTheTransactionOpen` | such a statement now loses its transaction; time not measured |
| [Streams that were not closed got every move called off](streams-unclosed-streams.md) | D17, C30 | fixed | `ManyIdleStreamsTest.plainOnesDoNotHoldAMoveOff` | none |
| [At a clean stop, a cursor's batch failed as "not run" though it was committed](streams10-cursor-applied-at-stop.md) | D5, O14 | fixed | `SocketTest.theGoodbyeWaitsUntilTheCursorOfABatchThatRanIsClosed` | a socket that keeps such a cursor open holds the stop for all of its 9 s, and is then cut with no `hello_error` |
| [A `ROLLBACK` in an error handler used up the news of lost settings, and a repeated migration deleted child rows](streams10-serverless-rollback-eats-news.md) | D5, D15 | fixed | `TrackedTransactionsTest.andARollbackDoesNotUseThatNewsUp` | none |
| [Four more ways in which a repeat after a 503 stored 0 for `last_insert_rowid()` or `changes()`](streams10-serverless-rowid-still-lost.md) | D5, D17 | fixed | `DeduplicatorTest.orHasOnlyChangedOne`, `theLastRowidOutlivesALostTransaction`, `andTheRefusalThatFollowsAKeyedRepeat`, `aStreamWithStoredSqlIsMarkedOnlyForASetting`, `itsLastRowidOutlivesALostTransactionToo` | a client that asks about autocommit gets 429 and 5xx as Hrana errors in a 200 once it has updated or deleted a row too. Its transactions' batons have a new field, and are up to 50 characters longer. |
| [At a drain, a database that once had a slow read waited for another tenant's](streams4-drain-holds-bystander.md) | S15, F21 | fixed | `StreamHandoffTest.aDatabaseThatOnceHadALongRequestDoesNotWaitForAnothers` | with several databases whose long requests leave no gap, a hand-over may take more attempts |
| [One tenant's long read made a clean stop end its neighbours' streams](streams4-long-read-spoils-clean-stop.md) | D18, D20, S15 | fixed | `StreamHandoffTest.aLongRequestCostsNoNeighbourItsStreamsWhenTheLeaderIsStopped` | such a stop holds the shard's streams twice, for up to 1.5 s each time |
| [A keyed repeat went on without its own PRAGMA](streams4-repeat-drops-pragma.md) | D16, D24 | fixed | `DeduplicatorTest.norDoesItGoOnWithoutOneThatTheFirstStreamAlreadyHad` | Such a repeat gets its results, and its stream ends. |
| [A keyed repeat with stored SQL lost its stream](streams4-repeat-with-stored-sql.md) | D16, D24 | fixed | `DeduplicatorTest.aRepeatThatStoresSqlGetsAStreamOfItsOwn` and `aRepeatKeepsWhatItsStreamHadStoredAndSet` | the baton of a stream with stored SQL is a few bytes longer |
| [Dropping a late commit left another client's request unanswered for good](streams6-drop-forgets-answer.md) | D9, D6, D24, C29 | fixed | `LateCommitsTest.anAnswerThatWaitsBehindALostCommitStillLeaves` | none |
| [A script that had lost time to a restore was torn if it then waited for the lock](streams6-queued-script-torn.md) | C22, D9 | fixed | `host.copy.RestoreTest.norDoesOneThatWaitsForTheLockUntilItsTimeIsNearlyUp` | none |
| [At a round trip of about 25 ms, half of the waiting writes outlived their token](streams6-watchdog-skips-half.md) | S8, D30 | fixed | `LateCommitsTest.theEdgeIsAskedAboutEveryWaitingWrite` | A request may be asked about 20 ms later. |
| [On a backed-up WebSocket, a read transaction expired while its answer waited](streams8-answer-behind-backlog-expires.md) | D9, D20 | fixed | `SocketTest.aStreamWhoseAnswerWaitsBehindAnothersIsNeverIdleForLong`, `aStreamIsKeptUntilItsClientHasReadWhatTheNetworkTook`, `butNotForEverIfItAnswersNoPing` | while a socket is backed up, each of its streams without the write lock sends an empty pipeline every 5 s; a ping for each MiB |
| [A stopping edge exited under a WebSocket whose queries overlapped](streams8-busy-socket-cut-at-stop.md) | O14 | fixed | `SocketTest.atTheLastCallAnAnswerWaitsForTheQueryThatOverlapsIt`, `aStopBeginsNothingThatItsExitWillCutOff`, `soASocketThatIsNeverQuietGivesUpTheLockAndHearsWhatWasNotRun` | in a stop's last 4 s, such a socket's answers can be 3 s late; one with open streams runs nothing new in the last second |
| [Rows that a trigger left under `OR FAIL` escaped a key in a transaction](streams8-key-misses-trigger-rows.md) | D24 | fixed | `KeysInTransactionsTest.soDoesOneOnAStatementThatFailedAndLeftItsTriggersRows` | none |
| [Moves that could not cut over kept other accounts' moves waiting](stuck-moves-delay-others.md) | S15, C30 | fixed | `MovesTest.movesThatCannotCutOverHoldUpNoOther` | a shard may poll for more than 8 moves at once, ten times a second each |
| [A table named pragma_index_list stopped a database after an upgrade of SQLite](table-named-as-pragma.md) | O19, D4 | fixed | `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `AlterColumnTest.tablesMayHaveTheNamesOfPragmaFunctionsOrOfNumbers` | none |
| [One crash during a change of voters left the fleet with no sequencer for good](takeover-ignores-far-voters.md) | A standby takes over from a sequencer that fails. | fixed | `VotersTest.aSequencerWaitsForFarVotersOnceTheStoreShowsAChangeThatNeedsThem` | None. |
| [A small cursor kept the large buffer that it was built in](tenant-cursor-pins-answer.md) | S15, O26 | fixed | `SocketTest.aCursorKeepsOnlyItsOwnPartOfAnAnswer`, which measures the heap | one copy of a cursor that fills under two thirds of its buffer; not measured |
| [Short errors were counted nowhere, and ran a leader out of memory](tenant-errors-uncounted.md) | S15, U17, O26 | fixed | `LimitsTest.shortErrorsCountTowardsTheAnswerInBytes` | an error that finds no room loses its message |
| [Each waiting repeat got its own copy of a large answer](tenant-repeats-copy-answer.md) | S15, O26 | fixed | `WaitingRequestsTest.repeatsGetNoCopyOfALargeAnswer` | a repeat that waited gets 409 for an answer over 64 KiB, as a later one always did |
| [VACUUM INTO '' was not refused](tenant-vacuum-into-nothing.md) | S13 | fixed | `GuardTest.vacuumIntoNoFileIsRefusedToo` | not measured |
| [One tenant's waiting writes took all of an edge's room for requests](tenant-waiting-requests-fill-edge.md) | S15, D9 | fixed | `BudgetTest.accountWhoseRequestsWaitLeavesRoomForItsOwnSmallOnesAndAnothersLarge` | one account may hold 85 MiB of requests at an edge, each counted once; it was 128 MiB, each counted twice over HTTP |
| [A write that waited for the lock outlived its token](tenant-waiting-write-outlives-rotation.md) | S7, S8, C12 | fixed | `WaitingRequestsTest.aWriteThatWaitsDoesNotOutliveItsToken`; `SocketTest.aHostLearnsThatAQueuedWritesGroupHasBeenRotated` | a long or waiting request now ends when its token expires; not measured |
| [Writers that waited for the lock kept their answers, and killed the leader](tenant-waiting-writers-keep-answers.md) | S15, O26 | fixed | `WaitingRequestsTest.aWriterDoesNotKeepWhatItHadRead`, which measures the heap | none |
| [A waiting request's stored SQL was charged to nobody](tenant-waiting-writers-keep-stored-sql.md) | S15, O26 | fixed | `WaitingRequestsTest.storedSqlCountsAgainstTheAccountButLeavesRoomForTheCommit`, which measures the heap; `StreamHandoffTest.whatIsHeldBackCountsAgainstItsAccount` | a request on an open stream can get 429 when its own account has its share of the host |
| [Small answers piled up on WebSockets, outside their account's share](tenant-ws-slow-reader.md) | S15 | fixed | `SocketTest.aClientThatTakesNoAnswersHasNoMoreOfItsRequestsRun`; `BudgetTest.smallAnswersThatPileUpOnOneConnectionCountAgainstTheirAccount` | two updates of a shared map for each message and answer; not measured |
| [A WebSocket's stored SQL was multiplied outside the edge's budget](tenant-ws-stored-sql.md) | S15, O26 | fixed | `SocketTest.storedTextsAreChargedForEachUse` | not measured |
| [Two old disks of one shard lose writes unnoticed](two-old-disks.md) | B8, F12 | refused loudly | `raft.recovery.OldDiskTest`; for rebooted machines, `sim.fleet.WitnessTest.twoOldDisksOfRebootedMachinesHaltTheShard` and `e2e/src/set-back.test.ts` | two provably old disks stop their shards even if the third member has every write. So does a whole fleet that is set back under its marks, until an override. |
| [An unfinished commit's parts were removed in one step](unfinished-commit-one-step.md) | F3, D28 | fixed | `SpilledCommitTest.whatALostLeaderLeftOfItGoesInSteps` | that database's next write waits one round of the log for each 16 MiB that was left; a new command |
| [The upgrade from 0.3.0 could drop audit entries](upgrade-drops-audit-entries.md) | S26, S27 | fixed, and never released | `AuditTest.anUpgradeKeepsMoreEntriesThanTheLedgerHasRoomFor` | Until new calls replace them, the ledger's shards hold what the edges had held, which is at most about 100 MB for each edge. |
| [The upgrade emptied an FTS4 index that it had just rebuilt](upgrade-empties-fts4.md) | O19, D4 | fixed | `IndexUpgradeTest.aRebuiltFts4IndexOutlastsALaterStepThatIsUndone` | none |
| [A `LIKE` in any table had the upgrade lock every other computed index](upgrade-locks-sound-index.md) | O19 | fixed, and never released | `PatternUpgradeTest.anUpgradeThatRunsOutOfTimeListsNoSoundIndexAndForgetsNoStaleOne` | none after a database's first write |
| [Usage by database still counted the size of a deleted database](usage-counts-deleted-mover.md) | B2 | fixed | `OverrideTest.itStaysSoWhileAnotherShardIsBehindOnTheFeed` | None. |
| [Over the limit, a DELETE that took a page was refused](usage-delete-blocked.md) | U13, U14 | fixed | `UsageTest.deleteThatTakesPagesWorksUnderEveryRestriction`, `UsageTest.deleteIsNoCoverForGrowth` | an account over its limit can grow by what its deletes take |
| [Sizes stayed wrong after a shard forgot a move](usage-forgotten-move.md) | U2, U12 | fixed | OverrideTest.sizesAreRightAfterAShardHasForgottenMovesBothWays | After a loss, each shard of each affected account scans that account's records twice, and again when the account reaches a new shard. Not measured. |
| [Usage by database fell in the wrong hours after a true jump of the clock](usage-hours-after-sleep.md) | U7, U9 | fixed | BillingTest.hoursFollowAJumpThatEveryClockHasMade | If all of a shard's clocks jump ahead wrongly and come back, usage by database stays in the later hour until that comes. |
| [The usage by database left out a new database](usage-new-database-unlisted.md) | U9, U10 | fixed | OverrideTest.usageByDatabaseHasOneThatTheLedgerHasNotHeardOf, and the simulator's audit | Each such call has a routing replica make a round and scan the account's names, and gets 503 if too few sites answer. Not measured. |
| [After a crash, `rows_read` by database was more than the organization's](usage-reads-over-organizations.md) | U5 | fixed | `BillingTest.theLastReadsOfADatabaseThatLeavesCountForItsAccountTooAfterACrash` | One more log entry for a move or a delete of a database that was read in the last second |
| [One account's calls for usage got other accounts 429](usage-scans-shared.md) | D9 | fixed | BillingTest.oneAccountsScansRefuseNoOthers | An account's scans of one shard run one after another. Not measured. |
| [`vector_top_k` could search an index that was listed as stale](vector-search-uses-stale-index.md) | O19 | fixed, and never released | `VectorSearchTest.searchIsRefusedOnlyThroughAnIndexThatMayBeStale` | none unless the database has a listed index |
| [The backup stayed stopped after the right disks were put back](backup-stays-stopped.md) | O27, O36 | fixed | UploaderTest.theBackupGoesOnOnceTheRightDisksAreBack, aLeaderThatWasSetBackWithItsMemoryStaysStoppedOnceItHasPassedTheBackup, `e2e/src/backup-old-disks.test.ts` | A fork's note now holds a term's id, which older releases never read |
| [A `DELETE` that was compiled with `foreign_keys` off passes the size limit](cached-delete-passes-limit.md) | growth through a trigger is refused over the limit | fixed | `CachedTraitsTest` | none |
| [A migration that turned foreign keys off inside its transaction deleted child rows](clients-compat-migrate-deletes-children.md) | P1 | fixed | `MisledClientsTest.aDropTakesNoChildWithItAfterAPragmaThatWasIgnored` | such a migration fails |
| [Listeners were given a part of a table's changes as the whole, and missed `ALTER COLUMN`](clients-listen-misses-uncounted.md) | no commit is missed, and uncounted changes give `{}` | fixed | `CommitNoticesTest.eachCommitNamesItsTables` | a trigger that empties a table deletes its rows one by one |
| [A listener that opened during a rotation stayed open](clients-listener-outlives-rotation.md) | a rotation and `block_reads` end a stream at once | fixed | `LateListenersTest` | just after `block_reads` is lifted, an edge that has not heard of that may still refuse a listener |
| [A rate limit stopped a new libSQL replica for good, and made a committed write throw](clients-replica-opened-in-refusal.md) | E1, E7 | fixed | "gives a generation whatever the rate limit" and "do not throw for a rate limit" in `e2e/src/sync.test.ts` | up to five calls of a sync for each query pass the limits uncounted, and 40 can be saved up. Their pages count as egress. |
| [A WebSocket's request ran with the token of a later hello](clients-socket-request-takes-later-token.md) | A token for tables may do only what its rules grant | fixed | `SocketTest.aRequestRunsWithTheTokenThatCameBeforeIt`, `aTokenForTablesGetsNoRowsOfACursorThatAnotherOpened` | A request that waits in its stream until its token has expired now fails, even if the socket has a newer one. |
| [A deleted organization's tokens worked for a second, at the edge that had deleted it](control-deleted-organization-works-on.md) | Q10, S9 | fixed | `e2e/src/quotas.test.ts` | One look-up in a small map for each query. Not timed. |
| [Reusing a forgotten node's name lifted a pin](control-reused-node-name-drops-pin.md) | C26, C27, C38 | fixed | `PinsTest.noReusedNameTakesADrainedSiteOutOfItsRegion` | A new node cannot take the name of a pinned site's last node to another site. It cannot put a drained site in another region while another record names that site. |
| [An edge forgot its own rotation, and the rotated group token wrote again](control-rotation-undone-by-old-replica.md) | S8 | fixed | `StaleRoutingTest.aReplicaThatIsOlderThanAnAccountDoesNotUndoTheRotationOfItsDefaultGroup` | none |
| [A suspended organization deleted its databases at a node that had just started](control-suspended-deletes-at-started-edge.md) | Q9 | fixed | `SuspensionsTest.aSuspendedTenantChangesNothing` | A restore in place or a job's change first asks the ledger, if its edge has had no word from it for 1.5 s. |
| [A keyed delete that a suspension had refused deleted the database when it was repeated](control-suspension-ignores-keys.md) | C6 | fixed | `SuspensionsTest.aRepeatGivesItsFirstAnswerThoughASuspensionHasBegunOrEnded`, `e2e/src/quotas.test.ts` | A suspended organization's keyed create or delete takes an entry of the catalog, and gets 503 while the centre is down. The fix needs level 5. |
| [An export that spanned an override had pages of two histories](core-export-mixes-eras.md) | An export is one intact snapshot, or breaks its connection | fixed | `CopiesTest.aSnapshotOfALostCommitGetsNoPagesOfTheOneThatTookItsVersion` | One look-up of the history for each read of a snapshot that is no longer the head. |
| [A leader whose disk hung on reads kept its shards](core-hung-reads-keep-lead.md) | A shard serves while two of its three voters are up, and the status names what is stuck | fixed | `DiskProbeTest`, `ReadWatchTest` | Two updates of a counter around each call that reads from RocksDB. That was not measured. |
| [A fleet's only host served from a disk that it knew to be old](core-lone-host-ignores-mark.md) | A node whose folder is behind its mark waits | fixed | `RestartRuleTest.norWhileItsMarkShowsThatItIsOldUntilAnOperatorOverrides` | An operator who sets such a host back on purpose must delete its mark first, as the runbook says, or else override its shards. |
| [CSV that is uploaded over HTTP gets a bare syntax error](csv-at-upload-route.md) | an error names its cause | fixed | `OtherExportersTest.aSpreadsheetIsRefusedWithTheWayToImportIt` | none |
| [A quote in a CSV header makes all columns one](csv-inch-mark.md) | P33 | fixed | `CsvTableTest.aColumnHasATypeThatChangesNoValue`, `quotesThatMaySwallowRowsAreNeverGuessedAt` | a file with tabs is read up to twice more |
| [An empty folder that the wrong release had started was refused by the right one](empty-folder-keeps-old-level.md) | A node of the wrong release is shut out, and the right release then opens its folder | fixed | `LevelMarkTest.aFolderOfAnyEarlierReleaseStartsAtTheOldestLevel`, `e2e/src/upgrade.alone.ts` | One more file in a new folder, until its node meets a peer. |
| [An export from a lost fleet's backup was refused while the new fleet answered](export-of-lost-fleet-refused.md) | O30 | fixed | `e2e/src/backup.test.ts`, "comes back on new disks and ports" | none |
| [A fleet's restore undid the last confirmed deletes and settings](fleet-restore-undoes-deletes.md) | B10, N5 | fixed | RevocationsTest.soIsADeleteAndItsRepeat, soIsARotationAndASettingButNoCreate, `e2e/src/backup.test.ts` | With a backup, each delete and change of settings waits for one upload. While the store is away they take effect, but get 504. |
| [The heap of Flotilla's own functions counts against no limit](functions-heap-uncounted.md) | other tenants are protected | fixed | `TursoFunctionsTest.aCallsHeapCountsAsItsStreamsMemoryWhileItLasts` | a call on megabytes can get `SQLITE_NOMEM` |
| [An import refuses `ALTER COLUMN` and `vector_top_k`](import-refuses-own-sql.md) | P17, V2 | fixed | `OtherExportersTest.aScriptMayAlterAColumn`, `aScriptMaySearchItsOwnVectorIndex` | none |
| [An import replaces stored values that the app's own function computed](import-rewrites-app-hashes.md) | D4 | fixed | `ImportedStoredValuesTest.whatTheAppsOwnFunctionStoredIsNeverReplaced` | such a file is refused |
| [The audit list left out the newer fields of a call](jobs-audit-omits-limits.md) | an entry gives the names and limits in the body | fixed | `e2e/src/watch/audit.ts`, "shows rate limits" | none |
| [A cancelled job changed databases after its counts were final](jobs-cancelled-job-goes-on.md) | the counts are final once `under_way` is 0, and a database that is `failed` is unchanged | fixed | `LateChunksTest` | one more call and one round of the ledger shard for each lot; level 5 |
| [A dry run passed over the quota of writes, and a refused write ended its stream](jobs-dry-run-ignores-quota.md) | a dry run meets the checks of a commit; a request that gets 429 has changed nothing | fixed | `JobsTest.aDryRunFailsWhereTheQuotaOfWritesIsUsedUp`, `DatabaseQuotasTest` | on a stream with temporary tables or settings, a pipeline of several requests gets 200, and its write fails with `QUOTA_EXCEEDED` |
| [An upload inherited the mark of a job](jobs-import-keeps-mark.md) | an imported file or dump has had no job | fixed | `e2e/src/jobs.test.ts`, "runs on an upload" | none |
| [A query job ran on a database several times, and billed each run](jobs-query-billed-many-times.md) | a job counts like any other client | fixed | `JobsTest.aQueryWithLargeRowsIsBilledOnceOnEachDatabase` | a query has fewer databases under way; level 5 |
| [A reduce ignored its organization's limits, and a stuck one kept its place](jobs-reduce-limits.md) | a reduce has the limits of one request, and other tenants are protected | fixed | `ReducerTest`; `e2e/src/jobs.test.ts`, "holds a reduce" | a reduce is billed in `cpu_ms`, from level 5 |
| [A reduce refused a column named `rowid`, and rows far below the job's limit](jobs-reduce-table.md) | a reduce runs over the rows of any job | fixed | `JobsTest.reduceTakesColumnsThatAreNamedAsTheRowid`, `ReduceInMemoryTest.longNamesOfDatabasesTakeNoRoomFromTheRows` | the rows are parsed twice; the table may take 128 MiB, up from 96; past 24 MiB of names it is a view |
| [A table named as a pragma turned off a job's check](jobs-table-hides-pragma.md) | foreign keys are checked before a migration commits | fixed | `JobsTest.aTableThatIsNamedAsAPragmaTurnsNoCheckOff` | none |
| [Creates and deletes failed while their shard's leader could not reach the centre](leader-cut-from-centre.md) | Changes work through one fault | fixed | `CutLinksTest`, `e2e/src/bad-links.alone.ts` | While that link is down, the shard's catalog entries take one more hop. |
| [A database could move to a shard that had no snapshot yet, and be lost with it](move-to-shard-without-snapshot.md) | O39 | fixed | UploaderTest.theLogIsNotReleasedBeforeTheFirstSnapshot, `e2e/src/backup-moves.test.ts` | While the store is away, no database moves to a shard whose leader was elected meanwhile. A shard keeps its log during its first snapshot. |
| [The operator's repeated delete removed a database of a later organization](operator-repeat-reaches-later-organization.md) | C6 | fixed | `LateOrdersTest.anOperatorsRepeatedDeleteSparesALaterOrganizationOfTheName` | For a day, the admin token cannot use the same key to delete the same name in the later organization. The fix needs level 5. |
| [A migration ran twice after its ledger shard went back by 32 migrations](ops-job-runs-twice-after-ledger-override.md) | a database has a migration exactly once | fixed | `JobsTest.aDatabaseThatMayHaveForgottenAMigrationFailsItOnceTheLedgerIsSetBack` | such a database fails with `MIGRATION_UNKNOWN`; a job's record has one more field, from level 5 |
| [An organization's deletion ended before its shards had deleted its databases](organization-ends-before-its-deletes.md) | Q10 | fixed | `LateOrdersTest.anOrganizationLastsUntilItsShardsHaveItsDeletes` | The name stays taken while such a shard has no leader. |
| [An override went on from a copy that was older than the backup](override-passes-over-later-backup.md) | O25, O27 | fixed | `e2e/src/backup-old-disks.test.ts` | A new call at level 5. While the backup cannot be read, an override needs `--discard-backup`. |
| [With a slow backup store, every override was refused as too late](override-slow-store.md) | O25 | fixed | None in the project. The finder's script, with a slow store, was run again. | none |
| [`RANDOM ROWID` gives ids that can be guessed](random-rowid-counts-up.md) | what the option means in libSQL | fixed, by a refusal | `ForeignSyntaxTest.whatIsNoneOfThemChangesNothing`, `OtherExportersTest.aTableWithRandomRowidsIsRefused` | SQL that has the option must drop it, and a libSQL file with it must come as a dump |
| [A change that got 400 called a move off](refused-change-ends-move.md) | A refused call changes nothing | fixed | `MovesTest.aChangeThatIsRefusedLeavesAMoveAlone` | none |
| [`\pL` misses the letters that are newer than 2010](regexp-misses-letters.md) | V9 | fixed at level 5 | `RegularExpressionsTest.matches`, `randomPatternsFindWhatTheJdkFinds` | as for [the wrong case](regexp-wrong-case.md) |
| [A pattern that ignores case never ends](regexp-never-ends.md) | V9, U19 | fixed | `RegularExpressionsTest.matches`, `noLetterHangsAFleetThatIsNotYetFinalized` | none |
| [`REGEXP` confuses `Y` with `[Yy]`](regexp-wrong-case.md) | V7, V9 | fixed at level 5 | `RegularExpressionsTest.matches`, `randomPatternsFindWhatTheJdkFinds`, `EditionUpgradeTest` | indexes on regular expressions are checked or rebuilt once |
| [A drill counted writes twice if the old fleet deleted the organization meanwhile](restore-drill-counts-twice.md) | O33 | fixed | RestoreTest.usageStaysOfAnAccountThatMayHaveBeenDeletedPastTheCatalog | none |
| [A restore to a time gave a deleted organization's data to the later owner of its name](restore-earlier-organization.md) | O30 | fixed | RestoreTest.earlierOrganizationOfTheNameIsReachedOnlyByItsId, laterOrganizationCountsBeforeTheBackupHasIt | While the catalog's backup is behind, a restore needs `--from-org-id` |
| [After the runbook's repair of a log, deleted data outstayed the retention](restore-mended-log-never-expires.md) | O34 | fixed | UploaderTest.dataLeavesInTimeAfterTheSnapshotsOfAnIdleLogWereDeleted | Two more listings for each leader and oldest snapshot |
| [A shard's older backup place passed for a deleted database's last state](restore-older-place-passes-for-last.md) | O29, O38 | fixed | RestoreTest.placeThatTheShardHasLeftDoesNotPassForItsEnd, VerifierTest.anEarlierPlaceIsCheckedAndTheGapAfterItIsNamed | `verify` also reads the places that a shard has left |
| [The override founded a shard empty when a region's backup disk was not mounted](restore-override-passes-region-place.md) | O25 | fixed | ShardPlacesTest.norIsAPlaceWhoseDiskIsNotMounted | If a region's place is really lost, the operator must move the shard's notes away, or discard the backup |
| [After a region's restore, `backup restore` said that the pinned group was gone](restore-region-group-gone.md) | O30 | fixed | `e2e/src/region-restore.test.ts` | none |
| [An organization's region did not keep its ledger shard there](restore-region-ledger-leaves.md) | An organization with a region has its usage, limits and jobs kept there | fixed | `PinsTest.anAccountsRegionHoldsItsLedgerThroughDrainsAndLossesUntilItIsDeleted` | Such a region's shards wait with two replicas while it has no spare host. Organizations that release 0.4.0 created have no stored region. |
| [A region's restore lost a database that had just moved](restore-region-loses-moved.md) | O39, A4 | fixed | ShardPlacesTest.theSnapshotsOfAllPlacesComeInOrderAndEachPlaceIsReadInItsTurn, RestoreTest.databaseThatWasLostWithItsRegionHasItsLastStateInTheEarlierPlace | none |
| [A region's restore gave the region's copies up before it found the backup damaged](restore-region-unchecked-backup.md) | A3 | fixed | `e2e/src/region-restore.test.ts` | The backup is read twice. While the first reading takes over 10 s, the call gets 503 and must be repeated, which the command does. |
| [A repeated `backup restore shop shop` gave an empty database](restore-repeat-gives-empty.md) | O30 | fixed | RestoreTest.importThatFailedDoesNotHideItEither, `e2e/src/backup.test.ts` | One more replay of a shard for each failed import of that name |
| [Undoing a delete at once left out the last confirmed writes](restore-undo-delete-at-once.md) | O30, O38 | fixed | RestoreTest.lastStateHasTheWritesThatTheFleetHadYetToUpload, lastStateIsRefusedWhileTheShardsBackupStaysBehind, `e2e/src/backup.test.ts` | With the fleet up, `backup restore` and `export` wait for two or three uploads, which are 4 s apart. A restore from a shard that is down needs `--at`. |
| [A token for tables is judged by words in its SQL](rights-by-words-in-text.md) | the rules of docs/use/table-tokens.md | fixed | `TableTokensTest.anInsertThatAutoincrementsReadsNoOtherCounter`, `wordsInStringsAndNamesRefuseNothing` | none |
| [A new database showed the slowest statements of a deleted one](slow-statements-by-name.md) | a name's next owner gets nothing of the earlier one's | fixed | `e2e/src/api/periods.ts`, "the slowest statements" | a database that moves starts its list afresh |
| [A burst of calls for insights ran a node out of memory](stress-insights-kill-node.md) | it is the database that took a resource that goes without | fixed | `BudgetTest.reportsThatAreBeingGatheredCountAgainstTheirTenant` | an organization's calls take turns at an edge, 12 at a time, and get 429 after waiting for 5 s |
| [Listeners with long lists of tables ran a node out of memory](stress-listeners-tables-kill-node.md) | an edge holds its limit of listeners, and gives the next 429 | fixed | `ListenerRoundsTest` | a listener with a large request counts as several |
| [`migrate()` on a libSQL replica deleted the children of a rebuilt table](sync-migrate-deletes-children.md) | both of Turso's clients work, and acknowledged writes survive | fixed | "a libSQL replica's writes" in `e2e/src/sync.test.ts` | requests with the header `x-libsql-client-version` leave the edge's short path. Not measured. Outside `migrate()`, the `PRAGMA` is refused below level 5, and for a client that uses neither the edge's `https` URL nor its own address. |
| [A move under steady writes sent a libSQL replica the whole database](sync-move-resends-database.md) | a sync sends only the changed pages, also across a failover and a move | fixed | `SyncPlansTest.aMoveInTheMiddleOfASyncCostsNoWholeDownload` | a move takes two steps along for each replica, while they fit |
| [A push that failed in one row committed the others, and triggers wrote their rows twice](sync-push-half-commits.md) | a transaction commits whole or not at all; past a limit, nothing is changed | fixed | `PushTest`; "a push" in `e2e/src/pushes.test.ts` | a push runs on a worker, and its connection is not used again. Not measured. A refused change holds up a replica's later ones until the app's `transform` leaves it out. |
| [A libSQL replica could not write again after a lost answer, or once its name was used again](sync-replica-stuck.md) | a fault suspends availability only while it lasts and 10 s more; after a reused name, the app need do nothing | fixed | "a libSQL replica's writes" in `e2e/src/sync.test.ts` | see [the migration's](sync-migrate-deletes-children.md) |
| [A database with its own `request_millis` fails all statements after an upgrade](upgrade-locks-out-limited-database.md) | O19, O16 | fixed | `EditionUpgradeTest.aDatabaseWithAShortLimitOfItsOwnOpensThoughTheWorkDoesNotFit`, `onlyAPatternThatMayMatchOtherwiseIsInDoubt` | none |
| [A migration that its owner had undone ran again](undone-migration-runs-again.md) | A database has a migration exactly once | fixed | `JobRepeatsTest.oneThatItsOwnerHasUndoneMeanwhileStaysUndone` | A mark takes two more bytes. The fix needs level 5. |
| [An edge took no detour if it reached only the last of a shard's members](no-detour-by-third-member.md) | D37 | fixed | `DetourOrderTest` | none |
| [A lost ledger's recount counted some writes twice against a quota](month-counted-twice.md) | B11, B14 | fixed | `LostLedgerTest.writesThatAreReportedAfterTheMonthsRecountCountOnce` | none |
| [One host's wrong clock ended a monthly quota](quota-follows-one-clock.md) | Q1, Q4, Q6 | fixed | `DatabaseQuotasTest.oneFastClockDoesNotEndTheMonth` | none |
| [JSON was refused for an index that has none, and a dump for duplicates that it did not have](json-check-blames-plain-index.md) | D8, P24 | fixed | `JsonIndexCheckTest.aVirtualColumnThatNoIndexHasMayEmbedJson`, `ConversionTest.aStringThatNamesAnIndexedColumnMakesNoDuplicates` | none |
| [A large write made the delete of a branched source fail at once](large-write-refuses-delete.md) | With nothing broken, every call is served | fixed | `UploaderTest.oneBehindALargeWriteIsAwaitedUntilThatIsStored` | none |
| [A restore could bring back an organization whose delete had been confirmed](deleted-organization-returns.md) | B10, N5 | fixed | "shards whose three disks are lost" in `e2e/src/backup.test.ts` | The operator's delete of or in an unknown organization gets 503 while the centre is down, and 504 while the backup is behind. |
| [A write that a quota refused ended its WebSocket's stream](quota-ends-socket-stream.md) | a stream with temporary tables or settings goes on outside a transaction | fixed | "outlasts a write that a quota refuses" in `e2e/src/api/sockets.ts` | none |
| [A regular expression with many alternatives timed out](regexp-alternatives-time-out.md) | a program for 0.4.0 keeps working | fixed | `PatternReaderTest`, `RegularExpressionsTest.listsWithCommonStartsFindWhatTheJdkFinds` | none |
| [Events' ids told a token for tables how many commits the database had](event-ids-count-commits.md) | a token for tables learns nothing of other tables | fixed | "gives a token for tables ids that tell nothing" in `e2e/src/changes.test.ts` | one HMAC for each such event, from level 5 on. Not measured. |
| [A database's first listener got a reset in place of a change of the schema](first-listener-gets-reset.md) | an event names the tables that have changed | fixed | `CommitNoticesTest.aChangeOfTheSchemaThatIsInTheLogWhenTheFirstListenerComesNamesItsTable` | every commit that changes the schema reads it twice, also with no listener. Not measured. |
| [`@libsql/hrana-client` doubled the last rowid of a protobuf cursor](cursor-doubles-rowid.md) | P1 | fixed | "@libsql/hrana-client's cursor" in `e2e/src/api/sockets.ts` | a protobuf cursor over HTTP gives no client a last rowid, and a WebSocket that offers both encodings speaks JSON |
| [A write that returned an infinity to libSQL threw after it had committed](libsql-returns-infinity.md) | P1, E1 | fixed | `MisledClientsTest.aWriteThatWouldReturnAnInfinityToAClientThatCannotReadOneDoesNotCommit`, `e2e/src/api/native-libsql.ts` | none, since the call threw before too |
| [The `libsql` package lost its `foreign_keys`, and its savepoints](libsql-loses-settings.md) | P1, D3 | fixed | `e2e/src/api/native-libsql.ts`, "libSQL" in `e2e/src/host-names.test.ts`, and "behind a proxy" in `e2e/src/orms/foreign-keys.ts` | a request of that client that changes the setting takes one more call to close its stream. Its `SAVEPOINT` outside a transaction is refused. |
| [A keyed job that a suspension had refused ran when it was repeated](keyed-job-after-suspension.md) | C6 | fixed | `SuspendedAccountTest.aKeyedJobKeepsItsFirstAnswerThoughASuspensionBeginsOrEnds`, `e2e/src/quotas.test.ts` | Such a refusal takes an entry of the ledger's log, and an account keeps the hashes of its last 1,000. The fix needs level 5. |
| [A region that returned during a central outage could not stand in for another](control-returned-region-has-no-vote.md) | K1 | fixed where the regions have enough replicas | `LostRegionsTest.oneOfThreeRegionsMayBeLostAfterAnotherHasReturnedInACentralOutage` and `twoOfThreeRegionsStillOutlastAPowerCut`; for what is left, `soMayOneOfThreeRegionsWithOneReplicaEach`, expected to fail | While one of three regions is away, the other two can spare fewer replicas. |
| [A ledger shard that had missed a group's delete held back the catalog's trimming](group-delete-holds-trimming.md) | The catalog stays bounded | fixed | `TrimmingTest.norDoesALedgerShardThatHasMissedTheDeleteOfAGroup` | none |
| [The audit list kept a clock's jump after the clock was right again](audit-time-stays-ahead.md) | S26, S29 | fixed | `AuditTest.aClockThatIsPutRightDatesLaterCallsRightly` | none |
| [A leader with no state removed the member that had the only copy](damaged-leader-removes-only-copy.md) | B8 | fixed | `raft.core.HealingTest.aDamagedLeaderDoesNotRemoveTheOnlySoundCopy` | A removal waits until the leader has a sound state. |
| [A database that an override lost is restored with an older state](lost-database-restores-older.md) | a restore from a backup gives the last state, or says what is missing | fixed | `backup.upload.RestoreTest.databaseThatAnOverrideLostHasItsLastStateFromTheEraBefore` | none |
| [The simulator's judge took a lost candidacy for a vote](judge-counts-dead-candidacy.md) | None. The judge was wrong. | fixed | `ConfirmedAnswersTest` | None |
| [A branch that was made while its source's delete waited could be lost](branch-during-delete.md) | A source is deleted only once the backup has its new branches | fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below | `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch` | A restored fleet holds some data that its owners meant to delete, for 7 days. |
| [A push that was sent again was applied twice](sync-push-applied-twice.md) | a push's changes are applied once | fixed | "is applied once if its request is sent twice" in `e2e/src/pushes.test.ts`; `PushTest.whatAnEarlierTryHasAppliedIsNotAppliedAgain` | two look-ups in each push. Not measured. |
| [After an override during a move, the loss of one site stopped the shard](override-in-move-needs-site.md) | F8, B7 | fixed | `OverrideStepsTest.anHeirThatWasJoiningMayFailTogetherWithTheLeaverInItsSite` | none |
| [The audit list missed calls that were answered late](audit-misses-late-calls.md) | The audit list has every management call but a `GET`, even one that was refused | fixed | `DeadlineTest.theAuditListHasItUnderTheIdThatItsCallerGot`, `e2e/src/late-changes.test.ts` | none |
| [A migration waited for the write lock of a database that it was to skip](skipped-database-needs-lock.md) | A database with another `user_version` is skipped | fixed | `JobsTest.aDatabaseAtAnotherVersionIsSkippedWithoutItsWriteLock` | One more statement on each database. |
| [A salvage leaves out databases that the copy holds](salvage-omits-databases.md) | the runbook's "A copy that was set aside" | fixed | `backup.SalvageTest` | the copy is read twice, and the folder also gets databases that were deleted shortly before it was set aside. |
| [An integrity check lost the last rowid and the count of changes](integrity-check-zeroes-rowid.md) | D16, P1 | fixed | `StoredColumnsTest.aCheckKeepsTheLastRowidAndTheCountOfChanges` | none |
| [One machine's wrong clock counted twice, and refused restores to a time](one-machine-refuses-past.md) | C17 | fixed | BirthTimeTest.aWrongClockThatTheSequencerSharesWithOneHostRefusesNoPast | none |
| [Writes after a failed script succeeded, and never committed](writes-after-failed-script.md) | acknowledged writes survive | fixed | `MisledClientsTest.noWriteSlipsIntoTheTransactionOfItsFailedScript` | `@tursodatabase/serverless` can no longer commit the first half of a script that began a transaction and failed |
| [A pull after a conflict left the replica unreadable](sync-pull-breaks-replica.md) | both of Turso's clients work | fixed | "gets past a conflict that a pull … has met" in `e2e/src/pushes.test.ts`; `PushTest.aRowThatFailsMayBeDeletedOrWrittenAgain` | from level 5 on, a pull from a database that has had no push runs SQLite on a worker, and sends a few more pages. Not measured. |
| [Flotilla's own work on a tenant's text had no bound](own-work-on-text-unbounded.md) | one tenant cannot stop a node | fixed | `e2e/src/large-schemas.test.ts` and `TextWorkTest` | a statement whose checks need a collection of over a quarter of `query_memory_bytes` gets `SQLITE_NOMEM`. Each turn sets a thread-local. The time was not measured. |
| [`ALTER COLUMN` showed listeners a view of Flotilla's own](alter-column-names-own-view.md) | a commit's notice names the app's tables | fixed | the `ALTER COLUMN` case of `CommitNoticesTest.eachCommitNamesItsTables`, which had expected the wrong name | none |
| [Over the storage limit, a replica's deletes could not be pushed](pushed-delete-blocked.md) | reads and deletes always work | fixed | `PushTest.whereNothingMayGrowAPushMayDeleteOrFreePages` | a push that frees pages passes whatever else it writes |
| [An import dropped an app's table that was named like one of libSQL's](import-drops-table-by-name.md) | P25 | fixed | `VectorImportTest` | None |
| [The slowest statements counted attempts that were thrown away](slow-statements-count-attempts.md) | The list gives the runs of each slow statement | fixed | `e2e/src/api/periods.ts`, "count no attempt that the host has thrown away" | A slow statement is listed once its request has ended. |
| [After a restore, the latest migration failed with a false `MIGRATION_UNKNOWN`](retry-says-unknown.md) | Only a database that has had 32 migrations since fails so | fixed | `JobsTest.butEarlierMigrationsCountAsSuchThoughTheirRecordsAreGone` | Marks from below level 5 count as earlier ones, so [the guard](ops-job-runs-twice-after-ledger-override.md) sees only the migrations since the finalize. |
| [A job called a database `done` whose migration another shard's restore had lost](job-done-though-lost-in-move.md) | A job lists a database that has lost the migration as `failed` | fixed | `JobLossTest.soIsOneThatWasMigratedElsewhereSinceARestoreMayHaveRepeatedItsMove` | After any data shard's loss, the next call about a migration checks all of its databases, and the job is `running` until their shards have answered. The fix needs level 5. |
| [The rehearsal took a port that was in use for UDP](rehearsal-port-taken-for-udp.md) | None. `flotilla warm` failed. | fixed | `FreePortsTest` | None |
| [After `migrate()`, a libSQL client left its proxy for the edge's inner address](clients-proxy-bypassed.md) | behind a proxy, libSQL keeps `foreign_keys = off` or gets 400 | fixed | `e2e/src/libsql-proxy.test.ts` | an edge with an `http` `public_url` no longer gives its own address. A client that goes there past that URL gets 400 for a lone `PRAGMA foreign_keys = off`, as it already did with an `https` one. |
| [An override made a written database anew, if its create had got 504](unconfirmed-create-served-empty.md) | C32 | fixed | `OverrideTest.aDatabaseThatWasWrittenThoughItsCreateGot504IsNotMadeAgainEmpty` | After an override that may have lost writes, every create that was waiting for the shard is marked as lost. Some were made before. |
| [A schema's text killed a node](schema-text-kills-node.md) | one tenant cannot stop a node | fixed | `LimitsTest.aStreamsCopyOfALargeSchemaCountsAsItsMemory` and `ScarceEdgeTest.aSchemasTextCountsAsTheImportsMemory`, which failed before | a schema of over a quarter of `query_memory_bytes` cannot be imported or dumped. If it has a stored column, it takes no write but a `DROP` |
| [A running request wrote long after its organization's suspension](request-outlives-suspension.md) | Q9 | fixed | "has its running requests ended" in `e2e/src/quotas.test.ts` | None |
| [A false `MIGRATION_LOST` had a migration run twice](false-loss-runs-job-twice.md) | A database that is `done` has had the migration exactly once | fixed | `JobRepeatsTest.aDatabaseThatItPassesOverRemembersItForAsLongAsANewOne` | A job logs one small entry for each database that it passes over. The fix needs level 5. |
| [The check of a dropped job killed every host of its ledger shard](check-of-dropped-job-kills-hosts.md) | B7, D9 | fixed | `JobLossTest.aCheckThatOutlivesItsJobLeavesTheNextOfThatIdAlone` | none |
| [An interrupted export left its scratch store behind](interrupt-leaves-scratch-store.md) | A command leaves no copy of a shard | fixed | `e2e/src/backup.test.ts`, "leaves no scratch store behind if its export is interrupted" | none |
| [A database's quota was not found used up until after its next request](quota-misses-counts-in-log.md) | A limit takes effect within 5 s of being reached | fixed | `DatabaseQuotasTest.countsThatWereInTheLogAtTheLastUseStillUseItUp` | none |

## Independent tests

Each was made by a model that had written none of the code, on real processes.

| Round | Part | Bugs | Covered | Left |
|---|---|---|---|---|
| Before the fixes, on 923f892 | Sixteen tests of under an hour | Over 100, with no digit after their name's first word | | |
| First, on 923f892, an hour each | The core | 6, `core-*` | Branches, restores and moves under faults; scrubs; hung disks; a database of 1.2 GB | A scrub with a hung follower; a restore beside a cut-over |
| | The operator's tools | 8, `ops-*` | Restores with PostgreSQL; paged S3 lists; certificates; SQLite's upgrade; files as people save them | A set-back fleet with equal terms; a move onto an older SQLite; `fleet init` with a changed `node_tls` |
| | A record of clients | 7, `record2-*` | 1.1 million requests through 100 faults, with no lost write or stale read | |
| After it | The fixes of SQL and imports | 5, `sql2-*` | | |
| Second, on 01b3841, an hour each | The core and its fixes | 10, `core3-*` | 13 minutes of load with 1,600 restores, 550 branches and 550 moves under kills, pauses, one-way cuts, hung syncs, lost marks and drains, with no violation; 22 rounds of kills of a lone host. Only read: stale routing, readdressing, the disk probe, deleting a corrupt copy. | Scrubs with a hung follower; a lost host's repair without room; a snapshot refused for room; a fast leader that restarts while a member is down |
| | Clients and connectors | 6, `clients3-*` | 51,000 operations of `@libsql/client`, the serverless driver, Drizzle, Kysely and Prisma under kills, pauses, moves and drains; 370 uploads under 12 faults; the shell; the console in Chromium | Partitions; a WebSocket's unread answer on a slow link; a refused head whose body comes over 1 s late |
| | The operator's tools | 10, `ops3-*` | Upgrades from 0.1.0 and 0.2.0 with `kill -9` before and during, with TLS, PostgreSQL and a drain; restoring 0.2.0's backups; restores during a drain; 32 odd schemas; the README's and the manual's examples | S3; real systemd; `fleet restore` killed midway; a drill beside a running fleet |
| | A record of clients | 7, `record3-*` | 1.15 million operations through 70 faults with real partitions, in four layouts, with 8,800 moves; no lost or doubled write, and no stale read. Six of the finds came from reading the code. | Packet delay; chained transactions that put a hand-over off; five relays that fail slowly; a restore and a cut-over that open each other's gate |
| After it, 25 to 37 minutes each | The fixes of streams, hand-overs and TLS | 4, `streams4-*` | 6,800 requests through 6 clean stops, 2 kills and a move; 200 streams with stored SQL through 4 moves and 4 stops | Slow links; one-way cuts; WebSockets over TLS; `defer_foreign_keys` in a lost transaction |
| | The fixes of late changes and late commits | 1, `late4-*` | 48 kinds of client, with TLS and nginx; blocks and rotations during commits of 400 MB; 640 uploads through kills, pauses and stops | A rotation after the writer's edge has died; a block during a cut-over; lossy links |
| | The fixes of restores, upgrades and `fleet apply` | 4, `ops4-*` | Eight restores of a fleet under random moves and deletes, one from a backup of 0.2.0; 34 odd schemas | The catalog's gap; S3; an apply killed midway; an FTS5 table with `tokenchars 'c='`, which failed its check once |
| | The fixes of old disks, clocks, moves and held history | 5, `core4-*` | 70 s of moves, restores, branches and slow exports through 5 kills; a lone host through 7 kills and power cuts. Only read: drains, scrubs, group tokens, shared places. | 504s beside restores every 0.5 s; unbounded history in the minute after a failover; a drain that waits for room may hold up a repair |
| Third, on 94ae9a3a, 50 to 60 minutes each | The core | 7, `core5-*` | 49,575 reads through 34 pauses and cuts, with none stale; 26 cases of tokens in 16 states of stale routing; readdressing; hung disks; cut links | A snapshot refused for room; several leavers on small disks; a scrub beside a hung follower; detoured queries may be charged to no account |
| | Clients and connectors | 13, `clients5-*`, and two from its leads | 45,600 writes over TLS WebSockets and keyed HTTP through 48 rounds of faults; 98,000 statements beside SQLite; 1,320 `ALTER COLUMN`s; round trips of 30 odd files and 132 schemas | The ORMs; a retyped column in a table of 2,000 fails; one `STREAM_EXPIRED` in 12 drains |
| | The operator's tools | 6, `ops5-*`, and four from its leads | Folders of 0.1.0 and 0.2.0 after `kill -9`, and a backup of 0.2.0; the manual's examples; S3 with 6% faults, and PostgreSQL; commands cut short; expired certificates | A fleet set back while its bucket is down; `fleet apply` trusts a cut-off edge's list; the steps with tar, systemd and keys |
| | A record of clients | 5, `record5-*` | 558,000 requests through 35 episodes, with 5 to 45 ms between sites, delay and loss; no lost write or stale read. Its checker missed 3 to 4 of 20 planted lies for one rule, and 19 waits of up to 10 s were not traced. | Faults between clients and edges; the placer's own moves during a site's loss |
| After it, about 30 minutes each | The fixes of SQL and clients | 7, `sql6-*` | 3,324 large statements beside SQLite; 5,402 writes of the serverless driver through kills; 256 keyed repeats. Only read: abandoned statements, and three small fixes. | Spilled journals on a full disk; `flotilla:` triggers through branches and restores; `changes()` after a `DROP TABLE` with a deferred key |
| | The fixes of clocks, backups and the audit list | 4, `ops6-*` | 470 branches under a wrong clock; folders of both releases after `kill -9`; revocations before a fleet's loss | A revocation does not wait while the catalog's backup begins anew; accounts may crowd operators out of the audit copies' queue |
| | The fixes of streams and hand-overs | 4, `streams6-*` | Three runs of load with dropped commits; clean stops. Only read: rows over the limit, long statements at a drain, frozen moves, a rotation's deadline. | Drops during a move or a restore; `SQLITE_BUSY_SNAPSHOT` after `BEGIN IMMEDIATE` while `block_writes` changes |
| | The fixes of disks, scrubs and lone hosts | 2, `core6-*` | 10,508 writes through hung, empty and old disks; all hosts replaced at once. Only read: turns at scans, relays, a drain's status, the operator's small fixes. | Snapshots to a hung follower repeat; two members were briefly in one site; a list of branches keeps its turn while it waits for a shard |
| Fourth, on 683e5ef6, 55 to 60 minutes each | The core | 3, `core7-*`, and one from its leads | 6,539 checks through 29 faults, with moves, restores and branches. Only read: relays, a drain's status, rows over the limit, two fixes of usage. | A keyed repeat does not keep its first request alive; detoured queries count for the follower's region; snapshots may repeat under heavy writes |
| | Clients and connectors | 3, `clients7-*`, and one from its leads | 15,608 transactions of Drizzle, Kysely, Prisma and the serverless driver under faults; five earlier fixes. Only read: the console, the shell, imports. | Moves took 4 to 30 s under interactive transactions; an upload computes indexed stored columns again, even if the app had its own functions |
| | The operator's tools | 6, `ops7-*` | Folders of 0.1.0 and 0.2.0 after `kill -9`, and a backup of 0.2.0; the packed release and the manual's local examples; six earlier fixes | A killed `up --restore` cannot be repeated; a new leader restarts the backup's lag; a 15 s `check` failed its `LimitProbe` on busy cores; systemd, keys and the override |
| | A record of clients | 5, `record7-*` | 340,000 requests, with 48 episodes of faults, 2,829 moves and 101 drains; no lost write or wrong answer. It caught 10 kinds of planted lie. | Two writes behind 100 KB of pipelined requests were applied after a close; a request with a baton skips the check for a hang-up; TLS |
| After it, on fa6083ae | The fixes of streams and keys, 20 minutes | 4, `streams8-*` | 12,791 writes through stops, kills, drains and moves. Only read: long rollbacks. | A keep-alive that is refused ends its stream; a rollback of gigabytes passes the edge's 35 s |
| | The fixes of upgrades and imports, 20 minutes | 5, `sql8-*` | 26 full-text shapes; a backlog of indexes through a kill | A tenant can make the backlog's view; a trigger stays after `DROP INDEX`; retyping the key of the widest `STRICT` table fails |
| | The fixes of backups, the audit list and clocks, cut off after 9 minutes | 2, `ops8-*` | A backup of 0.2.0 through 16 faults. Only read: detours, and lists beside a dead shard. | `rows_read` by database was 1% over the organization's after crashes; each revocation makes an object in the backup |
| | The fixes of disks, cut off after 10 minutes | 1, `core8-*` | 13,689 writes through 12 refills. Only read: second old copies, hung routing replicas, scrubs. | Large deletes at once can fill a disk |
| After those fixes | The fixes of stored columns and WebSockets | 5, `last8-*`; their fixers found five more | 240 upgraded databases under keyed writes. Only read: moves, a rotation at a hand-over, detours. | |
| Fifth, on e6d1765b, 55 minutes each | The core | 2, `core9-*` | 4,700 restores, 2,350 moves and 1,100 branches; 57,800 writes through 11 losses of sites, cuts and hung disks, with the placer's own moves; two regions 250 ms apart. Ran the fixes of second old copies, hung routing replicas and moves. Only read: scrubs, long rollbacks, detours, a rotation at a hand-over. | A restore twice got 503 for a client that still waited, on starved cores; a scrub with a hung follower |
| | Clients and connectors | 4, `clients9-*`, and one from its leads | 355,000 statements beside SQLite; 2,000 round trips and 2,400 imports; five clients through 23 faults; the console | `changes()` after `DROP TABLE` with foreign keys; `integrity_check` zeroes the last rowid after an FTS4 write; a shell's dump with a NUL in full-text content is refused; Prisma and `drizzle-kit` |
| | The operator's tools | 6, `ops9-*` | Folders of 0.1.0 and 0.2.0 after `kill -9`, and backups of 0.2.0; drills; restores with PostgreSQL in a drain; keys and certificates under load; about 40 commands of the manual | S3 and systemd; `shard restore` after a change of `prefix` may load the earlier fleet's state; one shard that cannot be restored stops the rest |
| | A record of clients | 1, `record9-*` | 860,000 requests through 92 episodes, most with TLS, with faults between clients and edges; no lost, doubled or misread write. One checker missed 1 or 2 of 19 planted lies. | With TLS, on cores that were 80 to 100% busy, one node stalled for up to 4.4 s and creates took 7.4 s, in two runs, for no cause that was found; clock jumps; delay |
| Sixth, on 8edfeefc, 45 to 55 minutes each, half of it on the fixes after the fifth | The core | 5, `core10-*` | 354,924 operations through 48 faults with partitions and drains; 38,090 writes through drains and lost sites. Only read: large deletes at once, and the vote of a member that avoids leading. | A leader with no state could remove a leaver that has the only copy; hourly scrubs |
| | Streams and clients | 4, `streams10-*` | 45,000 operations, most through Drizzle, Kysely and Prisma, under kills, pauses, stops, drains and moves; 1,166 half-closed or pipelined writes. Only read: the ageing of keys. | A drain took 145 s under long writes; 574 scripts that read and then write made almost no progress under overload; partitions |
| | SQL and imports | 4, `sql10-*`, of which one is `clients9-import-changes-stored-json` | 647 random schemas with round trips; 21 imports of files being written; dumps on a full disk under faults | A second byte-order mark breaks the shell's splitting; `ADD COLUMN … REFERENCES` over an older stored value orphaned rows, once |
| | The operator's tools | 3, `ops10-*` | Folders of 0.1.0 and 0.2.0 after `kill -9`, and a backup of 0.2.0; chains of four restores; a log of 1,154 objects in MinIO; the README, the example app and about 20 commands | `shard restore` reads only the first member's place; PostgreSQL and systemd |
| | A record of clients | 3, `record10-*` | 594,000 requests through 145 episodes; one run judged 239 rules, and caught 8,166 of 8,166 planted lies | Not traced: a move that was not called off, and a `BEGIN IMMEDIATE` of 3.1 s in a central fault |
| After it, 22 to 28 minutes each | The fixes of stored columns and imports | 6, `sql11-*`, all brought by those fixes | 18 migrations and 57 scripts, beside the parent commit and the shell | The same in an upgrade |
| | The fixes of backups and the ledger's clock | 3, `ops11-*`, written up as failed tries of those fixes | Five changes of place under 6,353 writes; two fleet restores. Only read: slow clocks before a move. | A note of a fork from one start on empty disks may block later restores of shards; a plain `up` suggests the override for a backup that is only out of reach |
| | The fixes of the override | 3, `core11-*`, one brought by them | Four runs of two overrides, with wrong clocks; usage, tokens and limits afterward | The check for a majority after a move that was cut short; a second era within a recount |
| | The fixes of streams and `RELEASE` | None | 47,000 statements with savepoints beside SQLite; 1,983 writes of the serverless driver under faults; six stops | `ROLLBACK TO` may still use up the news of lost settings; temporary tables after a late refusal |
| | The fix for a clock's jump | 3, `record11-*` | 28,000 writes and 1,344 branches to a time | A move may log a slow spell from a provisional time |
| Seventh, on d18063f7, an hour | Overrides, healings, the backup's identity, the witness and the catalog's regions | 3: [a restore that was cut short](restore-cut-short-looks-like-copy.md) lost databases; after a healing, a waiting move got 503, and a restore was refused. The same scripts passed on the fixes. | 25,298 writes and 3,369 creates through 158 healings and overrides, with a crash or a pause among the steps; 7 restores of a region under 573 moves; 9 set-backs of a shard and 2 of a fleet; 886 creates through lost regions and an emptied centre, with three regions and with five | An override still founds a shard with no copy empty, though it has a backup. Partitions; S3; a shard with a joiner. A follower died once in 44 runs of `tenant-repeats-copy-answer`, and left no log. |
| | Hot reads, testimony, pooled connections, usage, tokens for tables, jobs and Turso's SQL, from 9733429a to 9ee6d115 | 6: a hot database that moved [lost up to 0.7% of its own `rows_read`](../hot-reads.md), and [five misreads](csv-and-limit-misreads.md) of CSV files and `LIMIT`. The same scripts passed on the fixes. | 183,000 reads against an exact model, beside writes, changes of the schema, `VACUUM`, restores, rotations, blocks, deletes and moves, with kills, pauses, cuts and empty disks; copies served 77,000. 7 deposed leaders that woke beside one peer; 9,377 hang-ups; 73,563 pipelines on a full pool beside twins; 3,054 deleted databases with exact writes; a soak of 75,025 operations with power cuts; 288 attempts past a token's tables; 55 migrations under faults, moves and retries | [Two wrong answers under overload](../deleted-databases.md) were later traced to the generator. Copies through an override, and across regions, were only read. Three more finds were fixed later: [a pooled connection's listings](pooled-listings.md), [a dry run](job-dry-run-skips-commit-checks.md) and [a retry](job-retry-after-restore.md). |
| | Sync, live updates, quotas, insights, read regions, jobs and a region's restore, up to 706e99f9, on a busy machine | [Missed events](change-missed-after-alter.md), and a literal that insights showed after a parameter such as `$a(')`. Both are fixed. The manual now says what a restore or an empty ledger shard does to jobs and quotas. | Both sync clients through restores, moves, kills and broken links; 5,001 commits to listeners; 107,000 reads in read regions; 348,297 operations of the outside checker; a soak of 171,915 with power cuts | Two soaks with two regions failed on time alone, the second by one delete of 3,054 ms. One write waited 6.3 s with two hosts of a read region paused. One report that a setting did not call a move off was probably a false alarm. None of these was traced. Regional backup places and a month's end were not tried. |
| Eighth, from 3e527aaf to bbb2398e, an hour on a busy machine | Reused connections, staged commits, copies, vector search, jobs, deleted organizations and rolling upgrades | 1: [a job hung after a fleet's restore](job-route-lost-in-restore.md). The same script passed on the fix. | 2,078 pairs of databases on used and new connections; 851,000 reads of hot databases under faults; 808 vector searches beside a sort; 31 deletions of busy organizations; three upgrades, each finalized during moves and a host's refill, and then restored. On bbb2398e, a soak of 119,214 operations and 81,376 requests of the outside checker found no violation. | Just after a host returns empty, the status wrongly says that its disk lacks room. One create got 504 at an edge that was still starting. A reused connection shows in a file's change counter and in one operand of `EXPLAIN`. Keys that skip RocksDB were read, but had no test of their own. |

The four fixes that answered those tests had no independent test of their own: 3a22092c, 0ddf409b, 6dacbce2 and e00d114c.

Two soaks of 23 minutes ran on 4afa7e79, on four cores each, beside other work. Both failed, and neither lost a write or gave a stale read.

| Soak | Operations | Faults | Violations |
|---|---|---|---|
| Seed 64, `pairs` | 657,784 | 97 | 143 of the two `available`s; those shown are [the wait for the hot database's lock](record-lock-queue-busy.md). One of `known-errors`: [a wrong past](fast-leader-beside-silent-member.md). No shard stayed without a leader. |
| Seed 52, `five_sites` | 642,628 | 101 | 39 of `available`; those shown are the same wait. Three calls of 3.0 to 3.2 s in the run's first minute. |

Three soaks of 15 minutes ran later, on four cores each. All failed on time alone: no other judge objected.

| Soak | Operations | Faults | Violations |
|---|---|---|---|
| Seed 171, `split_roles`, on 72f19d6e, with builds on its cores | 356,728 | 65 | 3,705 of the two `available`s, and a create of 3.7 s. Reads took seconds for minutes. |
| Seed 171 again, on 6bd382fb, with its cores to itself | 363,849 | 67 | 87 of the two `available`s. Those shown are waits for the hot database's lock after [every node had restarted](known-cold-restart.md), when reads took 0.4 to 5 s. |
| Seed 172, `pairs`, just before 9086f242 | 418,803 | 63 | Eight reads of 3.1 to 5.2 s, in the run's first ten seconds |

Two more ran on eight cores each. Neither lost a write or gave a wrong answer.

| Soak | Operations | Faults | Violations |
|---|---|---|---|
| Seed 301, `five_sites`, `--megabytes 40`, 20 minutes, on f73aa52b | 802,580 | 102 | Two reads of a whole database took 3.8 and 5.6 s. [One dump](dump-on-nearly-full-edge.md) was refused. |
| Seed 303, `three_sites`, `--rate 800`, on 3b5150b1, ended after 9 of 15 minutes | 633,393 | 37 | A drain took over the harness's 90 s, for no cause that was found. 2,418 of the two `available`s; those shown are [waits for the hot database's lock](record-lock-queue-busy.md) during it. |

Four more ran on four cores each of a machine whose others were overloaded, the first three on 8edfeefc. All failed on time alone.

| Soak | Operations | Faults | Violations |
|---|---|---|---|
| Seed 172, `pairs`, 15 minutes | 379,201 | 57 | 271 of the two `available`s; those shown are the wait for the hot database's lock. |
| Seed 64, `pairs`, ended after 20 of 23 minutes | 519,694 | 75 | 353 of the two `available`s, all that wait. A drain took over the harness's 90 s; about 43 s of it were the scrubs that must precede a removal. |
| Seed 52, `five_sites`, 23 minutes | 586,143 | 92 | 1,061 of the two `available`s; those shown are that wait, and reads of 4 to 9 s at one moment, which were not traced. A delete got 504 after 3.1 s. |
| Seed 171, `split_roles`, 15 minutes, on 800e9745 | 385,647 | 69 | 7 of the two `available`s, all that wait |

On 3514d2c8, 4 of 1,500 seeds of the simulator failed: two for [a lone host's wait](lone-host-waits-for-centre.md), and two for [a slow rotation](rotation-outlasts-deadline.md).
On f908cf8f, seeds 1 to 1,500 were clean. The lone host's wait is still open, so some later seeds will fail. On two builds between those, seed 150 failed `PLACER_RESTS`: with very small shards,
new ones were still being moved after three minutes.
Of seeds 1,501 to 10,000 on 415ba9ce, eight failed for the lone host, and one [like seed 150](move-waits-for-all-scrubs.md). Of seeds 10,001 to 20,000 on fa6083ae, four failed, all for the lone host.

On 352bb480, 119 of the 128 scripts of the tests before the fixes held. One failed [for the first time](drain-unknown-on-young-successor.md). Four more show open bugs: `history-power-cut-after-loss`, `history-second-fault-no-vote`, `record-lock-queue-busy` and `record-starved-edge-deadline`.
The other four expect `ALTER COLUMN` to leave or accept rows that it now converts or refuses: `clients-alter-changes-values`, `clients-backup-not-restorable`, `sql-alter-changes-old-values` and `sql-alter-default-rewrites-rows`. The project's tests replace them.

The first round's scripts were lost with their machine; the project's tests remain. Changed tests and judges had [a review](../changed-tests.md) too.

### After 0.4.0

| Round | Part | Finds | Covered | Left |
|---|---|---|---|---|
| First, on 839cf090, under an hour each | The core | 7 | Failed, hung and full disks; torn writes; fleets of one and two hosts; hot copies and read regions under partitions; halts and overrides | A branch's seed across an override; a fast clock that lifts a monthly quota; a hung `tmp`; an override's call-off; any run with a backup |
| | The clients | 14 | Replicas in conflict; protobuf cursors under faults; tokens for tables in read regions; `drizzle-kit` | A push that is retried while the first waits; partitions; Prisma's and Kysely's migrations; the console's SQL box |
| | The operator's tools | 5, two of them in new fixes | A used fleet of 0.3.0; rolling from 0.4.0 and back; backups under partitions | Drains; a node that goes back in the finalize; jobs through restores |
| The fixes, 20 to 30 minutes each | Forks, suspensions, jobs and clocks | 3 | A cut-off region's writes were all salvaged; 131 cancelled migrations matched their counts | Saving on a full disk; a lone node on its old disk that is still up when the others return |
| | Replicas, restores and SQL | 7 | 54,000 patterns against 0.4.0; odd imports | Restores across regions' places; faults under load |
| | The catalog, backups, history and indexes | 5 | Load under faults in fleets of both releases; keyed repeats; delivery through a follower | An override as a healing in a mixed fleet; a region's restore that a host of 0.4.0 reads |
| For 15 minutes | Pacing, clocks and clients | 6 | Load under pauses, starvation and clock jumps | Read regions' leases after a sleep; whether a starved host really hands over |
| Second, on a23e7db7, cut short | The core, the clients and the operator's tools | 21 | | Their scripts were lost with their machine, so each fix began with a new reproduction |
| Third, on c9cb7047, 28 to 47 minutes each | The core and the record | 5 | 1,476,520 requests under 87 faults, with no lost write or stale read. Of 399 promises, 167 held, many judged only in part; 9 were broken by the finds, and 15 on time or availability | 208 promises were not judged |
| | The clients | 6 | 5,313 commits under 48 faults; listeners; Kysely's and Drizzle's migrations | Prisma; partitions; an index on `subtype()` that once missed a row |
| | The operator's tools | 5 | Rolling from 0.4.0 and back; 11 restores | Partitions; regions' places; a starved host |
| Their fixes, 9 to 28 minutes each | Replicas | 5 | 205 random histories of three replicas | A failover during a push |
| | Witnesses, healings and restores | 1 | 27 rounds of two old disks; healings without the centre | Slow links to witnesses; a deleted database that is exported with an override's older state |
| | Ledgers, SQL and pacing | 6 | A rolling upgrade and 14 faults; 59,992 patterns | Pacing during moves and drains |
| | The fixes of those finds | 5, all new with those fixes | A rolling upgrade; 74,439 reads of pragmas beside schema changes | The last four repairs had no tester |
| Fourth, on 933b560f | The core and the record | 2 | 874,387 requests under 102 faults. Of 399 promises, 278 held and 12 were broken | 109 promises were not judged |
| | The clients | 6 | | |
| | The operator's tools | 4 | | |
| The fixes after it | SQL | 6 | | |
| | The core | 3 | | |
| | Replicas | 6 | | |
| | Reads and bounds | 5 | | The last repairs of SQL, the core and replicas had no tester |

The first testers judged four changes of tests to be weaker: seed 80 is expected to fail, `UnsureClientsTest` holds the lock for less time, no test on real processes covers a cut of history any more, and two exact checks of `SqliteLimitsTest` became expected failures.
The cut of history has its test again. Since then, `BackgroundCostTest` allows 975 messages for 925, which is the cost of four more witnesses. Three tests of `NarrowLinkTest` and `PushTest` became expected failures when their fixes were taken back.

Seeds 700,000 to 702,999 of the simulator ran on 90948c7a, and five failed. None lost data. Three were the known lone host, and one showed [a late storage limit](usage-in-future-hour.md).
In seed 702134, the simulated operator did not repeat an override that a central outage had refused. It now does.

## What 0.2.0 had admitted

The files call these *known bugs*, by these numbers. They were read from that release's manual and journal.

| | Bug | Outcome |
|---|---|---|
| 1.1 | A lone host's old disk | [Partly fixed](disk-known-lone-old-disk.md) |
| 1.2 | Two old disks | [Partly fixed](two-old-disks.md) |
| 1.3 | The override undoes deletes, and loses writes | Deletes are [fixed](disk-known-override-delete.md). The writes break no promise: no copy of them is in reach, and the operator orders it with `--accept-data-loss`. |
| 1.4 | A restore loses the last 10 s | [Open](backup-last-seconds.md) |
| 1.5 | Backups are off by default | No promise: a region's loss takes all three disks, and only the operator can name a place elsewhere. |
| 1.6 | A disk that its node has left | [Partly fixed](disk-known-old-mark.md) |
| 1.7 | An only copy's last frame | [Fixed](only-copy-last-frame.md) |
| 1.8 | A flipped bit spreads | [Partly fixed](flipped-record-spreads.md) |
| 1.9 | History's bounds in bytes | [Open](history-bound-in-bytes.md) |
| 1.10 | CRLF in a dump's values | [Open](import-line-ends-in-values.md) |
| 1.11 | The audit list loses entries | [Partly fixed](fleet-drained-audit.md). A crash's last 100 ms and a fleet's restore are as promised (S27, O33). |
| 2.1 | A stale read after a suspension | [Fixed](disk-known-stopped-clock.md) |
| 2.2 | A resent baton writes twice | [Fixed](history-baton-twice.md) |
| 2.3 | `ALTER COLUMN` checks no row | [Fixed](alter-column-not-null.md) |
| 2.4 | Old spellings in a full-text index | [Partly fixed](full-text-old-spelling.md) |
| 2.5 | Sizes after a shard's restore | [Fixed](usage-forgotten-move.md) |
| 2.6 | Writes leave the usage | [Partly fixed](usage-lost-writes-leave.md) |
| 2.7 | `rows_read` is too low | [Partly fixed](usage-reads-lost-in-failover.md) |
| 2.8 | Hours after a clock's jump | [Fixed](usage-hours-after-sleep.md) |
| 2.9 | The sum lacks a new database | [Fixed](usage-new-database-unlisted.md) |
| 2.10 | Bad text, and Prisma's codes | [Open](known-bad-text-and-prisma-codes.md) |
| 3.1 | A crash in SQLite would kill hosts | No such crash is known. Quarantine (S18) is promised for a database, and not against a tenant who uses many. |
| 3.2 | A partition delays a group's rotation | No promise: the 5 s are excused there (F18), so that queries go on (B7). |
| 3.3 | A fleet's restore revives tokens | [Partly fixed](backup-fleet-rotation.md). That a drill takes production's tokens is promised (O33). |
| 3.4 | A revoked API token's own tokens stay valid | It is what S9 promises. A rotation ends them. |
| 3.5 | Backups are not encrypted | No promise: the manual leaves that to the bucket, and gives the retention (O34). |
| 3.6 | Nodes trust each other | No promise: nodes are assumed not to lie (F14). |
| 3.7 | An edge's memory is not shared by account | [Fixed](known-edge-memory-by-account.md) |
| 4.1 | 503 for good after a move | [Fixed](move-to-shard-founded-anew.md) |
| 4.2 | A site lost during a replica's move | [Fixed](fleet-site-lost-in-move.md) |
| 4.3 | Overlaps that stop a shard | Open: [a power cut](history-power-cut-after-loss.md) and [a second fault](history-second-fault-no-vote.md). Two lost disks, or one beside a reboot, are outside the fault model (F12, F13). |
| 4.4 | 1,000 nodes get no sequencer | [Partly fixed](known-cold-fleet-redials.md), and not run again |
| 4.5 | The catalog waits for a destroyed node | [Open](history-second-fault-no-vote.md). The test shows the same wait in a shard. |
| 4.6 | A statement outlives its deadline | [Partly fixed](statement-outlives-deadline.md) |
| 4.7 | A drain did not end on a full disk | No promise: all nodes shared a disk with 3 GB free, and a drain [waits for room](ledger-replica-overfills-host.md). That cause is inferred, and the runs were not repeated. |
| 4.8 | Indexes that cannot be rebuilt | [Partly fixed](index-rebuild-fails-every-request.md) |
| 4.9 | A node stops at a failed write | It is what O21 and O22 promise, and loses nothing. |
| 4.10 | An unfinished commit is removed in one step | [Fixed](unfinished-commit-one-step.md) |
| 4.11 | A paused writer of the embedded store | [Open](known-embedded-store-paused-writer.md) |
| 5.1 | 30 s for the write lock | [A stated limit](record-lock-queue-busy.md) |
| 5.2 | A queue of 512 writers | [Fixed](record-lock-queue-full.md) |
| 5.3 | A restart of everything under load | [Open](known-cold-restart.md) |
| 5.4, 5.10, 5.11, 5.19 | The brief's load, failover under load, nodes of one core, slowdowns | Missed targets of speed, which the manual states. One failover of 2.3 s on a busy machine was over the promised 2 s, and was not looked into. |
| 5.5 | A starved edge's late create | [Open](record-starved-edge-deadline.md) |
| 5.6 | 503 for a long request at a hand-over | [Fixed](record-long-request-at-handover.md) |
| 5.7 | Reads of 20 to 40 MB take over 3 s | Speed. The 3 s stand for "never waits on the centre" (B1), and such reads took 1 to 6 s over a whole run. |
| 5.8 | Usage lagged on 1,000 nodes | [Not run again](known-cold-fleet-redials.md) |
| 5.9 | A second fault after a site's loss | [Open](history-second-fault-no-vote.md) where two replicas are up. With two of three down, no service is promised (F11). |
| 5.12 | A lock that its client has left | [Partly fixed](lock-kept-by-client-that-left.md) |
| 5.13 | A large statement fails | [Fixed](large-statement-within-limits.md) |
| 5.14 | A clean restart fails a request | [Open](known-clean-restart-race.md) |
| 5.15 | A distant sequencer's handover | [Fixed](known-distant-sequencer-handover.md) |
| 5.16 | Drains of over 90 s | No promise gives a drain a time. The 90 s are the fault harness's. |
| 5.17 | 409 or 429 past the bounds on keys | It is what D25 and D26 promise, and no write is applied twice. |
| 5.18 | Other refusals by design | Each comes only under a fault that excuses it (S10, F18, F20). Only releases of one protocol are promised a rolling upgrade (O16). |
| 5.20 | The manual on quarantine | [Fixed](../manual-disagreements.md) |
