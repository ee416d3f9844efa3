package dev.flotilla.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A number that only rises, and those who wait for it to reach theirs. */
public final class Watermark {
  private record Waiter(long wanted, CompletableFuture<Void> reached) {}

  /** Most come in order, and need no search. Each of these wants more than the one before. */
  private final Deque<Waiter> inOrder = new ArrayDeque<>(4);

  private final TreeMap<Long, CompletableFuture<Void>> others = new TreeMap<>();
  private long level;

  public Watermark(long level) {
    this.level = level;
  }

  public long level() {
    return level;
  }

  public CompletableFuture<Void> reaching(long wanted) {
    if (wanted <= level) {
      return CompletableFuture.completedFuture(null);
    }
    if (inOrder.isEmpty() || wanted > inOrder.getLast().wanted) {
      inOrder.add(new Waiter(wanted, new CompletableFuture<>()));
    }
    return wanted == inOrder.getLast().wanted
        ? inOrder.getLast().reached
        : others.computeIfAbsent(wanted, _ -> new CompletableFuture<>());
  }

  /** The last of {@code inOrder} outlasts all the others. */
  public boolean isAwaited() {
    return !inOrder.isEmpty();
  }

  public void raise(long to) {
    level = Math.max(level, to);
    while (isAwaited()) {
      boolean isOtherFirst = !others.isEmpty() && others.firstKey() < inOrder.getFirst().wanted;
      if ((isOtherFirst ? others.firstKey() : inOrder.getFirst().wanted) > level) {
        return;
      }
      (isOtherFirst ? others.pollFirstEntry().getValue() : inOrder.remove().reached).complete(null);
    }
  }
}
