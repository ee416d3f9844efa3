package dev.flotilla.raft.core;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shard's home is node a. */
final class StarvationTest {
  private final Rig rig = new Rig(1, Tuning.DEFAULT, "a", "b", "c");

  @BeforeEach
  void found() {
    rig.found(Rig.SHARD, "a", "b", "c");
    rig.runSeconds(1);
  }

  @Test
  void aStarvedHomeHandsOverOnceAndLeadsAgainWhenItHasItsCpuBack() {
    long term = term();
    set("a", 50, 2_000);
    set("b", 50, 0);
    set("c", 100, 0);
    rig.runSeconds(9);
    assertThat(rig.leader()).contains("c");

    set("a", 50, 0);
    rig.runSeconds(200);
    assertThat(term()).isEqualTo(term + 1);

    set("a", 100, 0);
    rig.runSeconds(16);
    assertThat(rig.leader()).contains("a");
  }

  @Test
  void longWaitsHaveItHandOverWithinSecondsAndSendItsClientsAway() {
    set("a", 33, 500);
    set("b", 100, 0);
    set("c", 100, 0);
    assertThat(rig.driver("a").isStarved()).isFalse();
    rig.runSeconds(3);
    assertThat(rig.leader()).isNotEqualTo(Optional.of("a"));
    assertThat(rig.driver("a").isStarved()).isTrue();

    set("a", 100, 0);
    rig.runSeconds(1);
    assertThat(rig.driver("a").isStarved()).isFalse();
  }

  @Test
  void shorterOnesLetItSeeWhichShardsItCanKeep() {
    set("a", 33, 150);
    set("b", 100, 0);
    set("c", 100, 0);
    rig.runSeconds(3);
    assertThat(rig.leader()).contains("a");
    rig.runSeconds(6);
    assertThat(rig.leader()).isNotEqualTo(Optional.of("a"));
  }

  @Test
  void theFollowerNeedNotHaveItsCoresToItself() {
    set("a", 35, 2_000);
    set("b", 35, 0);
    set("c", 70, 0);
    rig.runSeconds(9);
    assertThat(rig.leader()).contains("c");

    set("a", 70, 0);
    rig.runSeconds(21);
    assertThat(rig.leader()).contains("a");
  }

  @Test
  void aLeaderAwayFromHomeGivesWayToo() {
    set("a", 50, 2_000);
    set("b", 50, 0);
    set("c", 100, 0);
    rig.runSeconds(9);
    set("a", 50, 0);
    set("b", 100, 0);
    set("c", 50, 2_000);
    rig.runSeconds(9);

    assertThat(rig.leader()).contains("b");
  }

  /** A quota shows only on the host that has the work. */
  @Test
  void aShardThatStarvesEachOfItsLeadersSeldomMoves() {
    starveLeadersFor(600);
    long term = term();
    starveLeadersFor(600);

    assertThat(term() - term).isLessThanOrEqualTo(6);
  }

  private void starveLeadersFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      List.of("a", "b", "c").forEach(node -> set(node, 100, 0));
      rig.leader().ifPresent(node -> set(node, 50, 2_000));
      rig.runSeconds(1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "all are slow alike,           40, 2000,  60,   0",
    "the shard has too much work, 100, 2000, 100,   0",
    "all share the same cores,     10, 2000,  45,   0",
    "no query waits,               50,    0, 100,   0",
    "the others are full,          50, 2000, 100, 500",
    "the others do not say,        50, 2000,   0,   0"
  })
  void itKeepsTheLead(String why, int cpu, int waits, int othersCpu, int othersWaits) {
    long term = term();
    set("a", cpu, waits);
    set("b", othersCpu, othersWaits);
    set("c", othersCpu, othersWaits);
    rig.runSeconds(60);

    assertThat(term()).as(why).isEqualTo(term);
    assertThat(rig.driver("a").isStarved()).isFalse();
  }

  private void set(String node, int cpuPercent, int waitMillis) {
    rig.driver(node).watchCpu(() -> cpuPercent);
    rig.driver(node).watchStrain(ofMillis(waitMillis)::toNanos);
  }

  private long term() {
    return rig.replica("a").getTerm();
  }
}
