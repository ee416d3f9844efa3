package dev.flotilla.control.sequencer;

import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lets in as many management calls as the store's budget can finish in time, and answers each by
 * its deadline. Accounts share the places fairly.
 */
public final class Admission {
  /** With one sweep, this keeps every answer within 2.1 s. */
  private static final Duration DEADLINE = Duration.ofMillis(1_900);

  private static final Duration SWEEP_PERIOD = Duration.ofMillis(100);

  /** A fifth of the rows that the budget can write in a second, which leaves some for trimming. */
  private static final int PLACES_PER_OPERATION = CatalogStore.MAX_ROWS / 5;

  private static final int MAX_PLACES = 16_000;

  /** With a takeover after it, this is about as long as an edge looks for the sequencer. */
  private static final Duration CLOSING = Duration.ofMillis(700);

  private static final Duration CLOSING_POLL = Duration.ofMillis(5);

  private record Open(AdmittedCall<?> request, long deadlineNanos) {}

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final Places places;
  private final ArrayDeque<Open> byDeadline = new ArrayDeque<>();
  private final Counter shed;
  private int unfinished;
  private boolean closed;

  public Admission(Epoch epoch, Sequencer sequencer, int operationsPerSecond) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    long count = Math.min(MAX_PLACES, (long) operationsPerSecond * PLACES_PER_OPERATION);
    this.places =
        new Places(count, FairShare.HALF, "the organization has too many changes under way");
    this.shed = epoch.context.metrics().counter("flotilla.catalog.shed");

    epoch.onEnd(_ -> abandonAll());
  }

  public <A> CompletableFuture<A> admit(
      long account, Validity validity, Consumer<AdmittedCall<A>> decision) {
    if (closed) {
      throw Code.NOT_LEADER.because("this sequencer is ending its term");
    }
    sequencer.checkAvailable();
    try {
      places.take(Tenant.of(account));
    } catch (Failure refusal) {
      shed.increment();
      throw refusal;
    }
    AdmittedCall<A> request = new AdmittedCall<>(epoch, sequencer, validity);
    request.answer().whenComplete((_, _) -> places.giveBack(Tenant.of(account)));
    if (byDeadline.isEmpty()) {
      epoch.after(SWEEP_PERIOD, this::sweep);
    }
    byDeadline.add(new Open(request, epoch.nanoTime() + DEADLINE.toNanos()));
    request.decide(() -> decision.accept(request));
    return keepOpenFor(request.reply());
  }

  /** Has {@link #close} wait for the rest of a call's work too. */
  public <A> CompletableFuture<A> keepOpenFor(CompletableFuture<A> rest) {
    unfinished++;
    return rest.whenComplete((_, _) -> unfinished--);
  }

  /** Refuses new calls, and completes once the open ones are answered or have had their time. */
  public CompletableFuture<?> close() {
    closed = true;
    sequencer.checkpoints().stop();
    return Futures.poll(epoch.context.loop(), CLOSING_POLL, CLOSING, () -> unfinished == 0);
  }

  private void sweep() {
    long now = epoch.nanoTime();
    while (!byDeadline.isEmpty()
        && (byDeadline.getFirst().request().answer().isDone()
            || now - byDeadline.getFirst().deadlineNanos() >= 0)) {
      AdmittedCall<?> request = byDeadline.removeFirst().request();
      Code code = request.sequence() != 0 ? Code.OUTCOME_UNKNOWN : Code.UNAVAILABLE;
      fail(request, code, "the change was not confirmed in time");
    }
    if (!byDeadline.isEmpty()) {
      epoch.after(SWEEP_PERIOD, this::sweep);
    }
  }

  private void abandonAll() {
    long maybeStored = sequencer.writer().maybeStored();
    for (Open open : byDeadline) {
      long sequence = open.request().sequence();
      boolean mayApply = sequence != 0 && sequence <= maybeStored;
      fail(
          open.request(),
          mayApply ? Code.OUTCOME_UNKNOWN : Code.NOT_READY,
          "the sequencer stopped");
    }
    byDeadline.clear();
  }

  private static void fail(AdmittedCall<?> request, Code code, String reason) {
    if (!request.answer().isDone()) {
      request.answer().completeExceptionally(code.because(reason));
    }
  }
}
