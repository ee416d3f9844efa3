package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.node.cpu.CpuShare.Times;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuShareTest {
  @ParameterizedTest
  @CsvSource({
    "idle,            0 0 0 90 10 0 0 0 0 0,     0, 1",
    "its own work,    80 0 20 0 0 0 0 0 0 0,  1000, 1",
    "another process, 80 0 20 0 0 0 0 0 0 0,   500, 0.5",
    "another guest,   25 0 0 25 0 0 0 50 0 0,  250, 0.5"
  })
  void onlyWhatOthersTakeOfItsOwnCoresIsLost(String use, String counts, long own, double share) {
    List<String> counters =
        List.of(
            "cpu  9 9 9 9 9 9 9 9 0 0", "cpu0 100 0 0 0 0 0 0 0 0 0", "cpu1 " + counts, "ctxt 7");
    Times now = Times.of(counters, BitSet.valueOf(new long[] {0b10}), Duration.ofMillis(own));

    assertThat(now.shareSince(new Times(0, 0, 0))).as(use).isEqualTo(share);
  }
}
