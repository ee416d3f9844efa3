package dev.flotilla.usage;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.usage.Report;
import dev.flotilla.wire.usage.Total;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries a host's committed totals to the ledger, by way of a {@link Relay}. It holds only the
 * latest from each source, so neither its memory nor its calls grow with the number of writes. It
 * needs no disk: the totals are in the data shards' state, and each new leader records them all
 * again.
 */
public final class Reporter implements Meter {
  /** The gap between reports to one ledger shard. A change after a quiet spell leaves at once. */
  static final Duration PAUSE = Duration.ofMillis(200);

  /** Under 100 KB, and a few milliseconds of the ledger's loop. */
  public static final int MAX_TOTALS_IN_REPORT = 1_000;

  /** A total, and when the oldest change in it that the ledger may lack was recorded. */
  private record Unsent(Total total, long sinceNanos) {
    Unsent merge(Unsent later) {
      return Source.isLater(later.total, total) ? new Unsent(later.total, sinceNanos) : this;
    }
  }

  private final NodeContext context;
  private final Loop loop;
  private final Timer lag;
  private final Map<Integer, Outbox> outboxes = new TreeMap<>();

  public Reporter(NodeContext context) {
    this.context = context;
    this.loop = context.loop();
    this.lag =
        Timer.builder("flotilla.usage.lag")
            .description("From a commit on a data shard until the ledger has confirmed it")
            .serviceLevelObjectives(
                Duration.ofMillis(250), Duration.ofSeconds(1), Duration.ofSeconds(5))
            .register(context.metrics());
  }

  @Override
  public void record(Total total) {
    outboxes.computeIfAbsent(total.getLedgerShard(), Outbox::new).add(total);
  }

  public void describe(NodeStatus.Builder status) {
    for (Outbox outbox : outboxes.values()) {
      status.setUsageLagMillis(Math.max(status.getUsageLagMillis(), outbox.lagMillis()));
      if (outbox.lastFailure != null) {
        status.addStuck(
            "usage is waiting for ledger shard %s: %s"
                .formatted(outbox.ledgerShard, outbox.lastFailure.getMessage()));
      }
    }
  }

  /** What one ledger shard has yet to be sent, longest waiting first. */
  private final class Outbox {
    private final int ledgerShard;
    private final SequencedMap<Source, Unsent> unsent = new LinkedHashMap<>();
    private final RelayClient relays = new RelayClient(context);
    private @Nullable Failure lastFailure;

    /**
     * The reports under way, in the order of their numbers. The next does not wait for them, so a
     * slow or lost one delays only its own totals. The pause and their timeout bound how many there
     * are.
     */
    private final Map<Long, List<Unsent>> inFlight = new LinkedHashMap<>();

    private long reportsSent;

    /** A call to {@link #sendAndPause} is scheduled. */
    private boolean busy;

    Outbox(int ledgerShard) {
      this.ledgerShard = ledgerShard;
    }

    void add(Total total) {
      unsent.merge(Source.of(total), new Unsent(total, loop.nanoTime()), Unsent::merge);
      sendAfter(Duration.ZERO);
    }

    long lagMillis() {
      long now = loop.nanoTime();
      return Stream.concat(unconfirmed(), unsent.values().stream().limit(1))
          .mapToLong(each -> TimeUnit.NANOSECONDS.toMillis(now - each.sinceNanos()))
          .max()
          .orElse(0);
    }

    private Stream<Unsent> unconfirmed() {
      return inFlight.values().stream().flatMap(List::stream);
    }

    private void sendAfter(Duration delay) {
      if (!busy) {
        busy = true;
        loop.schedule(delay, this::sendAndPause);
      }
    }

    private void sendAndPause() {
      busy = false;
      if (!unsent.isEmpty()) {
        sendAfter(PAUSE);
        send();
      }
    }

    private void send() {
      List<Unsent> batch = new ArrayList<>();
      while (!unsent.isEmpty() && batch.size() < MAX_TOTALS_IN_REPORT) {
        batch.add(unsent.pollFirstEntry().getValue());
      }
      Report.Builder report = Report.newBuilder().setLedgerShard(ledgerShard);
      batch.forEach(each -> report.addTotals(each.total()));
      long number = ++reportsSent;
      inFlight.put(number, batch);
      relays
          .call(RelayCalls.REPORT, report.build())
          .whenComplete((_, thrown) -> {
            if (!inFlight.containsKey(number)) {
              return;
            }
            if (thrown == null) {
              inFlight.remove(number);
              onCommitted(batch);
            } else {
              onFailed(Failure.of(thrown));
            }
          });
    }

    private void onCommitted(List<Unsent> batch) {
      lastFailure = null;
      long now = loop.nanoTime();
      batch.forEach(each -> lag.record(now - each.sinceNanos(), TimeUnit.NANOSECONDS));
      // A backlog leaves as fast as the ledger takes it.
      if (batch.size() == MAX_TOTALS_IN_REPORT && inFlight.isEmpty() && !unsent.isEmpty()) {
        send();
      }
    }

    /** The other reports under way took the same relay, so they are not waited for either. */
    private void onFailed(Failure failure) {
      lastFailure = failure;
      List<Unsent> unconfirmed = unconfirmed().toList();
      inFlight.clear();
      for (Unsent each : unconfirmed.reversed()) {
        Source source = Source.of(each.total());
        Unsent later = unsent.get(source);
        unsent.putFirst(source, later == null ? each : each.merge(later));
      }
      sendAfter(PAUSE);
    }
  }
}
