package dev.flotilla.raft.core;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard's home, node a, starts again after the others have long carried on without it. */
final class ComingBackTest {
  private final Rig rig = new Rig(1, Tuning.DEFAULT, "a", "b", "c");

  @BeforeEach
  void loseTheHome() {
    rig.found(Rig.SHARD, "a", "b", "c");
    rig.runSeconds(1);
    rig.machine("a").crash();
    rig.runSeconds(2);
  }

  @Test
  void aHomeWithShortWaitsLeadsWithinFifteenSeconds() {
    startTheHome();
    strain("a", 5);
    rig.runSeconds(16);
    assertThat(leader()).isEqualTo("a");
  }

  @Test
  void aStrainedHomeIsSparedUntilItKeepsUp() {
    startTheHome();
    strain("a", 200);
    rig.runSeconds(60);
    assertThat(leader()).isNotEqualTo("a");

    strain("a", 0);
    rig.runSeconds(8);
    assertThat(leader()).isEqualTo("a");
  }

  @Test
  void oneThatStaysStrainedLeadsWithinTwoMinutes() {
    startTheHome();
    strain("a", 200);
    rig.runSeconds(121);
    assertThat(leader()).isEqualTo("a");
  }

  @Test
  void aLeaderThatIsWorseOffDoesNotSpareIt() {
    startTheHome();
    strain("a", 200);
    strain(leader(), 300);
    rig.runSeconds(16);
    assertThat(leader()).isEqualTo("a");
  }

  @Test
  void aStrainedHomeSucceedsALeaderThatStops() {
    startTheHome();
    strain("a", 200);
    rig.runSeconds(2);
    var _ = rig.driver(leader()).handOver();
    rig.runSeconds(1);
    assertThat(leader()).isEqualTo("a");
  }

  @Test
  void itIsCatchingUpUntilItHasAppliedWhatItMissed() {
    for (int i = 0; i < 500; i++) {
      rig.tally(leader(), Rig.SHARD).orElseThrow().write(rig.command());
    }
    rig.runSeconds(1);
    startTheHome();
    assertThat(rig.driver("a").isCatchingUp()).isTrue();
    rig.runSeconds(2);
    assertThat(rig.driver("a").isCatchingUp()).isFalse();
  }

  @Test
  void withNoLeaderItDoesNotKeepClientsAwayForLong() {
    rig.machine("b").crash();
    rig.machine("c").crash();
    startTheHome();
    rig.runSeconds(11);
    assertThat(rig.driver("a").isCatchingUp()).isFalse();
  }

  private void startTheHome() {
    rig.machine("a").restart();
    rig.world.runFor(ofMillis(50));
  }

  private void strain(String node, int waitMillis) {
    rig.driver(node).watchStrain(ofMillis(waitMillis)::toNanos);
  }

  private String leader() {
    return rig.leader(Rig.SHARD).orElseThrow();
  }
}
