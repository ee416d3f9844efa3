package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.Typed;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Databases follow their users, in two regions that are about 50 ms apart. */
class ProximityTest {
  private static final String WEST = "site-1-a";
  private static final String EAST = "site-5-a";
  private static final List<StreamRequest> READ =
      List.of(Sql.chain(List.of(Stmt.newBuilder().setSql("SELECT 1").build())), Sql.CLOSE);

  private final Fleet fleet = new Globe(2, 3, 1).boot(1);
  private final World world = fleet.world();
  private final Claims.Api account = newAccount();
  private final Histogram waitMicros = new Histogram(2);
  private final List<String> failures = new ArrayList<>();

  @AfterEach
  void noQueryFailed() {
    fleet.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aFifthThatWereMadeFarAwayMoveWithinTwoMinutes() {
    for (int i = 0; i < 100; i++) {
      query(create("db-" + i, "default", i % 5 == 0 ? WEST : EAST), 1, () -> EAST);
    }
    world.runFor(ofSeconds(30));
    report("before");
    assertThat(waitMicros.getValueAtPercentile(90)).isGreaterThan(40_000);

    world.runFor(ofSeconds(90));
    waitMicros.reset();
    world.runFor(ofSeconds(30));

    report("after");
    assertThat(waitMicros.getMaxValue()).isLessThan(20_000);
    assertThat(moves()).isEqualTo(20);
  }

  @Test
  void pinnedSharedAndBrieflyVisitedDatabasesStay() {
    world.await(
        edge(WEST)
            .management()
            .groups()
            .create(account, "pinned", "site-1", new Deadline(edge(WEST).context().loop())));
    query(create("pinned", "pinned", WEST), 2, () -> EAST);
    for (int i = 0; i < 20; i++) {
      query(
          create("shared-" + i, "default", WEST),
          i % 2 == 0 ? 0.1 : 1,
          () -> world.random().nextBoolean() ? EAST : WEST);
    }
    Database visited = create("visited", "default", WEST);
    for (int i = 0; i < 200; i++) {
      read(visited, EAST);
    }

    world.runFor(ofMinutes(6));

    assertThat(moves()).isZero();
  }

  @Test
  void usersWhoTakeTurnsDoNotHaveItPassedBackAndForth() {
    query(
        create("app", "default", WEST),
        1,
        () -> world.nanos() / ofMinutes(2).toNanos() % 2 == 0 ? EAST : WEST);

    world.runFor(ofMinutes(10));

    assertThat(moves()).isEqualTo(1);
  }

  private Claims.Api newAccount() {
    Account made =
        world.await(
            edge(WEST)
                .management()
                .accounts()
                .create(
                    "acme",
                    OptionalLong.empty(),
                    OptionalLong.empty(),
                    new Deadline(edge(WEST).context().loop())));
    return new Claims.Api(made.getId(), made.getSlug(), made.getLedgerShard());
  }

  private Database create(String name, String group, String at) {
    return world.await(NewDatabases.create(edge(at), account, NewDatabases.inGroup(name, group)));
  }

  private void query(Database database, double perSecond, Supplier<String> at) {
    world.after(
        Duration.ofNanos((long) (world.random().nextExponential() * 1e9 / perSecond)),
        () -> {
          read(database, at.get());
          query(database, perSecond, at);
        });
  }

  private void read(Database database, String at) {
    long start = world.nanos();
    Access access =
        new Access(
            new DatabaseName(database.getAccount(), database.getName()),
            Grant.newBuilder().setAccount(database.getAccount()).build(),
            database.getRoute(),
            0);
    CompletableFuture.completedFuture(edge(at))
        .thenComposeAsync(
            edge ->
                edge.queries()
                    .run(access, "", Typed.encode(READ), new Queries.Caller("", () -> true)),
            world.context(at).loop())
        .whenComplete((_, thrown) -> {
          waitMicros.recordValue((world.nanos() - start) / 1_000);
          if (thrown != null) {
            failures.add(thrown.getMessage());
          }
        });
  }

  private long moves() {
    return world.machines().stream()
        .mapToLong(it -> (long) it.context().metrics().counter("flotilla.moves.done").count())
        .sum();
  }

  private Edge edge(String node) {
    return fleet.edge(world.machine(node));
  }

  private void report(String when) {
    System.out.printf(
        "%s: mean %.1f ms, p50 %.1f ms, p99 %.1f ms%n",
        when,
        waitMicros.getMean() / 1e3,
        waitMicros.getValueAtPercentile(50) / 1e3,
        waitMicros.getValueAtPercentile(99) / 1e3);
  }
}
