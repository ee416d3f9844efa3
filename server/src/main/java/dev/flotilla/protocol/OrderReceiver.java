package dev.flotilla.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.order.Moment;
import dev.flotilla.wire.order.Order;
import dev.flotilla.wire.order.Receipt;
import java.util.concurrent.CompletableFuture;

/** Serves what an {@link OrderSender} sends. Use it on the loop only. */
public final class OrderReceiver {
  /** The time in which an order may take effect. */
  public interface Validity {
    /** For what a node decides by itself. */
    Validity UNLIMITED = () -> {};

    /** Throws a failure once it is over. Call it in the very task that makes the change. */
    void check();
  }

  /** Carries out one kind of order. It may throw a failure, or complete its future with one. */
  public interface Handler<Q, A> {
    CompletableFuture<A> handle(Q request, Validity validity);
  }

  private final Failure expired = Code.UNAVAILABLE.because("the order has expired");

  private final NodeContext context;

  private final OwnClock clock;

  public OrderReceiver(NodeContext context) {
    this.context = context;
    this.clock = new OwnClock(context);
  }

  /** The clock by which orders expire. */
  public OwnClock clock() {
    return clock;
  }

  public <Q extends MessageLite, A extends MessageLite> void serve(
      OrderMethod<Q, A> method, Handler<Q, A> handler) {
    context
        .network()
        .serve(
            method.carrier(),
            (_, order) ->
                handle(method, handler, order)
                    .thenApply(answer -> Receipt.newBuilder().setAnswer(answer.toByteString()))
                    .exceptionallyCompose(thrown -> withoutAnswer(Failure.of(thrown)))
                    .thenApply(receipt -> receipt.setNow(clock.now()).build()));
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> handle(
      OrderMethod<Q, A> method, Handler<Q, A> handler, Order order) {
    try {
      return handler.handle(
          Records.parse(method.request(), order.getRequest()), () -> check(order.getExpiry()));
    } catch (Failure failure) {
      return failedFuture(failure);
    }
  }

  private void check(Moment expiry) {
    if (!clock.owns(expiry) || clock.nanos() - expiry.getNanos() >= 0) {
      throw expired;
    }
  }

  @SuppressWarnings("ReferenceEquality") // No other failure may pass for an expiry.
  private CompletableFuture<Receipt.Builder> withoutAnswer(Failure failure) {
    if (failure.code() == Code.OUTCOME_UNKNOWN) {
      return completedFuture(Receipt.newBuilder().setUnknown(failure.getMessage()));
    }
    return failure == expired ? completedFuture(Receipt.newBuilder()) : failedFuture(failure);
  }
}
