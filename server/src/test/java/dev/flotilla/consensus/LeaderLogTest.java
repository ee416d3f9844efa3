package dev.flotilla.consensus;

import static dev.flotilla.consensus.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a backup, and a restore from it, need of a group. */
class LeaderLogTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  private final Rig rig = Rig.ofThree();

  @Test
  void nextLeaderHasWhatTheBackupStillLacks() {
    MEMBERS.forEach(node -> rig.driver(node).keepLogsUntilReleased());
    Position uploaded = log("a").applied();
    log("a").release(uploaded.getIndex());
    rig.write(20);
    rig.runSeconds(1);

    rig.machine("a").crash();
    LeaderLog next = log(rig.awaitLeaderOtherThan("a"));
    rig.runSeconds(1);

    assertThat(next.continues(uploaded)).isTrue();
    assertThat(next.read(uploaded.getIndex(), Integer.MAX_VALUE))
        .filteredOn(entry -> !Restoration.commandOf(entry).isEmpty())
        .hasSize(20);
  }

  @Test
  void backupThatNeverComesHoldsUpNoWriteAndLittleLog() {
    MEMBERS.forEach(node -> rig.driver(node).keepLogsUntilReleased());
    Position uploaded = log("a").applied();

    rig.write(1_000);
    rig.runSeconds(1);

    assertThat(log("a").continues(uploaded)).isFalse();
    assertThat(rig.replica("b").getLogEntries()).isLessThan(100);
  }

  @Test
  void withNoBackupNothingIsKept() {
    rig.write(20);
    rig.runSeconds(1);

    assertThat(rig.replica("a").getLogEntries()).isZero();
  }

  @Test
  void memberWithCopyLoadsNoBackup() {
    assertThatThrownBy(() -> rig.driver("b").restore(SHARD)).hasMessageContaining("has a copy");
  }

  @Test
  void loadEndsOnceTheGroupTurnsOutToBeAlive() {
    rig.loseMessagesOf("c");
    rig.restartEmpty("c");
    rig.runSeconds(1);
    Restoration load = rig.driver("c").restore(SHARD);
    load.write(new Batch().put(Space.STATE, new Key().int32(SHARD).tag('?').bytes(), new byte[1]));

    rig.loseNoMessages();
    rig.write(1);

    rig.awaitAgreement("a", "b", "c");
    assertThatThrownBy(load::checkpoint).hasMessageContaining("another state");
  }

  private LeaderLog log(String leader) {
    return rig.driver(leader).leaderLogs().getFirst();
  }
}
