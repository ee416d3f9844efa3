package dev.flotilla.host.copy;

import com.google.protobuf.Empty;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.copy.CheckpointCall;
import dev.flotilla.wire.copy.CheckpointList;
import dev.flotilla.wire.host.CheckpointChange;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Volume;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves the calls about checkpoints. Each change is one small entry, and no object wakes. */
public record CheckpointDesk(ShardLeader leader) {
  public static void serve(Network network, LocalLeaders<CheckpointDesk> desks) {
    network.serve(
        CopyCalls.ADD_CHECKPOINT,
        (_, call) -> desks.afterCutOver(call.getRoute(), it -> it.add(call)));
    network.serve(
        CopyCalls.REMOVE_CHECKPOINT,
        (_, call) -> desks.afterCutOver(call.getRoute(), it -> it.remove(call)));
    network.serve(
        CopyCalls.CHECKPOINTS,
        (_, call) -> desks.afterCutOver(call.getRoute(), it -> it.list(call)));
  }

  private CompletableFuture<CheckpointList> list(CheckpointCall call) {
    return leader.readLatest(() ->
        CheckpointList.newBuilder()
            .setRoute(call.getRoute())
            .addAllCheckpoints(volumeOf(call).getCheckpointsList())
            .build());
  }

  private CompletableFuture<Checkpoint> add(CheckpointCall call) {
    return leader
        .readLatest(() -> volumeOf(call))
        .thenCompose(_ -> {
          if (leader.state().summary().getFormat() < VolumeCheckpoints.LEVEL) {
            throw Code.UNAVAILABLE.because("the shard has yet to take up the fleet's upgrade");
          }
          // It comes to keep pages of its own, with no further call that could be refused.
          leader.restrictions().checkWrite(call.getGrant().getAccount(), /* grows= */ true);
          CheckpointChange.Builder change = changeOf(call);
          change.getCheckpointBuilder().setCreatedAtMillis(leader.commitTime().latestMillis());
          leader.checkLeading();
          return leader.propose(DataCommand.newBuilder().setAddCheckpoint(change));
        })
        .thenApply(_ ->
            stored(call)
                .orElseThrow(() ->
                    VolumeCheckpoints.named(volumeOf(call), call.getCheckpoint().getName())
                            .isPresent()
                        ? Code.CONFLICT.because(
                            "a checkpoint named %s already exists"
                                .formatted(call.getCheckpoint().getName()))
                        : Code.BLOCKED.because(
                            "a database can have %s checkpoints; delete one first"
                                .formatted(VolumeCheckpoints.MOST))));
  }

  private CompletableFuture<Empty> remove(CheckpointCall call) {
    return leader
        .readLatest(() -> volumeOf(call))
        .thenCompose(_ -> {
          leader.checkLeading();
          return leader.propose(DataCommand.newBuilder().setRemoveCheckpoint(changeOf(call)));
        })
        .thenApply(_ -> {
          // A move's freeze may have come first, and then this sends the caller on.
          var _ = volumeOf(call);
          return Empty.getDefaultInstance();
        });
  }

  /** A move that has frozen the database since takes the checkpoint along. */
  private Optional<Checkpoint> stored(CheckpointCall call) {
    return leader
        .state()
        .records
        .find(call.getRoute())
        .flatMap(
            record -> VolumeCheckpoints.withId(record.getVolume(), call.getCheckpoint().getId()));
  }

  private Volume volumeOf(CheckpointCall call) {
    ObjectRecord record = leader.state().records.require(call.getRoute());
    Grants.checkReach(call.getGrant().getReach(), record.getDatabase());
    return record.getVolume();
  }

  private static CheckpointChange.Builder changeOf(CheckpointCall call) {
    return CheckpointChange.newBuilder()
        .setSequence(call.getRoute().getSequence())
        .setCheckpoint(call.getCheckpoint());
  }
}
