package dev.flotilla.edge;

import dev.flotilla.edge.manage.Latencies;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.status.Waits;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Counts an edge's queries and times them, whether they came over HTTP or a WebSocket. */
final class QueryMeter {
  private final RecentQueries recent = new RecentQueries();
  private final Loop loop;
  private final Timer waits;
  private final Counter refused;
  private final Counter failed;

  QueryMeter(NodeContext context) {
    this.loop = context.loop();
    this.waits =
        Timer.builder("flotilla.edge.query")
            .description("From a decoded request until its object's answer, or its failure")
            .serviceLevelObjectives(Latencies.BOUNDS.toArray(Duration[]::new))
            .register(context.metrics());
    this.refused = context.metrics().counter("flotilla.edge.query.errors", "kind", "refused");
    this.failed = context.metrics().counter("flotilla.edge.query.errors", "kind", "failed");
  }

  /** Gives the number under which to report its end. */
  int onStart(Tenant tenant, long nowNanos) {
    return recent.onStart(tenant, nowNanos);
  }

  /** Gives how long it took, in nanoseconds. */
  long onAnswer(int query) {
    long tookNanos = recent.onEnd(query, loop.nanoTime());
    waits.record(tookNanos, TimeUnit.NANOSECONDS);
    return tookNanos;
  }

  /** For any thread. */
  CompletableFuture<Waits> sample() {
    return CompletableFuture.supplyAsync(() -> recent.tally(loop.nanoTime()).summary(), loop);
  }

  /** A caller's own mistakes say nothing about the fleet. */
  void onFailure(int query, Failure failure) {
    var _ = onAnswer(query);
    int status = failure.code().httpStatus();
    if (status == 429) {
      refused.increment();
    } else if (status >= 500) {
      failed.increment();
    }
  }
}
