package dev.flotilla.consensus;

import static dev.flotilla.consensus.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.Image;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Overrides that leave the shard with no leader. */
final class OverrideLimitsTest {
  private final Rig rig = Rig.ofThree();

  @Test
  @ExpectedToFail("this node's disk may have lost writes")
  void twoSoundMembersElectALeaderAfterAnOverrideIsCalledOff() {
    hangBAndLoseC();
    overrideUntilCalledOff();
    swapBForC();

    assertThat(rig.leader()).as(rig.status("a").getStuckList().toString()).isPresent();
  }

  @Test
  void theyDoIfThereWasNoOverride() {
    hangBAndLoseC();
    rig.runSeconds(35);
    swapBForC();

    assertServesEveryWrite();
  }

  @Test
  void theyDoIfTheOverrideIsRepeated() {
    hangBAndLoseC();
    overrideUntilCalledOff();
    swapBForC();

    rig.override(SHARD, List.of("a", "c"), List.of("a", "c"));

    assertServesEveryWrite();
  }

  /** The order begins a new life, which hides from the others that the disk was left behind. */
  @Test
  void anOverrideThatIsCalledOffDoesNotMakeAnOldDiskCount() {
    rig.machine("a").crash();
    Runnable moveBack = rig.machine("a").disk().moveElsewhere();
    rig.machine("a").restart();
    rig.runSeconds(5);
    rig.loseMessagesOf("c");
    rig.write(5);
    List.of("a", "b", "c").forEach(node -> rig.machine(node).crash());
    rig.loseNoMessages();
    moveBack.run();
    rig.machine("a").restart();
    overrideUntilCalledOff();
    overrideUntilCalledOff();

    rig.machine("c").restart();
    rig.runSeconds(20);

    assertThat(rig.leader()).isEmpty();
  }

  @Test
  @ExpectedToFail("no vote from b or c")
  void itGoesOnFromACopyOfBeforeTwoMembersWereReplaced() {
    overrideFromCopyOfBefore(List.of("a", "d", "e"));

    assertThat(rig.leader()).as(rig.status("a").getStuckList().toString()).isPresent();
  }

  @Test
  void itGoesOnFromACopyOfBeforeOneMemberWasReplaced() {
    overrideFromCopyOfBefore(List.of("a", "b", "d"));

    assertServesEveryWrite();
  }

  private void hangBAndLoseC() {
    rig.machine("b").disk().setSyncTime(Duration.ofMinutes(10));
    rig.machine("c").crash();
    rig.machine("a").restart();
    rig.runSeconds(14);
    assertThat(rig.leader()).isEmpty();
  }

  private void overrideUntilCalledOff() {
    rig.override(SHARD, List.of("a"), List.of("a", "b"));
    rig.runSeconds(35);
  }

  private void swapBForC() {
    rig.machine("b").crash();
    rig.machine("c").restart();
    rig.runSeconds(40);
  }

  private void overrideFromCopyOfBefore(List<String> members) {
    Image old = rig.machine("a").disk().copy();
    rig.moveTo(SHARD, members);
    rig.runSeconds(10);
    members.forEach(node -> rig.machine(node).crash());
    members.forEach(node -> rig.machine(node).disk().wipe());
    rig.machine("a").disk().restore(old);
    members.forEach(node -> rig.machine(node).restart());
    rig.runSeconds(14);
    rig.override(SHARD, members, List.of("a"));
    rig.runSeconds(30);
  }

  private void assertServesEveryWrite() {
    assertThat(rig.world.await(rig.tally(rig.awaitLeader()).read())).isEqualTo(3);
  }
}
