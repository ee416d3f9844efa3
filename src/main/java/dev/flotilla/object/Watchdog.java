package dev.flotilla.object;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.wire.shard.Attempts;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Watches the requests that keep a worker for long. It belongs to the loop, and counts its own
 * ticks, so a pause of the whole process is blamed on nobody.
 *
 * <ul>
 *   <li>A heavy request's worker is demoted if it cannot be paced. Its edge is told, and will not
 *       send it again if this node is lost.
 *   <li>SQLite looks at the clock only between loops, and one expression can call slow functions
 *       for hours. A request that outlasts its time is answered without its worker.
 * </ul>
 */
final class Watchdog {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final int HEAVY_TICKS = 2;
  private static final int GRACE_TICKS = 50;

  private static final class Watched {
    final Request request;
    int runningTicks;
    int overdueTicks;

    Watched(Request request) {
      this.request = request;
    }
  }

  private final NodeContext context;
  private final Workers workers;
  private final Counter heavy;
  private final Counter abandoned;

  /** Admitted since the last tick. Nearly all are answered before the next. */
  private final Deque<Request> recent = new ArrayDeque<>();

  private final List<Watched> watched = new ArrayList<>();
  private boolean ticking;

  Watchdog(NodeContext context, Workers workers) {
    this.workers = workers;
    this.context = context;
    this.heavy = context.metrics().counter("flotilla.objects.heavy.requests");
    this.abandoned = context.metrics().counter("flotilla.objects.abandoned.requests");
  }

  void watch(Request request) {
    while (!recent.isEmpty() && recent.getFirst().reply.isDone()) {
      recent.removeFirst();
    }
    recent.addLast(request);
    keepTicking();
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      context.loop().schedule(TICK, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    recent.stream().filter(it -> !it.reply.isDone()).map(Watched::new).forEach(watched::add);
    recent.clear();
    watched.removeIf(it -> it.request.reply.isDone());
    long nowNanos = context.loop().nanoTime();
    watched.forEach(it -> inspect(it, nowNanos));
    if (!watched.isEmpty()) {
      keepTicking();
    }
  }

  private void inspect(Watched it, long nowNanos) {
    Request request = it.request;
    Run run = request.run;
    Thread worker = run == null ? null : run.worker();
    if (run == null || worker == null) {
      return;
    }
    if (++it.runningTicks == HEAVY_TICKS) {
      heavy.increment();
      tellEdge(request);
    }
    workers.demoteIfSilent(worker);
    if (nowNanos - request.deadlineNanos >= 0 && ++it.overdueTicks == GRACE_TICKS) {
      abandoned.increment();
      request.stream.object.abandon(request);
      run.session.abandon();
    }
  }

  private void tellEdge(Request request) {
    if (!request.query.getEdgeNode().isEmpty()) {
      Attempts attempt = Attempts.newBuilder().addAttempts(request.query.getAttempt()).build();
      context.network().send(request.query.getEdgeNode(), EdgeCalls.HEAVY, attempt);
    }
  }
}
