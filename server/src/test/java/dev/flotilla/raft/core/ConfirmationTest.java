package dev.flotilla.raft.core;

import static dev.flotilla.raft.Rig.SHARD;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.raft.Tally;
import dev.flotilla.raft.driver.PeerCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.LeaderAck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What confirms a read, and what that costs. Node a leads, and b and c follow. */
final class ConfirmationTest {
  private final Rig rig = Rig.ofThree();

  /** The receiver of each request for an ack. */
  private final List<String> asked = new ArrayList<>();

  ConfirmationTest() {
    rig.world.network().setLatency((_, _) -> 100_000);
    rig.runSeconds(5);
    rig.world
        .network()
        .observe(message -> {
          if (message.method().number() == PeerCalls.LEADER_ACK.number() && !message.isAnswer()) {
            asked.add(message.to());
          }
        });
  }

  @Test
  void aLoneReadCostsOneCallAndLeavesTheOtherFollowerAsleep() {
    long leader = rig.machine("a").tasks();
    long witness = rig.machine("b").tasks();
    long other = rig.machine("c").tasks();
    timeReads(100);

    assertThat(asked).hasSizeBetween(99, 100).containsOnly("b");
    assertThat(rig.machine("a").tasks() - leader).isLessThan(410);
    assertThat(rig.machine("b").tasks() - witness).isLessThan(110);
    assertThat(rig.machine("c").tasks() - other).isLessThan(10);
  }

  @Test
  void theReadsOfAllShardsShareOneCall() {
    List<Integer> shards = List.of(1_003, 1_006, 1_009, 1_012);
    shards.forEach(shard -> rig.found(shard, "a", "b", "c"));
    rig.runSeconds(1);
    asked.clear();

    rig.world.await(
        Futures.all(shards.stream().map(it -> rig.tally("a", it).orElseThrow().read()).toList()));
    assertThat(asked).containsExactly("b");
  }

