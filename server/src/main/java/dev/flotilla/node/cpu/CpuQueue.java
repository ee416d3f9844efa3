package dev.flotilla.node.cpu;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.limits.Tenant;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The queue in which long requests wait for a core. The kernel would share a core equally between
 * them and the loop, so only one for each core is let run. Accounts alternate, and so do an
 * account's databases, however many requests each has. Thread-safe.
 */
final class CpuQueue {
  /** Permission to run, until it is closed. */
  final class Turn implements AutoCloseable {
    private final Share share;
    private boolean hasCore;

    private Turn(Share share) {
      this.share = share;
    }

    /** False if the queue's patience ran out first. */
    boolean hasCore() {
      return hasCore;
    }

    @Override
    public void close() {
      if (hasCore) {
        cores.release();
      }
      share.leave(this);
    }
  }

  /** One account's turns, of which it has one for each core. */
  private static final class Share {
    /** Held by the one request of the account that stands in the queue. */
    final Lock place = new ReentrantLock(/* fair= */ true);

    private final Semaphore free;
    private final Queue<Turn> running = new ConcurrentLinkedQueue<>();

    Share(int cores) {
      this.free = new Semaphore(cores);
    }

    /** A turn that outlasts the patience stops counting, so it holds the others up only once. */
    void enter(Turn turn, Duration patience) {
      if (!Uninterruptibles.tryAcquireUninterruptibly(free, patience) && running.poll() == null) {
        free.acquireUninterruptibly();
      }
      running.add(turn);
    }

    void leave(Turn turn) {
      if (running.remove(turn)) {
        free.release();
      }
    }
  }

  /** An account is this much more patient with its own requests, or their turns would overlap. */
  private static final int OWN_PATIENCE = 10;

  /** Never spare, because the loops and short requests need it. */
  private static final int RESERVED_CORES = 1;

  private final Executor spareThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("spare-", 1).daemon().factory());

  private final Semaphore cores;
  private final Duration patience;
  private final LoadingCache<Long, Share> accounts;

  /** Each is held by the one request of a database that stands in its account's line. */
  private final LoadingCache<Tenant, Lock> databases =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new ReentrantLock(/* fair= */ true));

  /** Held by the request that is next. */
  private final Lock front = new ReentrantLock(/* fair= */ true);

  /**
   * @param patience how long the next request waits for those that have the cores, which may be
   *     waiting for the disk, or be in a function that cannot be interrupted
   */
  CpuQueue(int cores, Duration patience) {
    this.cores = new Semaphore(cores, /* fair= */ true);
    this.patience = patience;
    this.accounts =
        Caffeine.newBuilder().weakValues().executor(Runnable::run).build(_ -> new Share(cores));
  }

  /** Starts a short task on a core that no long request has or wants. False if there is none. */
  boolean tryOnSpareCore(Runnable task) {
    if (cores.availablePermits() <= RESERVED_CORES || !cores.tryAcquire()) {
      return false;
    }
    spareThreads.execute(() -> {
      try {
        task.run();
      } finally {
        cores.release();
      }
    });
    return true;
  }

  /** Waits until the caller may run. */
  Turn await(Tenant tenant) {
    Lock place = databases.get(tenant);
    place.lock();
    try {
      return awaitAsAccount(tenant.account());
    } finally {
      place.unlock();
    }
  }

  private Turn awaitAsAccount(long account) {
    Share share = accounts.get(account);
    Turn turn = new Turn(share);
    share.place.lock();
    try {
      share.enter(turn, patience.multipliedBy(OWN_PATIENCE));
      front.lock();
      try {
        turn.hasCore = Uninterruptibles.tryAcquireUninterruptibly(cores, patience);
        return turn;
      } finally {
        front.unlock();
      }
    } finally {
      share.place.unlock();
    }
  }
}
