package dev.flotilla.raft.core;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.raft.log.Terms;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.raft.Append;
import dev.flotilla.wire.raft.AppendReply;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.DiskRoom;
import dev.flotilla.wire.raft.Halt;
import dev.flotilla.wire.raft.Heartbeat;
import dev.flotilla.wire.raft.HeartbeatReply;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Copies the leader's log. A learner is a follower that the membership gives no vote. */
public final class Follower implements RaftRole {
  /** A whole snapshot that waits for the log to reach it. It is void if the state was deleted. */
  private record Stored(SnapshotChunk.Header header, int stateDiscards) {}

  private final Raft raft;
  private final Log log;
  private String leader;
  private int silentTicks;

  /** Otherwise an election may be under way. */
  private boolean hasHeardLeader;

  private boolean isLeaderDoubted;

  /** Otherwise, after a restart of every member, the first to start would lead every shard. */
  private boolean standsEarly;

  /** By the leader's last heartbeat. See {@link Successors}. */
  private boolean standsFirst;

  /** The head start that it gives the home after a restart. */
  private int laterTicks;

  /** The commit index at the last heartbeat. A fit follower has applied it by the next. */
  private long earlierCommit;

  /** The leader's commit index at the last heartbeat, which this log may not have reached. */
  private long leadersCommit = Long.MAX_VALUE;

  private boolean hasCaughtUp;

  /** How often this role has deleted the state, which ends any snapshot that was arriving. */
  private int discards;

  private @Nullable Stored stored;

  /** The last id of a term that the leader's log and this one were found to share. */
  private long sharedTermId;

  public Follower(Raft raft, String leader) {
    this.raft = raft;
    this.log = raft.log;
    this.leader = leader;
  }

  public static Follower afterRestart(Raft raft) {
    Follower follower = new Follower(raft, "");
    follower.standsEarly = raft.isPreferredLeader();
    follower.laterTicks = Timing.homeWaitTicks(raft.log.lastIndex() - raft.log.applied());
    return follower;
  }

  @Override
  public String leader() {
    return leader;
  }

  @Override
  public void tick() {
    boolean isAlone = log.membership().getVotersCount() == 1 && raft.isEligible();
    if ((++silentTicks < patienceTicks() && !isAlone) || raft.isHoldingVotes()) {
      return;
    }
    if (raft.isEligible()) {
      Candidate.canvass(raft);
      return;
    }
    leader = "";
    silentTicks = 0;
    raft.probe(log.membership().getVotersList());
  }

  @Override
  public void receive(String from, RaftMessage message) {
    if (message.hasAppend()) {
      follow(from);
      onAppend(message.getAppend());
    } else if (message.hasHeartbeat()) {
      follow(from);
      raft.hardState.setUnsure(message.getUnsure());
      onHeartbeat(message.getHeartbeat());
    } else if (message.hasTakeOver() && raft.isEligible()) {
      Candidate.stand(raft, /* handedOver= */ true);
    }
  }

  @Override
  public Optional<String> stuck() {
    if (!raft.isLongLeaderless()) {
      return Optional.empty();
    }
    if (raft.isOfEarlierEra()) {
      return Optional.of(
          "waits for a leader, since this node has nothing from after its last override or"
              + " restore");
    }
    if (raft.isBelowFloor()) {
      Position floor = raft.hardState.floor();
      return Optional.of(
          "waits for a leader that has entry %s of term %s, which this node may have acknowledged"
              .formatted(floor.getIndex(), floor.getTerm()));
    }
    return raft.restartObstacle().or(() -> Optional.of("has no leader"));
  }

  /**
   * Nobody waits for a follower to apply, and an entry costs less while the processor's caches hold
   * the code that applied the last. So entries gather, until the next heartbeat at most, which also
   * bounds what a new leader has to apply before it serves. No more than a segment gathers, since a
   * host watches its disk by the bytes that it applies.
   */
  public boolean isGatheringEntries() {
    return log.applied() >= earlierCommit && !log.isMemoryTight() && !log.hasUnappliedSegment();
  }

  /**
   * A lost packet holds up a distant leader's heartbeats for a few round trips, which is no reason
   * to depose it. This ends before the first follower stands, so it does not delay an election.
   */
  boolean expectsLateHeartbeat() {
    int ticks = Math.min(Timing.ticksOf(5L * raft.roundTripMillis), Timing.ELECTION_TICKS);
    return hasHeardLeader && !isLeaderDoubted && silentTicks < ticks;
  }

