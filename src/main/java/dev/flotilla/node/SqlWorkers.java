package dev.flotilla.node;

import dev.flotilla.runtime.NettyLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The threads that run SQL. There are many more than cores, so that the kernel shares the cores
 * between heavy queries and their neighbours. But a query usually takes less time than waking a
 * thread, so one worker takes a whole turn's queries, and another joins only when the queue has
 * stalled or stays long.
 *
 * <p>Only the loop gives it tasks. The host bounds the queue, by bounding the requests it admits.
 */
final class SqlWorkers implements Executor {
  /** When no worker has come for a task in this long, those at work have heavy ones. */
  private static final long STALL_NANOS = 500_000;

  /** How often the loop looks at a queue that is not empty. */
  private static final Duration WATCH = Duration.ofMillis(1);

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private record Queued(Runnable task, long nanos) {}

  private final NettyLoop loop;
  private final ThreadFactory threads;

  // The loop's.
  private boolean dispatchDue;
  private boolean watching;

  // Guarded by the lock.
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<Queued> tasks = new ArrayDeque<>();
  private final Deque<Condition> sleepers = new ArrayDeque<>();
  private int unstarted;
  private int awake;
  private long progressNanos;

  SqlWorkers(NettyLoop loop, int maxThreads, long stackBytes) {
    this.loop = loop;
    this.threads = Thread.ofPlatform().name("sql-", 1).daemon().stackSize(stackBytes).factory();
    this.unstarted = maxThreads;
  }

  @Override
  public void execute(Runnable task) {
    Queued queued = new Queued(task, loop.nanoTime());
    lock.lock();
    try {
      tasks.add(queued);
    } finally {
      lock.unlock();
    }
    if (!dispatchDue) {
      dispatchDue = true;
      loop.atEndOfTurn(() -> {
        dispatchDue = false;
        dispatch();
      });
    }
  }

  private void dispatch() {
    if (wakeIfNeeded() && !watching) {
      watching = true;
      loop.schedule(
          WATCH,
          () -> {
            watching = false;
            dispatch();
          });
    }
  }

  /** Whether tasks may be left waiting behind others. */
  private boolean wakeIfNeeded() {
    long now = loop.nanoTime();
    lock.lock();
    try {
      if (tasks.isEmpty()) {
        return false;
      }
      boolean stalled = awake == 0 || now - progressNanos > STALL_NANOS;
      boolean behind = awake < CORES - 1 && now - tasks.getFirst().nanos() > 2 * WATCH.toNanos();
      if ((stalled || behind) && (!sleepers.isEmpty() || unstarted > 0)) {
        wakeOne(now);
        return tasks.size() > 1;
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** The one that slept last, whose stack and caches are warm. */
  private void wakeOne(long now) {
    awake++;
    progressNanos = now;
    if (sleepers.isEmpty()) {
      unstarted--;
      threads.newThread(this::work).start();
    } else {
      sleepers.pop().signal();
    }
  }

  private void work() {
    Condition bed = lock.newCondition();
    while (true) {
      take(bed).run();
    }
  }

  private Runnable take(Condition bed) {
    lock.lock();
    try {
      while (tasks.isEmpty()) {
        awake--;
        sleepers.push(bed);
        while (sleepers.contains(bed)) {
          bed.awaitUninterruptibly();
        }
      }
      progressNanos = loop.nanoTime();
      return tasks.remove().task();
    } finally {
      lock.unlock();
    }
  }
}
