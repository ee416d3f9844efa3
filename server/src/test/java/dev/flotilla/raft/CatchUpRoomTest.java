package dev.flotilla.raft;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Member c has missed entries, and its disk, whose reserve is 20,000 bytes, is nearly full. */
final class CatchUpRoomTest {
  private static final long CAPACITY = 100_000;

  private final Rig rig =
      Rig.ofThree(
          1, new Tuning(600, 2_000, 5_000, 800, 3_000, 640, 640, 1_000, Duration.ofDays(1)));

  @Test
  void aBacklogThatDoesNotFitGivesWayToASnapshot() {
    miss(60, /* freeBytes= */ 8_000);
    long before = applied();
    loseChunks();
    rig.runSeconds(5);
    assertThat(applied() - before).as("the entries that it took").isLessThan(10);

    assertThat(rig.state("c", SHARD)).isEmpty();
    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");
    assertThat(snapshots()).isEqualTo(1);
  }

  @Test
  void itKeepsItsStateUntilTheSnapshotFits() {
    setStateBytes("a", 70_000);
    setStateBytes("c", 10_000);
    miss(60, /* freeBytes= */ 25_000);
    long before = applied();
    rig.runSeconds(60);
    rig.write(1);
    assertThat(applied() - before).isLessThan(10);
    assertThat(rig.state("c", SHARD)).isNotEmpty();
    assertThat(rig.status("a").getStuckList().toString()).contains("c, whose disk lacks the room");
    assertThat(withoutRoom()).containsExactly("c");

    setStateBytes("a", 20_000);
    rig.awaitAgreement("a", "b", "c");
    assertThat(snapshots()).isEqualTo(1);
    rig.runSeconds(6);
    assertThat(withoutRoom()).isEmpty();
  }

  @Test
  void itKeepsItsStateThoughTheSnapshotIsSmallerIfThatCouldNotFinish() {
    setStateBytes("a", 9_000);
    setStateBytes("c", 10_000);
    miss(60, /* freeBytes= */ 1_000);
    rig.runSeconds(60);
    assertThat(rig.state("c", SHARD)).isNotEmpty();

    setStateBytes("a", 5_000);
    rig.runSeconds(5);
    assertThat(rig.state("c", SHARD)).isEmpty();
    setStateBytes("c", 0);
    setRoom(11_000); // The old state's is free now.
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void itTakesTheLogOnceThereIsRoom() {
    setStateBytes("a", 70_000);
    miss(60, /* freeBytes= */ 25_000);
    rig.runSeconds(10);

    setRoom(90_000);
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void halfASnapshotDoesNotKeepTheRoomThatItWaitsFor() {
    miss(200, /* freeBytes= */ 19_000);
    rig.world
        .network()
        .dropIf(message -> message.body() instanceof SnapshotChunk chunk && chunk.getLast());
    rig.runSeconds(5);
    setRoom(0);
    rig.loseNoMessages();
    rig.runSeconds(20);
    assertThat(rig.state("c", SHARD)).isNotEmpty();

    rig.runSeconds(35);
    assertThat(rig.state("c", SHARD)).isEmpty();

    setStateBytes("a", 70_000);
    setRoom(50_000);
    rig.runSeconds(10);
    assertThat(rig.state("c", SHARD)).as("what it took of one that cannot fit").isEmpty();
    setStateBytes("a", 30_000);
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void aSmallOneIsTakenOnTheFullestDisk() {
    miss(3, /* freeBytes= */ 0);
    rig.awaitAgreement("a", "b", "c");
    assertThat(snapshots()).isZero();
  }

  @Test
  @ExpectedToFail("still waiting")
  void aMemberThatTheQuorumNeedsTakesItAll() {
    miss(60, /* freeBytes= */ 0);
    rig.machine("b").crash();
    rig.write(1);
    rig.awaitAgreement("a", "c");
    assertThat(snapshots()).isZero();
  }

  @Test
  void aMemberThatTheQuorumNeedsTakesItAllWithAQuarterOfItsReserve() {
    miss(60, /* freeBytes= */ 5_000);
    rig.machine("b").crash();
    rig.write(1);
    rig.awaitAgreement("a", "c");
    assertThat(snapshots()).isZero();
  }

  @Test
  void butNotWithTheLastOfItsDisk() {
    setStateBytes("a", 70_000);
    miss(60, /* freeBytes= */ 0);
    long before = applied();
    rig.machine("b").crash();
    rig.runSeconds(10);
    assertThat(applied() - before).isLessThan(10);

    setRoom(5_000);
    rig.write(1);
    rig.awaitAgreement("a", "c");
  }

  @Test
  @ExpectedToFail("a small write")
  void aDeleteGetsThroughThoughTheQuorumNeedsAFullMember() {
    setStateBytes("a", 70_000);
    miss(60, /* freeBytes= */ 0);
    rig.machine("b").crash();

    var write = rig.tally("a").write(rig.command());
    rig.runSeconds(30);

    assertThat(write).as("a small write").isCompleted();
  }

  @Test
  void aNewLeaderThatNeedsItLeavesItItsState() {
    miss(60, /* freeBytes= */ 5_000);
    rig.machine("a").crash();

    assertThat(rig.awaitLeaderOtherThan("a")).isEqualTo("b");
    rig.awaitAgreement("b", "c");
    assertThat(snapshots()).isZero();
  }

  @Test
  void andElectsALeaderWhileItWaitsForItsSnapshot() {
    miss(60, /* freeBytes= */ 5_000);
    loseChunks();
    rig.runSeconds(5);
    rig.machine("a").crash();

    assertThat(rig.awaitLeaderOtherThan("a")).isEqualTo("b");
    rig.write(1);
  }

  @Test
  @ExpectedToFail("still waiting")
  void andDoesSoWithNoFreeByte() {
    miss(60, /* freeBytes= */ 0);
    loseChunks();
    rig.runSeconds(5);
    rig.machine("a").crash();

    assertThat(rig.awaitLeaderOtherThan("a")).isEqualTo("b");
    rig.write(1);
  }

  private void miss(int kilobytes, long freeBytes) {
    setRoom(freeBytes);
    rig.runSeconds(1);
    rig.loseMessagesOf("c");
    ByteString padding = ByteString.copyFrom(new byte[1_000]);
    for (int i = 1; i < kilobytes; i++) {
      var _ = rig.tally("a").write(rig.command().concat(padding));
    }
    rig.write(1);
    rig.runSeconds(2);
    rig.loseNoMessages();
  }

  private void setRoom(long freeBytes) {
    rig.machine("c").disk().setRoom(freeBytes, CAPACITY);
  }

  private void setStateBytes(String node, long bytes) {
    ((MemoryStore) rig.world.context(node).store()).setTableBytes(bytes);
  }

  private void loseChunks() {
    rig.world
        .network()
        .dropIf(message -> message.body() instanceof SnapshotChunk chunk && !chunk.hasHeader());
  }

  private List<String> withoutRoom() {
    return rig.tally("a").member.membersWithoutRoom();
  }

  private long applied() {
    return rig.replica("c").getAppliedIndex();
  }

  private double snapshots() {
    return rig.counter("c", "snapshots.installed");
  }
}
