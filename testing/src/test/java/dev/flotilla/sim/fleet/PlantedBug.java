package dev.flotilla.sim.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bugs that the simulator must catch, as edits to the source. {@link Planter} applies each to a
 * scratch copy, so none is ever in the program. When the code moves, move its edit with it.
 */
enum PlantedBug {
  FOLLOWER_SKIPS_FSYNC(
      "raft/core/Follower",
      "raft.sendAfterSync(leader, raft.message().setAppendReply(reply.setMatched",
      "raft.send(leader, raft.message().setAppendReply(reply.setMatched"),
  LEADER_SKIPS_FSYNC(
      "raft/core/Leader", "reachedByQuorum(syncedIndex,", "reachedByQuorum(log.lastIndex(),"),
  VOTE_SKIPS_FSYNC(
      "raft/core/Raft",
      "sendAfterSync(from, message().setVoteReply(reply));",
      "send(from, message().setVoteReply(reply));"),
  VOTE_IGNORES_LOG(
      "raft/core/Raft",
      "term >= term() && !Positions.isBefore(request.getLast(), reach())",
      "term >= term()"),
  VOTE_FROM_OLD_DISK("raft/core/Raft", "hardState.incarnation() == node.incarnation()", "true"),
  RECOVERY_FORGETS_FLOOR("raft/core/Recovering", "floor = bestReach();", "floor = Positions.NONE;"),
  OVERRIDE_TAKES_THE_WORST_COPY(
      "control/placement/Copies", ".max( comparing( this::of", ".min(comparing(this::of"),
  OPEN_OVERRIDE_IS_FORGOTTEN("control/placement/Overrides", "resumeIfDue(placement);", ""),
  WITNESS_SEES_UNCOMMITTED_ENTRIES(
      "raft/driver/ObservedCommits",
      "member.appliedStamp()",
      "member.stampOf(member.raft.log.last())"),
  DEPOSED_LEADER_JUDGES_AN_OBSERVED_COMMIT(
      "raft/driver/ObservedCommits",
      "leader.append(LogEntry.newBuilder().setObservedCommit(observed));",
      "Halted.halt(member.raft, Halt.getDefaultInstance());"),
  WITNESS_GOES_BY_THE_INDEX("control/Witness", "stamp.getTermId() == last.getTermId()", "true"),
  WITNESS_FORGETS_AT_A_RESTART(
      "control/Witness", "observedCommits.put(stored.getShard(), stored);", ""),
  OBSERVED_COMMIT_OF_AN_EARLIER_ERA_COUNTS(
      "raft/driver/ObservedCommits", "Terms.eraOf(observed) < member.wholeSinceEra()", "false"),
  FOLLOWER_IGNORES_THE_TERMS_ID("raft/core/Follower", "ownId == leadersId ||", "true ||"),
  READ_IS_NOT_CONFIRMED(
      "raft/core/Confirmation", "return round <= confirmedRound;", "return true;"),
  READ_TAKES_AN_EARLIER_ROUND(
      "raft/core/Confirmation", "return lastRound + 1;", "return confirmedRound;"),
  READ_JOINS_A_CALL_ALREADY_SENT(
      "raft/core/Confirmation", "progress.onAck(round);", "progress.onAck(lastRound + 1);"),
  REFUSAL_COUNTS_AS_AN_ACK(
      "raft/core/Confirmation", "progress != null && counts(node, ack)", "progress != null"),
  SILENCE_COUNTS_AS_AN_ACK(
      "raft/core/Confirmation",
      "isWanted |= !isConfirmed(round);",
      "confirmedRound = Math.max(confirmedRound, round);"),
  ACK_OF_ANOTHER_TERM_COUNTS(
      "raft/core/Confirmation", "given.getTerm() == needed.getTerm() &&", ""),
  ACK_IS_GIVEN_TO_ANY_LEADER("raft/core/PublishedRole", "&& leader.equals(node)", ""),
  ANY_VOTERS_EDGE_CONFIRMS("raft/core/PublishedRole", "&& Confirmation.meets(ack, wanted)", ""),
  /** Other threads then still speak for the old leader after the vote for a new one has left. */
  ACK_OUTLIVES_A_VOTE(
      "raft/core/Raft",
      "&& !next.equals(published))",
      "&& !next.equals(published) && !next.equals(PublishedRole.Following.NOBODY))"),
  EDGE_REUSES_AN_ACK(
      "shard/QueryPort",
      "return followers.leaderAck(shard, leader);",
      "return given.merge(shard + leader, followers.leaderAck(shard, leader), (old, now) ->"
          + " now.getTerm() == 0 ? old : now);",
      "private final NodeContext context;",
      "private final NodeContext context; java.util.Map<String, LeaderAck> given = new"
          + " java.util.HashMap<>();"),

