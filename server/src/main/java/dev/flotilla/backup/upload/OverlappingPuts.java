package dev.flotilla.backup.upload;

import dev.flotilla.backup.blob.Threads;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * One thread's uploads, several at once. It can always have one under way, and more as far as the
 * spare puts allow, which bounds their memory. After a failure it is of no more use.
 */
final class OverlappingPuts {
  private record Put(CompletableFuture<Void> end, Runnable then) {}

  private final Threads threads;
  private final Semaphore spare;
  private final Queue<Put> underWay = new ArrayDeque<>();

  OverlappingPuts(Threads threads, Semaphore spare) {
    this.threads = threads;
    this.spare = spare;
  }

  boolean isEmpty() {
    return underWay.isEmpty();
  }

  /** {@code then} runs on the caller's thread, in a later call, once all puts so far have ended. */
  void start(Runnable put, Runnable then) {
    while (!underWay.isEmpty() && (underWay.element().end().isDone() || !spare.tryAcquire())) {
      finishOldest();
    }
    int permits = underWay.isEmpty() ? 0 : 1;
    underWay.add(
        new Put(
            CompletableFuture.runAsync(put, threads).whenComplete((_, _) -> spare.release(permits)),
            then));
  }

  void finish() {
    while (!underWay.isEmpty()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    Put oldest = underWay.remove();
    threads.await(oldest.end());
    oldest.then().run();
  }
}
