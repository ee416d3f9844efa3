package dev.flotilla.node;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The line in which long requests wait for a core. The kernel would share a core equally between
 * them and the loop, so only one for each core is let run. Accounts alternate, however many
 * requests each has. Thread-safe.
 */
final class CoreLine {
  private final Semaphore cores;
  private final Duration patience;

  /** Held by the request that is next. */
  private final Lock front = new ReentrantLock(/* fair= */ true);

  /** Each is held by the one request of its account that stands in the line. */
  private final LoadingCache<Long, Lock> accounts =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new ReentrantLock(/* fair= */ true));

  /**
   * @param patience how long the next request waits for those that have the cores, which may be
   *     waiting for the disk, or be in a function that never looks up
   */
  CoreLine(int cores, Duration patience) {
    this.cores = new Semaphore(cores, /* fair= */ true);
    this.patience = patience;
  }

  /** Waits until the caller may run. True if it took a core, which it must then give back. */
  boolean await(long account) {
    Lock place = accounts.get(account);
    place.lock();
    try {
      front.lock();
      try {
        return Uninterruptibles.tryAcquireUninterruptibly(cores, patience);
      } finally {
        front.unlock();
      }
    } finally {
      place.unlock();
    }
  }

  void giveBack() {
    cores.release();
  }
}
