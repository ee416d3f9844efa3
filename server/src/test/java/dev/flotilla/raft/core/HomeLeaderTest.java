package dev.flotilla.raft.core;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.sim.Machine;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who leads after a restart of every node. Each node is the home of one shard. */
final class HomeLeaderTest {
  private static final List<String> NODES = List.of("a", "b", "c");

  /** Entries that the followers have stored, and not applied. */
  private static final int BURST = 1_000;

  @Test
  void nodesThatStartTogetherElectTheHomesAtOnce() {
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = stoppedUnderLoad(seed, Machine::crash);
      startWithin(rig, 300);
      rig.world.runUntil(() -> leaders(rig).size() == NODES.size());
      assertThat(leaders(rig)).isEqualTo(NODES);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 300", "false, 6000", "true, 300", "true, 6000"})
  void theHomesLeadSoonAfterTheLastStart(boolean losesPower, int spreadMillis) {
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = stoppedUnderLoad(seed, losesPower ? Machine::powerLoss : Machine::crash);
      startWithin(rig, spreadMillis);
      rig.world.runUntil(() -> rig.world.machines().stream().allMatch(Machine::isUp));
      rig.world.runFor(ofMillis(2_000));
      assertThat(leaders(rig)).isEqualTo(NODES);
    }
  }

  @Test
  void nobodyWaitsForAHomeThatStaysAway() {
    Rig rig = stoppedUnderLoad(1, Machine::crash);
    rig.machine("b").restart();
    rig.machine("c").restart();
    rig.runSeconds(1);
    assertThat(leaders(rig)).hasSize(3);
  }

  @Test
  void busyShardsWaitForAHomeThatIsASecondLate() {
    for (int seed = 0; seed < 5; seed++) {
      Rig rig = stoppedUnderLoad(seed, Machine::crash, BURST);
      rig.machine("b").restart();
      rig.machine("c").restart();
      rig.world.after(ofMillis(1_000), rig.machine("a")::restart);
      rig.world.runUntil(() -> leaders(rig).size() == NODES.size());
      assertThat(leaders(rig)).isEqualTo(NODES);
    }
  }

  @Test
  void theyWaitTwoSecondsAtMostForOneThatStaysAway() {
    Rig rig = stoppedUnderLoad(1, Machine::crash, 2 * BURST);
    rig.machine("b").restart();
    rig.machine("c").restart();
    rig.runSeconds(3);
    assertThat(leaders(rig)).hasSize(3);
  }

  @Test
  void failoverIsAsQuickJustAfterTheRestart() {
    Rig rig = stoppedUnderLoad(1, Machine::crash);
    startWithin(rig, 300);
    rig.runSeconds(3);
    rig.machine("a").crash();
    rig.world.runFor(ofMillis(280));
    assertThat(leaders(rig)).hasSize(3);
  }

  @Test
  void aLeaderThatHasWarmedUpWaitsUntilTheHomeIsStable() {
    Rig rig = stoppedUnderLoad(1, Machine::crash);
    rig.machine("b").restart();
    rig.machine("c").restart();
    rig.runSeconds(20);
    rig.machine("a").restart();
    rig.runSeconds(8);
    assertThat(leaders(rig)).hasSize(3).doesNotContain("a");
  }

  private static Rig stoppedUnderLoad(int seed, Consumer<Machine> stop) {
    return stoppedUnderLoad(seed, stop, 0);
  }

  private static Rig stoppedUnderLoad(int seed, Consumer<Machine> stop, int lastBurst) {
    Rig rig = new Rig(seed, Tuning.DEFAULT, "a", "b", "c");
    rig.found(Rig.SHARD, "a", "b", "c");
    rig.found(Rig.SHARD + 1, "b", "c", "a");
    rig.found(Rig.SHARD + 2, "c", "a", "b");
    rig.runSeconds(1);
    CompletableFuture<Void> end = new CompletableFuture<>();
    rig.repeat(
        ofMillis(5),
        end,
        () -> {
          for (int i = 0; i < NODES.size(); i++) {
            rig.tally(NODES.get(i), Rig.SHARD + i).orElseThrow().write(rig.command());
          }
        });
    rig.world.runFor(ofMillis(200).plusNanos(rig.world.random().nextInt(5_000_000)));
    if (lastBurst > 0) {
      for (int i = 0; i < lastBurst; i++) {
        rig.tally("a", Rig.SHARD).orElseThrow().write(rig.command());
      }
      rig.world.runFor(ofMillis(10));
    }
    end.complete(null);
    rig.world.machines().forEach(stop);
    rig.runSeconds(2);
    return rig;
  }

  private static void startWithin(Rig rig, int millis) {
    for (Machine machine : rig.world.machines()) {
      rig.world.after(ofMillis(rig.world.random().nextInt(millis)), machine::restart);
    }
  }

  private static List<String> leaders(Rig rig) {
    return IntStream.range(0, NODES.size())
        .mapToObj(i -> rig.leader(Rig.SHARD + i))
        .flatMap(Optional::stream)
        .toList();
  }
}
