package dev.flotilla.raft.driver;

import static dev.flotilla.raft.Rig.SHARD;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.LoopNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader's client loop, which has its reads confirmed. */
final class ConfirmationsTest {
  private final Rig rig = Rig.ofThree();
  private final Loop loop;
  private final Confirmations confirmations;

  /** The receiver of each request for acks. */
  private final List<String> asked = new ArrayList<>();

  ConfirmationsTest() {
    rig.world.network().setLatency((_, _) -> 100_000);
    rig.runSeconds(5);
    loop = rig.machine("a").newLoop().loop();
    LoopNetwork network = rig.world.context("a").network().openOn(loop);
    confirmations = rig.driver("a").confirmOn(loop, network);
    for (int i = 0; i < 10; i++) {
      network.isOpen("b");
      network.isOpen("c");
    }
    rig.world
        .network()
        .observe(message -> {
          if (message.method().number() == PeerCalls.LEADER_ACK.number() && !message.isAnswer()) {
            asked.add(message.to());
          }
        });
  }

  @Test
  void theReadsOfOneTurnShareOneCall() {
    CompletableFuture<Boolean> first = read();
    CompletableFuture<Boolean> second = read();

    assertThat(rig.world.await(first) && rig.world.await(second)).isTrue();
    assertThat(asked).hasSize(1);
  }

  @Test
  void aLateFollowerDelaysOneReadAndIsThenPassedOver() {
    rig.world.await(read());
    String usual = asked.getFirst();
    rig.machine(usual).pause();
    assertThat(rig.world.await(read())).isTrue();
    asked.clear();

    for (int i = 0; i < 5; i++) {
      assertThat(rig.world.await(read())).isTrue();
    }

    assertThat(asked).hasSize(5).doesNotContain(usual);
  }

  @Test
  void theReadsOfABusyLoopShareTheirCallsToADistantFollower() {
    rig.setRoundTrip("a", ofMillis(10));
    rig.runSeconds(10);
    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      reads.add(read());
      rig.world.runFor(ofNanos(100_000));
    }

    assertThat(reads).allMatch(read -> rig.world.await(read));
    assertThat(asked).hasSizeLessThanOrEqualTo(101);
  }

  @Test
  void aLeaderThatIsCutOffConfirmsNothing() {
    rig.world.network().isolate("a");

    assertThat(rig.world.await(read())).isFalse();
    assertThat(confirmations.leads(SHARD, 0)).isFalse();
  }

  @Test
  void aLeaderThatWasDeposedInItsSleepConfirmsNothing() {
    rig.machine("a").suspend();
    rig.write(1);
    CompletableFuture<Boolean> read = read();
    rig.machine("a").resume();
    rig.world.runFor(ofMillis(1));

    assertThat(rig.world.await(read)).isFalse();
  }

  @Test
  void aReadOfALaterEraFindsNoLeader() {
    assertThat(confirmations.leads(SHARD, 0)).isTrue();
    assertThat(confirmations.leads(SHARD, 1)).isFalse();
  }

  private CompletableFuture<Boolean> read() {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    loop.execute(() -> confirmations.confirm(SHARD, outcome::complete));
    return outcome;
  }
}
