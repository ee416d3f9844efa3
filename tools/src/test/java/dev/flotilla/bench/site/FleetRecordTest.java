package dev.flotilla.bench.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.measure.Sample;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetRecordTest {
  private static final Verdict REFUSED = new Verdict.Failed("429", /* mayHaveApplied= */ false);

  private final long startNanos = System.nanoTime();
  @TempDir Path folder;

  @Test
  void percentilesAreOfAllSitesTogether() throws IOException {
    FleetRecord run =
        new FleetRecord(
            List.of(
                site(timeline -> reads(timeline, 0, 980, 2, Verdict.RIGHT)),
                site(timeline -> reads(timeline, 0, 20, 300, Verdict.RIGHT))));

    assertThat(run.whole().count(Slice.ANSWERED)).isEqualTo(1_000);
    assertThat(run.whole().queryWaits().getValueAtPercentile(50))
        .isCloseTo(2_000, withinPercentage(1));
    assertThat(run.whole().queryWaits().getValueAtPercentile(99))
        .isCloseTo(300_000, withinPercentage(1));
  }

  @Test
  void quickRefusalsAndARelapseAreNoRecovery() throws IOException {
    FleetRecord run =
        new FleetRecord(
            List.of(
                site(timeline -> {
                  for (int second = 0; second < 30; second++) {
                    reads(timeline, second, 98, 2, Verdict.RIGHT);
                    boolean bad = second == 5 || second == 6 || second == 12 || second == 25;
                    reads(timeline, second, 2, 2, bad ? REFUSED : Verdict.RIGHT);
                  }
                })));

    assertThat(run.recovery(5)).hasValue(8);
    assertThat(run.recovery(25)).isEmpty();
  }

  @Test
  void anAccountThatSitesShareIsJudgedOnceOverAllOfThem() throws IOException {
    List<Slice> early = site(this::oneRead, new Audit.Charge("giant", 10, 0, 100, 125));
    List<Slice> exact = site(this::oneRead, new Audit.Charge("giant", 20, 1, 102, 131));
    List<Slice> twice = site(this::oneRead, new Audit.Charge("giant", 20, 1, 102, 132));

    assertThat(new FleetRecord(List.of(early, exact)).charges())
        .singleElement()
        .matches(Audit.Charge::addsUp);
    assertThat(new FleetRecord(List.of(early, twice)).charges())
        .singleElement()
        .matches(charge -> !charge.addsUp());
    assertThat(new FleetRecord(List.of(early, site(this::oneRead))).unaudited()).isEqualTo(1);
  }

  private void oneRead(Timeline timeline) {
    reads(timeline, 0, 1, 1, Verdict.RIGHT);
  }

  private void reads(Timeline timeline, int second, int count, int millis, Verdict verdict) {
    long dueNanos = startNanos + Duration.ofSeconds(second).toNanos();
    long doneNanos = dueNanos + Duration.ofMillis(millis).toNanos();
    for (int i = 0; i < count; i++) {
      timeline.accept(new Sample(Sample.Kind.WARM_READ, "app", dueNanos, doneNanos, verdict));
    }
  }

  private List<Slice> site(Consumer<Timeline> load, Audit.Charge... charges) throws IOException {
    Path record = Files.createTempFile(folder, "site", ".jsonl");
    try (Writer file = Files.newBufferedWriter(record)) {
      Timeline timeline = new Timeline(file, Duration.ofSeconds(10));
      load.accept(timeline);
      timeline.finish(List.of(charges));
    }
    return Slice.readAll(record);
  }
}
