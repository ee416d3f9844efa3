package dev.flotilla.raft.driver;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.raft.Rig;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newcomerLeadsOnlyOnceTheBackupHasPassedItsSnapshot(boolean leaderCrashes) {
    Position uploaded = fallBehindWithBackup();
    rig.world.await(rig.changeMembers(SHARD, List.of("d", "b", "c")));
    rig.runSeconds(4);
    assertThat(rig.replica("d").getRole()).isEqualTo("learner");
    if (leaderCrashes) {
      rig.machine("a").crash();
      rig.runSeconds(2);
    }

    LeaderLog leader = log(rig.awaitLeader());
    assertThat(leader.continues(uploaded)).isTrue();
    Position later = leader.applied();
    leader.release(later.getIndex());
    rig.runSeconds(2);
    assertThat(rig.replica("d").getMembersList()).containsExactly("b", "c", "d");
    assertThat(log(rig.awaitLeader()).continues(later)).isTrue();
  }

  @Test
  void leaderThatStopsSoonAfterARefillLeavesNoGap() {
    Position uploaded = fallBehindWithBackup();
    rig.world.await(rig.changeMembers(SHARD, List.of("b", "a", "c")));
    rig.restartEmpty("b");
    rig.driver("b").keepLogsUntilReleased();
    rig.runSeconds(2);
    rig.world.await(rig.driver("a").handOver());

    assertThat(log(rig.awaitLeaderOtherThan("a")).continues(uploaded)).isTrue();
  }

  /** It alone has the last write, so no other member can be elected. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refilledMemberThatIsElectedAtOnceHasWhatTheBackupStillLacks(boolean restarts) {
    Position uploaded = fallBehindWithBackup();
    rig.restartEmpty("b");
    rig.awaitAgreement("a", "b", "c");
    rig.loseMessagesOf("c");
    rig.write(1);
    rig.machine("a").crash();
    if (restarts) {
      rig.machine("b").restart();
    }
    rig.driver("b").keepLogsUntilReleased();
    rig.loseNoMessages();

    assertThat(rig.awaitLeader()).isEqualTo("b");
    assertThat(log("b").continues(uploaded)).isTrue();
    assertThat(log("b").read(uploaded.getIndex(), Integer.MAX_VALUE))
        .filteredOn(entry -> !Restoration.commandOf(entry).isEmpty())
        .hasSize(21);
    assertThat(rig.tally("b").count()).isEqualTo(24);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void refillGoesOnAfterARestartBetweenItsSnapshotAndThoseEntries(String restarted) {
    fallBehindWithBackup();
    rig.world
        .network()
        .dropIf(message ->
            message.to().equals("b")
                && Rig.carries(message, each -> each.getAppend().getEntriesCount() > 0));
    rig.restartEmpty("b");
    rig.runSeconds(2);
    assertThat(rig.tally("b", SHARD)).isEmpty();
    assertThat(rig.counter("b", "snapshots.installed")).isEqualTo(1);

    rig.machine(restarted).restart();
    rig.loseNoMessages();
    rig.write(1);
    rig.awaitAgreement("a", "b", "c");
  }

  @Test
  void refilledMemberThatIsShortOfRoomLeavesNoGapEither() {
    Position uploaded = refillWithBackupBehind(/* freeBytes= */ 25_000_000);

    assertNoGapOnceItLeads(uploaded);
    rig.runSeconds(5);
    assertThat(log("b").continues(uploaded)).as("the same, once its backup is under way").isTrue();
    rig.runSeconds(10);
    assertThat(log("b").continues(uploaded)).as("whether it keeps that log for good").isFalse();
  }

  @Test
  void refillWaitsForTheBackupIfThereIsNoRoomForWhatThatLacks() {
    refillWithBackupBehind(/* freeBytes= */ 10_001_000);
    Position later = log("a").applied();
    rig.runSeconds(5);
    assertThat(rig.counter("b", "snapshots.installed")).isZero();

    log("a").release(later.getIndex());
    rig.runSeconds(1);
    assertThat(rig.counter("b", "snapshots.installed")).isEqualTo(1);
    assertNoGapOnceItLeads(later);
  }

  @Test
  void backupThatNeverComesHoldsUpNoRefillForLong() {
    refillWithBackupBehind(/* freeBytes= */ 10_001_000);
    rig.runSeconds(13);

    assertThat(rig.tally("b", SHARD)).isPresent();
  }

  @Test
  @ExpectedToFail("whether its log goes on from the backup")
  void refilledMemberWithNoRoomLeavesNoGapThoughTheBackupStaysAway() {
    assertNoGapOnceItLeads(refillWithBackupBehind(/* freeBytes= */ 10_001_000));
  }

  /** Half of the reserve of b's disk is 10,000,000 bytes. */
  private Position refillWithBackupBehind(long freeBytes) {
    Position uploaded = fallBehindWithBackup();
    rig.write(50);
    rig.machine("b").disk().setRoom(freeBytes, 100_000_000);
    rig.restartEmpty("b");
    return uploaded;
  }

  private void assertNoGapOnceItLeads(Position uploaded) {
    rig.awaitAgreement("a", "b", "c");
    rig.loseMessagesOf("c");
    rig.write(1);
    rig.machine("a").crash();
    rig.driver("b").keepLogsUntilReleased();
    rig.loseNoMessages();

    assertThat(log(rig.awaitLeader()).continues(uploaded))
        .as("whether its log goes on from the backup")
        .isTrue();
  }

  @Test
  void backupThatNeverComesHoldsUpNoMoveForLong() {
    fallBehindWithBackup();
    rig.world.await(rig.changeMembers(SHARD, List.of("d", "b", "c")));
    rig.runSeconds(13);

    assertThat(rig.replica("d").getMembersList()).containsExactly("b", "c", "d");
  }

  private Position fallBehindWithBackup() {
    List.of("a", "b", "c", "d").forEach(node -> rig.driver(node).keepLogsUntilReleased());
    Position uploaded = log("a").applied();
    log("a").release(uploaded.getIndex());
    rig.runSeconds(1);
    rig.write(20);
    return uploaded;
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
