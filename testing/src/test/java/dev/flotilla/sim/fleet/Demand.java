package dev.flotilla.sim.fleet;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.Typed;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** Creates, deletes and writes at steady rates, at every edge of a fleet. */
public final class Demand {
  private static final List<StreamRequest> WRITE =
      List.of(
          Sql.chain(
              List.of(
                  Stmt.newBuilder().setSql("CREATE TABLE IF NOT EXISTS t (x)").build(),
                  Stmt.newBuilder().setSql("INSERT INTO t VALUES (1)").build())),
          Sql.CLOSE);

  private record Home(Machine edge, Database database) {}

  public final Histogram createMillis = new Histogram(2);
  public final Multiset<String> failures = TreeMultiset.create();

  private final Fleet fleet;
  private final World world;
  private final List<Claims.Api> accounts = new ArrayList<>();
  private final List<Home> written = new ArrayList<>();
  private List<Machine> edges;
  private long names;
  private boolean running;

  /** Makes the accounts, and the databases that will be written. */
  public Demand(Fleet fleet, int accountCount, int databases) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.edges = fleet.edges();
    for (int i = 0; i < accountCount; i++) {
      String slug = "account" + i;
      at(
              any(edges),
              edge ->
                  edge.management()
                      .accounts()
                      .create(
                          slug,
                          OptionalLong.empty(),
                          OptionalLong.empty(),
                          new Deadline(edge.context().loop())))
          .thenAccept(it -> accounts.add(new Claims.Api(it.getId(), slug, it.getLedgerShard())));
    }
    world.runUntil(() -> accounts.size() == accountCount);
    for (int i = 0; i < databases; i++) {
      Machine edge = any(edges);
      world.after(
          Duration.ofNanos(i * 500_000L),
          () -> create(edge, any(accounts)).thenAccept(it -> written.add(new Home(edge, it))));
    }
    world.runUntil(() -> written.size() + failures.size() >= databases);
  }

  /** Each database is deleted as soon as it has been made. */
  public void start(int createsPerSecond, int writesPerSecond) {
    running = true;
    createMillis.reset();
    repeat(createsPerSecond, this::createAndDelete);
    repeat(writesPerSecond, this::write);
  }

  /** Makes no more creates at these edges. */
  public void avoid(List<String> nodes) {
    edges = edges.stream().filter(edge -> !nodes.contains(edge.name())).toList();
  }

  public void stop() {
    running = false;
  }

  private void repeat(int perSecond, Runnable task) {
    if (running && perSecond > 0) {
      task.run();
      long gapNanos = (long) (world.random().nextExponential() * 1e9 / perSecond);
      world.after(Duration.ofNanos(gapNanos), () -> repeat(perSecond, task));
    }
  }

  private void createAndDelete() {
    Machine machine = any(edges);
    Claims.Api account = any(accounts);
    create(machine, account)
        .thenAccept(
            it -> at(machine, edge -> NewDatabases.delete(edge, account, it.getName(), "")));
  }

  private CompletableFuture<Database> create(Machine machine, Claims.Api account) {
    String name = "app-" + names++;
    long start = world.nanos();
    return at(machine, edge -> NewDatabases.create(edge, account, NewDatabases.empty(name)))
        .whenComplete((_, _) -> createMillis.recordValue((world.nanos() - start) / 1_000_000));
  }

  private void write() {
    Home home = any(written);
    at(home.edge(), edge -> write(edge, home.database()));
  }

  public static CompletableFuture<?> write(Edge edge, Database database) {
    return run(edge, database, WRITE);
  }

  public static CompletableFuture<?> write(Edge edge, Database database, String sql) {
    Stmt statement = Stmt.newBuilder().setSql(sql).build();
    return run(edge, database, List.of(Sql.chain(List.of(statement)), Sql.CLOSE));
  }

  /** How many of those writes the database has. */
  public static CompletableFuture<Long> count(Edge edge, Database database) {
    Stmt count = Stmt.newBuilder().setSql("SELECT count(*) FROM t").setWantRows(true).build();
    return run(edge, database, List.of(Sql.chain(List.of(count)), Sql.CLOSE))
        .thenApply(result -> Typed.answer(result.answer()).getResults(0).getOk().getBatch())
        .thenApply(batch ->
            batch.getResult().getStepResultsOrThrow(0).getRows(0).getValues(0).getInteger());
  }

  private static CompletableFuture<Queries.Result> run(
      Edge edge, Database database, List<StreamRequest> requests) {
    Access access =
        new Access(
            new DatabaseName(database.getAccount(), database.getName()),
            Grant.newBuilder().setAccount(database.getAccount()).build(),
            database.getRoute(),
            0);
    return edge.queries()
        .run(access, "", Typed.encode(requests), new Queries.Caller("", () -> true));
  }

  private <T> CompletableFuture<T> at(Machine machine, Function<Edge, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(fleet.edge(machine))
        .thenComposeAsync(call, machine.context().loop())
        .whenComplete((_, thrown) -> {
          if (thrown != null) {
            failures.add(Failure.of(thrown).code().name());
          }
        });
  }

  private <T> T any(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
