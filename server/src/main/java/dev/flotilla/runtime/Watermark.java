package dev.flotilla.runtime;

import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A number that only rises, and those who wait for it to reach theirs. */
public final class Watermark {
  private final TreeMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
  private long level;

  public Watermark(long level) {
    this.level = level;
  }

  public long level() {
    return level;
  }

  public CompletableFuture<Void> reaching(long wanted) {
    return wanted <= level
        ? CompletableFuture.completedFuture(null)
        : waiters.computeIfAbsent(wanted, _ -> new CompletableFuture<>());
  }

  public boolean isAwaited() {
    return !waiters.isEmpty();
  }

  public void raise(long to) {
    level = Math.max(level, to);
    while (!waiters.isEmpty() && waiters.firstKey() <= level) {
      waiters.pollFirstEntry().getValue().complete(null);
    }
  }
}
