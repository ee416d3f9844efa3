package dev.flotilla.raft.core;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.Rig;
import dev.flotilla.raft.Tally;
import dev.flotilla.raft.driver.PeerCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.ScrubPoint;
import dev.flotilla.wire.raft.SnapshotChunk;
import dev.flotilla.wire.raft.StateHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HealingTest {
  private final Rig rig = Rig.ofThree(1, Rig.small(Duration.ofSeconds(20)));

  @Test
  void aLostMemberIsReplacedWithNoFailedWrite() {
    rig.machine("c").crash();
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<CompletableFuture<Void>> writes = rig.keepWriting(Duration.ofMillis(5), end);
    rig.runSeconds(3);
    rig.moveTo(SHARD, List.of("a", "b", "d"));
    end.complete(null);
    assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
    rig.machine("a").crash();
    rig.write(1);
    rig.awaitAgreement("b", "d");
  }

  /** The two may share a site. */
  @ParameterizedTest
  @CsvSource({"a, b, c", "c, a, b"})
  void aLeaverAndItsReplacementMayFailTogether(String leaver, String first, String second) {
    rig.changeMembers(SHARD, List.of(first, second, "d"));
    rig.world.runUntil(() -> rig.tally(first).member.members().size() == 4);
    rig.machine(leaver).crash();
    rig.machine("d").crash();

    rig.write(1);
    rig.awaitAgreement(first, second);
  }

  @Test
  void aLeaderWhoseDiskStallsKeepsLittleUnsyncedAndHandsOver() {
    rig.machine("a").disk().setSyncTime(Duration.ofMinutes(10));
    ByteString large = ByteString.copyFrom(new byte[1 << 20]);
    Tally leader = rig.tally("a");
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    for (int i = 0; i < 60 && leader.isLeading(); i++) {
      writes.add(leader.write(large));
      rig.world.runFor(Duration.ofMillis(200));
    }

    assertThat(rig.awaitLeader()).isNotEqualTo("a");
    assertThat(writes)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(write -> !write.isCompletedExceptionally())
        .hasSizeLessThan(40);
  }

  @Test
  void aFollowerWhoseDiskHangsIsKeptLittleMoreLogThanADeadOne() {
    Rig control = Rig.ofThree();
    control.machine("c").crash();
    rig.machine("c").disk().setSyncTime(Duration.ofSeconds(70));
    int writesOfFiveSeconds = 250;
    assertThat(longestLogUnderLoad(rig))
        .isLessThanOrEqualTo(longestLogUnderLoad(control) + writesOfFiveSeconds);

    rig.machine("c").disk().setSyncTime(Duration.ofMillis(1));
    int written = rig.tally("a").count();
    rig.world.runUntil(() -> rig.tally("c", SHARD).filter(it -> it.count() > written).isPresent());
  }

  @Test
  void aSnapshotWaitsForRoomOnTheDisk() {
    rig.machine("d").disk().setRoom(90 << 20, 1_000 << 20);
    rig.world.await(rig.changeMembers(SHARD, List.of("a", "b", "d")));
    rig.runSeconds(5);
    assertThat(rig.state("d", SHARD)).isEmpty();

    rig.machine("d").disk().setRoom(500 << 20, 1_000 << 20);
    rig.awaitAgreement("a", "b", "d");
  }

  @Test
  void aLearnerDoesNotCountTowardsAQuorum() {
    rig.world.network().dropIf(message -> message.body() instanceof SnapshotChunk);
    rig.world.await(rig.changeMembers(SHARD, List.of("a", "b", "d")));
    rig.runSeconds(2);
    assertThat(rig.replica("d").getRole()).isEqualTo("learner");
    rig.machine("b").crash();
    rig.machine("c").crash();
    assertThat(rig.world.awaitFailure(rig.tally("a").write(rig.command())).code())
        .isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void aRemovedMemberDropsItsStateAndPointsToItsSuccessors() {
    rig.machine("c").crash();
    rig.moveTo(SHARD, List.of("d", "e", "b"));
    rig.machine("c").restart();
    rig.runSeconds(5);
    for (String removed : List.of("a", "c")) {
      rig.world.await(rig.world.context(removed).store().sync());
      rig.reboot(removed);
      assertThat(rig.state(removed, SHARD)).isEmpty();
      assertThat(rig.status(removed).getReplicasList()).isEmpty();
      assertThat(rig.driver(removed).notLeader(SHARD).leader()).isEqualTo("d");
    }
  }

  @Test
  void aScrubThatAMoveWaitsForGoesAheadOfOverdueOnes() {
    Rig busy = Rig.ofThree(1, Rig.small(Duration.ofSeconds(4)));
    for (int shard = SHARD + 1; shard <= SHARD + 40; shard++) {
      busy.found(shard, "a", "b", "c");
    }
    busy.runSeconds(10);

    long start = busy.world.nanos();
    busy.moveTo(SHARD, List.of("a", "d", "e"));

    assertThat(Duration.ofNanos(busy.world.nanos() - start)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void aScrubThatAMoveWaitsForNeitherPausesNorWaitsForOneUnderWay() {
    Rig large = Rig.ofThree(1, Rig.small(Duration.ofMinutes(1)));
    large.found(1, "a", "b", "c");
    fill(large, 1);
    awaitScrubOf(large, 1);
    fill(large, SHARD);

    long start = large.world.nanos();
    large.moveTo(SHARD, List.of("a", "d", "e"));

    assertThat(Duration.ofNanos(large.world.nanos() - start)).isLessThan(Duration.ofSeconds(15));
  }

  @Test
  void aScrubThatWouldHaveToWaitIsGivenUpAndTriedAgain() {
    Rig large = Rig.ofThree(1, Rig.small(Duration.ofSeconds(10)));
    large.found(1, "d", "b", "c");
    fill(large, 1);
    long index = awaitScrubOf(large, 1);
    long waiting = awaitScrubOf(large, SHARD);
    large.runSeconds(4);

    assertThat(large.world.await(hashAt(large, 1, index)).getHash()).isEmpty();
    assertThat(large.world.awaitFailure(hashAt(large, SHARD, waiting)))
        .hasMessageContaining("missed");
    double before = large.counter("a", "scrubs");
    large.world.runUntil(() -> large.counter("a", "scrubs") > before);
  }

  /** Gives each copy keys that take a routine scrub 30 s. */
  private static void fill(Rig rig, int shard) {
    Batch keys = new Batch();
    for (int i = 0; i < 3_000; i++) {
      keys.put(Space.STATE, new Key().int32(shard).tag('z').int32(i).bytes(), new byte[1_000]);
    }
    Stream.of("a", "b", "c", "d")
        .filter(node -> rig.tally(node, shard).isPresent())
        .forEach(node -> rig.machine(node).disk().tamper(keys));
  }

  /** Gives the index of its next scrub, once that has begun. */
  private static long awaitScrubOf(Rig rig, int shard) {
    AtomicLong index = new AtomicLong();
    rig.world
        .network()
        .observe(message -> {
          if (message.body() instanceof ScrubPoint point && point.getShard() == shard) {
            index.set(point.getIndex());
          }
        });
    assertThat(rig.world.runUntil(() -> index.get() != 0, Duration.ofMinutes(2))).isTrue();
    return index.get();
  }

  private static CompletableFuture<StateHash> hashAt(Rig rig, int shard, long index) {
    ScrubPoint point = ScrubPoint.newBuilder().setShard(shard).setIndex(index).build();
    return rig.world.context("e").network().call("b", PeerCalls.HASH, point, Duration.ofSeconds(1));
  }

  @Test
  void allVotersHearAtOnceThatAMoveWaitsForTheirHashes() {
    Map<String, Long> hurried = new HashMap<>();
    rig.world
        .network()
        .observe(message -> {
          if (message.body() instanceof ScrubPoint point && point.getAwaited()) {
            hurried.putIfAbsent(message.to(), rig.world.nanos());
          }
        });

    rig.moveTo(SHARD, List.of("a", "d", "e"));

    assertThat(hurried).hasSize(4);
    assertThat(Set.copyOf(hurried.values())).hasSize(1);
  }

  @Test
  void aSmallShardsMoveWaitsLittleForItsScrub() {
    long start = rig.world.nanos();
    rig.moveTo(SHARD, List.of("a", "d", "e"));

    assertThat(rig.counter("a", "scrubs")).isEqualTo(1);
    assertThat(Duration.ofNanos(rig.world.nanos() - start)).isLessThan(Duration.ofMillis(2_500));
  }

  @Test
  void aRemovedMemberCanJoinAgain() {
    rig.moveTo(SHARD, List.of("a", "b", "d"));
    rig.runSeconds(5);
    rig.write(10);
    rig.moveTo(SHARD, List.of("c", "a", "b"));
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.tally("c").count()).isEqualTo(13);
  }

  @Test
  void aShardDoesNotShrinkToOneCopy() {
    assertThat(rig.world.awaitFailure(rig.changeMembers(SHARD, List.of("a"))).code())
        .isEqualTo(Code.BAD_REQUEST);
  }

  @Test
  void aDamagedLeaderHandsOverEvenToAMemberThatIsLeaving() {
    rig.runSeconds(1);
    rig.world.await(rig.changeMembers(SHARD, List.of("a", "d", "e")));
    rig.driver("a").rebuild(SHARD);
    rig.moveTo(SHARD, List.of("a", "d", "e"));
    rig.awaitAgreement("a", "d", "e");
    assertThat(rig.tally("e").count()).isEqualTo(3);
  }

  @Test
  void aDamagedLeaderDoesNotRemoveTheOnlySoundCopy() {
    rig.machine("c").crash();
    rig.driver("a").rebuild(SHARD);
    rig.driver("b").rebuild(SHARD);

    for (int i = 0; i < 12; i++) {
      rig.changeMembers(SHARD, List.of("a", "b"));
      rig.runSeconds(1);
    }
    rig.machine("c").restart();
    rig.runSeconds(30);

    assertThat(rig.tally(rig.awaitLeader()).count()).isEqualTo(3);
  }

  @Test
  void aChangeGoesOnAfterAFailover() {
    rig.world.network().dropIf(message -> message.body() instanceof SnapshotChunk);
    rig.world.await(rig.changeMembers(SHARD, List.of("b", "c", "d")));
    rig.runSeconds(1);
    rig.machine("a").crash();
    rig.loseNoMessages();
    rig.runSeconds(10);
    assertThat(rig.replica("d").getMembersList()).containsExactly("b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aScrubFindsAndMendsADivergedCopy(String node) {
    corrupt(node, 1);
    rig.world.runUntil(() -> rig.counter(node, "snapshots.installed") == 1);
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.counter("c", "rebuilds")).isZero();
  }

  @Test
  void scrubsUnderLoadLeaveEqualCopiesAlone() {
    rig.keepWriting(Duration.ofMillis(20), new CompletableFuture<>());
    rig.world.runUntil(() -> rig.counter("a", "scrubs") == 1);
    rig.runSeconds(1);
    assertThat(List.of("a", "b", "c")).allMatch(node -> rig.counter(node, "rebuilds") == 0);
  }

  @Test
  void everyShardIsScrubbedEvenIfAPassTakesLongerThanThePeriod() {
    for (int shard = 1; shard <= 60; shard++) {
      rig.found(shard, "a", "b", "c");
    }
    corrupt("b", 1);
    rig.runSeconds(120);
    assertThat(rig.counter("b", "rebuilds")).isEqualTo(1);
  }

  @Test
  void aFollowerThatNeverFinishesItsHashHoldsUpNoOtherShardsScrub() {
    rig.machine("c").setBackgroundTime(Duration.ofDays(1));
    rig.runSeconds(60);
    double before = rig.counter("a", "scrubs");
    rig.found(1, "a", "b");
    rig.runSeconds(120);

    assertThat(rig.counter("a", "scrubs")).isGreaterThan(before);
  }

  @Test
  void aScrubWithNoMajorityDestroysNothingAndSaysSo() {
    corrupt("b", 1);
    corrupt("c", 2);
    rig.world.runUntil(() -> rig.counter("a", "scrubs") == 1);
    rig.runSeconds(1);
    assertThat(List.of("a", "b", "c")).allMatch(node -> rig.counter(node, "rebuilds") == 0);
    assertThat(rig.status("a").getStuck(0)).contains("copies that differ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlippedRecordThatSpreadsBySnapshotDoesNotOutvoteTheSoundCopy(boolean reboot) {
    Map<ByteString, ByteString> sound = rig.tallyState("c");
    corrupt("a", 1);
    rig.restartEmpty("b");
    rig.awaitAgreement("a", "b");
    if (reboot) {
      rig.runSeconds(1);
      List.of("a", "b", "c").forEach(rig::reboot);
    }
    rig.runSeconds(120);

    assertThat(rig.tallyState("c")).isEqualTo(sound);
    assertThat(rig.status("a").getStuckList())
        .containsExactly(
            "shard 1000 has copies that differ, and no independent majority agrees:"
                + " a and b against c");
  }

  @Test
  void aCopyThatCameFromAnotherCountsOnceAScrubHasFoundItRight() {
    rig.restartEmpty("b");
    rig.world.runUntil(() -> rig.counter("a", "scrubs") == 1);
    corrupt("c", 1);
    rig.world.runUntil(() -> rig.counter("c", "snapshots.installed") == 1);
    rig.awaitAgreement("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a d e", "d e"})
  void theLastSoundCopyDoesNotLeaveAShardWhoseOthersCameFromAFlippedOne(String target) {
    Map<ByteString, ByteString> sound = rig.tallyState("c");
    corrupt("a", 1);
    rig.world.await(rig.changeMembers(SHARD, List.of(target.split(" "))));
    rig.runSeconds(120);

    assertThat(List.of("b", "c")).anyMatch(node -> rig.tallyState(node).equals(sound));
    assertThat(rig.status(rig.awaitLeader()).getStuck(0)).contains("copies that differ");
  }

  @Test
  void aFarVoterUnderSteadyWritesIsNoReasonToSkipTheScrubBeforeAMove() {
    Rig hourly = Rig.ofThree();
    hourly.setRoundTrip("c", Duration.ofMillis(310));
    hourly.keepWriting(Duration.ofMillis(50), new CompletableFuture<>());
    hourly.runSeconds(5);
    hourly.world.await(hourly.changeMembers(SHARD, List.of("a", "d", "e")));
    hourly.runSeconds(20);

    assertThat(hourly.replica("a").getMembersList()).containsExactly("a", "d", "e");
    assertThat(hourly.counter("a", "scrubs")).isEqualTo(1);
  }

  @Test
  void aMoveOffEveryIndependentCopyDoesNotWaitForTheHourlyScrub() {
    Rig hourly = Rig.ofThree();
    hourly.world.await(hourly.changeMembers(SHARD, List.of("a", "d", "e")));
    hourly.runSeconds(8);

    assertThat(hourly.replica("a").getMembersList()).containsExactlyInAnyOrder("a", "d", "e");
    assertThat(hourly.counter("a", "scrubs")).isEqualTo(1);
  }

  @Test
  void aDamagedFollowerStillHelpsToCommit() {
    rig.machine("c").crash();
    rig.world.network().dropIf(message -> message.body() instanceof SnapshotChunk);
    rig.driver("b").rebuild(SHARD);
    rig.write(5);
    assertThat(rig.tally("b", SHARD)).isEmpty();
    assertThat(rig.state("b", SHARD)).isNotEmpty();
    rig.loseNoMessages();
    rig.awaitAgreement("a", "b");
  }

  @Test
  void damageOnEveryCopyDestroysNoState() {
    List.of("a", "b", "c").forEach(node -> rig.driver(node).rebuild(SHARD));
    List.of("a", "b", "c").forEach(node -> rig.world.await(rig.world.context(node).store().sync()));
    List.of("a", "b", "c").forEach(rig::reboot);
    rig.write(1);
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.tally("a").count()).isEqualTo(4);
  }

  @Test
  void aDamagedReplicaWithTheOnlyCurrentLogPassesItOnWithoutServing() {
    rig.loseMessagesOf("c");
    rig.write(5);
    rig.machine("a").crash();
    rig.driver("b").rebuild(SHARD);
    rig.loseNoMessages();
    assertThat(rig.awaitLeader()).isEqualTo("c");
    assertThat(rig.tally("c").count()).isEqualTo(8);
    rig.awaitAgreement("b", "c");
  }

  @Test
  void aLeaderDoesNotPassOnARecordThatFailsItsCheck() {
    corrupt("a", Rig.BAD_CHECKSUM);
    rig.restartEmpty("b");
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.state("b", SHARD))
        .doesNotContainKey(ByteString.copyFrom(Tally.slotKey(SHARD, 39)));
  }

  @Test
  void twoCopiesThatFailTheirCheckDoNotOutvoteTheThird() {
    corrupt("a", Rig.BAD_CHECKSUM);
    corrupt("b", Rig.BAD_CHECKSUM);
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.counter("c", "rebuilds")).isZero();
  }

  @Test
  void aRecordThatIsDamagedEverywhereIsReportedAndThenLeftAlone() {
    List<String> nodes = List.of("a", "b", "c");
    nodes.forEach(node -> corrupt(node, Rig.BAD_CHECKSUM));
    rig.runSeconds(200);
    assertThat(nodes).allMatch(node -> rig.counter(node, "rebuilds") == 1);
    assertThat(rig.status("a").getStuckList())
        .containsExactly("shard 1000 has a record that is damaged on every copy");
    rig.write(40);
    rig.runSeconds(40);
    assertThat(rig.status("a").getStuckList()).isEmpty();
  }

  private static long longestLogUnderLoad(Rig rig) {
    rig.keepWriting(Duration.ofMillis(20), new CompletableFuture<>());
    long longest = 0;
    for (int second = 0; second < 60; second++) {
      rig.runSeconds(1);
      longest = Math.max(longest, rig.replica("b").getLogEntries());
    }
    return longest;
  }

  private void corrupt(String node, int value) {
    rig.world
        .context(node)
        .store()
        .write(new Batch().put(Space.STATE, Tally.slotKey(SHARD, 39), new byte[] {(byte) value}));
  }
}
