package dev.flotilla.raft.driver;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.raft.Tally;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.storage.Space;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node b follows a busy shard, and applying takes time there. The time is the simulator's. */
final class BacklogTest {
  private static final int OWN_SHARD = SHARD + 1;
  private static final Duration TURN = Duration.ofMillis(10);

  private final Rig rig =
      Rig.ofThree(
          1,
          new Tuning(
              256_000, 4_000_000, 20_000, 256_000, 4_000_000, 64, 64, 1_000, Duration.ofDays(1)));
  private final Machine b = rig.machine("b");
  private final Tally follower = rig.tally("b");

  @Test
  void aSpilledEntryIsReadOnceThoughItTakesAWholeSlice() {
    follower.onApply = () -> b.spend(Duration.ofMillis(1));
    MemoryStore store = (MemoryStore) b.context().store();

    write(1_000);
    rig.runSeconds(2);

    assertThat(follower.count()).isGreaterThan(1_000);
    assertThat(store.directReads(Space.LOG)).isBetween(1, 50);
  }

  @Test
  void aFollowerKeepsUpBesideALeaderThatHasNewEntriesInEachTurn() {
    rig.found(OWN_SHARD, "b", "a", "c");
    rig.world.runUntil(() -> rig.leader(OWN_SHARD).isPresent());
    Tally own = rig.tally("b", OWN_SHARD).orElseThrow();
    follower.onApply = () -> b.spend(Duration.ofNanos(100_000));
    var never = new CompletableFuture<Void>();
    takeLongTurns(() -> {
      var _ = own.write(rig.command());
    });
    rig.repeat(TURN, never, () -> write(40));

    rig.runSeconds(5);

    assertThat(own.count()).isGreaterThan(300);
    assertThat(rig.tally("a").count() - follower.count()).isLessThan(1_000);
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      var _ = rig.tally("a").write(rig.command());
    }
  }

  private void takeLongTurns(Runnable task) {
    b.context()
        .loop()
        .schedule(
            Duration.ZERO,
            () -> {
              task.run();
              b.pause();
              rig.world.after(TURN, b::resume);
              takeLongTurns(task);
            });
  }
}