  @Test
  void anAckThatOutlivesItsShardIsIgnored() {
    rig.found(1_003, "a", "b", "c");
    rig.runSeconds(1);
    asked.clear();
    CompletableFuture<Integer> read = rig.tally("a", 1_003).orElseThrow().read();
    rig.world.runUntil(() -> !asked.isEmpty());

    rig.driver("a").abandon(1_003);
    rig.runSeconds(1);

    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void aReadTakesNothingFromACallThatLeftBeforeIt() {
    CompletableFuture<Integer> first = rig.tally("a").read();
    rig.world.runFor(ofNanos(150_000));
    CompletableFuture<Integer> second = rig.tally("a").read();
    rig.world.await(first);
    assertThat(second).isNotDone();

    rig.world.await(second);
    assertThat(asked).containsExactly("b", "b");
  }

  @Test
  void theNearerFollowerIsAsked() {
    rig.setRoundTrip("b", ofMillis(40));
    rig.runSeconds(1);
    asked.clear();
    timeReads(20);
    assertThat(asked).containsOnly("c");
  }

  @ParameterizedTest
  @CsvSource({"400, c", "40000, b"})
  void aFollowerThatIsGettingAPacketAnywayIsAskedIfItIsAsNear(long micros, String witness) {
    rig.setRoundTrip("c", ofNanos(1_000 * micros));
    rig.runSeconds(1);
    rig.world.context("a").network().send("c", PeerCalls.REPLICATE, Envelope.getDefaultInstance());
    rig.world.await(rig.tally("a").read());

    assertThat(asked).containsExactly(witness);
  }

  @Test
  void distanceIsNotLatenessAndNoReadWaitsForAnEarlierCallToReturn() {
    rig.setRoundTrip("a", ofMillis(40));
    rig.runSeconds(10);
    rig.tally("a").read();
    rig.world.runFor(ofNanos(100_000));

    assertThat(timeReads(1)).isLessThan(ofMillis(62));
    assertThat(asked).hasSizeLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostWitnessDelaysOneReadAndOnlyBriefly(boolean paused) {
    if (paused) {
      rig.machine("b").pause();
    } else {
      rig.machine("b").crash();
    }
    assertThat(timeReads(1)).isLessThan(ofMillis(3));
    asked.clear();
    timeReads(20);
    assertThat(asked).containsOnly("c");
  }

  @Test
  void aFollowersAckConfirmsItsLeaderAndNobodyElses() {
    assertThat(isConfirmedBy("b", ackOf("b"))).isTrue();
    assertThat(isConfirmedBy("d", ackOf("d"))).isFalse();
    assertThat(isConfirmedBy("a", ackOf("a"))).isFalse();
    assertThat(rig.tally("c").member.isConfirmedBy("b", ackOf("b"))).isFalse();
  }

  @Test
  void aFollowerOfALaterLeaderGivesTheEarlierNoAck() {
    Tally deposed = rig.tally("a");
    rig.machine("a").suspend();
    rig.write(1);
    for (String node : List.of("b", "c")) {
      assertThat(deposed.member.isConfirmedBy(node, ackOf(node))).isFalse();
    }
  }

  @Test
  void anAckOfAnEarlierTermDoesNotCount() {
    LeaderAck old = ackOf("b");
    rig.machine("a").pause();
    rig.write(1);
    rig.machine("a").resume();
    rig.runSeconds(20);

    assertThat(isConfirmedBy("b", ackOf("b"))).isTrue();
    assertThat(isConfirmedBy("b", old)).isFalse();
  }

  @Test
  void anAckFromADiskThatItsNodeHasLeftDoesNotCount() {
    LeaderAck old = ackOf("b");
    rig.restartEmpty("b");
    rig.runSeconds(5);

    assertThat(ackOf("b").getTerm()).isEqualTo(old.getTerm());
    assertThat(isConfirmedBy("b", ackOf("b"))).isTrue();
    assertThat(isConfirmedBy("b", old)).isFalse();
  }

  @Test
  void aFollowerThatKnowsALaterLifeOfTheLeaderDoesNotConfirmThisOne() {
    rig.tally("b").member.raft.hardState.lives.note("a", Long.MAX_VALUE);
    rig.tally("b").member.settle();
    rig.world.runFor(ofNanos(1));
    assertThat(isConfirmedBy("b", ackOf("b"))).isFalse();
  }

  @Test
  void aFollowerThatDoesNotTrustItsDiskGivesNoAck() {
    rig.machine("c").crash();
    rig.reboot("b");
    rig.world.runFor(ofMillis(500));

    assertThat(rig.replica("b").getRole()).isEqualTo("recovering");
    assertThat(ackOf("b").getTerm()).isZero();
  }

  @Test
  void aLearnersAckDoesNotCount() {
    rig.changeMembers(SHARD, List.of("a", "b", "d"));
    rig.world.runUntil(() -> ackOf("d").getTerm() != 0);

    assertThat(rig.tally("a").member.members()).doesNotContain("d");
    assertThat(isConfirmedBy("d", ackOf("d"))).isFalse();
  }

  @Test
  void ofFiveVotersTwoAreAskedAndOneDoesNotSuffice() {
    rig.moveTo(SHARD, List.of("a", "b", "c", "d", "e"));
    rig.runSeconds(1);
    asked.clear();
    timeReads(1);

    assertThat(asked).containsExactly("b", "c");
    assertThat(Stream.of("b", "c", "d", "e")).noneMatch(it -> isConfirmedBy(it, ackOf(it)));
  }

  private LeaderAck ackOf(String node) {
    return rig.driver(node).leaderAck(SHARD, "a");
  }

  private boolean isConfirmedBy(String node, LeaderAck ack) {
    return rig.tally("a").member.isConfirmedBy(node, ack);
  }

  private Duration timeReads(int count) {
    long start = rig.world.nanos();
    for (int i = 0; i < count; i++) {
      rig.world.await(rig.tally("a").read());
    }
    return ofNanos(rig.world.nanos() - start);
  }
}