  READ_JOINS_A_CONFIRMATION_THAT_HAS_LEFT(
      "raft/driver/Confirmations",
      "if (round == null) {",
      "if (round == null || round.isOver) {",
      "byShard.remove(round.shard);",
      ""),
  CLIENT_LOOP_TAKES_ANY_ACK(
      "raft/driver/Confirmations", "isConfirmedBy(round.shard, peer, ack)", "true"),
  CLIENT_LOOP_TAKES_SILENCE_FOR_AN_ACK(
      "raft/driver/Confirmations",
      "rounds.forEach(Round::askLeader);",
      "rounds.forEach(round -> round.end(true));"),
  READ_SKIPS_ITS_BARRIER("raft/driver/Confirmations", "leading.isOwnQuorum()", "true"),
  READ_PASSES_A_FAILED_BARRIER("host/read/ReadBarriers", "!hasPassed", "false"),
  READ_IGNORES_A_STOPPED_OBJECT("object/session/StoredView", "database.stopped == null", "true"),
  READ_JOINS_A_REQUEST_ALREADY_SENT(
      "host/read/ReadCopy", "new Waiter(lastAsked + 1,", "new Waiter(lastAnswered + 1,"),
  COPY_KEEPS_AN_OLD_PAGE(
      "host/read/CopyPages",
      "before != null || (patch.isWhole() && !isFull())",
      "patch.isWhole() || patch.number() != 2 && before != null"),

