package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.runtime.netty.NettyLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SqlWorkersTest {
  private static final int THREADS = 8;

  private final NettyLoop loop = new NettyLoop(Assertions::fail);
  private final SqlWorkers pool = new SqlWorkers(loop, THREADS, 1 << 20);
  private final Executor workers = of(1);

  @AfterEach
  void stopLoop() {
    loop.close();
  }

  @Test
  void heavyTasksDoNotHoldUpTheNext() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    for (int i = 0; i < THREADS - 1; i++) {
      of(100 + i).execute(release::join);
    }

    assertThat(CompletableFuture.supplyAsync(() -> "light", workers).join()).isEqualTo("light");
    release.complete(null);
  }

  @Test
  void aNeighbourWhoseQueriesNeedNoWorkerStillHasLargeAnswersSpacedOut() {
    CompletableFuture<Boolean> mayGoOn =
        CompletableFuture.supplyAsync(
            () -> {
              try (TurnRunners.Pace pace = pool.pace()) {
                pool.onBriefQuery(2, "");
                pace.takeRation(1L << 40);
                return pace.takeRation(1);
              }
            },
            workers);

    assertThat(mayGoOn.join()).isFalse();
  }

  @Test
  void oneDatabaseTakesAThirdOfTheThreadsAndItsOtherTasksWait() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    Semaphore started = new Semaphore(0);
    for (int i = 0; i < 100; i++) {
      of(2)
          .execute(() -> {
            started.release();
            release.join();
          });
    }
    started.acquireUninterruptibly(Math.ceilDiv(THREADS, 3));

    CompletableFuture.runAsync(() -> {}, workers).join();
    CompletableFuture.runAsync(() -> {}, of(new Tenant(2, "sibling"))).join();
    assertThat(started.availablePermits()).isZero();
    release.complete(null);
    started.acquireUninterruptibly(100 - Math.ceilDiv(THREADS, 3));
  }

  @Test
  void anAccountOfManyDatabasesLeavesAThirdOfTheThreadsToOthers() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    Semaphore started = new Semaphore(0);
    for (int i = 0; i < 100; i++) {
      of(new Tenant(2, "db" + i))
          .execute(() -> {
            started.release();
            release.join();
          });
    }
    int share = 2 * THREADS / 3;
    started.acquireUninterruptibly(share);

    CompletableFuture.runAsync(() -> {}, workers).join();
    assertThat(started.availablePermits()).isZero();
    release.complete(null);
    started.acquireUninterruptibly(100 - share);
  }

  @Test
  void silentWorkersLoseTheirPriorityAndAreReplaced() {
    int ordinary = niceness();
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<CompletableFuture<Integer>> heavy = new ArrayList<>();
    for (int account = 0; account < THREADS; account++) {
      CompletableFuture<Thread> worker = new CompletableFuture<>();
      heavy.add(
          CompletableFuture.supplyAsync(
              () -> {
                pool.pace();
                worker.complete(Thread.currentThread());
                release.join();
                return niceness();
              },
              of(account)));
      for (int tick = 0; tick < 2; tick++) {
        worker.thenAcceptAsync(pool::demoteIfSilent, loop).join();
      }
    }
    CompletableFuture<Integer> next = CompletableFuture.supplyAsync(() -> niceness(), workers);
    release.complete(null);

    assertThat(heavy).map(CompletableFuture::join).containsOnly(Math.max(ordinary, 10));
    assertThat(next.join()).isEqualTo(ordinary);
  }

  @Test
  void everyTaskOfManyBurstsRunsOnBoundedThreads() {
    List<Thread> used =
        IntStream.range(0, 2_000)
            .boxed()
            .flatMap(burst ->
                IntStream.range(0, 1 + burst % 50)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(Thread::currentThread, workers))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join))
            .distinct()
            .toList();

    assertThat(used).hasSizeBetween(1, THREADS);
  }

  private Executor of(long account) {
    return of(Tenant.of(account));
  }

  private Executor of(Tenant tenant) {
    return task -> loop.execute(() -> pool.of(tenant).execute(task));
  }

  private static int niceness() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(
          Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')'))).get(17));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
