package dev.flotilla.raft.driver;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks are lost while d, which has no vote yet, replaces c. */
final class OverrideInMoveTest {
  private static final List<String> WANTED = List.of("a", "b", "d");
  private static final List<String> ALL = List.of("a", "b", "c", "d");

  private Rig rig = Rig.ofThree();

  /** After 20 s, c has lost its vote, and is no member at all once the move begins. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, 20", "2, 20", "3, 20"})
  void theLearnerWinsOverAStaleMember(long seed, int secondsAway) {
    rig = Rig.ofThree(seed, Rig.SMALL);
    writeWithoutC(secondsAway);
    joinWithoutVote();
    loseDisks("a", "b");

    rig.override(SHARD, ALL);

    assertGoesOnFrom(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLearnerHasTheOnlyCopy(boolean reboots) {
    rig.write(5);
    joinWithoutVote();
    if (reboots) {
      rig.reboot("d");
    }
    loseDisks("a", "b", "c");

    rig.override(SHARD, ALL);

    assertGoesOnFrom(8);
  }

  @Test
  void theOverrideOutlastsARestartOfTheLearner() {
    writeWithoutC(1);
    joinWithoutVote();
    loseDisks("a", "b");
    rig.override(SHARD, ALL);
    assertThat(rig.leader()).isEmpty();

    rig.machine("d").restart();

    assertGoesOnFrom(8);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "1, 20", "2, 20", "3, 20"})
  void theStaleMemberKeepsTheOnlyCopyIfTheLearnerHasJustALog(long seed, int secondsAway) {
    rig = Rig.ofThree(seed, Rig.SMALL);
    writeWithoutC(secondsAway);
    rig.world.network().dropIf(it -> it.method().equals(PeerCalls.SNAPSHOT));
    rig.changeMembers(SHARD, WANTED);
    rig.runSeconds(3);
    assertThat(rig.tally("d", SHARD)).isEmpty();
    loseDisks("a", "b");
    rig.history(SHARD).forgetAfter(3);

    rig.override(SHARD, ALL);

    assertGoesOnFrom(3);
  }

  @Test
  void nobodyWaitsForALearnerThatHadNoOrder() {
    writeWithoutC(1);
    joinWithoutVote();
    loseDisks("a", "b");
    rig.history(SHARD).forgetAfter(3);

    rig.override(SHARD, List.of("a", "b", "c"));

    assertGoesOnFrom(3);
  }

  @Test
  void theLearnerOfALoneVoterHasTheOnlyCopy() {
    rig = new Rig(1, Rig.SMALL, "a", "b", "c", "d");
    rig.found(SHARD, "a");
    rig.write(8);
    rig.machine("b").crash();
    joinWithoutVote();
    loseDisks("a", "b");

    rig.override(SHARD, ALL);

    assertGoesOnFrom(8);
  }

  /** The move runs freely, and the disks are lost at any step of it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theBestCopyWinsAtEveryStepOfTheMove(long seed) {
    rig = Rig.ofThree(seed, Rig.SMALL);
    RandomGenerator random = rig.world.random();
    writeWithoutC(random.nextBoolean() ? 1 : 20);
    rig.changeMembers(SHARD, WANTED);
    rig.world.runFor(Duration.ofMillis(random.nextInt(1_200)));
    loseDisks("a", "b");
    int best = rig.tally("d", SHARD).isPresent() ? 8 : 3;
    rig.history(SHARD).forgetAfter(best);

    rig.override(SHARD, ALL);

    assertGoesOnFrom(best);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 50);
  }

  private void writeWithoutC(int secondsAway) {
    rig.machine("c").crash();
    rig.write(5);
    rig.runSeconds(secondsAway);
  }

  /** The leader never hears that d is fit. */
  private void joinWithoutVote() {
    rig.world
        .network()
        .dropIf(it ->
            it.from().equals("d") && Rig.carries(it, each -> each.getHeartbeatReply().getFit()));
    rig.changeMembers(SHARD, WANTED);
    rig.awaitAgreement("a", "d");
    rig.runSeconds(1);
    assertThat(rig.replica("d").getRole()).isEqualTo("learner");
  }

  private void loseDisks(String... nodes) {
    Stream.of(nodes).forEach(node -> rig.machine(node).crash());
    Stream.of(nodes).forEach(rig::restartEmpty);
    rig.loseNoMessages();
    if (!rig.machine("c").isUp()) {
      rig.machine("c").restart();
    }
    rig.runSeconds(10);
    assertThat(rig.leader()).isEmpty();
  }

  private void assertGoesOnFrom(int writes) {
    assertThat(rig.world.await(rig.tally(rig.awaitLeader()).read())).isEqualTo(writes);
    rig.write(1);
    rig.moveTo(SHARD, WANTED);
    rig.awaitAgreement(SHARD, WANTED);
    assertThat(rig.tally("b").count()).isEqualTo(writes + 1);
  }
}
