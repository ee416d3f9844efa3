package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.Empty;
import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.OrderReceiver;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.sim.World;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.Value;
import dev.flotilla.wire.routing.AccountView;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.routing.Located;
import dev.flotilla.wire.routing.Lookup;
import dev.flotilla.wire.routing.Name;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.FindByName;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A routing replica, a host and a sequencer whose knowledge a test sets by hand. */
public final class FakePeers {
  /** A {@link #batonFlag}. */
  public static final String HOLDS_LOCK = "w.";

  public static final long ACCOUNT = 7;

  /** The databases that shards hold, by sequence number. */
  public final Map<Long, Database> objects = new LinkedHashMap<>();

  /** What shards say of the databases that have moved away, by sequence number. */
  public final Map<Long, Failure> gone = new HashMap<>();

  /** Creates that have not reached their shard. */
  public final Set<Long> unheard = new HashSet<>();

  public final Set<Integer> leaderless = new HashSet<>();

  /** What the replica knows without a round, and what a round tells it. */
  public final List<Database> map = new ArrayList<>();

  public final List<Database> published = new ArrayList<>();
  public boolean roundsComplete = true;

  /** Each look-up finds another database, which is deleted before it can be asked. */
  public boolean namesAreReused;

  public Duration roundTime = Duration.ofMillis(10);
  public Group defaultGroup = Group.newBuilder().setAccount(ACCOUNT).setName("default").build();

  public final List<Lookup> lookups = new ArrayList<>();
  public final List<Query> queries = new ArrayList<>();
  public final List<CreateDatabase> creates = new ArrayList<>();
  public int listPagesLeft = Integer.MAX_VALUE;
  public int listPagesServed;
  public int searches;
  public int refusedCreates;
  public int snapshots;
  public long sourceVersion = 1;
  public long sourceTimeMillis;
  public String batonFlag = "";

  /** The one shard that takes branches, or 0 for any. */
  public int pinnedTo;

  public Duration copyTime = Duration.ZERO;
  public Duration queryTime = Duration.ZERO;
  public Optional<Failure> createRefusal = Optional.empty();
  public Optional<Failure> queryFailure = Optional.empty();
  public Consumer<Query> onQuery = _ -> {};

  private final World world;
  private final Map<String, Database> byKey = new HashMap<>();
  private long cutOffAtMillis = Long.MAX_VALUE;
  private long lastSequence = 100;

  FakePeers(World world) {
    this.world = world;
    Network routing = world.context("routing").network();
    routing.serve(RoutingCalls.LOOKUP, (_, lookup) -> lookUp(lookup));
    routing.serve(RoutingCalls.LIST, (_, list) -> completedFuture(list(list)));
    routing.serve(RoutingCalls.ACCOUNT, (_, _) -> completedFuture(account()));
    Network host = world.context("host").network();
    host.serve(ShardCalls.QUERY, (_, query) -> query(query));
    host.serve(ShardCalls.AWAIT_ENTRY, (_, _) -> completedFuture(Empty.getDefaultInstance()));
    host.serve(ShardCalls.DESCRIBE, (_, route) -> completedFuture(info(held(route))));
    host.serve(ShardCalls.FIND_BY_NAME, (_, find) -> completedFuture(find(find)));
    host.serve(CopyCalls.SNAPSHOT, (_, take) -> completedFuture(snapshot(take.getRoute())));
    host.serve(
        CopyCalls.TEMPLATE,
        (_, copy) ->
            Futures.delay(world.context("host").loop(), copyTime)
                .thenApply(_ -> {
                  held(copy.getSnapshot().getRoute());
                  return Seed.newBuilder()
                      .setShard(copy.getShard())
                      .setRevision(copy.getSnapshot().getRevision())
                      .build();
                }));
    new OrderReceiver(world.context("standby"))
        .serve(
            ControlCalls.CREATE_DATABASE,
            (_, _) -> failedFuture(Code.NOT_LEADER.because("a standby")));
    new OrderReceiver(world.context("sequencer"))
        .serve(
            ControlCalls.CREATE_DATABASE,
            (create, validity) -> {
              if (createRefusal.isPresent()) {
                refusedCreates++;
                throw createRefusal.get();
              }
              validity.check();
              return completedFuture(create(create));
            });
  }

  /** A record that nobody knows yet. */
  public Database record(String name, int shard) {
    long sequence = ++lastSequence;
    return Database.newBuilder()
        .setRoute(Route.newBuilder().setId("id-" + sequence).setSequence(sequence).setShard(shard))
        .setAccount(ACCOUNT)
        .setName(name)
        .setGroup("default")
        .build();
  }

  /** An acknowledged create, of which the replica's map has not heard. */
  public Database create(String name, int shard) {
    Database database = record(name, shard);
    objects.put(database.getRoute().getSequence(), database);
    published.add(database);
    return database;
  }

  public void delete(Database database) {
    objects.remove(database.getRoute().getSequence());
    published.remove(database);
  }

  /** From now on the replica hears of no change to an account. */
  public void cutOffRouting() {
    cutOffAtMillis = world.context("routing").loop().wallMillis();
  }

