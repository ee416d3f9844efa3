package dev.flotilla.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SleepWatch;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Caller;
import dev.flotilla.wire.order.Order;
import dev.flotilla.wire.order.Receipt;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes calls that take effect by a deadline or never, however long a socket, a gateway or a paused
 * process holds them up. Use it on the loop only.
 *
 * <p>An order carries its expiry on the receiver's own monotonic clock, so no two clocks need
 * agree. Every receipt tells that clock. From the last one, the sender works out a time that the
 * clock will certainly have reached at the deadline. If it has none, or only an old one, the order
 * is turned away, and is sent again by the receipt for that.
 */
public final class OrderSender {
  /** An order that was sent again with less time left would probably end unknown. */
  private static final Duration LAST_RESEND = Duration.ofMillis(200);

  private final Loop loop;
  private final Caller caller;
  private final Map<String, ClockReading> readings = new HashMap<>();

  public OrderSender(Loop loop, Caller caller) {
    this.loop = loop;
    this.caller = caller;
  }

  /** Takes a reading that came by another way than a receipt, unless it has a later one. */
  public void hear(ClockReading reading) {
    readings.merge(
        reading.node(),
        reading,
        (old, _) -> reading.heardNanos() - old.heardNanos() > 0 ? reading : old);
  }

  /**
   * Fails as {@link Caller#call} does, or with {@code UNAVAILABLE} if the order expired. It tells
   * of a lost order only at the deadline, so nothing that its caller does next is overtaken.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, OrderMethod<Q, A> method, Q request, long deadlineNanos) {
    Duration left = until(deadlineNanos);
    if (left.isZero()) {
      return failedFuture(expired());
    }
    SleepWatch sent = SleepWatch.start(loop);
    Order.Builder order = Order.newBuilder().setRequest(request.toByteString());
    ClockReading reading = readings.get(node);
    if (reading != null) {
      order.setExpiry(reading.reachedBy(deadlineNanos));
    }
    return caller
        .call(node, method.carrier().patient(order.hasExpiry()), order.build(), left)
        .exceptionallyCompose(thrown -> onFailure(Failure.of(thrown), order, deadlineNanos))
        .thenCompose(receipt -> {
          readings.put(node, new ClockReading(node, receipt.getNow(), loop.nanoTime()));
          if (receipt.hasAnswer()) {
            return completedFuture(Records.parse(method.answer(), receipt.getAnswer()));
          }
          if (receipt.hasUnknown()) {
            return failedFuture(Code.OUTCOME_UNKNOWN.because(receipt.getUnknown()));
          }
          long dueNanos = deadlineNanos - sent.sleptNanos();
          return until(dueNanos).compareTo(LAST_RESEND) > 0
              ? call(node, method, request, dueNanos)
              : failedFuture(expired());
        });
  }

  private CompletableFuture<Receipt> onFailure(
      Failure failure, Order.Builder order, long deadlineNanos) {
    if (failure.code() != Code.OUTCOME_UNKNOWN) {
      return failedFuture(failure);
    }
    return order.hasExpiry()
        ? Futures.delay(loop, until(deadlineNanos)).thenCompose(_ -> failedFuture(failure))
        : failedFuture(Code.UNREACHABLE.because(failure.getMessage()));
  }

  private Duration until(long nanos) {
    return Duration.ofNanos(Math.max(0, nanos - loop.nanoTime()));
  }

  private static Failure expired() {
    return Code.UNAVAILABLE.because("the change was not decided in time, so nothing was changed");
  }
}
