package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.status.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A shard loses its three disks while a host that joins it has a copy, and no vote yet. */
class OverrideInDrainTest {
  private static final List<String> HOSTS = List.of("site-1-a", "site-2-a", "site-3-a", "site-4-a");

  private final Fleet fleet = new Globe(1, 4, 1).boot(1);
  private final World world = fleet.world();

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void theRestoreNamesTheJoinerAndTheOverrideGoesOnFromIt() {
    Account made =
        world.await(
            home().accounts().create("org", OptionalLong.empty(), OptionalLong.empty(), now()));
    Claims.Api account = new Claims.Api(made.getId(), "org", made.getLedgerShard());
    Database database =
        world.await(NewDatabases.create(edge(), account, NewDatabases.empty("app")));
    world.await(Demand.write(edge(), database));
    int shard = database.getRoute().getShard();
    List<String> members = HOSTS.stream().filter(it -> replica(it, shard).isPresent()).toList();
    String joiner = HOSTS.stream().filter(it -> !members.contains(it)).findFirst().orElseThrow();
    world
        .network()
        .dropIf(it ->
            it.from().equals(joiner)
                && it.body() instanceof Envelope envelope
                && envelope.getMessagesList().stream()
                    .anyMatch(
                        each -> each.getShard() == shard && each.getHeartbeatReply().getFit()));
    drain(members.getLast());
    world.runUntil(() -> replica(joiner, shard).filter(it -> it.getAppliedIndex() > 0).isPresent());
    assertThat(replica(joiner, shard).orElseThrow().getRole()).isEqualTo("learner");
    for (String member : members) {
      world.machine(member).crash();
      world.machine(member).disk().wipe();
    }
    world.network().dropIf(_ -> false);
    members.forEach(member -> world.machine(member).restart());
    world.runFor(ofSeconds(15));

    assertThat(world.awaitFailure(home().fleet().restore(shard, false, now())))
        .hasMessageContainingAll(joiner + " has a copy", "use the override");
    assertThat(world.await(home().fleet().override(shard, now()))).contains(joiner);

    world.runFor(ofSeconds(5));
    world.await(Demand.write(edge(), database));
  }

  private void drain(String host) {
    NodeRecord record =
        edge().context().topology().records().stream()
            .filter(it -> it.getName().equals(host))
            .findFirst()
            .orElseThrow();
    world.await(
        home()
            .fleet()
            .putNode(record.toBuilder().setState(NodeRecord.State.DRAINING).build(), now()));
  }

  private Optional<ReplicaStatus> replica(String node, int shard) {
    return fleet.reports().get(node).getReplicasList().stream()
        .filter(it -> it.getShard() == shard)
        .findFirst();
  }

  private Deadline now() {
    return new Deadline(edge().context().loop());
  }

  private Management home() {
    return edge().management();
  }

  private Edge edge() {
    return fleet.edge(world.machine(HOSTS.getFirst()));
  }
}
