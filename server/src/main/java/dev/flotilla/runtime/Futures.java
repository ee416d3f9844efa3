package dev.flotilla.runtime;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Ways to wait for futures on a {@link Loop}, by its clock. */
public final class Futures {
  private Futures() {}

  /**
   * A failed future, for a failure that is part of ordinary work. The next stage would otherwise
   * wrap it in an exception with a stack trace.
   */
  public static <T> CompletableFuture<T> refused(Throwable failure) {
    return failedFuture(failure instanceof CompletionException ? failure : new Refusal(failure));
  }

  /** Completes once all have, and fails if any did. */
  public static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Calls all the nodes at once, and gives the answers of those that gave one. It does not fail.
   */
  public static <A> CompletableFuture<Map<String, A>> gather(
      Collection<String> nodes, Function<String, CompletableFuture<A>> call) {
    Map<String, A> answers = new TreeMap<>();
    List<CompletableFuture<Void>> calls =
        nodes.stream()
            .map(node -> call.apply(node).thenAccept(answer -> answers.put(node, answer)))
            .toList();
    return all(calls).handle((_, _) -> answers);
  }

  /** Completes after {@code time}. */
  public static CompletableFuture<Void> delay(Loop loop, Duration time) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.schedule(time, () -> over.complete(null));
    return over;
  }

  /** The outcome of {@code step}, or {@code late} after {@code time}. The step itself goes on. */
  public static <T> CompletableFuture<T> within(
      Loop loop, Duration time, CompletableFuture<T> step, Supplier<Failure> late) {
    if (step.isDone()) {
      return step;
    }
    CompletableFuture<T> outcome = step.copy();
    Loop.Timer timer = loop.schedule(time, () -> outcome.completeExceptionally(late.get()));
    return outcome.whenComplete((_, _) -> timer.cancel());
  }

  /** For a call that changes nothing, so that a lost answer is only a refusal. */
  public static <T> CompletableFuture<T> unavailableIfLost(CompletableFuture<T> call) {
    return call.exceptionallyCompose(thrown -> {
      Failure failure = Failure.of(thrown);
      boolean lost = failure.code() == Code.OUTCOME_UNKNOWN;
      return failedFuture(lost ? Code.UNAVAILABLE.because(failure.getMessage()) : failure);
    });
  }

  /** Continues in a task of the loop, where a broken invariant is not swallowed. */
  public static <T> void on(
      Loop loop, CompletableFuture<T> future, Consumer<T> onResult, Consumer<Failure> onFailure) {
    future.whenComplete((result, thrown) ->
        loop.execute(() -> {
          if (thrown == null) {
            onResult.accept(result);
          } else {
            onFailure.accept(Failure.of(thrown));
          }
        }));
  }

  /** The same, for a future whose failure would itself be a broken invariant. */
  public static <T> void on(Loop loop, CompletableFuture<T> future, Consumer<T> onResult) {
    on(
        loop,
        future,
        onResult,
        failure -> {
          throw failure;
        });
  }

  /**
   * Tests {@code condition} now and then every {@code period}. Gives true in the very task that
   * finds it to hold, or false once {@code patience} has run out.
   */
  public static CompletableFuture<Boolean> poll(
      Loop loop, Duration period, Duration patience, BooleanSupplier condition) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    long deadlineNanos = loop.nanoTime() + patience.toNanos();
    new Runnable() {
      @Override
      public void run() {
        boolean holds = condition.getAsBoolean();
        if (holds || loop.nanoTime() - deadlineNanos >= 0) {
          result.complete(holds);
        } else {
          loop.schedule(period, this);
        }
      }
    }.run();
    return result;
  }

  /**
   * An asynchronous while loop. Unlike a chain of futures, it holds nothing of its past steps. Each
   * step must complete later than it returns, or the stack would grow.
   */
  public static CompletableFuture<Void> whileTrue(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    proceed(condition, step, done);
    return done;
  }

  private static void proceed(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> done) {
    if (!condition.getAsBoolean()) {
      done.complete(null);
      return;
    }
    step.get()
        .thenRun(() -> proceed(condition, step, done))
        .exceptionally(thrown -> {
          done.completeExceptionally(thrown);
          return null;
        });
  }

  private static final class Refusal extends CompletionException {
    Refusal(Throwable cause) {
      super(cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
