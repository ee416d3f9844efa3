package dev.flotilla.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Metrics;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Sample.Kind;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The arithmetic behind the scenarios' figures. */
class FiguresTest {
  @Test
  void theBusiestSecondNeedNotStartOnAWholeOne() {
    List<Long> nanos =
        Stream.of(0, 900, 950, 1_050, 1_899, 1_900).map(ms -> ms * 1_000_000L).toList();

    assertThat(MassRestart.busiestSecond(nanos)).isEqualTo(4);
  }

  @Test
  void aShardAnswersAgainAtItsFirstWriteUnlessALaterRequestFails() {
    long now = System.nanoTime();
    Verdict refused = new Verdict.Failed("503", false);
    Sample read = new Sample(Kind.WARM_READ, "app", now - 90, now - 80, Verdict.RIGHT);
    Sample write = new Sample(Kind.WRITE, "app", now - 90, now - 70, Verdict.RIGHT);
    Sample relapse = new Sample(Kind.WARM_READ, "app", now - 50, now - 40, refused);

    assertThat(Failover.answeringAt(List.of(read, write), now)).isEqualTo(now - 70);
    assertThat(Failover.answeringAt(List.of(read, write, relapse), now)).isEqualTo(now - 50);
    assertThat(Failover.answeringAt(List.of(read), now)).isGreaterThanOrEqualTo(now);
  }

  @Test
  void metricsAreSummedByTheirWholeName() {
    Metrics metrics =
        new Metrics(
            List.of(
                "# TYPE used_bytes gauge",
                "used_bytes{area=\"heap\",id=\"G1 Eden Space\"} 1.5E3",
                "used_bytes{area=\"nonheap\",id=\"Metaspace\"} 20.0",
                "used_bytes_max 7.0"));

    assertThat(metrics.sum("used_bytes")).isEqualTo(1_520);
    assertThat(metrics.byLabel("used_bytes", "area"))
        .containsExactly(Map.entry("heap", 1_500.0), Map.entry("nonheap", 20.0));
  }
}
