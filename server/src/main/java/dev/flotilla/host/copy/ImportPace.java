package dev.flotilla.host.copy;

import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Keeps a shard's imports within about two seconds of its backup, so that they do not leave its
 * other databases without one. A backup that makes no progress holds nothing up.
 */
final class ImportPace {
  private static final Duration POLL = Duration.ofMillis(10);

  /** The backup may lack as much as it has stored in this time, within these bounds. */
  private static final Duration SPAN = Duration.ofSeconds(2);

  private static final long LEAST_BYTES = 4 << 20;

  /** More would leave the memory that the logs share. */
  private static final long MOST_BYTES = 32 << 20;

  /** Well within the time that an edge waits for a part. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Part(long index, int bytes, long nanos) {}

  private final Loop loop;
  private final LongSupplier backedUpThrough;

  /** Each with the time at which it was committed, and then at which the backup had it. */
  private final Queue<Part> lacking = new ArrayDeque<>();

  private final Queue<Part> stored = new ArrayDeque<>();
  private long progressNanos;

  ImportPace(Loop loop, LongSupplier backedUpThrough) {
    this.loop = loop;
    this.backedUpThrough = backedUpThrough;
  }

  /** A part is in the log, at or before this index. Completes once the next may be sent. */
  CompletableFuture<?> after(long index, int bytes) {
    noteProgress();
    if (lacking.isEmpty()) {
      progressNanos = loop.nanoTime();
    }
    lacking.add(new Part(index, bytes, loop.nanoTime()));
    return Futures.poll(loop, POLL, PATIENCE, this::hasRoom);
  }

  private boolean hasRoom() {
    noteProgress();
    return bytesOf(lacking) < Math.clamp(bytesOf(stored), LEAST_BYTES, MOST_BYTES)
        || loop.nanoTime() - progressNanos >= PATIENCE.toNanos();
  }

  private void noteProgress() {
    long now = loop.nanoTime();
    long through = backedUpThrough.getAsLong();
    while (!lacking.isEmpty() && lacking.element().index() <= through) {
      stored.add(new Part(through, lacking.remove().bytes(), now));
      progressNanos = now;
    }
    while (!stored.isEmpty() && now - stored.element().nanos() > SPAN.toNanos()) {
      stored.remove();
    }
  }

  private static long bytesOf(Queue<Part> parts) {
    return parts.stream().mapToLong(Part::bytes).sum();
  }
}
