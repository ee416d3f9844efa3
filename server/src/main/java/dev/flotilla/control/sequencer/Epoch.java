package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Trimmer;
import dev.flotilla.control.store.StoreQueue;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.OwnClock;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One node's time as the sequencer. Its parts do all their waiting through it, so that none of them
 * acts after it has ended. Any doubt ends it: starting a new epoch is the one way to recover, and
 * so the one that is tested.
 */
public final class Epoch {
  public final NodeContext context;
  public final CatalogLog log;
  final Trimmer trimmer;
  public final StoreQueue store;
  public final long number;
  final OwnClock orderClock;
  private final CompletableFuture<Failure> ending = new CompletableFuture<>();

  public Epoch(
      NodeContext context,
      CatalogLog log,
      Trimmer trimmer,
      StoreQueue store,
      OwnClock orderClock,
      long number) {
    this.context = context;
    this.log = log;
    this.trimmer = trimmer;
    this.store = store;
    this.orderClock = orderClock;
    this.number = number;
  }

  public long nanoTime() {
    return context.loop().nanoTime();
  }

  /** Until the epoch ends, the log keeps the entries from this one on. */
  public void onBackedUp(long sequence) {
    trimmer.keepFrom(() -> isOver() ? 0 : sequence);
  }

  public boolean isOver() {
    return ending.isDone();
  }

  public void end(Failure reason) {
    ending.complete(reason);
  }

  /** {@code action} runs at the very moment that the epoch ends. */
  public void onEnd(Consumer<Failure> action) {
    Futures.on(context.loop(), ending.thenAccept(action), _ -> {}, _ -> {});
  }

  /** Goes on after {@code future}. If it fails, the epoch ends. */
  public <T> void after(CompletableFuture<T> future, Consumer<T> next) {
    after(future, next, this::end);
  }

  public <T> void after(
      CompletableFuture<T> future, Consumer<T> next, Consumer<Failure> otherwise) {
    Futures.on(
        context.loop(),
        future,
        result -> unlessOver(() -> next.accept(result)),
        failure -> unlessOver(() -> otherwise.accept(failure)));
  }

  public Loop.Timer after(Duration delay, Runnable task) {
    return context.loop().schedule(delay, () -> unlessOver(task));
  }

  public void every(Duration period, Runnable task) {
    after(
        context.loop().untilTick(period),
        () -> {
          task.run();
          every(period, task);
        });
  }

  private void unlessOver(Runnable task) {
    if (!isOver()) {
      task.run();
    }
  }

  /** The outcome of {@code step}, which never comes if the epoch ends first. */
  public <T> CompletableFuture<T> inOffice(CompletableFuture<T> step) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    after(step, outcome::complete, outcome::completeExceptionally);
    return outcome;
  }
}
