package dev.flotilla.host.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.DatabaseGate.Hold;
import dev.flotilla.host.leader.DatabaseGate.Reason;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.region.FarReads;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.pages.LayerCopy;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.move.Progress;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The source's attempts to freeze one database. It holds new requests back, lets those under way
 * and open transactions finish, and logs the freeze. A move never fails a query, so if the database
 * is not quiet soon the held requests run here after all, and a later attempt starts afresh.
 */
final class CutOver {
  /** What is left to copy at the freeze should fit in one parcel, or in two after the drain. */
  private static final int MAX_BACKLOG_BYTES = LayerCopy.PARCEL_BYTES * 3 / 4;

  private static final int MAX_DRAINED_BACKLOG_BYTES = 2 * MAX_BACKLOG_BYTES;

  private static final Duration DRAIN = Duration.ofMillis(100);

  /** After a drain that failed, so that a busy database is held for a tenth of its time at most. */
  private static final Duration REST = Duration.ofSeconds(1);

  private static final String BUSY = "it is never without a transaction or a long query";
  private static final String TIED = "one of its streams has temporary tables or PRAGMA settings";

  private final Loop loop;
  private final Timer held;
  private final ShardLeader leader;
  private final Billing billing;
  private final FarReads farReads;

  private CompletableFuture<String> attempt = completedFuture("");
  private long restsUntilNanos;

  /** By baton, so that each leader divides them into the same parts. */
  private final Map<String, IdleStream> streams = new TreeMap<>();

  CutOver(NodeContext context, ShardLeader leader, Billing billing, FarReads farReads) {
    this.loop = context.loop();
    this.held = context.metrics().timer("flotilla.moves.held");
    this.leader = leader;
    this.billing = billing;
    this.farReads = farReads;
    this.restsUntilNanos = loop.nanoTime();
  }

  /**
   * Gives what stood in the way, unless that was nothing, or only that too much is left to copy.
   */
  CompletableFuture<String> attempt(Depart depart, Backlog backlog, Progress progress) {
    long sequence = depart.getSource().getSequence();
    if (!attempt.isDone() || loop.nanoTime() - restsUntilNanos < 0) {
      return attempt;
    }
    if (!backlog.isWithin(MAX_BACKLOG_BYTES, progress)) {
      return completedFuture("");
    }
    // Restores would take the target's copy, though this shard's backup may have a later one.
    if (leader.replica().awaitsBackup()) {
      return completedFuture("its shard's backup is out of reach, or has a later history");
    }
    if (leader.objects().hasStandIn(sequence)) {
      return completedFuture("a file is being uploaded to it");
    }
    if (idleStreamsOf(sequence).isEmpty()) {
      return completedFuture(TIED);
    }
    CompletableFuture<Void> withdrawn = farReads.withdraw(sequence);
    if (!withdrawn.isDone()) {
      return withdrawn.thenApply(_ -> "");
    }
    Hold hold = leader.gate().hold(sequence, Reason.MOVE);
    long closedNanos = loop.nanoTime();
    attempt =
        hold.drain(DRAIN)
            .thenCompose(quiet ->
                quiet && backlog.isWithin(MAX_DRAINED_BACKLOG_BYTES, progress)
                    ? freeze(depart)
                    : completedFuture(BUSY))
            .whenComplete((_, _) -> {
              held.record(Duration.ofNanos(loop.nanoTime() - closedNanos));
              restsUntilNanos = loop.nanoTime() + REST.toNanos();
              hold.release();
            });
    return attempt;
  }

  /** The streams that were open when the database froze, unless a failover has lost them. */
  List<IdleStream> streams() {
    return List.copyOf(streams.values());
  }

  void keep(List<IdleStream> idle) {
    idle.forEach(stream -> streams.put(stream.getBaton(), stream));
  }

  private CompletableFuture<String> freeze(Depart depart) {
    leader.checkLeading();
    long sequence = depart.getSource().getSequence();
    Optional<List<IdleStream>> idle = idleStreamsOf(sequence);
    if (idle.isEmpty()) {
      return completedFuture(TIED);
    }
    Depart.Builder freeze = depart.toBuilder().setServed(billing.unlogged(sequence).toUsage());
    freeze.getDepartureBuilder().setStage(Stage.FROZEN);
    return leader
        .propose(DataCommand.newBuilder().setDepart(freeze))
        .thenApply(_ -> {
          leader
              .state()
              .records
              .get(sequence)
              .filter(ObjectRecords::isFrozen)
              .ifPresent(frozen -> retire(frozen, idle.orElseThrow()));
          return "";
        });
  }

  private void retire(ObjectRecord frozen, List<IdleStream> idle) {
    streams.clear();
    keep(idle);
    leader
        .awake(ObjectRecords.sequenceOf(frozen))
        .ifPresent(object ->
            object.stop(
                Forwarding.to(frozen.getDeparture().getDestination()),
                frozen.getVolume().getHead().getVersion()));
  }

  /** Empty if one of them cannot go on elsewhere. */
  private Optional<List<IdleStream>> idleStreamsOf(long sequence) {
    return leader
        .awake(sequence)
        .map(it -> it.handOver().packStreams())
        .orElse(Optional.of(List.of()));
  }
}
