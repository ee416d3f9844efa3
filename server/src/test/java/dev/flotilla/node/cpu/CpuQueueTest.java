package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CpuQueueTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void anAccountWaitsForOneRequestOfAnotherHoweverManyThatHas(int databases)
      throws InterruptedException {
    CpuQueue cpuQueue = new CpuQueue(1, Duration.ofDays(1));
    CpuQueue.Turn first = cpuQueue.await(new Tenant(1, "db0"));
    List<Long> served = new CopyOnWriteArrayList<>();
    List<Thread> requests = new ArrayList<>();
    for (long account : new long[] {1, 1, 1, 1, 2}) {
      Tenant tenant = new Tenant(account, "db" + ((requests.size() + 1) % databases));
      Thread request =
          Thread.ofPlatform()
              .start(() -> {
                try (var _ = cpuQueue.await(tenant)) {
                  served.add(account);
                }
              });
      awaitInLine(request);
      requests.add(request);
    }
    assertThat(served).isEmpty();

    first.close();
    for (Thread request : requests) {
      request.join();
    }
    assertThat(served).containsExactly(2L, 1L, 1L, 1L, 1L);
  }

  @Test
  void aDatabaseWaitsForOneRequestOfAnotherInItsAccount() throws InterruptedException {
    CpuQueue cpuQueue = new CpuQueue(1, Duration.ofDays(1));
    CpuQueue.Turn first = cpuQueue.await(new Tenant(1, "slow"));
    List<String> served = new CopyOnWriteArrayList<>();
    List<Thread> requests = new ArrayList<>();
    for (String database : List.of("slow", "slow", "slow", "quiet")) {
      Thread request =
          Thread.ofPlatform()
              .start(() -> {
                try (var _ = cpuQueue.await(new Tenant(1, database))) {
                  served.add(database);
                }
              });
      awaitInLine(request);
      requests.add(request);
    }

    first.close();
    for (Thread request : requests) {
      request.join();
    }
    assertThat(served).containsExactly("slow", "quiet", "slow", "slow");
  }

  @Test
  void aLongRequestWaitsForACoreAndIsNotTakenForSilent() throws InterruptedException {
    CpuQueue cpuQueue = new CpuQueue(1, Duration.ofDays(1));
    CpuQueue.Turn first = cpuQueue.await(Tenant.of(1));
    AtomicBoolean isLong = new AtomicBoolean();
    TimeSlicer slicer =
        new TimeSlicer(cpuQueue, new LargeMessageLimiter(() -> 0, 1), () -> isLong.set(true));
    Thread request =
        Thread.ofPlatform()
            .start(() -> {
              try (TurnRunners.Pace pace = slicer.start(Tenant.of(2))) {
                while (!isLong.get()) {
                  pace.onProgress();
                }
              }
            });
    awaitInLine(request);
    assertThat(List.of(slicer.hasBeenSilent(), slicer.hasBeenSilent())).containsOnly(false);

    first.close();
    request.join();
    assertThat(cpuQueue.await(Tenant.of(1)).hasCore()).isTrue();
  }

  @Test
  void onlyCoresThatNobodyWantsAreSpare() {
    Semaphore finish = new Semaphore(0);
    CpuQueue cpuQueue = new CpuQueue(3, Duration.ofDays(1));
    CpuQueue.Turn scan = cpuQueue.await(Tenant.of(1));

    assertThat(cpuQueue.tryOnSpareCore(finish::acquireUninterruptibly)).isTrue();
    assertThat(cpuQueue.tryOnSpareCore(() -> {})).isFalse();
    scan.close();
    assertThat(cpuQueue.tryOnSpareCore(finish::release)).isTrue();
    assertThat(new CpuQueue(1, Duration.ofDays(1)).tryOnSpareCore(() -> {})).isFalse();
  }

  @Test
  void aCoreThatIsNeverGivenBackStopsNobody() {
    CpuQueue cpuQueue = new CpuQueue(1, Duration.ofMillis(1));
    assertThat(cpuQueue.await(Tenant.of(1)).hasCore()).isTrue();
    assertThat(cpuQueue.await(Tenant.of(2)).hasCore()).isFalse();
    assertThat(cpuQueue.await(Tenant.of(1)).hasCore()).isFalse();
  }

  @Test
  void anAnswerThatHasBegunGoesOnAndTheAccountsNextWaitsForItsDebt() {
    AtomicLong nowNanos = new AtomicLong();
    LargeMessageLimiter largeMessages = new LargeMessageLimiter(nowNanos::get, 1);
    largeMessages.onQuery(Tenant.of(2), 0);
    TimeSlicer slicer =
        new TimeSlicer(new CpuQueue(1, Duration.ofDays(1)), largeMessages, () -> {});
    slicer.start(Tenant.of(1));
    for (int second = 0; second < 3; second++) {
      assertThat(slicer.takeRation(LargeMessageLimiter.BYTES_PER_CORE_SECOND)).isTrue();
    }

    assertThat(slicer.start(Tenant.of(1)).takeRation(1)).isFalse();
    assertThat(slicer.start(Tenant.of(2)).takeRation(1)).isTrue();
    nowNanos.set(Duration.ofSeconds(2).toNanos());
    assertThat(slicer.start(Tenant.of(1)).takeRation(1)).isTrue();
  }

  @Test
  void oneRequestCannotRunUpADebtWithoutEnd() {
    LargeMessageLimiter largeMessages = new LargeMessageLimiter(() -> 0, 1);
    largeMessages.onQuery(Tenant.of(2), 0);
    TimeSlicer slicer =
        new TimeSlicer(new CpuQueue(1, Duration.ofDays(1)), largeMessages, () -> {})
            .start(Tenant.of(1));
    for (int second = 0; second < 4; second++) {
      assertThat(slicer.takeRation(LargeMessageLimiter.BYTES_PER_CORE_SECOND)).isTrue();
    }
    assertThat(slicer.takeRation(LargeMessageLimiter.BYTES_PER_CORE_SECOND)).isFalse();
    assertThat(largeMessages.delay(Tenant.of(1))).isEqualTo(Duration.ofSeconds(3));
  }

  private static void awaitInLine(Thread request) throws InterruptedException {
    while (!request.getState().name().endsWith("WAITING")) {
      Thread.sleep(1);
    }
  }
}
