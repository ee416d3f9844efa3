package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.pages.GarbageFinder;
import dev.flotilla.pages.GarbageFinder.Position;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives space back, on a data shard's leader. It gives up history that is too old or too large, and
 * logs the removal of the records that deletes and expiry leave unreachable. The searches run in
 * the background, and followers only delete the keys that they are told.
 */
public final class Reclaimer implements LeaderFeature {
  /** Work that starts at a tick, unless its last run has not ended. */
  private static final class Job {
    private final Supplier<CompletableFuture<?>> work;
    private boolean busy;

    Job(Supplier<CompletableFuture<?>> work) {
      this.work = work;
    }

    /**
     * Lost leadership ends it quietly. Any other failure is a bug: it is logged, and not retried.
     */
    void tick() {
      if (!busy) {
        busy = true;
        work.get()
            .whenComplete(
                (_, thrown) -> busy = thrown != null && Failure.of(thrown).code() == Code.INTERNAL);
      }
    }
  }

  private final NodeContext context;
  private final ShardLeader leader;
  private final HistoryTrimmer trimmer;
  private final Folding folding;
  private final List<Job> jobs;

  private Position position;
  private boolean mayHaveGarbage = true;

  public Reclaimer(
      NodeContext context,
      ShardLeader leader,
      Snapshots snapshots,
      Retention retention,
      Consumer<List<ObjectRecord>> onSwept) {
    this.context = context;
    this.leader = leader;
    this.position = Position.start(leader.shard());
    HistoryFloors floors = new HistoryFloors(leader, snapshots);
    CheckpointMeter meter = new CheckpointMeter(leader);
    HistorySweeper sweeper =
        new HistorySweeper(context, leader, retention, floors, onSwept.andThen(meter::onSwept));
    this.trimmer = new HistoryTrimmer(context, leader, floors);
    this.folding = new Folding(context, leader);
    this.jobs =
        List.of(
            new Job(this::collectIfDue),
            new Job(sweeper::run),
            new Job(trimmer::run),
            new Job(meter::run),
            new Job(folding::runIfDue));
  }

  @Override
  public void onGarbage() {
    mayHaveGarbage = true;
  }

  @Override
  public void onDeleted(ObjectRecord last) {
    folding.onDeleted();
  }

  @Override
  public void tick() {
    jobs.forEach(Job::tick);
  }

  private CompletableFuture<Void> collectIfDue() {
    boolean due = mayHaveGarbage;
    mayHaveGarbage = false;
    return due ? collect() : completedFuture(null);
  }

  private CompletableFuture<Void> collect() {
    Position from = position;
    return context
        .offload(() -> findGarbage(from))
        .thenCompose(found -> {
          if (leader.hasEnded() || found.garbage().getSerializedSize() == 0) {
            return goOn(found);
          }
          return leader
              .proposeUnhurried(DataCommand.newBuilder().setGarbage(found.garbage()))
              .thenCompose(_ -> goOn(found));
        });
  }

  private CompletableFuture<Void> goOn(GarbageFinder.Result found) {
    position = found.next();
    mayHaveGarbage |= found.garbage().getRevisitCount() > 0;
    return found.exhausted() || leader.hasEnded() ? completedFuture(null) : collect();
  }

  private GarbageFinder.Result findGarbage(Position from) {
    int number = leader.shard();
    try (Store.Snapshot snapshot = context.store().snapshot()) {
      StoredRecords records = new StoredRecords(snapshot, number);
      return new GarbageFinder(
              snapshot,
              number,
              layer -> records.get(layer).map(ObjectRecord::getVolume),
              Receipts.prefixesIn(snapshot, number))
          .find(from);
    }
  }
}
