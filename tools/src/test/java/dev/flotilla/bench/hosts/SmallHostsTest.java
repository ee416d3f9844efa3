package dev.flotilla.bench.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.bench.app.App;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Metrics;
import dev.flotilla.bench.measure.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SmallHostsTest {
  @Test
  void hostsTakeTheFirstCores() {
    List<Integer> rest = List.of(10, 11);
    assertThat(Cores.parse("2-3,8,10-11", List.of(1, 1, 1)))
        .isEqualTo(new Cores(List.of(List.of(2), List.of(3), List.of(8)), rest, rest));
    assertThatThrownBy(() -> Cores.parse("0-2", List.of(1, 1, 1)))
        .hasMessageContaining("needs 4 cores");
  }

  @Test
  void controlGetsItsOwnCoresOnALargeMachine() {
    Cores cores = Cores.parse("0-31", LoadShape.REGION.cores);

    assertThat(cores.hosts().getLast()).containsExactly(10, 11, 12, 13, 14);
    assertThat(cores.control()).containsExactly(15, 16);
    assertThat(cores.generator()).startsWith(17).endsWith(31);
  }

  @Test
  void peakIsHeldForTheWholeTime() throws Exception {
    double peak = Peak.find(5_000, 60, (rate, seconds) -> rate <= (seconds < 60 ? 30_000 : 20_000));
    assertThat(peak).isBetween(20_000 / 1.09, 20_000.0);
  }

  @Test
  void theHeapAfterACollectionLeavesEdenOut() {
    Metrics metrics =
        new Metrics(
            List.of(
                "jvm_memory_committed_bytes{area=\"heap\",id=\"G1 Eden Space\"} 8388608.0",
                "jvm_memory_committed_bytes{area=\"heap\",id=\"G1 Old Gen\"} 4194304.0",
                "jvm_memory_committed_bytes{area=\"nonheap\",id=\"Metaspace\"} 4194304.0",
                "jvm_memory_used_bytes{area=\"heap\",id=\"G1 Eden Space\"} 8388608.0",
                "jvm_memory_used_bytes{area=\"heap\",id=\"G1 Old Gen\"} 2097152.0",
                "jvm_memory_used_bytes{area=\"heap\",id=\"G1 Survivor Space\"} 1048576.0",
                "jvm_gc_live_data_size_bytes 1048576.0"));

    assertThat(HostMemory.of("a", 99, metrics).figures())
        .isEqualTo("  a MiB: rss 99, heap 12, after collection 3, live 1");
  }

  @Test
  void peakMayLieBelowTheStart() throws Exception {
    assertThat(Peak.find(5_000, 60, (rate, _) -> rate <= 3_000)).isBetween(3_000 / 1.09, 3_000.0);
    assertThat(Peak.find(5_000, 60, (_, _) -> false)).isZero();
  }

  @Test
  void fullLoadHasFiveGigabytes() {
    LongSummaryStatistics bytes =
        IntStream.range(0, LoadShape.FULL.databases)
            .mapToLong(index -> (long) LoadShape.FULL.blocks(index) * App.BLOCK_BYTES)
            .summaryStatistics();
    assertThat(bytes.getSum()).isBetween(4_900_000_000L, 5_100_000_000L);
    assertThat(bytes.getMin()).isBetween(950_000L, 1_000_000L);
    assertThat(bytes.getMax()).isBetween(49_000_000L, 50_000_000L);
  }

  @Test
  void recoveryEndsAfterTheLastBadSecond() {
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      boolean fails = i < 200 || i == 450 || i == 451 || i == 750;
      Verdict verdict =
          fails ? new Verdict.Failed("503", /* mayHaveApplied= */ false) : Verdict.RIGHT;
      samples.add(new Sample(Sample.Kind.WARM_READ, "app", i * 10_000_000L, verdict));
    }
    assertThat(Aftermath.of(samples, 0, 10).secondsUntil(it -> it.verdict().equals(Verdict.RIGHT)))
        .isEqualTo(5);
  }

  @Test
  void aQuickFailureCountsAsATimeOut() {
    long nowNanos = System.nanoTime();
    Verdict refused = new Verdict.Failed("503", /* mayHaveApplied= */ false);
    List<Sample> samples = List.of(new Sample(Sample.Kind.WARM_READ, "app", nowNanos, refused));

    assertThat(Aftermath.of(samples, nowNanos, 1).figures(Duration.ofHours(1)))
        .contains("longest 3600000,");
  }

  @Test
  void readsSteps() {
    Step.Parser parser = new Step.Parser();
    assertThat(parser.convert("5000")).isEqualTo(new Step(Step.Kind.RATE, 5_000, 60));
    assertThat(parser.convert("70%:20")).isEqualTo(new Step(Step.Kind.SHARE_OF_PEAK, 70, 20));
    assertThat(parser.convert("peak:10")).isEqualTo(new Step(Step.Kind.PEAK, 0, 10));
    assertThatThrownBy(() -> parser.convert("0")).isInstanceOf(IllegalArgumentException.class);
  }
}