  /** Whether it has once applied, by a heartbeat, all that was committed at the one before. */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** The leader's process has very likely died. */
  public void doubtLeader() {
    isLeaderDoubted = true;
  }

  /** Whether it has heard {@code node} lead this term, and has not since given up on it. */
  boolean follows(String node) {
    return hasHeardLeader && node.equals(leader);
  }

  /** Whether it has handed over, and its successor has not yet been seen to stand. */
  public boolean awaitsSuccessor() {
    return !hasHeardLeader && !leader.isEmpty();
  }

  /** A busy loop can read a rival's pre-vote before it runs the timer of its own head start. */
  void onRival() {
    if (standsFirst && isLeaderDoubted) {
      onLeaderGone();
    }
  }

  /** There is no need to sit out the silence, but votes are still held. */
  void onLeaderGone() {
    silentTicks = patienceTicks();
    if (!raft.isHoldingVotes() && raft.isEligible()) {
      Candidate.canvass(raft);
    }
  }

  /**
   * Decides whether to take a snapshot. If so, the log stays, and so does any part of an earlier
   * snapshot. Other state goes.
   */
  public boolean acceptSnapshot(SnapshotChunk.Header header) {
    if (header.getTerm() != raft.term()) {
      return false;
    }
    yieldIfContradicted(header.getPosition().getTerm(), header.getPosition().getIndex());
    Position enough = header.getReplacesLog() ? header.getPosition() : header.getLogBase();
    if (raft.role() != this
        || header.getPosition().getIndex() < log.base().getIndex()
        || (hasWholeState() && log.has(enough))
        || !raft.givingUp.mayYieldTo(header.getMembership())) {
      return false;
    }
    stored = null;
    if (raft.condition() != Condition.ABSENT) {
      raft.setCondition(Condition.ABSENT);
    }
    return true;
  }

  public void onSnapshotStored(SnapshotChunk.Header header) {
    stored = new Stored(header, raft.discards());
    useSnapshotIfReached();
  }

  private boolean hasWholeState() {
    return raft.condition() == Condition.SOUND
        || (stored != null && stored.stateDiscards == raft.discards());
  }

  private void useSnapshotIfReached() {
    if (stored != null
        && stored.stateDiscards == raft.discards()
        && log.has(stored.header.getPosition())) {
      log.skipTo(stored.header.getPosition().getIndex());
      raft.setCondition(Condition.SOUND);
      raft.setSources(stored.header.getSourcesList());
      stored = null;
    }
  }

  /** With no leader to succeed, the first choice is the preferred leader. */
  public boolean isFirstSuccessor() {
    return leader.isEmpty() ? raft.isPreferredLeader() : standsFirst;
  }

  public int discards() {
    return discards;
  }

  private void follow(String from) {
    raft.onElected();
    leader = from;
    hasHeardLeader = true;
    isLeaderDoubted = false;
    silentTicks = 0;
  }

  private int patienceTicks() {
    if (hasHeardLeader) {
      return Timing.ELECTION_TICKS + raft.roundTripTicks() + (standsFirst ? 0 : 1);
    }
    return standsEarly ? Timing.HOME_ELECTION_TICKS : raft.electionTicks() + laterTicks;
  }

  private void onAppend(Append append) {
    AppendReply.Builder reply = AppendReply.newBuilder().setStream(append.getStream());
    if (tryAppend(append)) {
      long matched = append.getPrevious().getIndex() + append.getEntriesCount();
      log.commitTo(Math.min(append.getCommit(), matched));
      useSnapshotIfReached();
      reply.setUnhurried(append.getUnhurried());
      raft.sendAfterSync(leader, raft.message().setAppendReply(reply.setMatched(matched)));
    } else if (raft.role() == this && !raft.givingUp.isAwaited()) {
      reply.setRetryFrom(log.lastPossibleMatch(append.getPrevious()));
      raft.send(leader, raft.message().setAppendReply(reply));
    }
  }

