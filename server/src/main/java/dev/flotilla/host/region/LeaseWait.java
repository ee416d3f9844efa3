package dev.flotilla.host.region;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for outposts' leases to end. */
public final class LeaseWait {
  /** A clock may run a fifth slower than another, which then counts a quarter more. */
  private static final Duration WAIT = ReadCalls.LEASE.multipliedBy(5).dividedBy(4);

  private static final Duration RETRY = Duration.ofMillis(100);

  /** This metric counts the outposts whose leases were waited out. */
  static final String DROPPED = "flotilla.reads.outposts.dropped";

  private LeaseWait() {}

  public static void serve(NodeContext context) {
    context.metrics().counter(DROPPED);
    context
        .network()
        .serve(
            ReadCalls.OUTWAIT,
            (_, empty) -> Futures.delay(context.loop(), WAIT).thenApply(_ -> empty));
  }

  /**
   * Completes once every lease that runs from before now has ended, by this host's clock and by
   * another voter's. So one clock that races ahead drops no outpost early. It may never complete
   * once {@code isWanted} is false.
   */
  public static CompletableFuture<Void> outwait(
      NodeContext context, Supplier<List<String>> voters, BooleanSupplier isWanted) {
    CompletableFuture<Void> byOther = new CompletableFuture<>();
    var _ =
        Futures.whileTrue(
            () -> !byOther.isDone() && isWanted.getAsBoolean(),
            () ->
                askOthers(context, voters.get(), byOther)
                    .thenCompose(_ -> Futures.delay(context.loop(), RETRY)));
    return Futures.all(List.of(byOther, Futures.delay(context.loop(), WAIT)));
  }

  private static CompletableFuture<?> askOthers(
      NodeContext context, List<String> voters, CompletableFuture<Void> waited) {
    List<String> others = voters.stream().filter(it -> !it.equals(context.name())).toList();
    if (others.isEmpty()) {
      waited.complete(null);
    }
    return Futures.gather(
        others,
        voter ->
            context
                .network()
                .call(voter, ReadCalls.OUTWAIT, Empty.getDefaultInstance(), WAIT.multipliedBy(2))
                .thenApply(_ -> waited.complete(null)));
  }
}
