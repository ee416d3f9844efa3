package dev.flotilla.raft.log;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.Rig;
import dev.flotilla.sim.Image;
import dev.flotilla.wire.shard.Found;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An override goes on from a copy that knows nothing of the shard's last era. */
final class OverrideErasTest {
  private static final List<String> ALL = List.of("a", "b", "c");

  private final Rig rig = new Rig(1, Rig.SMALL, "a", "b", "c");

  @BeforeEach
  void found() {
    rig.found(SHARD, "a", "b", "c");
    rig.runSeconds(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void theHistoryOfAnEarlierOverrideGivesWay(int laterElections) {
    overrideWithoutA();
    for (int i = 0; i < laterElections; i++) {
      rig.machine(rig.awaitLeader()).restart();
      rig.write(1);
    }
    overrideWithoutC();
    assertThatCGivesWay();
  }

  @Test
  void theHistoryOfAnEarlierFoundingAnewGivesWay() {
    Image old = rig.machine("a").disk().copy();
    ALL.forEach(node -> rig.machine(node).crash());
    ALL.forEach(rig::restartEmpty);
    int era = Shards.nextEra(0, rig.world.context("a").loop().wallMillis());
    Found found = rig.founding(SHARD, "a", "b", "c").toBuilder().setEra(era).build();
    ALL.forEach(node -> rig.world.await(rig.driver(node).found(found)));
    rig.awaitLeader();
    rig.runSeconds(1);
    rig.machine("a").crash();
    rig.machine("a").disk().restore(old);
    overrideWithoutC();
    assertThatCGivesWay();
  }

  @Test
  void itGivesWayThoughTheClocksHaveGoneBack() {
    overrideWithoutA();
    ALL.forEach(node -> rig.machine(node).jumpWallClock(Duration.ofHours(-1)));
    overrideWithoutC();
    long era = HardState.era(rig.replica("a").getTerm());
    rig.machine("a").crash();
    rig.machine("b").crash();
    rig.machine("c").restart();
    assertThat(HardState.era(rig.replica("c").getTerm()))
        .as("the earlier history has won")
        .isLessThan(era);
  }

  private void overrideWithoutA() {
    rig.machine("a").crash();
    rig.restartEmpty("b");
    rig.runSeconds(5);
    rig.override(SHARD, List.of("b", "c"));
    rig.write(20);
    rig.awaitAgreement("b", "c");
  }

  private void overrideWithoutC() {
    rig.machine("c").crash();
    rig.restartEmpty("b");
    rig.history(SHARD).forgetAfter(0);
    rig.machine("a").restart();
    rig.runSeconds(5);
    rig.override(SHARD, List.of("a", "b"));
    rig.write(2);
  }

  private void assertThatCGivesWay() {
    rig.machine("c").restart();
    rig.runSeconds(20);
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.tally("c").count()).isEqualTo(2);
  }
}
