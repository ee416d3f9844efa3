package dev.flotilla.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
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
 * the batch with the last chunk marks it sound, so a crash between them leaves nothing that counts.
 */
final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  /** It lasts only as long as the role that accepted it, which ends with the leader's term. */
  private record Transfer(long id, SnapshotChunk.Header header, Role role) {}

  private final NodeContext context;
  private final Map<Integer, Transfer> transfers = new HashMap<>();

  SnapshotReceiver(NodeContext context) {
    this.context = context;
  }

  /** The reply waits for the disk, which paces the sender. */
  CompletableFuture<SnapshotReply> receive(Member member, SnapshotChunk chunk) {
    Raft raft = member.raft;
    if (chunk.hasHeader()
        && raft.role() instanceof Follower follower
        && follower.acceptSnapshot(chunk.getHeader())) {
      member.beyondRepair.clear();
      transfers.put(raft.shard, new Transfer(chunk.getTransfer(), chunk.getHeader(), follower));
    }
    member.settle();
    Transfer transfer = transfers.get(raft.shard);
    if (transfer == null || transfer.id != chunk.getTransfer() || transfer.role != raft.role()) {
      return completedFuture(SnapshotReply.getDefaultInstance());
    }
    member.beyondRepair.addAll(chunk.getBeyondRepairList());
    Batch batch = new Batch();
    raft.writeTo(batch);
    for (int i = 0; i < chunk.getKeysCount(); i++) {
      batch.put(Space.STATE, chunk.getKeys(i).toByteArray(), chunk.getValues(i).toByteArray());
    }
    if (chunk.getLast()) {
      transfers.remove(raft.shard);
      raft.log.restore(transfer.header.getPosition(), transfer.header.getMembership());
      raft.setCondition(Condition.SOUND);
      raft.writeTo(batch);
      LOG.info("Installed a snapshot of shard {} at entry {}", raft.shard, raft.log.applied());
      context.metrics().counter("flotilla.raft.snapshots.installed").increment();
    }
    context.store().write(batch);
    member.settle();
    SnapshotReply reply = SnapshotReply.newBuilder().setWantsMore(!chunk.getLast()).build();
    return context.store().sync().thenApply(_ -> reply);
  }
}
