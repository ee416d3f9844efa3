package dev.flotilla.host.job;

import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.job.JobTarget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Divides a chunk's outcomes among log entries, so that none has more rows than one database may.
 */
final class OutcomeEntries {
  private OutcomeEntries() {}

  /** Each entry waits for the one before, so that the shard's other entries come in between. */
  static CompletableFuture<Void> log(
      List<JobTarget> outcomes, Function<List<JobTarget>, CompletableFuture<Void>> append) {
    Deque<JobTarget> left = new ArrayDeque<>(outcomes);
    return Futures.whileTrue(() -> !left.isEmpty(), () -> append.apply(takeEntry(left)));
  }

  private static List<JobTarget> takeEntry(Deque<JobTarget> left) {
    List<JobTarget> entry = new ArrayList<>();
    int roomBytes = JobPipeline.MAX_ROW_BYTES;
    do {
      roomBytes -= left.getFirst().getRows().size();
      entry.add(left.removeFirst());
    } while (!left.isEmpty() && left.getFirst().getRows().size() <= roomBytes);
    return entry;
  }
}
