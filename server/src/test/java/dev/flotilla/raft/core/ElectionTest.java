package dev.flotilla.raft.core;

import static dev.flotilla.raft.Rig.carries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.raft.Tally;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ElectionTest {
  private final Rig rig = Rig.ofThree();

  @Test
  void thePreferredFounderLeadsWithoutWaitingForATimeOut() {
    assertThat(rig.leader()).contains("a");
    assertThat(rig.world.nanos()).isLessThan(Duration.ofMillis(400).toNanos());
  }

  @ParameterizedTest
  @CsvSource({"false, 280", "true, 850"})
  void aLostLeaderIsReplacedSoonAndADeadOneOnceVotesAreNoLongerHeld(
      boolean paused, long mostMillis) {
    List<Long> millis = new ArrayList<>();
    for (int seed = 0; seed < 100; seed++) {
      Rig run = Rig.ofThree(seed, Rig.SMALL);
      run.keepWriting(Duration.ofMillis(5), new CompletableFuture<>());
      run.world.runFor(Duration.ofMillis(run.world.random().nextInt(200)));
      long start = run.world.nanos();
      if (paused) {
        run.machine("a").pause();
      } else {
        run.machine("a").crash();
      }
      run.write(1);
      millis.add((run.world.nanos() - start) / 1_000_000);
    }
    assertThat(Collections.min(millis)).isGreaterThan(100);
    assertThat(Collections.max(millis)).isLessThan(mostMillis);
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 3", "false, 6", "true, 6"})
  void theFollowersShareTheShardsOfALostLeader(boolean paused, int hostsInFleet) {
    List<Integer> shards = Stream.iterate(1_003, it -> it + hostsInFleet).limit(4).toList();
    for (int seed = 0; seed < 10; seed++) {
      Rig run = Rig.ofThree(seed, Rig.SMALL);
      shards.forEach(shard -> run.found(shard, "a", "b", "c"));
      run.runSeconds(1);
      if (paused) {
        run.machine("a").pause();
      } else {
        run.machine("a").crash();
      }
      run.runSeconds(1);

      assertThat(shards.stream().flatMap(shard -> run.leader(shard).stream()))
          .containsExactlyInAnyOrder("b", "b", "c", "c");
    }
  }

  @Test
  void aFollowerThatWasCutOffDoesNotDisturbTheLeader() {
    long term = rig.replica("a").getTerm();
    rig.world.network().isolate("c");
    rig.runSeconds(10);
    rig.world.network().heal();
    rig.write(1);
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.replica("c").getTerm()).isEqualTo(term);
  }

  @Test
  void aFollowerThatCannotHearTheLeaderGetsNoVoteFromOneThatCan() {
    long term = rig.replica("a").getTerm();
    rig.world.network().cut("a", "c");
    rig.runSeconds(10);
    assertThat(rig.leader()).contains("a");
    assertThat(rig.replica("b").getTerm()).isEqualTo(term);
  }

  @Test
  void aLeaderThatHearsNobodyStepsDown() {
    rig.world.network().dropIf(message -> message.to().equals("a"));
    CompletableFuture<Void> write = rig.tally("a").write(rig.command());
    assertThat(rig.world.awaitFailure(write).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(rig.world.awaitFailure(rig.tally("a").write(rig.command())).code())
        .isEqualTo(Code.NOT_LEADER);
    assertThat(rig.awaitLeader()).isNotEqualTo("a");
  }

  @Test
  void slowDisksCauseNoElection() {
    long term = rig.replica("a").getTerm();
    rig.world.machines().forEach(machine -> machine.disk().setSyncTime(Duration.ofSeconds(4)));
    rig.write(5);
    assertThat(rig.replica("a").getTerm()).isEqualTo(term);
  }

  @Test
  void anElectionEndsEvenIfEachSyncOutlastsTheTimeOut() {
    rig.world.machines().forEach(machine -> machine.disk().setSyncTime(Duration.ofSeconds(2)));
    rig.machine("a").crash();
    assertThat(rig.awaitLeader()).isNotEqualTo("a");
  }

  @Test
  void aStallOfTheWholeMachineCausesNoElection() {
    long term = rig.replica("a").getTerm();
    rig.world.machines().forEach(machine -> machine.pause());
    rig.runSeconds(5);
    rig.world.machines().reversed().forEach(machine -> machine.resume());
    rig.runSeconds(3);
    assertThat(rig.replica("a").getTerm()).isEqualTo(term);
    assertThat(rig.leader()).contains("a");
  }

  @Test
  void aPausedLeaderConfirmsNoReadWhenItWakes() {
    Tally old = rig.tally("a");
    rig.machine("a").pause();
    rig.write(1);
    rig.machine("a").resume();
    assertThat(old.isLeading()).isTrue();
    assertThat(rig.world.awaitFailure(old.read()).code()).isEqualTo(Code.NOT_LEADER);
  }

  @Test
  void aReadWaitsForAQuorumButNotForAHeartbeat() {
    long start = rig.world.nanos();
    for (int i = 0; i < 10; i++) {
      assertThat(rig.world.await(rig.tally("a").read())).isEqualTo(3);
    }
    assertThat(rig.world.nanos() - start).isLessThan(Timing.TICK.toNanos());

    rig.loseMessagesOf("a");
    CompletableFuture<Integer> read = rig.tally("a").read();
    rig.world.runFor(Duration.ofMillis(300));
    assertThat(read).isNotDone();
    rig.loseNoMessages();
    assertThat(rig.world.await(read)).isEqualTo(3);
  }

  @Test
  void aLeaderWhoseClockStoodStillConfirmsNoRead() {
    Tally old = rig.tally("a");
    rig.world.await(old.read());
    rig.loseMessagesOf("a");
    rig.machine("a").suspend();
    rig.write(1);
    rig.machine("a").resume();

    assertThat(rig.world.awaitFailure(old.read()).code()).isEqualTo(Code.NOT_LEADER);
  }

  /** Here c is ready to win at once, and b has just answered a. */
  @Test
  void aRestartedFollowerHelpsNoDeposedLeaderToARead() {
    rig.world.network().cut("a", "c");
    rig.runSeconds(3);
    rig.world.network().isolate("a");
    rig.machine("b").restart();
    rig.awaitLeaderOtherThan("a");
    assertThat(rig.world.awaitFailure(rig.tally("a").read()).code()).isEqualTo(Code.NOT_LEADER);
  }

  @Test
  void thePreferredLeaderTakesBackOverOnceStableAndLosesNoProposal() {
    rig.machine("a").crash();
    rig.write(1);
    rig.machine("a").restart();
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<CompletableFuture<Void>> writes = rig.keepWriting(Duration.ofMillis(1), end);
    rig.runSeconds(8);
    assertThat(rig.awaitLeader()).isNotEqualTo("a");
    rig.runSeconds(4);
    end.complete(null);
    rig.runSeconds(1);
    assertThat(rig.leader()).contains("a");
    assertThat(writes)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allMatch(write -> Failure.of(write.exceptionNow()).code() == Code.NOT_LEADER);
  }

  @Test
  void aNodeThatReturnsIsGivenItsShardsByDegrees() {
    List<Integer> shards = List.of(1_000, 1_003, 1_006, 1_009, 1_012, 1_015, 1_018, 1_021);
    shards.forEach(shard -> rig.found(shard, "a", "b", "c"));
    rig.runSeconds(1);
    rig.machine("a").crash();
    rig.runSeconds(3);
    rig.machine("a").restart();

    long led = 0;
    for (int second = 0; second < 18; second++) {
      rig.runSeconds(1);
      long now = shards.stream().flatMap(it -> rig.leader(it).stream()).filter("a"::equals).count();
      assertThat(now - led).isLessThanOrEqualTo(3);
      led = now;
    }
    assertThat(led).isEqualTo(shards.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"giver", "taker", "third"})
  void aCrashAtAnyStepOfAHandBackLosesNothingAndLeavesALeader(String victim) {
    for (int seed = 0; seed < 40; seed++) {
      Rig run = Rig.ofThree(seed, Rig.SMALL);
      run.machine("a").crash();
      String giver = run.awaitLeaderOtherThan("a");
      run.machine("a").restart();
      run.runSeconds(9);
      CompletableFuture<Void> stop = new CompletableFuture<>();
      List<CompletableFuture<Void>> writes = run.keepWriting(Duration.ofMillis(5), stop);
      Tally giving = run.tally(giver);
      run.world.runUntil(() -> !giving.isLeading() || giving.member.leader().isHandingOver());
      run.world.runFor(Duration.ofNanos(seed * 250_000L));

      String dead =
          switch (victim) {
            case "giver" -> giver;
            case "taker" -> "a";
            default -> giver.equals("b") ? "c" : "b";
          };
      run.machine(dead).crash();
      writes.clear();
      run.runSeconds(2);
      assertThat(writes).anyMatch(write -> write.state() == Future.State.SUCCESS);

      stop.complete(null);
      run.machine(dead).restart();
      run.awaitAgreement("a", "b", "c");
    }
  }

  @Test
  void membersThatAvoidLeadingPassItOnUntilNobodyElseIsLeft() {
    rig.runSeconds(1);
    List<String> leaders = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      String leader = rig.awaitLeader();
      leaders.add(leader);
      rig.tally(leader).member.avoidLeading();
      rig.runSeconds(20);
    }
    assertThat(leaders.subList(0, 3)).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(rig.leader()).contains(leaders.get(2));

    rig.machine(leaders.get(2)).crash();
    rig.write(1);
  }

  @Test
  void aMemberThatAvoidsLeadingGetsItsVoteBackButNotTheLead() {
    rig.tally("a").member.avoidLeading();
    String leader = rig.awaitLeaderOtherThan("a");
    rig.loseMessagesOf("a");
    rig.runSeconds(20);
    assertThat(rig.replica(leader).getMembersList()).doesNotContain("a");

    rig.loseNoMessages();
    rig.runSeconds(3);
    assertThat(rig.replica(leader).getMembersList()).contains("a");
    rig.runSeconds(30);
    assertThat(rig.leader()).contains(leader);

    rig.machine(leader).crash();
    rig.write(1);
  }

  @Test
  void aFarMemberGetsItsVoteBackUnderSteadyWrites() {
    keepWritingFarFrom("c", Duration.ofMillis(310));
    rig.runSeconds(5);
    assertThat(rig.status("a").getStuckList()).isEmpty();
    rig.loseMessagesOf("c");
    rig.runSeconds(20);
    assertThat(rig.replica("a").getMembersList()).doesNotContain("c");

    rig.loseNoMessages();
    rig.runSeconds(20);
    assertThat(rig.replica("a").getMembersList()).contains("c");
    rig.machine("b").crash();
    rig.write(1);
  }

  @Test
  void aShardMovesToAFarHomeUnderSteadyWrites() {
    keepWritingFarFrom("d", Duration.ofMillis(310));
    rig.changeMembers(Rig.SHARD, List.of("d", "a", "b"));
    rig.runSeconds(40);
    assertThat(rig.leader()).contains("d");
    assertThat(rig.replica("d").getMembersList()).containsExactlyInAnyOrder("a", "b", "d");
  }

  @Test
  void aHomeTooFarBehindForAHandOverVotesAndHoldsUpNoWrite() {
    List<CompletableFuture<Void>> writes = keepWritingFarFrom("d", Duration.ofMillis(800));
    rig.changeMembers(Rig.SHARD, List.of("d", "a", "b"));
    rig.runSeconds(30);
    assertThat(rig.replica("a").getMembersList()).containsExactlyInAnyOrder("a", "b", "d");
    for (int i = 0; i < 300; i++) {
      rig.world.runFor(Timing.TICK);
      assertThat(writes.get(writes.size() - 2)).isCompleted();
    }
  }

  private List<CompletableFuture<Void>> keepWritingFarFrom(String far, Duration roundTrip) {
    rig.setRoundTrip(far, roundTrip);
    return rig.keepWriting(Timing.TICK, new CompletableFuture<>());
  }

  @Test
  void aNodeThatStopsCleanlyLeavesALeaderBehind() {
    rig.runSeconds(1);
    rig.world.await(rig.driver("a").handOver());
    assertThat(rig.leader().orElseThrow()).isNotEqualTo("a");
    rig.runSeconds(15);
    assertThat(rig.leader().orElseThrow()).isNotEqualTo("a");
  }

  @Test
  void aHandOverThatStallsReleasesTheProposalsThatItHeld() {
    rig.runSeconds(1);
    rig.world.network().dropIf(message -> carries(message, RaftMessage::hasAppend));
    rig.tally("a").write(rig.command());
    rig.driver("a").handOver();
    rig.world.runUntil(() -> rig.tally("a").member.leader().isHandingOver());
    CompletableFuture<Void> held = rig.tally("a").write(rig.command());
    rig.runSeconds(1);
    rig.loseNoMessages();
    rig.world.await(held);
    assertThat(rig.tally("a").count()).isEqualTo(5);
  }
}
