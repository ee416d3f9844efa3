package dev.flotilla.sim.fleet;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.Typed;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.judge.Check;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.shard.Grant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** A database of numbers in an account of its own, for runs in which writes may be lost. */
public final class Notebook {
  private final Fleet fleet;
  private final Client client;
  private final Database database;
  private final Set<Long> confirmed = new TreeSet<>();
  private long lastNumber;

  /** Creates it near {@code edge}. The fleet must be healthy. */
  public Notebook(Fleet fleet, Client client, Machine edge, String slug) {
    this.fleet = fleet;
    this.client = client;
    var accounts = fleet.edge(edge).management().accounts();
    Deadline deadline = new Deadline(edge.context().loop());
    Account made =
        fleet
            .world()
            .await(accounts.create(slug, OptionalLong.empty(), OptionalLong.empty(), deadline));
    Claims.Api account = new Claims.Api(made.getId(), slug, made.getLedgerShard());
    this.database =
        fleet
            .world()
            .await(NewDatabases.create(fleet.edge(edge), account, NewDatabases.empty("app")));
    Reply<Queries.Result> reply = fleet.world().await(run(edge, "CREATE TABLE t (number)"));
    Check.PROGRESS.require(succeeded(reply), "%s", reply);
  }

  public int shard() {
    return database.getRoute().getShard();
  }

  /** The numbers whose writes have been confirmed so far. */
  public Set<Long> confirmed() {
    return new TreeSet<>(confirmed);
  }

  /** Writes the next number, and says whether that was confirmed. */
  public CompletableFuture<Boolean> write(Machine edge) {
    long number = ++lastNumber;
    return run(edge, "INSERT INTO t VALUES (" + number + ")")
        .thenApply(reply -> succeeded(reply) && confirmed.add(number));
  }

  public Reply<List<Long>> read(Machine edge) {
    Reply<Queries.Result> reply = fleet.world().await(run(edge, "SELECT number FROM t"));
    List<Long> numbers =
        reply.ok()
            ? batch(reply).getStepResultsOrThrow(0).getRowsList().stream()
                .map(row -> row.getValues(0).getInteger())
                .toList()
            : null;
    return new Reply<>(reply.call(), reply.sentAt(), reply.answeredAt(), numbers, reply.failure());
  }

  private CompletableFuture<Reply<Queries.Result>> run(Machine edge, String sql) {
    Access access =
        new Access(
            new DatabaseName(database.getAccount(), database.getName()),
            Grant.newBuilder().setAccount(database.getAccount()).build(),
            database.getRoute(),
            0);
    Stmt statement = Stmt.newBuilder().setSql(sql).setWantRows(true).build();
    var requests = Typed.encode(List.of(Sql.chain(List.of(statement)), Sql.CLOSE));
    return client.query(
        edge, sql + " in shard " + shard(), it -> it.run(access, "", requests, Queries.THE_EDGE));
  }

  private static boolean succeeded(Reply<Queries.Result> reply) {
    return reply.ok() && batch(reply).containsStepResults(0);
  }

  private static BatchResult batch(Reply<Queries.Result> reply) {
    return Typed.answer(reply.value().answer()).getResults(0).getOk().getBatch().getResult();
  }
}
