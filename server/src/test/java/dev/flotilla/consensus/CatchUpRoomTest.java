package dev.flotilla.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Member c has missed entries, and its disk, whose reserve is 20,000 bytes, is nearly full. */
final class CatchUpRoomTest {
  private static final long CAPACITY = 100_000;

  private final Rig rig =
      Rig.ofThree(
          1, new Tuning(600, 2_000, 5_000, 800, 3_000, 640, 640, 1_000, Duration.ofDays(1)));

  @Test
  @ExpectedToFail("the entries that it took")
  void aBacklogThatDoesNotFitGivesWayToASnapshot() {
    miss(60, /* freeBytes= */ 8_000);
    long before = applied();
    loseChunks();
    rig.runSeconds(5);
    assertThat(applied() - before).as("the entries that it took").isLessThan(10);

    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");
    assertThat(snapshots()).isEqualTo(1);
  }

  @Test
  void aSmallOneIsTakenOnTheFullestDisk() {
    miss(3, /* freeBytes= */ 0);
    rig.awaitAgreement("a", "b", "c");
    assertThat(snapshots()).isZero();
  }

  @Test
  void aMemberThatTheQuorumNeedsTakesItAll() {
    miss(60, /* freeBytes= */ 0);
    rig.machine("b").crash();
    rig.write(1);
    rig.awaitAgreement("a", "c");
    assertThat(snapshots()).isZero();
  }

  @Test
  void andElectsALeaderWhileItWaitsForItsSnapshot() {
    miss(60, /* freeBytes= */ 0);
    loseChunks();
    rig.runSeconds(5);
    rig.machine("a").crash();

    assertThat(rig.awaitLeaderOtherThan("a")).isEqualTo("b");
    rig.write(1);
  }

  private void miss(int kilobytes, long freeBytes) {
    rig.machine("c").disk().setRoom(freeBytes, CAPACITY);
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

  private void loseChunks() {
    rig.world
        .network()
        .dropIf(message -> message.body() instanceof SnapshotChunk chunk && !chunk.hasHeader());
  }

  private long applied() {
    return rig.replica("c").getAppliedIndex();
  }

  private double snapshots() {
    return rig.counter("c", "snapshots.installed");
  }
}
