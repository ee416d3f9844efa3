package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.NettyLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
  private final Executor workers = task -> loop.execute(() -> pool.execute(task));

  @AfterEach
  void stopLoop() {
    loop.close();
  }

  @Test
  void heavyTasksDoNotHoldUpTheNext() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    for (int i = 0; i < THREADS - 1; i++) {
      workers.execute(release::join);
    }

    assertThat(CompletableFuture.supplyAsync(() -> "light", workers).join()).isEqualTo("light");
    release.complete(null);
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
}
