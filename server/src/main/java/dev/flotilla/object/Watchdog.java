package dev.flotilla.object;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Undoing;
import dev.flotilla.wire.shard.Attempts;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Watches the requests that wait for the write lock or keep a worker. It belongs to the loop, and
 * counts its own ticks, so a pause of the whole process is blamed on nobody.
 *
 * <ul>
 *   <li>A heavy request's worker is demoted if it cannot be paced. Its edge is told, and will not
 *       send it again if this node is lost.
 *   <li>A slow request is shown to the {@link ClientWatch}.
 *   <li>SQLite looks at the clock only between loops, and a starved worker can take long to reach
 *       one. A request that outlasts its time is answered without its worker, unless that is
 *       rolling back.
 * </ul>
 */
final class Watchdog {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final int HEAVY_TICKS = 2;
  private static final int GRACE_TICKS = 50;

  /** An abandoned worker may keep the write lock as long as an idle transaction does by default. */
  private static final int LOCK_TICKS = GRACE_TICKS + 500;

  private static final class Watched {
    final Request request;
    final Engine engine;
    final Runnable abandon;
    final Runnable freeLock;
    int runningTicks;
    int overdueTicks;

    Watched(Request request, Engine engine, Runnable abandon, Runnable freeLock) {
      this.request = request;
      this.engine = engine;
      this.abandon = abandon;
      this.freeLock = freeLock;
    }

    boolean isLeftRunning() {
      return request.hasEnded() && overdueTicks >= GRACE_TICKS && request.worker != null;
    }

    boolean isOver() {
      return request.hasEnded() || (request.isHeld() && request.staged == null);
    }
  }

  private final NodeContext context;
  private final TurnRunners workers;
  private final ClientWatch clients;
  private final Counter heavy;
  private final Counter abandoned;
  private final List<Watched> watched = new ArrayList<>();

  Watchdog(NodeContext context, TurnRunners workers, ClientWatch clients) {
    this.clients = clients;
    this.workers = workers;
    this.context = context;
    this.heavy = context.metrics().counter("flotilla.objects.heavy.requests");
    this.abandoned = context.metrics().counter("flotilla.objects.abandoned.requests");
  }

  /**
   * {@code abandon} answers the request without its worker, and {@code freeLock} takes that
   * worker's write lock.
   */
  void watch(Request request, Engine engine, Runnable abandon, Runnable freeLock) {
    if (watched.isEmpty()) {
      context.loop().schedule(TICK, this::tick);
    }
    watched.add(new Watched(request, engine, abandon, freeLock));
    clients.watch(request, engine, request.admittedNanos);
  }

  private void tick() {
    long nowNanos = context.loop().nanoTime();
    for (Watched it : List.copyOf(watched)) {
      if (it.isLeftRunning()) {
        if (++it.overdueTicks == LOCK_TICKS) {
          it.freeLock.run();
        }
        continue;
      }
      it.request.permit.watchRestriction();
      if (it.request.isWaitingForLock()) {
        it.engine.writers.grantIfFree();
        it.engine.checkDeadline(it.request, nowNanos);
      } else if (it.request.isOnWorker()) {
        inspectWorker(it, nowNanos);
      }
      if (!it.isOver()) {
        clients.watch(it.request, it.engine, nowNanos);
      }
    }
    watched.removeIf(it -> it.isOver() && !it.isLeftRunning());
    if (!watched.isEmpty()) {
      context.loop().schedule(TICK, this::tick);
    }
  }

  private void inspectWorker(Watched it, long nowNanos) {
    Request request = it.request;
    Thread worker = request.worker;
    if (worker == null) {
      return;
    }
    if (++it.runningTicks == HEAVY_TICKS) {
      heavy.increment();
      Attempts attempt = Attempts.newBuilder().addAttempts(request.call.toAttempt()).build();
      context.network().send(request.call.edgeNode, EdgeCalls.HEAVY, attempt);
    }
    workers.demoteIfSilent(worker);
    if (Undoing.takeNote(worker)) {
      it.overdueTicks = 0;
    }
    if (nowNanos - request.deadlineNanos >= 0 && ++it.overdueTicks == GRACE_TICKS) {
      abandoned.increment();
      it.abandon.run();
      request.connection.session.abandon();
    }
  }
}
