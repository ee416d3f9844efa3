package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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
      while (!request.getState().name().endsWith("WAITING")) {
        Thread.sleep(1);
      }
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
  void aCoreThatIsNeverGivenBackStopsNobody() {
    CoreLine line = new CoreLine(1, Duration.ofMillis(1));
    assertThat(line.await(1)).isTrue();
    assertThat(line.await(2)).isFalse();
  }
}
