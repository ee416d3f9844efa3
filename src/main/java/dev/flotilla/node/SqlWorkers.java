package dev.flotilla.node;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The threads that run SQL. There are many more than cores, so that the kernel shares the cores
 * between heavy queries and their neighbours. But a query usually takes less time than waking a
 * thread, so as few are used as keep the queue moving: one is woken at a time, the one that slept
 * last, and it wakes the next only if it finds more work than it takes.
 *
 * <p>The host bounds the queue, by bounding the requests that it admits.
 */
final class SqlWorkers implements Executor {
  private final ThreadFactory threads;
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Deque<Condition> sleepers = new ArrayDeque<>();
  private int unstarted;

  /** A worker has been called, and has not yet looked at the queue. */
  private boolean waking;

  SqlWorkers(int maxThreads, long stackBytes) {
    this.threads = Thread.ofPlatform().name("sql-", 1).daemon().stackSize(stackBytes).factory();
    this.unstarted = maxThreads;
  }

  @Override
  public void execute(Runnable task) {
    lock.lock();
    try {
      tasks.add(task);
      wakeOne();
    } finally {
      lock.unlock();
    }
  }

  private void wakeOne() {
    if (waking) {
      return;
    }
    if (!sleepers.isEmpty()) {
      waking = true;
      sleepers.pop().signal();
    } else if (unstarted > 0) {
      waking = true;
      unstarted--;
      threads.newThread(this::work).start();
    }
  }

  private void work() {
    Condition bed = lock.newCondition();
    take(bed, /* called= */ true).run();
    while (true) {
      take(bed, /* called= */ false).run();
    }
  }

  private Runnable take(Condition bed, boolean called) {
    lock.lock();
    try {
      waking &= !called;
      while (tasks.isEmpty()) {
        sleepers.push(bed);
        while (sleepers.contains(bed)) {
          bed.awaitUninterruptibly();
        }
        waking = false;
      }
      Runnable task = tasks.remove();
      if (!tasks.isEmpty()) {
        wakeOne();
      }
      return task;
    } finally {
      lock.unlock();
    }
  }
}
