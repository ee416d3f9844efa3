package dev.flotilla.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.raft.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Elections and hand-overs among members that are far apart, on links that may lose packets. */
final class DistantElectionTest {
  /** TCP sends a lost packet again after a round trip and this much. */
  private static final int RESEND_MILLIS = 200;

  @ParameterizedTest
  @CsvSource({"150, 0, 1400", "150, 2, 2500", "150, 5, 3500", "400, 0, 2600", "800, 0, 4800"})
  void aLostLeaderIsReplacedInAFewRoundTrips(
      int roundTripMillis, int lossPercent, long mostMillis) {
    List<Long> millis = new ArrayList<>();
    for (int seed = 0; seed < 100; seed++) {
      Rig rig = distant(seed, roundTripMillis, lossPercent);
      String leader = rig.awaitLeader();
      long start = rig.world.nanos();
      if (seed % 2 == 0) {
        rig.machine(leader).pause();
      } else {
        rig.machine(leader).crash();
      }
      rig.awaitLeader();
      millis.add((rig.world.nanos() - start) / 1_000_000);
    }
    assertThat(Collections.max(millis)).isLessThan(mostMillis);
  }

  /** One survivor's packet is lost three times, and the other's next one twice. */
  @Test
  @ExpectedToFail("the failover's time")
  void aFailoverEndsWithinFourSecondsThoughPacketsAreLostRepeatedly() {
    Rig rig = distant(1, 150, 0);
    Duration oneWay = Duration.ofMillis(75);
    long resendNanos = Duration.ofMillis(150 + RESEND_MILLIS).toNanos();
    long start = rig.world.nanos();
    long firstEnd = start + 3 * Timing.TICK.toNanos() + (1 + 2 + 4) * resendNanos;
    long secondEnd = firstEnd + oneWay.toNanos() + (1 + 2) * resendNanos;
    rig.world
        .network()
        .setLatency((from, to) -> {
          long now = rig.world.nanos();
          long leaves =
              switch (from.name() + to.name()) {
                case "bc" -> Math.max(now, firstEnd);
                case "cb" -> now < firstEnd ? now : Math.max(now, secondEnd);
                default -> now;
              };
          return from.equals(to) ? 5_000 : withMean(oneWay.plusNanos(leaves - now));
        });

    rig.machine("a").crash();
    rig.awaitLeaderOtherThan("a");
    rig.write(1);

    assertThat(Duration.ofNanos(rig.world.nanos() - start))
        .as("the failover's time")
        .isLessThan(Duration.ofSeconds(4));
  }

  @ParameterizedTest
  @CsvSource({"150", "400"})
  void rivalsDoNotSplitTheVote(int roundTripMillis) {
    for (int seed = 0; seed < 50; seed++) {
      Rig rig = distant(seed, roundTripMillis, 0);
      long term = rig.replica("a").getTerm();
      rig.machine("a").crash();
      assertThat(rig.replica(rig.awaitLeader()).getTerm()).isEqualTo(term + 1);
    }
  }

  @Test
  void lostPacketsSeldomDeposeALeader() {
    long elections = 0;
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = distant(seed, 150, 5);
      long term = rig.replica("a").getTerm();
      rig.runSeconds(60);
      elections += rig.replica("a").getTerm() - term;
    }
    assertThat(elections).isLessThanOrEqualTo(4);
  }

  @Test
  void theHomeTakesBackOverThoughLostPacketsMakeItLapse() {
    for (int seed = 0; seed < 10; seed++) {
      Rig rig = distant(seed, 150, 2);
      rig.keepWriting(Timing.TICK, new CompletableFuture<>());
      rig.machine("a").crash();
      rig.awaitLeaderOtherThan("a");
      rig.machine("a").restart();
      rig.runSeconds(18);
      assertThat(rig.leader()).contains("a");
    }
  }

  @Test
  void aNodeThatStopsCleanlyStaysToVoteForItsSuccessor() {
    Rig rig = distant(1, 400, 0);
    rig.machine("c").crash();
    rig.keepWriting(Timing.TICK, new CompletableFuture<>());
    rig.runSeconds(2);
    rig.world.await(rig.driver("a").handOver());
    rig.machine("a").crash();
    rig.runSeconds(1);
    assertThat(rig.tally("b").member.raft.role()).isInstanceOf(Leader.class);
  }

  /** The leader has had the time to measure the distance. */
  private static Rig distant(int seed, int roundTripMillis, int lossPercent) {
    Rig rig = Rig.ofThree(seed, Tuning.DEFAULT);
    setLinks(rig, roundTripMillis, 0);
    rig.runSeconds(6);
    setLinks(rig, roundTripMillis, lossPercent);
    rig.world.runFor(Duration.ofMillis(500 + rig.world.random().nextInt(200)));
    return rig;
  }

  /** A lost packet comes late, and holds up those behind it. */
  private static void setLinks(Rig rig, int roundTripMillis, int lossPercent) {
    rig.world
        .network()
        .setLatency((from, to) -> {
          if (from.equals(to)) {
            return 5_000;
          }
          long millis = roundTripMillis / 2;
          for (long wait = roundTripMillis + RESEND_MILLIS;
              rig.world.random().nextInt(100) < lossPercent;
              wait *= 2) {
            millis += wait;
          }
          return withMean(Duration.ofMillis(millis));
        });
  }

  /** The network adds up to half to each delay. */
  private static long withMean(Duration delay) {
    return delay.toNanos() * 4 / 5;
  }
}
