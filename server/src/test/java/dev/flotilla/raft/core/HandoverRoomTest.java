package dev.flotilla.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.raft.Rig;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who leads when all disks are short of room. The home is a, and each reserve is 200 MiB. */
final class HandoverRoomTest {
  private final Rig rig = Rig.ofThree();

  @BeforeEach
  void raiseLevel() {}

  @Test
  void aFullHomeDoesNotGetTheShardBack() {
    setFreeMebibytes(12, 900);
    String leader = rig.awaitLeaderOtherThan("a");

    setFreeMebibytes(12, 290);

    assertKeepsLeading(leader);
  }

  @Test
  @ExpectedToFail("the full leader made way")
  void aFullLeaderMakesWayForOneThatIsLessFull() {
    assertFullLeaderMakesWay(290);
  }

  @Test
  @ExpectedToFail("the full leader made way")
  void evenForOneThatIsInItsReserve() {
    assertFullLeaderMakesWay(150);
  }

  private void assertFullLeaderMakesWay(long ofOthers) {
    setFreeMebibytes(12, ofOthers);

    assertThat(
            rig.world.runUntil(
                () -> rig.leader().filter("a"::equals).isEmpty(), Duration.ofMinutes(1)))
        .as("the full leader made way")
        .isTrue();
    assertKeepsLeading(rig.awaitLeaderOtherThan("a"));
  }

  @Test
  void aLeaderStaysThoughItsOwnSpillTakesItIntoTheReserve() {
    setFreeMebibytes(285, 285);
    assertKeepsLeading("a");

    setFreeMebibytes(150, 285);

    assertKeepsLeading("a");
  }

  @Test
  void theHomeLeadsIfAllAreAboutAsFull() {
    setFreeMebibytes(12, 900);
    rig.awaitLeaderOtherThan("a");

    setFreeMebibytes(180, 210);

    rig.world.runUntil(() -> rig.leader().filter("a"::equals).isPresent());
    assertKeepsLeading("a");
  }

  private void assertKeepsLeading(String node) {
    assertThat(
            rig.world.runUntil(
                () -> rig.leader().filter(node::equals).isEmpty(), Duration.ofMinutes(1)))
        .as("%s gave the lead up", node)
        .isFalse();
  }

  private void setFreeMebibytes(long ofHome, long ofOthers) {
    rig.world
        .machines()
        .forEach(it ->
            it.disk().setRoom((it.name().equals("a") ? ofHome : ofOthers) << 20, 1_000 << 20));
  }
}
