package dev.flotilla.raft.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Follower;
import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.SnapshotChunk;
import dev.flotilla.wire.raft.SnapshotReply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes snapshots straight into place. The batch that deletes the old state marks it absent, and
 * it is marked sound once the last chunk has come and the log reaches the snapshot's entry. So a
 * crash between them leaves nothing that counts.
 *
 * <p>It does leave keys. The next transfer, from whichever leader, sends a hash of each chunk for
 * as far as they reach, and the chunk itself only if it differs.
 */
public final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  private static final CompletableFuture<SnapshotReply> REFUSAL =
      completedFuture(SnapshotReply.getDefaultInstance());

  private static final CompletableFuture<SnapshotReply> NO_ROOM =
      completedFuture(SnapshotReply.newBuilder().setNoRoom(true).build());

  private final NodeContext context;
  private final SnapshotRoom room;
  private final Map<Integer, Transfer> transfers = new HashMap<>();

  public SnapshotReceiver(NodeContext context) {
    this.context = context;
    this.room = new SnapshotRoom(context);
  }

  public CompletableFuture<SnapshotReply> receive(Member member, SnapshotChunk chunk) {
    boolean hasState = member.raft.condition() != Condition.ABSENT;
    if (chunk.hasHeader()
        ? !mayBegin(member, chunk.getHeader(), hasState)
        : !room.takesChunks(member.shard())) {
      return NO_ROOM;
    }
    if (chunk.hasHeader()
        && member.raft.role() instanceof Follower follower
        && follower.acceptSnapshot(chunk.getHeader())) {
      member.beyondRepair.clear();
      room.onBegun(member.shard(), chunk.getHeader(), hasState);
      transfers.put(member.shard(), new Transfer(member, follower, chunk));
    }
    member.settle();
    Transfer transfer = transfers.get(member.shard());
    return transfer != null && transfer.expects(chunk) ? transfer.receive(chunk) : REFUSAL;
  }

  /** Half a snapshot hears of no deletes, so it may not keep the room that it waits for. */
  private boolean mayBegin(Member member, SnapshotChunk.Header header, boolean hasState) {
    int shard = member.shard();
    long promisedBytes =
        transfers.values().stream()
            .filter(other -> other.member != member && other.member.raft.role() == other.role)
            .mapToLong(other -> Math.max(0, room.growth(other.shard(), other.header)))
            .sum();
    if (room.admits(shard, header, hasState, promisedBytes)) {
      return true;
    }
    if (!hasState
        && header.getTerm() == member.raft.term()
        && member.raft.role() instanceof Follower
        && room.givesUp(shard)) {
      LOG.warn("The disk has no room for a snapshot of shard {}, and keeps no part of it", shard);
      transfers.remove(shard);
      member.raft.setCondition(Condition.ABSENT);
      member.settle();
    }
    return false;
  }

  /**
   * A transfer lasts only as long as the role that accepted it, which ends with the leader's term.
   */
  private final class Transfer {
    private final Member member;
    private final Follower role;
    private final int discards;
    private final long id;
    private final SnapshotChunk.Header header;
    private long latestNumber;

    Transfer(Member member, Follower role, SnapshotChunk first) {
      this.member = member;
      this.role = role;
      this.discards = role.discards();
      this.id = first.getTransfer();
      this.header = first.getHeader();
    }

    /** A summary that was overtaken would delete what has come since. */
    boolean expects(SnapshotChunk chunk) {
      return transfers.get(member.shard()) == this
          && member.raft.role() == role
          && role.discards() == discards
          && chunk.getTransfer() == id
          && (!chunk.hasSummary() || chunk.getNumber() >= latestNumber);
    }

    CompletableFuture<SnapshotReply> receive(SnapshotChunk chunk) {
      latestNumber = Math.max(latestNumber, chunk.getNumber());
      Batch pending = new Batch();
      member.raft.writeTo(pending);
      context.store().write(pending);
      if (chunk.hasHeader()) {
        return context
            .offload(() -> Leftovers.existFrom(context.store(), shard(), RaftKeys.state(shard())))
            .thenApply(exist -> more().setHoldsMore(exist).build());
      }
      if (chunk.hasSummary()) {
        return context
            .offload(() -> Leftovers.compare(context.store(), shard(), chunk.getSummary()))
            .thenCompose(found -> expects(chunk) ? onCompared(chunk, found) : REFUSAL);
      }
      return install(chunk, more());
    }

    private CompletableFuture<SnapshotReply> onCompared(SnapshotChunk chunk, Leftovers found) {
      SnapshotReply.Builder reply = more().setHoldsMore(found.goOn());
      if (!found.differ()) {
        return install(chunk, reply);
      }
      context.store().write(found.removal());
      return completedFuture(reply.setWantsKeys(true).build());
    }

    /** The reply to a write waits for the disk, which paces the sender. */
    private CompletableFuture<SnapshotReply> install(
        SnapshotChunk chunk, SnapshotReply.Builder reply) {
      member.beyondRepair.addAll(chunk.getBeyondRepairList());
      Batch batch = new Batch();
      for (int i = 0; i < chunk.getKeysCount(); i++) {
        batch.put(Space.STATE, chunk.getKeys(i).toByteArray(), chunk.getValues(i).toByteArray());
      }
      if (chunk.getLast()) {
        finish(chunk, batch);
        reply.setWantsMore(false);
      }
      if (batch.isEmpty()) {
        return completedFuture(reply.build());
      }
      context.store().write(batch);
      member.settle();
      return context.store().sync().thenApply(_ -> reply.build());
    }

    private void finish(SnapshotChunk last, Batch batch) {
      Raft raft = member.raft;
      transfers.remove(shard());
      if (!last.hasBackupEnd()) {
        raft.log.restore(header.getPosition(), header.getMembership());
      } else if (last.getBackupEnd().getBase().getIndex() >= raft.log.base().getIndex()) {
        raft.log.restore(last.getBackupEnd().getBase(), last.getBackupEnd().getMembership());
      }
      role.onSnapshotStored(header);
      raft.writeTo(batch);
      LOG.info(
          "Installed a snapshot of shard {} at entry {}", shard(), header.getPosition().getIndex());
      context.metrics().counter("flotilla.raft.snapshots.installed").increment();
    }

    private int shard() {
      return member.shard();
    }
  }

  private static SnapshotReply.Builder more() {
    return SnapshotReply.newBuilder().setWantsMore(true);
  }
}