  private boolean tryAppend(Append append) {
    long index = append.getPrevious().getIndex();
    if (!log.has(append.getPrevious())) {
      yieldIfContradicted(append.getPrevious().getTerm(), index);
      return false;
    }
    if (yieldIfOtherTerm(append.getPrevious(), append.getPreviousTermId())) {
      return false;
    }
    for (ByteString bytes : append.getEntriesList()) {
      Entry entry = new Entry(bytes);
      if (log.has(entry.term, ++index)) {
        if (entry.isOpening()
            && yieldIfOtherTerm(Positions.of(entry.term, index), entry.opening().getId())) {
          return false;
        }
        continue;
      }
      if (yieldIfContradicted(entry.term, index)) {
        return false;
      }
      if (index <= log.lastIndex()) {
        if (entry.isMembership()) {
          raft.givingUp.learn(entry.membership());
        }
        if (!raft.givingUp.mayYieldToLeader()) {
          return false;
        }
        log.deleteFrom(index);
      }
      log.append(entry);
    }
    return true;
  }

  /** Returns whether the leader's entry at this position contradicts a committed one. */
  private boolean yieldIfContradicted(long term, long index) {
    if (index > log.commit() || log.has(term, index)) {
      return false;
    }
    yieldToOtherHistory();
    return true;
  }

  /**
   * Returns whether the two logs have the same position from different leaders. That happens when
   * members whose disks were set back have held an election of the same term again.
   */
  private boolean yieldIfOtherTerm(Position shared, long leadersId) {
    if (leadersId == Terms.NO_ID || leadersId == sharedTermId) {
      return false;
    }
    long ownId = raft.termIdAt(shared);
    if (ownId == leadersId || ownId == Terms.NO_ID) {
      sharedTermId = ownId;
      return false;
    }
    yieldToOtherHistory();
    return true;
  }

  /**
   * If the leader is of a later era, an operator has given this copy's history up. Otherwise nobody
   * has chosen between the two histories yet, and this copy may be the last of its own.
   */
  private void yieldToOtherHistory() {
    if (HardState.era(raft.term()) <= HardState.era(log.positionAt(log.commit()).getTerm())) {
      Halted.halt(raft, Halt.getDefaultInstance());
    } else if (raft.givingUp.mayYield()) {
      raft.discardAll(log.committedMembership());
      discards++;
    }
  }

  /** The reply promises nothing that is on disk, so a slow fsync does not delay it. */
  private void onHeartbeat(Heartbeat heartbeat) {
    raft.holdVotes();
    standsFirst = heartbeat.getStandFirst();
    raft.roundTripMillis = heartbeat.getRoundTripMillis();
    if (heartbeat.getListsLives()) {
      raft.isInLatestLife = heartbeat.getLivesOrDefault(raft.node.name(), 0) <= raft.life();
    }
    if (log.has(heartbeat.getCommit())) {
      log.commitTo(heartbeat.getCommit().getIndex());
    }
    if (raft.isDiskHung()) {
      // It can still vouch for the leader. In all else it counts as silent.
      raft.send(leader, raft.message().setConfirmed(heartbeat.getRound()));
      return;
    }
    boolean isSound = raft.condition() == Condition.SOUND;
    if (isSound) {
      log.truncate(heartbeat.getKeepAfter());
    }
    boolean isReady = isSound && !raft.isLeaving() && log.applied() >= earlierCommit;
    HeartbeatReply.Builder reply =
        HeartbeatReply.newBuilder()
            .setRound(heartbeat.getRound())
            .setLastIndex(log.lastIndex())
            .setBaseIndex(log.base().getIndex())
            .setWantsSnapshot(!hasWholeState())
            .addAllSources(raft.sources())
            .setStrainMillis(raft.strainMillis)
            .setCpuPercent(raft.starvation.cpuPercent)
            .setFit(isReady && raft.wantsToLead())
            .setReluctant(isReady && !raft.wantsToLead());
    Store.Room room = log.room();
    if (!room.allows(DiskUse.OPTIONAL)) {
      reply.setRoom(
          DiskRoom.newBuilder()
              .setFreeBytes(room.freeBytes())
              .setReserveBytes(room.reserveBytes()));
    }
    earlierCommit = log.commit();
    hasCaughtUp |= log.applied() >= leadersCommit;
    leadersCommit = heartbeat.getCommit().getIndex();
    raft.send(leader, raft.message().setHeartbeatReply(reply));
  }
}
