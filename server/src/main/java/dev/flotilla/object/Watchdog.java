package dev.flotilla.object;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Undoing;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Watches the requests that wait for the write lock or keep a worker. It belongs to the loop, and
 * counts its own ticks, so a pause of the whole process is blamed on nobody.
 *
 * <ul>
 *   <li>A heavy request's worker is demoted if it cannot be paced. Its edge is told, and will not
 *       send it again if this node is lost.
 *   <li>The edges are asked which requests anyone still waits for, and the others are dropped if
 *       they have committed nothing. A queued {@code BEGIN} whose client has gone would get the
 *       lock, and hold it for the whole idle limit while more clients gave up behind it. One whose
 *       token is dead is dropped in any case, with the commits that it has yet to log. So is one
 *       whose edge has not vouched for its token for long, since only the edge can tell.
 *   <li>SQLite looks at the clock only between loops, and a starved worker can take long to reach
 *       one. A request that outlasts its time is answered without its worker, unless that is
 *       rolling back.
 * </ul>
 */
final class Watchdog {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final int HEAVY_TICKS = 2;
  private static final int ASK_TICKS = 2;
  private static final int GRACE_TICKS = 50;

  /** An abandoned worker may keep the write lock as long as an idle transaction does by default. */
  private static final int LOCK_TICKS = GRACE_TICKS + 500;

  /** How long an edge has to say whether a request's client still waits. */
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

  /** 8 s, which outlasts a pause of the edge, and ends within the 10 s that a fault excuses. */
  private static final int UNVOUCHED_TICKS = 400;

  private static final class Watched {
    final Request request;
    final Engine engine;
    final Runnable abandon;
    final Runnable freeLock;
    int ticks;
    int vouchedTick;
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
  private final Counter heavy;
  private final Counter abandoned;
  private final List<Watched> watched = new ArrayList<>();

  /** The edges that have been asked, and have not answered. */
  private final Set<String> asked = new HashSet<>();

  private long ticks;

  Watchdog(NodeContext context, TurnRunners workers) {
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
      ticks = 0;
      context.loop().schedule(TICK, this::tick);
    }
    watched.add(new Watched(request, engine, abandon, freeLock));
  }

  /**
   * Has a request's edge look for a hang-up that does not show by itself, and fails unless the
   * client is seen. The writes that are {@code waiting} behind it share that round trip.
   */
  CompletableFuture<?> lookForClient(Request request, Iterable<Request> waiting) {
    long nowNanos = context.loop().nanoTime();
    for (Request next : waiting) {
      if (next.client.wantsEarlyLook(nowNanos)) {
        var _ = look(next);
      }
    }
    return look(request);
  }

  private CompletableFuture<?> look(Request request) {
    return request.client.look(() -> askToLook(request.call), context.loop()::nanoTime);
  }

  private CompletableFuture<?> askToLook(QueryCall call) {
    Attempts question =
        Attempts.newBuilder().addAttempts(call.toAttempt()).setCheckClients(true).build();
    return context
        .network()
        .call(call.edgeNode, EdgeCalls.AWAITED, question, ASK_TIMEOUT)
        .exceptionally(_ -> Attempts.getDefaultInstance())
        .thenAcceptAsync(
            answer -> {
              if (answer.getAttemptsCount() == 0) {
                throw lostTouch();
              }
            },
            context.loop());
  }

  private static Failure lostTouch() {
    return Code.UNAVAILABLE.because("a slow request lost touch with its client");
  }

  private void tick() {
    long nowNanos = context.loop().nanoTime();
    // One count for all, or those of one tick could always meet the open question of another.
    boolean isAskTick = ++ticks % ASK_TICKS == 0;
    Map<String, List<Watched>> inDoubt = new TreeMap<>();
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
      if (!it.isOver() && ++it.ticks >= ASK_TICKS && isAskTick) {
        inDoubt.computeIfAbsent(it.request.call.edgeNode, _ -> new ArrayList<>()).add(it);
      }
    }
    inDoubt.forEach(this::ask);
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

  /** An edge that does not answer could not pass a reply on either. */
  private void ask(String edge, List<Watched> requests) {
    requests.removeIf(Watched::isOver);
    if (edge.isEmpty() || requests.isEmpty() || !asked.add(edge)) {
      return;
    }
    Attempts.Builder question = Attempts.newBuilder();
    requests.forEach(it -> question.addAttempts(it.request.call.toAttempt()));
    context
        .network()
        .call(edge, EdgeCalls.AWAITED, question.build(), ASK_TIMEOUT)
        .exceptionally(_ -> Attempts.getDefaultInstance())
        .thenAcceptAsync(
            answer -> {
              asked.remove(edge);
              dropUnwanted(answer, requests);
            },
            context.loop());
  }

  private static void dropUnwanted(Attempts answer, List<Watched> requests) {
    Set<Attempt> awaited = new HashSet<>(answer.getAttemptsList());
    Set<Attempt> revoked = new HashSet<>(answer.getRevokedList());
    Set<Attempt> vouchedFor = new HashSet<>(answer.getVouchedForList());
    Set<Attempt> unsure = new HashSet<>(answer.getUnsureList());
    Failure cause = lostTouch();
    for (Watched it : requests) {
      Request request = it.request;
      if (it.isOver()) {
        continue;
      }
      Attempt attempt = request.call.toAttempt();
      if (awaited.contains(attempt) || vouchedFor.contains(attempt)) {
        it.vouchedTick = it.ticks;
      }
      if (awaited.contains(attempt)) {
        request.client.onAwaited(unsure.contains(attempt));
        continue;
      }
      boolean isRevoked = revoked.contains(attempt) || it.ticks - it.vouchedTick > UNVOUCHED_TICKS;
      if (isRevoked) {
        request.permit.withdraw(
            Code.UNAVAILABLE.because("the request's token is no longer known to be good"));
        request.permit.enforce();
      }
      if (!request.isHeld() && (isRevoked || !request.hasWritten() || request.isWaitingForLock())) {
        it.engine.drop(request, cause);
      }
    }
  }
}
