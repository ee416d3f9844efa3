package dev.flotilla.host.leader;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Where calls wait out a cut-over: on the source from when it drains the database until the freeze,
 * and on the target until the database starts. A restore and a hand-over each have one too. None of
 * a call has run when it waits here.
 */
public final class CutOverGate {
  /** For each database, so that one's callers never turn another's away. */
  private static final int MAX_WAITING = 8_192;

  /** It outlasts an election on either shard. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private record Waiter(CompletableFuture<Void> turn, long untilNanos, String excuse) {}

  private final Loop clock;

  /** By the sequence number of each database that is closed, oldest first. */
  private final Map<Long, Deque<Waiter>> closed = new TreeMap<>();

  public CutOverGate(Loop clock) {
    this.clock = clock;
  }

  public boolean isClosed(long sequence) {
    return !closed.isEmpty() && closed.containsKey(sequence);
  }

  public void close(long sequence) {
    closed.putIfAbsent(sequence, new ArrayDeque<>());
  }

  /** Completes once the database is open, when the caller must look at its shard afresh. */
  public CompletableFuture<Void> await(long sequence) {
    return await(sequence, PATIENCE, "the database is between two shards, and one is silent");
  }

  /** The same, failing with {@code excuse} at the first tick after {@code patience}. */
  public CompletableFuture<Void> await(long sequence, Duration patience, String excuse) {
    Deque<Waiter> waiters = closed.get(sequence);
    if (waiters == null) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiters.size() >= MAX_WAITING) {
      throw Code.OVERLOADED.because("too many requests wait for the database");
    }
    waiters.addLast(
        new Waiter(new CompletableFuture<>(), clock.nanoTime() + patience.toNanos(), excuse));
    return waiters.getLast().turn();
  }

  public void open(long sequence) {
    Deque<Waiter> waiters = closed.remove(sequence);
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.turn().complete(null));
    }
  }

  public void openAll() {
    List.copyOf(closed.keySet()).forEach(this::open);
  }

  public void tick() {
    long now = clock.nanoTime();
    List<Waiter> overdue = new ArrayList<>();
    for (Deque<Waiter> waiters : closed.values()) {
      waiters.stream().filter(it -> now - it.untilNanos() > 0).forEach(overdue::add);
      waiters.removeIf(it -> now - it.untilNanos() > 0);
    }
    overdue.forEach(it -> it.turn().completeExceptionally(Code.UNAVAILABLE.because(it.excuse())));
  }
}
