package dev.flotilla.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.raft.Append;
import dev.flotilla.wire.raft.AppendReply;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.DiskRoom;
import dev.flotilla.wire.raft.Heartbeat;
import dev.flotilla.wire.raft.HeartbeatReply;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Copies the leader's log. A learner is a follower that the membership gives no vote. */
final class Follower implements Role {
  /** A whole snapshot that waits for the log to reach it. It is void if the state was deleted. */
  private record Stored(SnapshotChunk.Header header, int stateDiscards) {}

  private final Raft raft;
  private final Log log;
  private String leader;
  private int electionTicks;
  private int silentTicks;

  /** The commit index at the last heartbeat. A fit follower has applied it by the next. */
  private long earlierCommit;

  /** How often this role has deleted the state, which ends any snapshot that was arriving. */
  private int discards;

  private @Nullable Stored stored;

  Follower(Raft raft, String leader) {
    this.raft = raft;
    this.log = raft.log;
    this.leader = leader;
    this.electionTicks = raft.drawElectionTicks();
  }

  @Override
  public String leader() {
    return leader;
  }

  @Override
  public void tick() {
    boolean isAlone = log.membership().getVotersCount() == 1 && raft.isEligible();
    if ((++silentTicks < electionTicks && !isAlone) || raft.isHoldingVotes()) {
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
      onHeartbeat(message.getHeartbeat());
    } else if (message.hasConfirm()) {
      raft.send(from, raft.message().setConfirmed(message.getConfirm()));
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
    return Optional.of("has no leader");
  }

  /**
   * Nobody waits for a follower to apply, and an entry costs less while the processor's caches hold
   * the code that applied the last. So entries gather, until the next heartbeat at most, which also
   * bounds what a new leader has to apply before it serves.
   */
  boolean isGatheringEntries() {
    return log.applied() >= earlierCommit && !log.isMemoryTight();
  }

  /** There is no need to sit out the silence, but votes are still held. */
  void onLeaderGone() {
    silentTicks = electionTicks;
    if (!raft.isHoldingVotes() && raft.isEligible()) {
      Candidate.canvass(raft);
    }
  }

  /**
   * Decides whether to take a snapshot. If so, the log stays, and so does any part of an earlier
   * snapshot. Other state goes.
   */
  boolean acceptSnapshot(SnapshotChunk.Header header) {
    if (header.getTerm() != raft.term()) {
      return false;
    }
    discardIfOverridden(header.getPosition().getTerm(), header.getPosition().getIndex());
    Position enough = header.getReplacesLog() ? header.getPosition() : header.getLogBase();
    if (header.getPosition().getIndex() < log.base().getIndex()
        || (hasWholeState() && log.has(enough))) {
      return false;
    }
    stored = null;
    if (raft.condition() != Condition.ABSENT) {
      raft.setCondition(Condition.ABSENT);
    }
    return true;
  }

  void onSnapshotStored(SnapshotChunk.Header header) {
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

  boolean isFirstSuccessor() {
    return Memberships.isFirstSuccessor(log.membership(), raft.shard, leader, raft.node.name());
  }

  int discards() {
    return discards;
  }

  private void follow(String from) {
    raft.onElected();
    if (!from.equals(leader)) {
      leader = from;
      electionTicks = isFirstSuccessor() ? Timing.MIN_ELECTION_TICKS : Timing.MAX_ELECTION_TICKS;
    }
    silentTicks = 0;
  }

  private void onAppend(Append append) {
    AppendReply.Builder reply = AppendReply.newBuilder().setStream(append.getStream());
    if (tryAppend(append)) {
      long matched = append.getPrevious().getIndex() + append.getEntriesCount();
      log.commitTo(Math.min(append.getCommit(), matched));
      useSnapshotIfReached();
      raft.sendAfterSync(leader, raft.message().setAppendReply(reply.setMatched(matched)));
    } else {
      reply.setRetryFrom(log.lastPossibleMatch(append.getPrevious()));
      raft.send(leader, raft.message().setAppendReply(reply));
    }
  }

  private boolean tryAppend(Append append) {
    long index = append.getPrevious().getIndex();
    if (!log.has(append.getPrevious())) {
      discardIfOverridden(append.getPrevious().getTerm(), index);
      return false;
    }
    for (ByteString bytes : append.getEntriesList()) {
      Entry entry = new Entry(bytes);
      if (log.has(entry.term, ++index)) {
        continue;
      }
      if (discardIfOverridden(entry.term, index)) {
        return false;
      }
      if (index <= log.lastIndex()) {
        log.deleteFrom(index);
      }
      log.append(entry);
    }
    return true;
  }

  /**
   * A leader contradicts a committed entry only if an operator gave that entry up while this
   * replica was away. Its copy then belongs to a history that has ended.
   */
  private boolean discardIfOverridden(long term, long index) {
    if (index > log.commit() || log.has(term, index)) {
      return false;
    }
    checkState(
        HardState.era(raft.term()) > HardState.era(log.positionAt(log.commit()).getTerm()),
        "the leader of shard %s contradicts the committed entry %s",
        raft.shard,
        index);
    raft.discardAll(log.committedMembership());
    discards++;
    return true;
  }

  /** The reply promises nothing that is on disk, so a slow fsync does not delay it. */
  private void onHeartbeat(Heartbeat heartbeat) {
    raft.holdVotes();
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
            .setFit(isReady && raft.wantsToLead())
            .setReluctant(isReady && !raft.wantsToLead());
    Store.Room room = log.room();
    if (room.freeBytes() < room.shortBelowBytes()) {
      reply.setRoom(
          DiskRoom.newBuilder()
              .setFreeBytes(room.freeBytes())
              .setReserveBytes(room.reserveBytes()));
    }
    earlierCommit = log.commit();
    raft.send(leader, raft.message().setHeartbeatReply(reply));
  }
}
