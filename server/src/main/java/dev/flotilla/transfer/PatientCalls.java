package dev.flotilla.transfer;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Route;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls to shard leaders that are patient enough for a long transfer to outlast a failover. */
record PatientCalls(Loop loop, ShardClient shards) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int ATTEMPTS = 4;

  /** Two routes may be tried for one read, and their client waits about as long as for a query. */
  private static final Duration LAST_READ_RETRY = Duration.ofSeconds(6);

  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Route route, Method<Q, A> method, Q request) {
    return shards.call(route.getShard(), method, request, TIMEOUT);
  }

  /** For a call that changes nothing. */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> read(
      Route route, Method<Q, A> method, Q request) {
    return read(() -> call(route, method, request), ATTEMPTS);
  }

  /** Only the time bounds its attempts, since a busy link refuses a large answer at once. */
  <A> CompletableFuture<A> readLarge(Supplier<CompletableFuture<A>> attempt) {
    return read(attempt, Integer.MAX_VALUE);
  }

  private <A> CompletableFuture<A> read(Supplier<CompletableFuture<A>> attempt, int attempts) {
    long lastNanos = loop.nanoTime() + LAST_READ_RETRY.toNanos();
    return persist(
        () -> Futures.unavailableIfLost(attempt.get()),
        attempts,
        () -> loop.nanoTime() - lastNanos > 0);
  }

  /** Makes a few attempts, for as long as they are refused with nothing applied. */
  <A> CompletableFuture<A> persist(Supplier<CompletableFuture<A>> attempt) {
    return persist(attempt, ATTEMPTS, () -> false);
  }

  private <A> CompletableFuture<A> persist(
      Supplier<CompletableFuture<A>> attempt, int left, BooleanSupplier isLate) {
    Function<Throwable, CompletableFuture<A>> retry =
        thrown -> {
          Failure failure = Failure.of(thrown);
          boolean passing = failure.code() == Code.UNAVAILABLE || failure.code() == Code.OVERLOADED;
          if (!passing || left == 1 || isLate.getAsBoolean()) {
            return failedFuture(failure);
          }
          return Futures.delay(loop, PAUSE).thenCompose(_ -> persist(attempt, left - 1, isLate));
        };
    return attempt.get().exceptionallyCompose(retry);
  }
}