  COPY_OUTLIVES_A_DELETE(
      "host/read/ReadCopy",
      "_ -> onFailure());",
      "failure -> { if (latest() != null && failure.code().httpStatus() == 404) { isAskingPlainly ="
          + " false; onUpdate(number,"
          + " update().toBuilder().clearCommits().clearStartsOver().build()); } else { onFailure();"
          + " } });"),
  COPY_IGNORES_A_ROTATION(
      "host/read/ReadEngine", "!node.host.admits(call.grant, view.record())", "false"),
  QUICK_REQUEST_IGNORES_ITS_WITNESS(
      "host/read/QuickReadIndex",
      "askWitness(witness, ackRequest), QuickReadIndex::check",
      "completedFuture(ackRequest), (answer, _) -> answer.getUpdate()"),
  REQUEST_IS_NOT_CONFIRMED(
      "host/read/HotDatabases",
      "leader.replica().isConfirmedBy(copy, request.getLeaderAck())",
      "true"),
  OUTPOST_SHOWS_A_HIDDEN_PAGE("host/read/CopyView", "content.hidden.hides(number)", "false"),
  OUTPOST_KEEPS_SQLITES_CACHE(
      "host/read/Copy",
      "new CopyView.Content(node.contentIds.getAsLong(), content.schema,",
      "new CopyView.Content(update.getVersion() == last.getVersion() ? content.id :"
          + " node.contentIds.getAsLong(), content.schema,"),
  /** One region can then see a write before another has heard of it. */
  OUTPOST_OF_ONE_REGION_IS_ENOUGH(
      "host/region/FarDatabase",
      ".allMatch(it -> it.hasHeard(count))",
      ".anyMatch(it -> it.hasHeard(count))"),
  OUTPOST_OUTLIVES_A_DELETE(
      "host/region/FarReads",
      "withdraw(entry.getDatabaseDeleted().getRoute().getSequence())",
      "completedFuture(null)"),
  OUTPOST_IGNORES_A_ROTATION(
      "host/region/FarReads",
      "withdraw(entry.getDatabaseChanged().getRoute().getSequence())",
      "completedFuture(null)"),
  OUTPOST_OUTLIVES_A_MOVE(
      "host/move/CutOver", "farReads.withdraw(sequence)", "completedFuture(null)"),
  OUTPOST_OUTLIVES_ITS_LEADER("host/query/Leadership", "farReads.start();", ""),
  OUTPOST_IGNORES_THE_SECOND_HOSTS_UPDATE(
      "host/read/OutpostCopy", "announced.reaching(heard.getAnnounced())", "announced.reaching(0)"),
  OUTPOST_TRUSTS_ONE_CLOCK("host/read/OutpostCopy", "return hasLease() ?", "return !isWithdrawn ?"),
  OUTPOST_IS_DROPPED_EARLY(
      "host/region/LeaseWait", "multipliedBy(5).dividedBy(4)", "dividedBy(10)"),
  RESTART_FORGETS_VOTE_HOLD(
      "raft/core/Raft", "this.votesHeldUntil = now + Timing.VOTE_HOLD_NANOS;", ""),
  LOG_IS_CUT_BEFORE_THE_FLUSH("storage/log/Checkpointer", "parts.tables().flush();", ""),
  LOG_IS_CUT_ABOVE_NEEDED_ENTRIES(
      "raft/driver/Checkpoints", "return oldest;", "return Long.MAX_VALUE;"),
  TABLES_RUN_AHEAD_OF_THE_LOG(
      "storage/log/Checkpointer",
      "Futures.on( parts.loop(), log.syncUnhurried(), _ -> onSynced(new Frozen(layer, checkpoint,"
          + " flush)));",
      "onSynced(new Frozen(layer, checkpoint, flush));"),
  STALE_FRAME_IS_REPLAYED(
      "storage/log/LogRecovery",
      "if (!belongsAt(position, header)",
      "if (header.logId() != checkpoint.logId()"),
  CHECKPOINT_MISSES_STATE_IN_MEMORY(
      "raft/driver/Checkpoints",
      "member.stageState(); oldest",
      "oldest",
      "while (member.stageSomeState())",
      "while (member == null)"),
  LEADER_SERVES_BEFORE_APPLYING("raft/core/Leader", "log.applied() >= firstIndex", "true"),
  OUTPUT_GATE_IS_OPEN(
      "object/OutputGate", "request.awaitedVersion <= database.pages.stored().number", "true"),
  READS_PASS_THE_GATE(
      "object/Engine",
      "else { request.dependOn(connection.seenVersion());",
      "else { request.dependOn(connection.commits.isEmpty() ? 0 : connection.seenVersion());"),
  READ_SEES_AN_UNCOMMITTED_PAGE(
      "object/version/WorkingCopy",
      "Page page = version.onHeap(number); if (page == null) { // A part",
      "Page page = head.onHeap(number); if (page == null) { // A part"),
  BUFFER_IS_REUSED_WHILE_ITS_ANSWER_WAITS(
      "object/Engine",
      "if (ending.keepsConnection()) { return new Stream(connection); }",
      "if (ending.keepsConnection()) { return new Stream(connection); }"
          + " node.connections.recycle(connection);"),
  LOST_WRITE_IS_REFUSED(
      "object/DatabaseObject",
      "request.firstCommit <= lastVersion ? Replies.unknown(cause) : cause",
      "cause"),
  STALE_SNAPSHOT_WRITES("object/session/ReadWriteSession", "snapshot != latest", "false"),
  DRAFT_STANDS_ON_AN_OLD_HEAD(
      "object/Engine", "lock.tryTake(draft, draft.base)", "lock.tryTake(draft, pages.head())"),
  DRAFT_PASSES_A_HELD_LOCK(
      "object/Engine", "lock.tryTake(draft, draft.base)", "draft.base == pages.head()"),

