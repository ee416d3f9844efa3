package dev.flotilla.sim.fleet;

import static java.time.Duration.ofSeconds;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.judge.Check;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.status.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A fleet with one database. Its shard is on a, b and c, which a leads, and its client is at
 * another site. The fleet has enough sites for the catalog to do without those three.
 */
public final class OneShard implements AutoCloseable {
  public static final Globe GLOBE = new Globe(1, 7, 1);

  public final Fleet fleet;
  public final World world;
  public final int number;
  public final Machine a;
  public final Machine b;
  public final Machine c;
  public final Machine client;
  public final Claims.Api account;
  public final Database database;

  public OneShard() {
    this(GLOBE.boot(1));
  }

  public OneShard(Fleet fleet) {
    this.fleet = fleet;
    this.world = fleet.world();
    Edge edge = fleet.edge(fleet.edges().getFirst());
    Deadline now = new Deadline(edge.context().loop());
    Account made =
        world.await(
            edge.management()
                .accounts()
                .create("org", OptionalLong.empty(), OptionalLong.empty(), now));
    account = new Claims.Api(made.getId(), "org", made.getLedgerShard());
    database = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    number = database.getRoute().getShard();
    List<Machine> members = fleet.edges().stream().filter(it -> replica(it).isPresent()).toList();
    a = world.machine(replica(members.getFirst()).orElseThrow().getLeader());
    List<Machine> followers = members.stream().filter(it -> !it.equals(a)).toList();
    b = followers.getFirst();
    c = followers.getLast();
    client = fleet.edges().stream().filter(it -> !members.contains(it)).findFirst().orElseThrow();
  }

  public void write(int times) {
    for (int i = 0; i < times; i++) {
      world.await(writeAt(client));
    }
  }

  public CompletableFuture<?> writeAt(Machine edge) {
    return Demand.write(fleet.edge(edge), database);
  }

  public CompletableFuture<Long> countAt(Machine edge) {
    return Demand.count(fleet.edge(edge), database);
  }

  public long count() {
    return world.await(countAt(client));
  }

  public CompletableFuture<List<String>> override() {
    Deadline now = new Deadline(client.context().loop());
    return fleet.edge(client).management().fleet().override(number, now);
  }

  public Optional<ReplicaStatus> replica(Machine host) {
    return fleet.reports().get(host.name()).getReplicasList().stream()
        .filter(it -> it.getShard() == number)
        .findFirst();
  }

  /** Waits until all three members vote, and have applied the same entries. */
  public void awaitThreeCopies() {
    for (int seconds = 0; !hasThreeCopies(); seconds++) {
      Check.PROGRESS.require(seconds < 30, "%s", List.of(replica(a), replica(b), replica(c)));
      runSeconds(1);
    }
  }

  private boolean hasThreeCopies() {
    List<ReplicaStatus> copies = Stream.of(a, b, c).flatMap(it -> replica(it).stream()).toList();
    List<String> roles = copies.stream().map(ReplicaStatus::getRole).sorted().toList();
    return roles.equals(List.of("follower", "follower", "leader"))
        && copies.stream().map(ReplicaStatus::getAppliedIndex).distinct().count() == 1;
  }

  public long eraAt(Machine host) {
    return replica(host).orElseThrow().getTerm() >>> 32;
  }

  public Machine sequencer() {
    return fleet.sequencer();
  }

  public void runSeconds(int seconds) {
    world.runFor(ofSeconds(seconds));
  }

  public static void restartEmpty(Machine machine) {
    machine.crash();
    machine.disk().wipe();
    machine.restart();
  }

  @Override
  public void close() {
    fleet.close();
  }
}
