package dev.flotilla.edge;

import dev.flotilla.edge.manage.Latencies;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Counts an edge's queries and times them, whether they came over HTTP or a WebSocket. */
final class QueryMeter {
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

  void onAnswer(long startNanos) {
    waits.record(loop.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
  }

  /** A caller's own mistakes say nothing about the fleet. */
  void onFailure(long startNanos, Failure failure) {
    onAnswer(startNanos);
    int status = failure.code().httpStatus();
    if (status == 429) {
      refused.increment();
    } else if (status >= 500) {
      failed.increment();
    }
  }
}