  private AccountView account() {
    long ageMillis = Math.max(0, world.context("routing").loop().wallMillis() - cutOffAtMillis);
    return AccountView.newBuilder().addGroups(defaultGroup).setAgeMillis(ageMillis).build();
  }

  public long rounds() {
    return lookups.stream().filter(Lookup::getAfterRound).count();
  }

  private Database create(CreateDatabase request) {
    creates.add(request);
    Database first = byKey.get(request.getIdempotencyKey());
    if (first != null) {
      return first;
    }
    if (request.hasRefusal()) {
      throw StoredRefusals.failure(request.getRefusal());
    }
    if (pinnedTo != 0 && request.getSeed().getShard() != pinnedTo) {
      throw Code.MOVED.because("not copied yet", new Redirect.ToShard(pinnedTo));
    }
    Database database = create(request.getName(), 1000);
    if (!request.getIdempotencyKey().isEmpty()) {
      byKey.put(request.getIdempotencyKey(), database);
    }
    return database;
  }

  /** A round tells what was published when it started. */
  private CompletableFuture<Located> lookUp(Lookup lookup) {
    lookups.add(lookup);
    Located.Builder located = Located.newBuilder();
    for (Name name : lookup.getNamesList()) {
      if (namesAreReused) {
        published.clear();
        published.add(record(name.getName(), 1000));
      }
      boolean endsEarly = namesAreReused && !lookup.getWholeRound();
      located
          .addAnswersBuilder()
          .setComplete(lookup.getAfterRound() && roundsComplete && !endsEarly)
          .addAllDatabases(
              (lookup.getAfterRound() ? published : map)
                  .stream().filter(database -> database.getName().equals(name.getName())).toList());
    }
    return later("routing", lookup.getAfterRound() ? roundTime : Duration.ZERO, located.build());
  }

  private DatabasePage list(ListDatabases request) {
    if (listPagesLeft-- <= 0) {
      throw Code.UNAVAILABLE.because("no round");
    }
    listPagesServed++;
    List<Database> rest =
        published.stream()
            .filter(database -> database.getName().compareTo(request.getAfterName()) > 0)
            .sorted(Comparator.comparing(Database::getName))
            .toList();
    return DatabasePage.newBuilder()
        .addAllDatabases(Iterables.limit(rest, request.getLimit()))
        .setMore(rest.size() > request.getLimit())
        .build();
  }

  private CompletableFuture<Answer> query(Query query) {
    if (unheard.contains(query.getRoute().getSequence())) {
      throw Code.UNAVAILABLE.because("the create has not arrived");
    }
    held(query.getRoute());
    queries.add(query);
    onQuery.accept(query);
    if (queryFailure.isPresent()) {
      throw queryFailure.get();
    }
    Answer.Builder answer = Answer.newBuilder().setBaton(batonFlag + "baton-" + queries.size());
    for (StreamRequest request : query.getRequestsList()) {
      StreamResponse.Builder response = answer.addResultsBuilder().getOkBuilder();
      if (request.hasClose()) {
        response.getCloseBuilder();
        answer.clearBaton();
      } else if (request.hasBatch()) {
        List<Step> steps = request.getBatch().getBatch().getStepsList();
        for (int i = 0; i < steps.size(); i++) {
          response
              .getBatchBuilder()
              .getResultBuilder()
              .putStepResults(i, echo(steps.get(i).getStmt()));
        }
      } else {
        response.getExecuteBuilder().setResult(echo(request.getExecute().getStmt()));
      }
    }
    return later("host", queryTime, answer.build());
  }

  /** Every statement gives one row, which holds its own text. */
  private static StmtResult echo(Stmt statement) {
    return StmtResult.newBuilder()
        .addRows(Row.newBuilder().addValues(Value.newBuilder().setText(statement.getSqlBytes())))
        .build();
  }

  private ObjectInfo find(FindByName find) {
    searches++;
    checkLeader(find.getShard());
    return objects.values().stream()
        .filter(database -> database.getRoute().getShard() == find.getShard())
        .filter(database -> database.getName().equals(find.getName()))
        .map(FakePeers::info)
        .findFirst()
        .orElseThrow(() -> Code.NOT_FOUND.because("not here"));
  }

  private Snapshot snapshot(Route route) {
    snapshots++;
    Snapshot.Builder snapshot =
        Snapshot.newBuilder().setRoute(held(route).getRoute()).setGroup(held(route).getGroup());
    snapshot
        .getRevisionBuilder()
        .setVersion(sourceVersion)
        .setTimeMillis(sourceTimeMillis)
        .setPageCount(10);
    return snapshot.build();
  }

  private Database held(Route route) {
    checkLeader(route.getShard());
    return Optional.ofNullable(objects.get(route.getSequence()))
        .orElseThrow(
            () -> gone.getOrDefault(route.getSequence(), Code.NOT_FOUND.because("not here")));
  }

  private void checkLeader(int shard) {
    if (leaderless.contains(shard)) {
      throw Code.NOT_LEADER.because("no leader");
    }
  }

  private static ObjectInfo info(Database database) {
    return ObjectInfo.newBuilder().setDatabase(database).build();
  }

  private <T> CompletableFuture<T> later(String node, Duration delay, T value) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    world.context(node).loop().schedule(delay, () -> answer.complete(value));
    return answer;
  }
}
