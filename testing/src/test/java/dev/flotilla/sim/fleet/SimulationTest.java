package dev.flotilla.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.fleet.Simulation.Summary;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To look into a failure, run {@code bin/simulate --replay SEED}. */
class SimulationTest {
  static LongStream seeds() {
    // The last one once had a rotation wait too long for its shard.
    return LongStream.concat(LongStream.rangeClosed(1, 100), LongStream.of(109, 110, 1774));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCheckHolds(long seed) {
    assertThat(Simulation.run(seed).successes()).isPositive();
  }

  static LongStream setBackSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  /** To look into a failure, add {@code --set-backs} to the replay. */
  @ParameterizedTest
  @MethodSource("setBackSeeds")
  void aSetBackLosesNothingInSilence(long seed) {
    assertThat(SetBack.run(seed).successes()).isPositive();
  }

  /** To look into a failure, add {@code --read-regions} to the replay. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void everyCheckHoldsWithReadRegions(long seed) {
    assertThat(Simulation.runWithReadRegions(seed).successes()).isPositive();
  }

  /** To look into a failure, add {@code --memory} to the replay. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void everyCheckHoldsShortOfMemory(long seed) {
    assertThat(Simulation.runShortOfMemory(seed).successes()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {101, 102, 103, 104, 105, 106, 108, 111, 112})
  void aSeedReplaysExactly(long seed) {
    Summary first = Simulation.run(seed);
    assertThat(Simulation.run(seed)).isEqualTo(first);
  }

  /** The fleet's only host reboots, and the centre is lost before it has heard from it. */
  @Test
  @ExpectedToFail("WORKS_WITHOUT_CENTRE: after PT30S, still [read in org-0/db-1 at site-1-a")
  void soDoesOneThatMeetsTheKnownIssueOfALoneHost() {
    aSeedReplaysExactly(107);
  }
}
