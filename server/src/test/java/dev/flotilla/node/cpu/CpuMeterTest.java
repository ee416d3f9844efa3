package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuMeterTest {
  private long nowNanos;
  private long cpuNanos;
  private int systemCalls;
  private final CpuMeter meter =
      new CpuMeter(
          () -> nowNanos,
          () -> {
            systemCalls++;
            return cpuNanos;
          });

  @Test
  void shortWorkSeldomAsksTheKernelAndALongWaitIsNotBilled() {
    for (int i = 0; i < 1_000; i++) {
      assertThat(work(50_000, 50_000)).isEqualTo(50_000);
      cpuNanos += 5_000;
    }

    assertThat(systemCalls).isLessThan(30);
    assertThat(work(1_000_000_000, 3_000_000)).isBetween(3_000_000L, 3_250_000L);
  }

  private long work(long elapsedNanos, long usedNanos) {
    meter.start();
    nowNanos += elapsedNanos;
    cpuNanos += usedNanos;
    return meter.take();
  }
}
