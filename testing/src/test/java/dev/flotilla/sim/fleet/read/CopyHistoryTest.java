package dev.flotilla.sim.fleet.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.OneShard;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A database's history is replaced under a copy, whose host holds no part of its shard. */
class CopyHistoryTest extends ReadRig {
  private static final String SUM = "SELECT sum(x) FROM t";

  private final List<Machine> members =
      describe().getReplicasList().stream().map(world::machine).toList();
  private final Machine copy = world.machine("site-1-b");

  CopyHistoryTest() {
    super(new Globe(1, 5, 2, HOT_PER_SECOND / 2));
  }

  @Test
  void anOverrideThatUsesAVersionAgainEmptiesTheCopy() {
    Machine behind = members.stream().filter(it -> !it.equals(home)).findFirst().orElseThrow();
    heat();
    behind.crash();
    ask(home, "UPDATE t SET x = 20");
    assertThat(fromCopy(copy, SUM)).isEqualTo(20);

    // Its clock stands still too, so the copy and its plan are there when it wakes.
    copy.suspend();
    isHeating = false;
    members.stream().filter(Machine::isUp).forEach(OneShard::restartEmpty);
    behind.restart();
    world.runFor(Duration.ofSeconds(10));
    int shard = database.getRoute().getShard();
    world.await(fleet.edge(home).management().fleet().override(shard, deadline()));
    assertThat(ask(home, "UPDATE t SET x = x + 300").ok()).isTrue();
    copy.resume();

    assertThat(copies()).contains(copy.name());
    isHeating = true;
    readAtEveryEdge();
    assertThat(fromCopy(copy, SUM)).isEqualTo(301);
  }

  @Test
  void aRestoreThatUsesASchemaVersionAgainIsSeen() {
    heat();
    Instant before = Instant.ofEpochMilli(home.context().loop().wallMillis());
    world.runFor(PAUSE);
    ask(home, "ALTER TABLE t ADD COLUMN y DEFAULT 7");
    assertThat(fromCopy(copy, "SELECT y FROM t")).isEqualTo(7);

    copy.suspend();
    restoreTo(before);
    ask(home, "ALTER TABLE t ADD COLUMN y DEFAULT 8");
    copy.resume();

    assertThat(fromCopy(copy, "SELECT y FROM t")).isEqualTo(8);
  }

  @Test
  void aCopyThatSleptThroughAMoveThereAndBackSeesTheWritesOfBothStays() {
    heat();
    assertThat(fromCopy(copy, SUM)).isEqualTo(1);

    copy.suspend();
    for (int shard : List.of(otherShards().getFirst(), database.getRoute().getShard())) {
      world.await(
          fleet.edge(home).management().databases().move(account, "app", shard, deadline()));
      world.runFor(Duration.ofSeconds(5));
      assertThat(describe().getDatabase().getRoute().getShard()).isEqualTo(shard);
      ask(home, "UPDATE t SET x = x + 1");
    }
    copy.resume();

    assertThat(fromCopy(copy, SUM)).isEqualTo(3);
  }
}
