package dev.flotilla.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.runtime.Release;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads when all disks are short of room. The home is a, and each reserve is 200 MiB. */
final class HandoverRoomTest {
  private final Rig rig = Rig.ofThree();

  @BeforeEach
  void raiseLevel() {
    rig.world.machines().forEach(it -> it.context().level().raise(Release.THIS.newestLevel()));
  }

  @Test
  void aFullHomeDoesNotGetTheShardBack() {
    setFreeMebibytes(12, 900);
    String leader = rig.awaitLeaderOtherThan("a");

    setFreeMebibytes(12, 290);

    assertKeepsLeading(leader);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 290})
  void aFullLeaderMakesWayForOneThatIsLessFull(long ofOthers) {
    setFreeMebibytes(12, ofOthers);

    assertKeepsLeading(rig.awaitLeaderOtherThan("a"));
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
