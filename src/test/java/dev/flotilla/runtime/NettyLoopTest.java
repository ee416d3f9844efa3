package dev.flotilla.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyLoopTest {
  private final BlockingQueue<Throwable> halts = new LinkedBlockingQueue<>();
  @AutoClose private final NettyLoop loop = new NettyLoop(halts::add);

  @Test
  void anyKindOfTaskThatThrowsHaltsTheNode() throws InterruptedException {
    RuntimeException broken = new IllegalStateException("broken invariant");
    Runnable task =
        () -> {
          throw broken;
        };

    loop.execute(task);
    loop.schedule(Duration.ofMillis(1), task);
    loop.execute(() -> loop.atEndOfTurn(task));

    assertThat(List.of(halts.take(), halts.take(), halts.take())).containsOnly(broken);
  }

  @Test
  void cancelledTimerDoesNotRun() {
    List<String> ran = new ArrayList<>();
    CompletableFuture<Void> done = new CompletableFuture<>();

    loop.execute(() -> {
      loop.schedule(Duration.ofMillis(1), () -> ran.add("cancelled")).cancel();
      loop.schedule(Duration.ofMillis(2), () -> ran.add("kept"));
      loop.schedule(Duration.ofMillis(3), () -> done.complete(null));
    });

    done.join();
    assertThat(ran).containsExactly("kept");
  }
}
