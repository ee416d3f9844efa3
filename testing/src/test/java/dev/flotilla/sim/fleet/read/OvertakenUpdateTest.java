package dev.flotilla.sim.fleet.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One hot database in a region of four hosts, one of which is no member of its shard. */
class OvertakenUpdateTest extends ReadRig {
  OvertakenUpdateTest() {
    super(new Globe(1, 4, 1, HOT_PER_SECOND));
  }

  /**
   * The leader answers the quick request at once, and the earlier plain one after its round, by
   * when a write is stored. The witness is slow, so the copy takes the older update last.
   */
  @Test
  void aCopyKeepsItsPagesWhenALaterRequestBringsOlderUpdate() {
    Machine copy = outsider();
    heat();
    isHeating = false;
    world.network().setLatency((from, to) -> latency(List.of(from.name(), to.name()), copy));
    world.runFor(ofMillis(100));

    send(home, "INSERT INTO t VALUES (2)");
    world.runFor(ofMillis(10));
    var alone = send(copy, COUNT);
    world.runFor(ofMillis(2));
    var crowd = List.of(send(copy, COUNT), send(copy, COUNT));

    assertThat(integerIn(world.await(alone).value())).isEqualTo(2);
    for (var read : crowd) {
      assertThat(world.await(read).value().servedBy()).isEqualTo(copy.name());
      assertThat(integerIn(world.await(read).value())).isEqualTo(2);
    }
  }

  private long latency(List<String> ends, Machine copy) {
    int millis = !ends.contains(copy.name()) ? 10 : ends.contains(home.name()) ? 1 : 20;
    return ofMillis(millis).toNanos();
  }

  private Machine outsider() {
    var placement = fleet.edge(home).shards().directory().placement(database.getRoute().getShard());
    List<String> members = world.await(placement).getMembersList();
    return fleet.edges().stream()
        .filter(it -> !members.contains(it.name()))
        .findAny()
        .orElseThrow();
  }
}