  BATCH_GOES_ON_AFTER_A_GAP("object/Writers", "!fed.isBroken))", "true))"),
  EDGE_RESENDS_BLINDLY("edge/query/Delivery", "settle(failure);", "attempt(now);"),
  EARLY_DELETE_ACKNOWLEDGEMENT(
      "control/sequencer/Sequencer",
      "entry.getShard() == 0",
      "entry.getShard() == 0 || entry.hasDatabaseDeleted()"),
  EARLY_CREATE_ACKNOWLEDGEMENT(
      "control/sequencer/Sequencer",
      "entry.getShard() == 0",
      "entry.getShard() == 0 || entry.hasDatabaseCreated()"),
  EDGE_IS_ANSWERED_BEFORE_THE_COMMIT(
      "shard/Shard", "applied.reaching(sequence)", "applied.reaching(0)"),
  REPEATED_DELETE_HITS_NEW_DATABASE(
      "control/commands/DatabaseCommands", "if (first != null) {", "if (false) {"),
  PUBLISHED_AT_ONE_SITE("catalog/Quorums", "sorted.length - each.getWrite()", "sorted.length - 1"),
  ROUTING_SKIPS_FSYNC(
      "routing/Voter",
      "context.store().sync().thenApply(_ -> answer)",
      "completedFuture(answer)",
      "return context .store() .sync() .thenApply(_ -> {",
      "return completedFuture(null).thenApply(_ -> {"),
  OLD_ROUTING_DISK_COUNTS(
      "routing/Voter", "promise.getIncarnation() == context.store().incarnation()", "true"),
  NOT_FOUND_FROM_ONE_SITE("routing/CatchUpRounds", "replica.equals(counted)", "true"),
  FROZEN_MOVE_IS_CALLED_OFF(
      "control/commands/MoveCommands", "stands.getStage() != Stage.FROZEN &&", ""),
  FREEZE_OVERRIDES_BAR(
      "host/state/MoveState", "last.getStage() == Stage.COPYING", "!isFrozen(record)"),
  COPY_MISSES_A_CHANGED_PAGE(
      "host/move/Backlog", "pages.put(page, version)", "pages.putIfAbsent(page, version)"),
  NEW_SOURCE_LEADER_TRUSTS_ITS_BACKLOG(
      "host/move/Backlog", "round.getAfter().getVersion() >= wholeAfter", "true"),
  RECEIPTS_STAY_BEHIND("host/state/MoveState", "state.receipts.keep(layer, receipt, batch)", "{}"),
  MOVED_SIZE_LEAVES_TWICE(
      "host/state/ShardState",
      "!record.hasArrival() && !ObjectRecords.isFrozen(record)",
      "!record.hasArrival()"),
  OLD_TOKEN_IS_NOT_FOLLOWED(
      "host/state/MoveState", "state.records.noteVacated(sequence, batch);", ""),
  RESTORE_TAKES_THE_PRESENT("host/copy/Snapshots", "request.hasAtMillis()", "false"),
  ROUND_USES_FILE(
      "routing/CatchUpRounds",
      "return log.map().fleet().quorums();",
      "return new"
          + " Quorums(List.of(Quorums.among(context.topology().with(dev.flotilla.fleet.Role.ROUTING))));"),
  VOTERS_CHANGE_AT_ONCE("catalog/Quorums", "!published && voters.hasPrevious()", "false"),
  LARGE_REGION_KEEPS_ALL_VOTES("catalog/RegionalQuorum", "most == 1 ||", "true ||"),
  DRAINED_TOO_SOON(
      "control/placement/Drains",
      "Stream.concat(placement.getMembersList().stream(),"
          + " placement.getWantedMembersList().stream())",
      "Spread.target(placement).stream()"),
  LEADERS_SEESAW(
      "control/placement/ShardBalancer",
      "spread.leaders(it) + 1 < spread.leaders(leader)",
      "spread.leaders(it) < spread.leaders(leader)"),
  DOUBLED_REPORT(
      "usage/ledger/LedgerShard",
      "Source.isLater(total, counted(total))",
      "true",
      "Source.isLater(total, counted)",
      "!Source.isLater(counted, total)",
      "counted.getUsage(),",
      "total.equals(counted) ? Usage.getDefaultInstance() : counted.getUsage(),"),
  LATE_REPORT_WINS(
      "usage/ledger/LedgerShard",
      "Source.isLater(total, counted(total))",
      "true",
      "Source.isLater(total, counted)",
      "true"),
  NEW_LEADER_REPORTS_NOTHING(
      "host/usage/TotalReports", "leader.state().totals.forEach(this::report);", ""),
  LIMIT_IS_HEARD_LATE(
      "usage/QuotaWatcher",
      "context.loop().untilTick(PERIOD), this::askRelay",
      "PERIOD.multipliedBy(20), this::askRelay");

  /** The class to change, under dev/flotilla. */
  private final String file;

  /** Pairs of a text that the file holds exactly once, and its replacement. */
  private final List<String> edits;

  PlantedBug(String file, String... edits) {
    this.file = file;
    this.edits = List.of(edits);
  }

  Path source() {
    return Path.of("server/src/main/java/dev/flotilla", file + ".java");
  }

  /** Throws if the source no longer fits. Line breaks and indents do not matter. */
  String plantIn(String source) {
    for (int i = 0; i < edits.size(); i += 2) {
      String original =
          Arrays.stream(edits.get(i).split(" ")).map(Pattern::quote).collect(joining("\\s+"));
      Matcher matcher = Pattern.compile(original).matcher(source);
      checkState(matcher.results().count() == 1, "%s does not hold `%s` once", file, edits.get(i));
      source = matcher.replaceFirst(Matcher.quoteReplacement(edits.get(i + 1)));
    }
    return source;
  }
}
