package dev.flotilla.object;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.client.ClientDoubt.Need;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a request commit, or show rows, only while it is still wanted. Only its edge knows whether
 * its client has hung up, or its token has expired or been rotated with its group's. So a request
 * that has waited, wherever that was, is {@linkplain #hold held} until its edge has vouched for it.
 * It belongs to the loop.
 *
 * <p>The edges are asked about all slow requests over and over, so few are ever held, and one that
 * nobody wants is dropped early. A queued {@code BEGIN} would otherwise get the lock, and keep it
 * for the whole idle limit while more clients gave up behind it.
 *
 * <p>An edge that does not answer is asked again. It counts its own ticks, so a pause of this
 * process is blamed on nobody.
 */
final class ClientWatch {
  private static final Duration TICK = Duration.ofMillis(40);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

  /** 8 s, which outlasts a pause of the edge, and ends within the 10 s that a fault excuses. */
  private static final int UNVOUCHED_TICKS = 200;

  /** An edge's process, and the node that speaks for it. */
  private record Way(String node, long edge) {}

  /** The requests that came one way. It has one question open at a time. */
  private static final class Line {
    final String node;
    final List<Case> cases = new ArrayList<>();
    boolean isAsking;

    Line(String node) {
      this.node = node;
    }
  }

  /** A request that its edge is asked about. */
  private static final class Case {
    private final Request request;
    private final Engine engine;
    private final Attempt attempt;
    private final Line line;
    private int unvouchedTicks;

    /** Set while a step is held. */
    private @Nullable CompletableFuture<Void> step;

    private Need need = Need.CLIENT;

    private Case(Request request, Engine engine, Line line) {
      this.request = request;
      this.engine = engine;
      this.attempt = request.call.toAttempt();
      this.line = line;
    }

    private boolean isOver() {
      return request.hasEnded() || (step == null && request.isHeld() && request.staged == null);
    }
  }

  private final NodeContext context;
  private final Loop loop;
  private final Counter held;
  private final Map<Way, Line> lines = new LinkedHashMap<>();
  private final Map<Request, Case> byRequest = new HashMap<>();

  ClientWatch(NodeContext context) {
    this.context = context;
    this.loop = context.loop();
    this.held = context.metrics().counter("flotilla.objects.held.for.edge");
  }

  /**
   * Null if the request may take its next step now. Otherwise that must wait for the result, which
   * fails if the request is to be given up.
   */
  @Nullable CompletableFuture<Void> hold(Request request, Engine engine, Need need) {
    if (request.client.allows(need, loop.nanoTime()) || !hasEdge(request)) {
      return null;
    }
    held.increment();
    CompletableFuture<Void> step = new CompletableFuture<>();
    Case it = caseOf(request, engine);
    it.step = step;
    it.need = need;
    if (request.client.isUnanswered()) {
      giveWay(it);
    } else {
      review(it);
    }
    return step;
  }

  /** Has its edge asked about a request from now on, if its last word is no longer new. */
  void watch(Request request, Engine engine, long nowNanos) {
    if (request.client.ageNanos(nowNanos) >= TICK.toNanos() && hasEdge(request)) {
      var _ = caseOf(request, engine);
    }
  }

  private static boolean hasEdge(Request request) {
    return !request.hasEnded() && !request.call.edgeNode.isEmpty();
  }

  private Case caseOf(Request request, Engine engine) {
    Case known = byRequest.get(request);
    if (known != null) {
      return known;
    }
    if (lines.isEmpty()) {
      loop.schedule(TICK, this::tick);
    }
    Line line =
        lines.computeIfAbsent(
            new Way(request.call.edgeNode, request.call.edge), way -> new Line(way.node));
    Case it = new Case(request, engine, line);
    byRequest.put(request, it);
    line.cases.add(it);
    if (line.cases.size() == 1) {
      askSoon(line);
    }
    return it;
  }

  private void tick() {
    for (Line line : List.copyOf(lines.values())) {
      for (Case it : openCases(line)) {
        if (++it.unvouchedTicks > UNVOUCHED_TICKS) {
          revoke(it);
        } else if (it.request.client.isUnanswered()) {
          giveWay(it);
        }
      }
      askSoon(line);
    }
    lines.values().removeIf(line -> line.cases.isEmpty());
    if (!lines.isEmpty()) {
      loop.schedule(TICK, this::tick);
    }
  }

  /** Forgets the others. The result is a copy, since ending one request may start another. */
  private List<Case> openCases(Line line) {
    for (Case it : line.cases) {
      if (it.isOver()) {
        byRequest.remove(it.request);
        release(it, lostTouch());
      }
    }
    line.cases.removeIf(Case::isOver);
    return List.copyOf(line.cases);
  }

  /** The requests that are held in one turn of the loop share a question. */
  private void askSoon(Line line) {
    if (!line.isAsking) {
      line.isAsking = true;
      loop.execute(() -> ask(line));
    }
  }

  private void ask(Line line) {
    long askedNanos = loop.nanoTime();
    List<Case> cases =
        openCases(line).stream()
            .filter(it -> it.step != null || isDue(it.request, askedNanos))
            .toList();
    if (cases.isEmpty()) {
      line.isAsking = false;
      return;
    }
    Attempts.Builder question = Attempts.newBuilder();
    cases.forEach(it -> question.addAttempts(it.attempt));
    Futures.on(
        loop,
        context.network().call(line.node, EdgeCalls.AWAITED, question.build(), ASK_TIMEOUT),
        answer -> {
          line.isAsking = false;
          onAnswer(cases, askedNanos, answer);
          // Those that were held meanwhile do not wait for the next tick.
          line.cases.stream().filter(it -> it.step != null).toList().forEach(this::review);
        },
        _ -> {
          line.isAsking = false;
          cases.forEach(this::onUnanswered);
        });
  }

  private static boolean isDue(Request request, long nowNanos) {
    return request.client.isUnanswered() || request.client.ageNanos(nowNanos) >= TICK.toNanos() / 2;
  }

  private void onAnswer(List<Case> cases, long askedNanos, Attempts answer) {
    long nanos =
        cases
            .getFirst()
            .request
            .client
            .edge
            .onAnswer(askedNanos, answer.getClock(), loop.nanoTime());
    Set<Attempt> unanswered = new HashSet<>(answer.getUnansweredList());
    Set<Attempt> awaited = new HashSet<>(answer.getAttemptsList());
    Set<Attempt> unsure = new HashSet<>(answer.getUnsureList());
    Set<Attempt> revoked = new HashSet<>(answer.getRevokedList());
    Set<Attempt> vouchedFor = new HashSet<>(answer.getVouchedForList());
    for (Case it : cases) {
      if (it.isOver()) {
        continue;
      }
      if (unanswered.contains(it.attempt)) {
        onUnanswered(it);
      } else if (awaited.contains(it.attempt)) {
        it.unvouchedTicks = 0;
        it.request.client.onAwaited(nanos, unsure.contains(it.attempt));
      } else if (revoked.contains(it.attempt)) {
        revoke(it);
      } else if (vouchedFor.contains(it.attempt)) {
        it.unvouchedTicks = 0;
        it.request.client.onVouchedFor(nanos);
        onUnawaited(it, /* endsStep= */ it.need == Need.CLIENT);
      } else {
        // The edge may only be about to settle it, so a half-done one is not cut short yet.
        it.request.client.onUnanswered();
        onUnawaited(it, /* endsStep= */ !it.engine.hasPublished(it.request));
      }
    }
  }

  /** Lets a held step go on if it may, and otherwise finds out more. */
  private void review(Case it) {
    long nowNanos = loop.nanoTime();
    if (it.isOver() || it.request.client.isUnanswered()) {
      return;
    }
    if (it.request.client.allows(it.need, nowNanos)) {
      release(it, /* refusal= */ null);
    } else if (!it.request.client.isVouchedFor(it.need, nowNanos)) {
      askSoon(it.line);
    } else if (look(it)) {
      // The writes that wait behind it share that round trip.
      for (Request next : it.engine.writers.waiting()) {
        if (next.client.wantsEarlyLook(nowNanos)) {
          var _ = look(caseOf(next, it.engine));
        }
      }
    }
  }

  /** Has the edge look for a hang-up that does not show by itself. False if it is doing so. */
  private boolean look(Case it) {
    if (!it.request.client.beginLook()) {
      return false;
    }
    Attempts question = Attempts.newBuilder().addAttempts(it.attempt).setCheckClients(true).build();
    Futures.on(
        loop,
        context.network().call(it.line.node, EdgeCalls.AWAITED, question, ASK_TIMEOUT),
        answer -> onLooked(it, answer),
        _ -> onLooked(it, Attempts.newBuilder().addUnanswered(it.attempt).build()));
    return true;
  }

  private void onLooked(Case it, Attempts answer) {
    boolean isAnswered = answer.getUnansweredCount() == 0;
    boolean isSeen = isAnswered && answer.getAttemptsCount() > 0;
    it.request.client.endLook(isSeen, loop.nanoTime());
    if (!isAnswered) {
      onUnanswered(it);
    } else if (isSeen) {
      release(it, /* refusal= */ null);
    } else if (it.need == Need.CLIENT) {
      release(it, lostTouch());
    }
  }

  private void onUnanswered(Case it) {
    it.request.client.onUnanswered();
    giveWay(it);
  }

  /**
   * Other writers do not wait for a silent edge, if its request has left no trace. Should that edge
   * be running, it sends the request again, and its client notices nothing.
   */
  private static void giveWay(Case it) {
    Request request = it.request;
    if (!it.isOver()
        && request.isRestartable()
        && !it.engine.hasPublished(request)
        && it.engine.keepsWritersWaiting(request)) {
      Failure cause = Code.FENCED.because("the request's edge was out of reach");
      release(it, cause);
      if (!request.isHeld() && request.staged == null) {
        it.engine.drop(request, cause);
      }
    }
  }

  /** One that has committed a part runs to its end, unless it would first wait for the lock. */
  private static void onUnawaited(Case it, boolean endsStep) {
    Request request = it.request;
    if (endsStep) {
      release(it, lostTouch());
    }
    if (!request.isHeld() && (!request.hasWritten() || request.isWaitingForLock())) {
      it.engine.drop(request, lostTouch());
    }
  }

  /** Drops it, with the commits that it has yet to log. */
  private static void revoke(Case it) {
    Request request = it.request;
    if (it.isOver()) {
      return;
    }
    request.permit.withdraw(
        Code.UNAVAILABLE.because("the request's token is no longer known to be good"));
    request.permit.enforce();
    release(it, lostTouch());
    if (!request.isHeld()) {
      it.engine.drop(request, lostTouch());
    }
  }

  private static void release(Case it, @Nullable Failure refusal) {
    CompletableFuture<Void> step = it.step;
    it.step = null;
    if (step != null) {
      var _ = refusal == null ? step.complete(null) : step.completeExceptionally(refusal);
    }
  }

  private static Failure lostTouch() {
    return Code.UNAVAILABLE.because("a slow request lost touch with its client");
  }
}
