package dev.flotilla.raft.recovery;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old copies of disks on machines that have kept their marks. */
final class OldDiskTest {
  private final Rig rig = Rig.ofThree(1, Rig.small(Duration.ofSeconds(20)));
  private final List<Machine> members = List.of(machine("a"), machine("b"), machine("c"));

  @Test
  void twoStopTheShardThroughRestartsAndReboots() {
    setBackBothCopiesOfAWrite();
    assertThat(rig.leader()).isEmpty();
    assertThat(rig.status("a").getStuckList())
        .containsExactly(
            "shard 1000 waits to hear from b, because this node's disk is an old copy");

    members.forEach(Machine::restart);
    rig.runSeconds(10);
    assertThat(rig.leader()).isEmpty();

    List.of("a", "b", "c").forEach(rig::reboot);
    rig.runSeconds(10);
    assertThat(rig.leader()).isEmpty();
  }

  @Test
  void theShardGoesOnWhenOneOfTheRightDisksIsBack() {
    Image right = setBackBothCopiesOfAWrite();
    setBack(machine("b"), right);
    assertThat(count()).isEqualTo(8);
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void theShardStillWaitsWhenASecondOldCopyIsTried() {
    Image another = machine("a").disk().copy();
    Image right = setBackBothCopiesOfAWrite();
    assertThat(rig.leader()).isEmpty();

    setBack(machine("a"), another);
    rig.runSeconds(10);
    assertThat(rig.leader()).isEmpty();

    setBack(machine("b"), right);
    assertThat(count()).isEqualTo(8);
  }

  @Test
  void aDiskThatWasSwappedOutWholeIsKnownToBeOld() {
    Image spare = machine("b").disk().copy();
    rig.write(1);
    rig.runSeconds(2);
    machine("b").crash();
    Image swappedOut = machine("b").disk().synced();
    setBack(machine("b"), spare);
    rig.awaitAgreement("a", "b", "c");
    rig.runSeconds(10);
    Image oldA = machine("a").disk().copy();
    writeWithout("c");

    setBack(machine("a"), oldA);
    setBack(machine("b"), swappedOut);
    machine("c").restart();
    rig.runSeconds(10);

    assertThat(rig.leader()).as("the leader").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsACopyOfAMachineThatWasOffThoughItsMarksWereLostOnce(boolean isNewMachine) {
    Map<Machine, Image> copies = new LinkedHashMap<>();
    for (Machine host : List.of(machine("a"), machine("b"))) {
      host.powerLoss();
      copies.put(host, host.disk().synced());
      if (isNewMachine) {
        host.disk().marks().loseBoth();
      }
      host.restart();
      rig.runSeconds(10);
      host.disk().marks().deleteSecond();
    }
    writeWithout("c");

    copies.forEach((host, copy) -> {
      host.powerLoss();
      setBack(host, copy);
    });
    machine("c").restart();
    rig.runSeconds(10);

    assertThat(rig.leader()).as("the leader").isEmpty();
  }

  @Test
  void oneHealsByItselfAndThenVouchesAgain() {
    Image old = machine("b").disk().copy();
    writeWithout("c");
    setBack(machine("b"), old);
    rig.reboot("a");
    rig.reboot("c");
    assertThat(count()).isEqualTo(8);
    rig.awaitAgreement("a", "b", "c");

    rig.reboot("b");
    rig.restartEmpty("a");
    assertThat(count()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theOverrideGoesOnFromTheBestOfThree(String best) {
    String other = best.equals("a") ? "b" : "a";
    Image oldC = machine("c").disk().copy();
    Image oldOther = machine(other).disk().copy();
    rig.write(5);
    rig.runSeconds(1);
    Image oldBest = machine(best).disk().copy();
    // These entries change no count, so the judge of lost writes has nothing to object to.
    rig.reboot(best);
    rig.runSeconds(5);
    members.forEach(Machine::crash);
    setBack(machine("c"), oldC);
    setBack(machine(other), oldOther);
    setBack(machine(best), oldBest);
    rig.runSeconds(10);
    assertThat(rig.leader()).isEmpty();

    rig.override(SHARD, List.of("a", "b", "c"));
    assertThat(count()).isEqualTo(8);
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void theOnlyHostOfAFleetGoesOnIfItsMarkIsDeleted() {
    Rig lone = new Rig(1, Rig.SMALL, "a");
    Machine host = lone.machine("a");
    lone.found(SHARD, host.name());
    lone.write(3);
    Image old = host.disk().copy();
    host.restart();
    lone.runSeconds(3);
    host.crash();
    host.disk().restore(old);
    host.restart();
    assertThat(lone.world.await(lone.tally(lone.awaitLeader()).read())).isEqualTo(3);
  }

  /** Gives the disk that b had. */
  private Image setBackBothCopiesOfAWrite() {
    Image oldA = machine("a").disk().copy();
    Image oldB = machine("b").disk().copy();
    writeWithout("c");
    Image right = machine("b").disk().synced();
    setBack(machine("a"), oldA);
    setBack(machine("b"), oldB);
    machine("c").restart();
    rig.runSeconds(10);
    return right;
  }

  private void writeWithout(String node) {
    rig.loseMessagesOf(node);
    rig.write(5);
    members.forEach(Machine::crash);
    rig.loseNoMessages();
  }

  private static void setBack(Machine machine, Image copy) {
    machine.crash();
    machine.disk().restoreUnderMark(copy);
    machine.restart();
  }

  private long count() {
    return rig.world.await(rig.tally(rig.awaitLeader()).read());
  }

  private Machine machine(String name) {
    return rig.machine(name);
  }
}
