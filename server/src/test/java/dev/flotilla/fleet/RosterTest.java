package dev.flotilla.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final Store store = new World(1, Topologies.of("a")).context("a").store();

  @Test
  void aRestartWithAnOldFileForgetsNothing() {
    Roster first = new Roster(file(1, "old"), store);
    first.adopt(node("b", 2, "b.example").setSequence(7).build());
    first.adopt(node("a", 2, "old").setSequence(8).setState(State.REMOVED).build());

    Topology restarted = new Roster(file(1, "old"), store).topology();

    assertThat(restarted.nodes()).extracting(Node::name).containsExactly("b");
  }

  @Test
  void anEarlierRecordDoesNotUndoALaterOne() {
    Roster roster = new Roster(file(1, "old"), store);
    roster.adopt(node("a", 1, "old").setSequence(9).setState(State.DRAINING).build());
    roster.adopt(node("a", 1, "old").setSequence(3).build());

    assertThat(roster.topology().state("a")).isEqualTo(State.DRAINING);
  }

  @Test
  void theAddressOfTheLaterRevisionWins() {
    Roster roster = new Roster(file(1, "old"), store);
    List<String> dialled = new ArrayList<>();
    roster.watch(node -> dialled.add(node.getHost()));
    roster.adopt(node("a", 2, "applied").setSequence(5).build());

    assertThat(dialled).containsExactly("old", "applied");
    assertThat(new Roster(file(3, "moved"), store).topology().records())
        .extracting(NodeRecord::getHost)
        .containsExactly("moved");
  }

  private static Topology file(long revision, String host) {
    return Topology.of(List.of(node("a", revision, host).build()));
  }

  private static NodeRecord.Builder node(String name, long revision, String host) {
    return new Node(name, "site", "region", Set.of(Role.HOST))
        .toRecord()
        .setHost(host)
        .setRevision(revision);
  }
}
