package dev.flotilla.raft;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Member c has deleted its state for a snapshot that is slow to come, and its log makes the quorum
 * while b is down. So b has the only state beside the leader's, though it is behind.
 */
final class SecondStateTest {
  private static final long CAPACITY = 100_000;

  /** Of the log, a leader keeps about 120 kB for a member that is behind. */
  private final Rig rig =
      Rig.ofThree(1, new Tuning(600, 2_000, 5_000, 800, 3_000, 40, 40, 1_000, Duration.ofDays(1)));

  @BeforeEach
  void stallSnapshots() {
    rig.world
        .network()
        .dropIf(message -> message.body() instanceof SnapshotChunk chunk && !chunk.hasHeader());
  }

  @Test
  void theLogIsKeptForItWhileAFullMemberTakesASnapshot() {
    rig.machine("c").disk().setRoom(8_000, CAPACITY);
    rig.runSeconds(1);
    rig.machine("c").crash();
    write(60);
    rig.machine("c").restart();
    awaitNoState();
    rig.machine("c").disk().setRoom(1L << 40, 1L << 40);

    returnAfterMissing(200);

    loseTheLeadersDisk();
  }

  @Test
  void andWhileADamagedCopyIsRefilled() {
    refill();

    returnAfterMissing(200);

    loseTheLeadersDisk();
  }

  @Test
  void itIsOfferedNoSnapshotInPlaceOfThatLog() {
    refill();
    rig.machine("b").disk().setRoom(1_000, CAPACITY);

    returnAfterMissing(60);
    letOnlyASnapshotFit();

    rig.machine("b").disk().setRoom(CAPACITY, CAPACITY);
    loseTheLeadersDisk();
  }

  @Test
  void norByALeaderThatHasRestartedAndNotHeardFromTheOther() {
    refill();
    rig.machine("b").disk().setRoom(1_000, CAPACITY);
    rig.machine("b").crash();
    write(60);
    rig.machine("c").crash();
    rig.machine("a").restart();
    rig.machine("b").restart();

    letOnlyASnapshotFit();

    Redundancy.check(rig, SHARD);
  }

  @Test
  void itGetsThatSnapshotOnceTheOtherIsWhole() {
    refill();
    rig.machine("b").disk().setRoom(8_000, CAPACITY);
    rig.machine("b").crash();
    write(200);

    rig.loseNoMessages();
    rig.awaitAgreement("a", "c");
    rig.runSeconds(3);
    assertThat(rig.replica("a").getLogEntries()).isLessThan(130);

    rig.machine("b").restart();
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void itKeepsItsVoteHoweverLongItIsAway() {
    refill();
    rig.machine("b").crash();
    rig.runSeconds(30);

    returnAfterMissing(10);

    assertThat(rig.tally("a").member.raft.log.membership().getPosition().getIndex()).isEqualTo(1);
    loseTheLeadersDisk();
  }

  @Test
  void itIsRemovedOnlyOnceTheOtherIsWhole() {
    refill();

    var _ = rig.changeMembers(SHARD, List.of("a", "c"));
    rig.runSeconds(30);

    Redundancy.check(rig, SHARD);
    rig.loseNoMessages();
    rig.moveTo(SHARD, List.of("a", "c"));
  }

  @Test
  void anOverrideJoinsThatStateAndTheLog() {
    rig.write(1);
    rig.world.runUntil(() -> lastIndex("b") == lastIndex("a"));
    rig.world.runFor(Duration.ofMillis(30));
    rig.machine("b")
        .crash(); // It has not applied that write, which the others cut from their logs.
    rig.runSeconds(1);
    refill();
    write(10);
    rig.machine("a").crash();
    rig.reboot("b");
    rig.runSeconds(10);

    assertThat(rig.override(SHARD, List.of("b", "c"))).isTrue();

    rig.awaitAgreement("b");
  }

  private void refill() {
    rig.driver("c").rebuild(SHARD);
    awaitNoState();
  }

  private void awaitNoState() {
    rig.world.runUntil(
        () -> rig.driver("c").coreOf(SHARD).orElseThrow().condition() == Condition.ABSENT);
  }

  private void returnAfterMissing(int kilobytes) {
    rig.runSeconds(1);
    rig.machine("b").crash();
    write(kilobytes);
    rig.runSeconds(3);
    rig.machine("b").restart();
    rig.runSeconds(8);
  }

  private void letOnlyASnapshotFit() {
    ((MemoryStore) rig.world.context("b").store()).setTableBytes(50_000);
    rig.runSeconds(30);
  }

  private void loseTheLeadersDisk() {
    Redundancy.check(rig, SHARD);
    rig.restartEmpty("a");
    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");
  }

  private void write(int kilobytes) {
    ByteString padding = ByteString.copyFrom(new byte[1_000]);
    for (int i = 0; i < kilobytes; i++) {
      rig.world.await(rig.tally("a").write(rig.command().concat(padding)));
    }
  }

  private long lastIndex(String node) {
    return rig.tally(node).member.raft.log.lastIndex();
  }
}
