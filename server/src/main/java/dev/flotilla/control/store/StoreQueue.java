package dev.flotilla.control.store;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.TokenBucket;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only way from the loop to the central store. Calls go one at a time, within the budget of
 * operations, and their futures complete on the loop in bounded time.
 */
public final class StoreQueue {
  private static final Duration SLOW = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** How far the calls may run ahead of the budget, because timers are coarser than its pace. */
  private static final Duration BURST = Duration.ofMillis(2);

  private record Call<T>(
      int operations,
      Function<CatalogStore, CompletableFuture<T>> start,
      CompletableFuture<T> result) {}

  private final Loop loop;
  private final CatalogStore store;
  private final TokenBucket budget;
  private final Counter operations;
  private final ArrayDeque<Call<?>> waiting = new ArrayDeque<>();
  private boolean busy;

  /** The call that the store has now. It may have timed out. */
  private @Nullable Call<?> running;

  private long runningSinceNanos;

  public StoreQueue(NodeContext context, CatalogStore store, int operationsPerSecond) {
    checkArgument(operationsPerSecond > 0, "the catalog's budget of operations must be above 0");
    this.loop = context.loop();
    this.store = store;
    this.budget = new TokenBucket(operationsPerSecond, BURST, loop.nanoTime());
    this.operations = context.metrics().counter("flotilla.catalog.store.operations");
    Gauge.builder("flotilla.catalog.store.budget", () -> operationsPerSecond)
        .register(context.metrics());
  }

  public <T> CompletableFuture<T> call(
      int operations, Function<CatalogStore, CompletableFuture<T>> start) {
    if (running != null && running.result().isDone()) {
      return CompletableFuture.failedFuture(hung());
    }
    Call<T> call = new Call<>(operations, start, new CompletableFuture<>());
    waiting.add(call);
    if (!busy) {
      next();
    }
    return call.result();
  }

  public boolean isSlow() {
    return running != null && loop.nanoTime() - runningSinceNanos > SLOW.toNanos();
  }

  private void next() {
    busy = !waiting.isEmpty();
    if (busy) {
      long debtNanos = budget.debtNanos(loop.nanoTime());
      if (debtNanos > 0) {
        loop.schedule(BURST.plusNanos(debtNanos), this::next);
      } else {
        run(waiting.remove());
      }
    }
  }

  private <T> void run(Call<T> call) {
    budget.take(call.operations(), loop.nanoTime());
    operations.increment(call.operations());
    running = call;
    runningSinceNanos = loop.nanoTime();
    Loop.Timer timeout = loop.schedule(TIMEOUT, () -> giveUp(call));
    Futures.on(
        loop,
        call.start().apply(store),
        result -> finish(timeout, () -> call.result().complete(result)),
        failure -> finish(timeout, () -> call.result().completeExceptionally(failure)));
  }

  private void finish(Loop.Timer timeout, Runnable answer) {
    timeout.cancel();
    running = null;
    answer.run();
    next();
  }

  private void giveUp(Call<?> call) {
    List<Call<?>> behind = List.copyOf(waiting);
    waiting.clear();
    call.result().completeExceptionally(hung());
    behind.forEach(other -> other.result().completeExceptionally(hung()));
  }

  private static Failure hung() {
    return Code.OUTCOME_UNKNOWN.because("the central store does not answer");
  }
}
