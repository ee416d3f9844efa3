package dev.flotilla.control.placement;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Ordering;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.host.HostPolls;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.move.DatabaseLoad;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The policy for moving databases, against a model of one site with four hosts of two shards. */
class DatabaseRebalancerTest {
  private static final long GIB = 1L << 30;
  private static final Policy POLICY = Policy.DEFAULT;
  private static final int SHARDS = 8;

  private static final class Database {
    final String name;
    final long bytes;
    long requests;
    int shard;
    int moves;

    Database(String name, int shard, long bytes, long requests) {
      this.name = name;
      this.shard = shard;
      this.bytes = bytes;
      this.requests = requests;
    }
  }

  private final World world = new World(1, Topologies.fleet(1, SHARDS / 2, 1));
  private final Map<String, Database> databases = new LinkedHashMap<>();

  DatabaseRebalancerTest() {
    List<Node> hosts = world.topology().with(Role.HOST);
    for (Node host : hosts) {
      int first = 2 * hosts.indexOf(host);
      HostPolls.serve(
          world.context(host.name()),
          () -> HostSummary.newBuilder().addShards(load(first)).addShards(load(first + 1)).build(),
          List::of,
          _ -> {});
    }
    Epoch epoch = new Epoch(world.context("central-a"), null, null, null, null, 1);
    HostReports hostReports = new HostReports(epoch, POLICY);
    DatabaseRebalancer databaseRebalancer =
        new DatabaseRebalancer(epoch, hostReports, POLICY, this::move, _ -> "site-1");
    epoch.every(
        Duration.ofSeconds(2),
        () -> epoch.after(hostReports.take(), _ -> databaseRebalancer.review()));
  }

  @Test
  void hotDatabasesThatShareAHostAreSpreadAndThenStay() {
    add(40, i -> i % SHARDS, 0, 100);
    add(8, i -> i % 2, 0, 2_000);

    world.runFor(Duration.ofMinutes(3));
    int moves = moves();
    world.runFor(Duration.ofHours(1));

    assertThat(moves()).isEqualTo(moves).isBetween(5, 7);
    assertThat(IntStream.range(0, SHARDS / 2).mapToLong(this::requestsOfHost))
        .allMatch(it -> it <= 7_000);
  }

  @Test
  void aDatabaseThatIsHotterThanAllOthersIsNotPassedAround() {
    add(40, i -> i % SHARDS, 0, 100);
    Database giant = add(1, _ -> 0, 0, 20_000).getFirst();

    world.runFor(Duration.ofHours(1));

    assertThat(giant.moves).isZero();
    assertThat(databases.values()).allMatch(database -> database.moves <= 1);
  }

  @Test
  void briefBurstsMoveNothing() {
    List<Database> bursty = add(8, i -> i % 2, 0, 0);
    for (int i = 0; i < 100; i++) {
      bursty.forEach(database -> database.requests = 2_000);
      world.runFor(POLICY.patience().dividedBy(2));
      bursty.forEach(database -> database.requests = 0);
      world.runFor(POLICY.patience().dividedBy(2));
    }
    assertThat(moves()).isZero();
  }

  @Test
  void aShardThatIsTooLargeShedsItsLargestDatabasesOnce() {
    add(7, i -> i + 1, 4 * GIB, 0);
    add(3, _ -> 0, 7 * GIB, 0);
    add(100, _ -> 0, GIB / 10, 0);

    world.runFor(Duration.ofHours(2));

    assertThat(IntStream.range(0, SHARDS).mapToObj(this::load))
        .allMatch(shard -> shard.getBytes() <= POLICY.fullBytes());
    assertThat(moves()).isEqualTo(3);
  }

  private List<Database> add(int count, IntUnaryOperator shard, long bytes, long requests) {
    List<Database> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      added.add(new Database("db-" + databases.size(), shard.applyAsInt(i), bytes, requests));
      databases.put(added.getLast().name, added.getLast());
    }
    return added;
  }

  /** A move takes a second, and then copies 20 MB in each. */
  private CompletableFuture<?> move(long account, String name, int shard) {
    Database database = databases.get(name);
    database.moves++;
    world.after(Duration.ofSeconds(1 + database.bytes / 20_000_000), () -> database.shard = shard);
    return completedFuture(null);
  }

  /** Each database's load is off by up to a fifth. */
  private ShardLoad load(int shard) {
    List<DatabaseLoad> all =
        databases.values().stream()
            .filter(database -> database.shard == shard)
            .map(database ->
                DatabaseLoad.newBuilder()
                    .setName(database.name)
                    .setBytes(database.bytes)
                    .setRequestsPerSecond(
                        (long) (database.requests * world.random().nextDouble(0.8, 1.2)))
                    .build())
            .toList();
    return ShardLoad.newBuilder()
        .setShard(shard)
        .setBytes(all.stream().mapToLong(DatabaseLoad::getBytes).sum())
        .setRequestsPerSecond(all.stream().mapToLong(DatabaseLoad::getRequestsPerSecond).sum())
        .addAllHottest(
            Ordering.from(comparingLong(DatabaseLoad::getRequestsPerSecond)).greatestOf(all, 4))
        .addAllLargest(Ordering.from(comparingLong(DatabaseLoad::getBytes)).greatestOf(all, 4))
        .build();
  }

  private long requestsOfHost(int host) {
    return databases.values().stream()
        .filter(it -> it.shard / 2 == host)
        .mapToLong(it -> it.requests)
        .sum();
  }

  private int moves() {
    return databases.values().stream().mapToInt(database -> database.moves).sum();
  }
}
