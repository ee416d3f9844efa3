package dev.flotilla.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.client.Http;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PacerTest {
  @Test
  @Timeout(60)
  void keepsToItsScheduleWhileNothingIsAnsweredAndStopsOnceAllIs() throws Exception {
    long start = System.nanoTime();
    AtomicLong clock = new AtomicLong(start);
    BlockingQueue<Long> started = new LinkedBlockingQueue<>();
    CompletableFuture<Void> answer = new CompletableFuture<>();
    try (Http http = new Http()) {
      Pacer pacer =
          new Pacer(
              http.loop(),
              () -> clock.addAndGet(100_000),
              due -> {
                started.add(due);
                return answer;
              });
      pacer.start();
      for (int i = 1; i <= 500; i++) {
        assertThat(started.take()).isEqualTo(start + i * 100_000L);
      }

      CompletableFuture<Void> drained = pacer.stop();
      assertThat(http.loop().submit(drained::isDone).get()).isFalse();
      http.loop().execute(() -> answer.complete(null));
      drained.get();
    }
  }
}
