package dev.flotilla.host.history;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.pages.DateAnchors;
import dev.flotilla.pages.History;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Goes round a leader's databases, a few at a time, for history that has outlived its period. */
final class HistorySweeper {
  private static final int SWEPT_PER_RUN = 128;

  /** History may outstay its period by this share, so that a busy database is pruned in bulk. */
  private static final int SLACK_DIVISOR = 4;

  /** Between rounds, or less for a short period. It keeps an idle shard's cost down. */
  private static final Duration REST = Duration.ofSeconds(10);

  /**
   * A restart loses the time since the last date anchor, and history then stays that much longer.
   * An idle shard logs no more anchors once its history has expired.
   */
  private static final int ANCHORS_PER_PERIOD = 64;

  private final NodeContext context;
  private final Retention retention;
  private final ShardLeader leader;
  private final HistoryFloors floors;
  private final Consumer<List<ObjectRecord>> onSwept;
  private final AbandonedCommits abandoned;
  private long sweptUpTo;
  private long roundNanos;
  private long restMillis;

  HistorySweeper(
      NodeContext context,
      ShardLeader leader,
      Retention retention,
      HistoryFloors floors,
      Consumer<List<ObjectRecord>> onSwept) {
    this.context = context;
    this.retention = retention;
    this.leader = leader;
    this.floors = floors;
    this.onSwept = onSwept;
    this.abandoned = new AbandonedCommits(leader);
    this.roundNanos = context.loop().nanoTime();
  }

  CompletableFuture<?> run() {
    if (sweptUpTo == 0 && !startRound()) {
      return completedFuture(null);
    }
    long after = sweptUpTo;
    return context
        .offload(() -> leader.state().records.stored.after(after, SWEPT_PER_RUN))
        .thenCompose(records -> {
          sweptUpTo = records.size() < SWEPT_PER_RUN ? 0 : sequenceOf(records.getLast());
          onSwept.accept(records);
          abandoned.removeAmong(records);
          return dueAmong(records.stream().filter(HistorySweeper::hasHistory).toList());
        })
        .thenCompose(due -> due.isEmpty() ? completedFuture(Map.of()) : confirm(due))
        .thenCompose(floors::raise);
  }

  private boolean startRound() {
    long now = context.loop().nanoTime();
    if (leader.state().summary().getDatabases() == 0
        || (now - roundNanos) / 1_000_000 < restMillis) {
      return false;
    }
    roundNanos = now;
    restMillis = REST.toMillis();
    return true;
  }

  /** By the periods that this host remembers, which costs no call. */
  private CompletableFuture<List<ObjectRecord>> dueAmong(List<ObjectRecord> records) {
    if (records.isEmpty()) {
      return completedFuture(records);
    }
    return retention
        .recent(records)
        .thenCompose(periods -> {
          for (long period : periods.values()) {
            restMillis = Math.min(restMillis, period / SLACK_DIVISOR);
            leader.dates().anchorIfDue(period / ANCHORS_PER_PERIOD);
          }
          return newFloors(records, periods);
        })
        .thenApply(due -> records.stream().filter(it -> due.containsKey(sequenceOf(it))).toList());
  }

  private CompletableFuture<Map<Long, Revision>> confirm(List<ObjectRecord> due) {
    return retention.current(due).thenCompose(periods -> newFloors(due, periods));
  }

  /** A commit must be as old as the period by both the steady clock and the wall clocks. */
  private CompletableFuture<Map<Long, Revision>> newFloors(
      List<ObjectRecord> records, Map<Long, Long> periods) {
    DateAnchors anchors = leader.dates().anchors();
    long now = leader.commitTime().earliestMillis();
    return context.offload(() -> newFloors(records, periods, anchors, now));
  }

  private Map<Long, Revision> newFloors(
      List<ObjectRecord> records, Map<Long, Long> periods, DateAnchors anchors, long nowMillis) {
    Map<Long, Revision> found = new HashMap<>();
    for (ObjectRecord record : records) {
      Long period = periods.get(record.getDatabase().getAccount());
      if (period == null) {
        continue;
      }
      Volume volume = record.getVolume();
      long expired = Math.min(nowMillis - period, anchors.dateOfAge(volume, period));
      History history = leader.state().volumes.history(sequenceOf(record), volume);
      if (history
          .at(expired - period / SLACK_DIVISOR)
          .filter(at -> at.getVersion() > volume.getFloor().getVersion())
          .isPresent()) {
        history.at(expired).ifPresent(at -> found.put(sequenceOf(record), at));
      }
    }
    return found;
  }

  private static boolean hasHistory(ObjectRecord record) {
    return !ObjectRecords.isTemplate(record)
        && record.getVolume().getHead().getVersion() > record.getVolume().getFloor().getVersion();
  }
}
