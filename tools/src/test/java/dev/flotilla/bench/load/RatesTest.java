package dev.flotilla.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RatesTest {
  @Test
  void eachStageGetsItsShareAndNothingFollowsTheLast() {
    Rates rates =
        new Rates(Stream.of("10:2000", "10:0:5", "10:8000").map(Rates.Stage::parse).toList())
            .sharingLifecycles(0.5);
    assertThat(rates.stages().get(1).lifecycles()).isEqualTo(2.5);
    RandomGenerator random = new SplittableRandom(1);
    int[] arrivals = new int[3];
    double seconds = 0;
    while ((seconds = rates.next(seconds, Rates.Stage::queries, random)) < 1e6) {
      arrivals[(int) seconds / 10]++;
    }
    assertThat(arrivals[0]).isCloseTo(20_000, withinPercentage(3));
    assertThat(arrivals[1]).isZero();
    assertThat(arrivals[2]).isCloseTo(80_000, withinPercentage(3));
  }

  @Test
  void refusesAStageWithNoRate() {
    assertThatThrownBy(() -> Rates.Stage.parse("60")).hasMessageContaining("SECONDS:QUERIES");
  }
}
