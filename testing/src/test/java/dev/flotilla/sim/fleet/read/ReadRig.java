package dev.flotilla.sim.fleet.read;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Shards;
import dev.flotilla.hrana.Typed;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.ObjectInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A fleet with one database, which its first host leads, and whose table {@code t} has one row. */
abstract class ReadRig {
  static final String COUNT = "SELECT count(*) FROM t";
  static final int HOT_PER_SECOND = 50;
  static final Duration PAUSE = ofMillis(20);

  final Fleet fleet;
  final World world;
  final Client client;
  final Machine home;
  final Claims.Api account;
  final Database database;
  private final Map<Machine, Access> accesses = new HashMap<>();
  final List<Reply<Queries.Result>> background = new ArrayList<>();
  boolean isHeating;

  ReadRig(Globe globe) {
    fleet = globe.boot(1);
    world = fleet.world();
    client = new Client(fleet);
    home = world.machine("site-1-a");
    account = createAccount();
    database = create("app");
  }

  @BeforeEach
  void fill() {
    ask(home, "CREATE TABLE t (x)");
    ask(home, "INSERT INTO t VALUES (1)");
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  /** The leader hears of the load within its second, since these few reads are never "busy". */
  void heat() {
    isHeating = true;
    readAtEveryEdge();
    world.runFor(ofSeconds(2));
  }

  void readAtEveryEdge() {
    if (isHeating) {
      fleet
          .edges()
          .forEach(edge -> send(edge, "SELECT x FROM t LIMIT 1").thenAccept(background::add));
      world.after(PAUSE, this::readAtEveryEdge);
    }
  }

  /** Every answer on the way must be the same, though the first may come from the leader. */
  long fromCopy(Machine host, String sql) {
    Set<Long> answers = new HashSet<>();
    for (int tries = 0; tries < 50; tries++) {
      Queries.Result result = ask(host, sql).value();
      answers.add(integerIn(result));
      if (result.servedBy().equals(host.name())) {
        return Iterables.getOnlyElement(answers);
      }
      world.runFor(PAUSE);
    }
    throw new AssertionError("the copy never answered " + sql);
  }

  static long integerIn(Queries.Result result) {
    var batch = Typed.answer(result.answer()).getResults(0).getOk().getBatch().getResult();
    return batch.getStepResultsOrThrow(0).getRows(0).getValues(0).getInteger();
  }

  Reply<Queries.Result> ask(Machine edge, String sql) {
    return world.await(send(edge, sql));
  }

  CompletableFuture<Reply<Queries.Result>> send(Machine edge, String sql) {
    return send(edge, List.of(chain(sql), Sql.CLOSE), new Queries.Caller("", () -> true));
  }

  CompletableFuture<Reply<Queries.Result>> send(
      Machine edge, List<StreamRequest> requests, Queries.Caller caller) {
    Access access = accessAt(edge);
    return client.call(
        edge,
        "query",
        Client.OTHER_DEADLINE,
        it -> it.queries().run(access, "", Typed.encode(requests), caller));
  }

  Access accessAt(Machine edge) {
    Grant grant = Grant.newBuilder().setAccount(account.account()).setTokenGeneration(0).build();
    DatabaseName name = new DatabaseName(account.account(), "app");
    return accesses.computeIfAbsent(edge, _ -> new Access(name, grant, database.getRoute(), 0));
  }

  static StreamRequest chain(String... statements) {
    return Sql.chain(
        Stream.of(statements)
            .map(sql -> Stmt.newBuilder().setSql(sql).setWantRows(true).build())
            .toList());
  }

  void restoreTo(Instant before) {
    var past = new NewDatabase.Source("app", Optional.of(before));
    var restores = fleet.edge(home).management().restores();
    world.await(restores.restore(account, "app", past, deadline(), () -> completedFuture(true)));
  }

  List<Integer> otherShards() {
    return fleet.edge(home).shards().directory().known().stream()
        .map(Placement::getShard)
        .filter(it -> !Shards.isLedger(it) && it != database.getRoute().getShard())
        .limit(4)
        .toList();
  }

  List<String> copies() {
    return fleet.edges().stream()
        .filter(it -> it.context().metrics().get("flotilla.reads.copies").gauge().value() > 0)
        .map(Machine::name)
        .toList();
  }

  ObjectInfo describe() {
    return world.await(fleet.edge(home).management().databases().describe(account, "app"));
  }

  void change(ChangeDatabase.Builder change) {
    world.await(
        fleet.edge(home).management().databases().change(account, "app", change, deadline()));
  }

  Deadline deadline() {
    return new Deadline(home.context().loop());
  }

  Database create(String name) {
    return world.await(NewDatabases.create(fleet.edge(home), account, NewDatabases.empty(name)));
  }

  private Claims.Api createAccount() {
    var accounts = fleet.edge(home).management().accounts();
    Account made =
        world.await(
            accounts.create("acme", OptionalLong.empty(), OptionalLong.empty(), deadline()));
    return new Claims.Api(made.getId(), "acme", made.getLedgerShard());
  }
}
