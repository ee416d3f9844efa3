package dev.flotilla.host;

import static dev.flotilla.host.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.GarbageFinder;
import dev.flotilla.pages.GarbageFinder.Position;
import dev.flotilla.runtime.Failure;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives space back, on a data shard's leader. It sweeps the databases for history that has expired,
 * and logs the removal of the records that deletes and expiry leave unreachable. The searches run
 * in the background, one at a time, and followers only delete the keys that they are told.
 */
final class Reclaimer {
  private static final int SWEPT_PER_TICK = 128;

  /** History may outstay its period by this share, so that a busy database is pruned in bulk. */
  private static final int SLACK_DIVISOR = 4;

  private final NodeContext context;
  private final Retention retention;
  private final DataShard shard;
  private final Leadership leadership;

  private Position position;
  private long sweptUpTo;
  private boolean mayHaveGarbage = true;
  private boolean collecting;
  private boolean sweeping;

  Reclaimer(Services services, DataShard shard, Leadership leadership) {
    this.context = services.context();
    this.retention = services.retention();
    this.shard = shard;
    this.leadership = leadership;
    this.position = Position.start(shard.replica().shard());
  }

  void onGarbage() {
    mayHaveGarbage = true;
  }

  void tick() {
    if (mayHaveGarbage && !collecting) {
      mayHaveGarbage = false;
      collecting = true;
      collect().whenComplete((_, thrown) -> collecting = isStillBusy(thrown));
    }
    if (!sweeping && shard.state.summary().getDatabases() > 0) {
      sweeping = true;
      sweep().whenComplete((_, thrown) -> sweeping = isStillBusy(thrown));
    }
  }

  private CompletableFuture<Void> collect() {
    Position from = position;
    return context
        .offload(() -> findGarbage(from))
        .thenCompose(found -> {
          if (leadership.hasEnded() || found.garbage().getSerializedSize() == 0) {
            return goOn(found);
          }
          return shard
              .propose(DataCommand.newBuilder().setGarbage(found.garbage()))
              .thenCompose(_ -> goOn(found));
        });
  }

  private CompletableFuture<Void> goOn(GarbageFinder.Result found) {
    position = found.next();
    mayHaveGarbage |= found.garbage().getRevisitCount() > 0;
    if (!found.exhausted() && !leadership.hasEnded()) {
      return collect();
    }
    return completedFuture(null);
  }

  private GarbageFinder.Result findGarbage(Position from) {
    int number = shard.replica().shard();
    try (Store.Snapshot snapshot = context.store().snapshot()) {
      StoredRecords records = new StoredRecords(snapshot, number);
      return new GarbageFinder(
              snapshot, number, layer -> records.get(layer).map(ObjectRecord::getVolume))
          .find(from);
    }
  }

  private CompletableFuture<Void> sweep() {
    long after = sweptUpTo;
    return context
        .offload(() -> shard.state.records.stored.after(after, SWEPT_PER_TICK))
        .thenCompose(records -> {
          sweptUpTo = records.size() < SWEPT_PER_TICK ? 0 : sequenceOf(records.getLast());
          leadership.load.onSwept(records);
          return dueAmong(records.stream().filter(Reclaimer::hasHistory).toList());
        })
        .thenCompose(due ->
            due.isEmpty()
                ? completedFuture(null)
                : retention.current(due).thenCompose(periods -> expire(due, periods)));
  }

  private CompletableFuture<List<ObjectRecord>> dueAmong(List<ObjectRecord> records) {
    long now = context.loop().wallMillis();
    return retention
        .recent(records)
        .thenCompose(periods -> context.offload(() -> newFloors(records, periods, now)))
        .thenApply(
            floors -> records.stream().filter(it -> floors.containsKey(sequenceOf(it))).toList());
  }

  private CompletableFuture<Void> expire(List<ObjectRecord> records, Map<Long, Long> periods) {
    long now = context.loop().wallMillis();
    return context
        .offload(() -> newFloors(records, periods, now))
        .thenCompose(floors -> {
          floors
              .entrySet()
              .removeIf(it -> leadership.oldestSnapshot(it.getKey()) < it.getValue().getVersion());
          return leadership.hasEnded() || floors.isEmpty()
              ? completedFuture(null)
              : shard.propose(
                  DataCommand.newBuilder().setExpiry(Expiry.newBuilder().putAllFloors(floors)));
        });
  }

  private Map<Long, Revision> newFloors(
      List<ObjectRecord> records, Map<Long, Long> periods, long now) {
    Map<Long, Revision> floors = new HashMap<>();
    for (ObjectRecord record : records) {
      Long period = periods.get(record.getDatabase().getAccount());
      long layer = sequenceOf(record);
      Volume volume = record.getVolume();
      if (period != null && hasCommitBefore(layer, volume, now - period - period / SLACK_DIVISOR)) {
        shard
            .state
            .volumes
            .history(layer, volume)
            .at(now - period)
            .ifPresent(at -> floors.put(layer, at));
      }
    }
    return floors;
  }

  private boolean hasCommitBefore(long layer, Volume volume, long timeMillis) {
    return shard
        .state
        .volumes
        .history(layer, volume)
        .at(timeMillis)
        .filter(at -> at.getVersion() > volume.getFloor().getVersion())
        .isPresent();
  }

  private static boolean hasHistory(ObjectRecord record) {
    return !ObjectRecords.isTemplate(record)
        && record.getVolume().getHead().getVersion() > record.getVolume().getFloor().getVersion();
  }

  /**
   * Lost leadership ends a job quietly. Any other failure is a bug: it is logged, and not retried.
   */
  private static boolean isStillBusy(@Nullable Throwable thrown) {
    return thrown != null && Failure.of(thrown).code() == Failure.Code.INTERNAL;
  }
}
