package dev.flotilla.raft;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.core.Tuning;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.wire.shard.Found;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The member that has loaded a backup crashes, after the others were founded with no state. */
class CutShortRestoreTest {
  private static final List<String> NODES = List.of("a", "b", "c");

  private final Rig rig = new Rig(1, Tuning.DEFAULT, "a", "b", "c");

  @BeforeEach
  void cutARestoreShort() {
    foundOnBackupOfA(1, List.of("b", "c"));
    rig.runSeconds(10);
  }

  @Test
  void noMemberPassesForHavingACopy() {
    for (int second = 0; second < 20; second++) {
      rig.runSeconds(1);
      assertThat(rig.survey(SHARD, NODES).byNode().values())
          .hasSize(3)
          .allMatch(it -> it.getEmpty());
      assertThat(rig.replica("b").getAppliedIndex()).isZero();
    }
  }

  @Test
  void aSecondRestoreOutlastsTheirElections() {
    Restoration load = rig.driver("a").restore(SHARD);
    for (int second = 0; second < 20; second++) {
      rig.runSeconds(1);
      assertThat(load.isUndisturbed()).isTrue();
    }
    load.finish(0);

    foundOnBackupOfA(2, NODES);
    rig.write(3);
    rig.awaitAgreement("a", "b", "c");
  }

  private void foundOnBackupOfA(int era, List<String> reached) {
    rig.placement(SHARD).clearMembers().addAllMembers(NODES);
    Found found =
        rig.founding(SHARD, "a", "b", "c").toBuilder()
            .setEra(era)
            .setRestoredBy("a")
            .setFirstCommand(rig.command())
            .build();
    reached.stream().map(node -> rig.driver(node).found(found)).toList().forEach(rig.world::await);
  }
}
