package dev.flotilla.backup.blob;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The operating system's threads. */
public final class RealThreads implements Threads {
  private final Executor pool =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("backup-", 1).daemon().factory());

  @Override
  public void execute(Runnable task) {
    pool.execute(task);
  }

  @Override
  public void waitFor(CompletableFuture<?> future) {
    Uninterruptibles.awaitUninterruptibly(endOf(future));
  }

  @Override
  public void waitFor(CompletableFuture<?> future, Duration limit) {
    var _ = Uninterruptibles.awaitUninterruptibly(endOf(future), limit);
  }

  private static CountDownLatch endOf(CompletableFuture<?> future) {
    CountDownLatch end = new CountDownLatch(1);
    var _ = future.whenComplete((_, _) -> end.countDown());
    return end;
  }
}
