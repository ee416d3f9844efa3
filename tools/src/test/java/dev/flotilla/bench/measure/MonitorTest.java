package dev.flotilla.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.client.ClusterFile;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MonitorTest {
  private final Monitor.Watched node =
      new Monitor.Watched(
          new ClusterFile.Node(
              "a", "s", "r", List.of(), 0, "", URI.create("http://127.0.0.1/metrics"), List.of()));

  @Test
  void aPageThatWasOvertakenIsNotTakenForARestart() {
    read(/* started= */ 1, /* cpuSeconds= */ 30);
    read(1, 32);
    read(1, 31);
    read(1, 33);

    assertThat(node.cost().cpuSeconds()).isEqualTo(3);
  }

  @Test
  void aNewProcessCountsFromZero() {
    read(/* started= */ 1, /* cpuSeconds= */ 2);
    read(1, 3);
    read(2, 10);

    assertThat(node.cost().cpuSeconds()).isEqualTo(11);
  }

  private void read(int started, int cpuSeconds) {
    node.add(
        new Metrics(
            List.of(
                "process_start_time_seconds " + started,
                "process_cpu_time_ns_total " + cpuSeconds + "E9")));
  }
}
