package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.object.Workers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoreLineTest {
  @Test
  void anAccountWaitsForOneRequestOfAnotherHoweverManyThatHas() throws InterruptedException {
    CoreLine line = new CoreLine(1, Duration.ofDays(1));
    assertThat(line.await(1)).isTrue();
    List<Long> served = new CopyOnWriteArrayList<>();
    List<Thread> requests = new ArrayList<>();
    for (long account : new long[] {1, 1, 1, 1, 2}) {
      Thread request =
          Thread.ofPlatform()
              .start(() -> {
                line.await(account);
                served.add(account);
                line.giveBack();
              });
      awaitInLine(request);
      requests.add(request);
    }
    assertThat(served).isEmpty();

    line.giveBack();
    for (Thread request : requests) {
      request.join();
    }
    assertThat(served).containsExactly(1L, 2L, 1L, 1L, 1L);
  }

  @Test
  void aLongRequestWaitsForACoreAndIsNotTakenForSilent() throws InterruptedException {
    CoreLine line = new CoreLine(1, Duration.ofDays(1));
    assertThat(line.await(1)).isTrue();
    AtomicBoolean isLong = new AtomicBoolean();
    Pacer pacer = new Pacer(line, () -> isLong.set(true));
    Thread request =
        Thread.ofPlatform()
            .start(() -> {
              try (Workers.Pace pace = pacer.start(2)) {
                while (!isLong.get()) {
                  pace.onProgress();
                }
              }
            });
    awaitInLine(request);
    assertThat(List.of(pacer.hasBeenSilent(), pacer.hasBeenSilent())).containsOnly(false);

    line.giveBack();
    request.join();
    assertThat(line.await(1)).isTrue();
  }

  @Test
  void aCoreThatIsNeverGivenBackStopsNobody() {
    CoreLine line = new CoreLine(1, Duration.ofMillis(1));
    assertThat(line.await(1)).isTrue();
    assertThat(line.await(2)).isFalse();
  }

  private static void awaitInLine(Thread request) throws InterruptedException {
    while (!request.getState().name().endsWith("WAITING")) {
      Thread.sleep(1);
    }
  }
}
