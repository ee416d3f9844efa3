package dev.flotilla.runtime.netty;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BalancedEventLoopTest {
  /** Netty looks at the clock after each so many tasks. */
  private static final int TASKS_PER_LOOK = 64;

  private final AtomicInteger turns = new AtomicInteger();

  /** With only its quantum, a turn could run no more than one such group of tasks. */
  @Test
  void tasksThatAreLeftOverGetAsLongAsTheSocketsTook() {
    int groups = 20;
    BalancedEventLoop loop =
        new BalancedEventLoop(Executors.defaultThreadFactory(), _ -> new BusySockets());
    CompletableFuture<Integer> turnsTaken = new CompletableFuture<>();
    loop.execute(() -> {
      int first = turns.get();
      for (int i = 0; i < groups * TASKS_PER_LOOK; i++) {
        Duration work = Duration.ofMillis(i % TASKS_PER_LOOK == 0 ? 1 : 0);
        loop.execute(() -> sleepUninterruptibly(work));
      }
      loop.execute(() -> turnsTaken.complete(turns.get() - first));
    });

    assertThat(turnsTaken.join()).isLessThan(groups / 2);
    loop.shutdownGracefully(0, 0, SECONDS);
  }

  private final class BusySockets implements IoHandler {
    @Override
    public int run(IoHandlerContext context) {
      turns.incrementAndGet();
      sleepUninterruptibly(Duration.ofMillis(500));
      return 1;
    }

    @Override
    public IoRegistration register(IoHandle handle) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void wakeup() {}

    @Override
    public boolean isCompatible(Class<? extends IoHandle> kind) {
      return false;
    }
  }
}
