package dev.flotilla.control.sequencer;

import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A number that only rises, and those who wait for it to reach theirs. */
final class Watermark {
  private final TreeMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
  private long level;

  Watermark(long level) {
    this.level = level;
  }

  long level() {
    return level;
  }

  CompletableFuture<Void> reaching(long wanted) {
    return wanted <= level
        ? CompletableFuture.completedFuture(null)
        : waiters.computeIfAbsent(wanted, _ -> new CompletableFuture<>());
  }

  boolean isAwaited() {
    return !waiters.isEmpty();
  }

  void raise(long to) {
    level = Math.max(level, to);
    while (!waiters.isEmpty() && waiters.firstKey() <= level) {
      waiters.pollFirstEntry().getValue().complete(null);
    }
  }
}
