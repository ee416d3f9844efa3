package dev.flotilla.host;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.NodeClock;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.World;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.transport.Method;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Founder;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.routing.AccountList;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.Cursor;
import dev.flotilla.wire.shard.Follow;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.usage.Standing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three real hosts with two data shards. The test plays the sequencer and the edge. */
public final class HostRig {
  public static final int SHARD = 1000;
  public static final int OTHER_SHARD = 1001;
  public static final List<String> HOSTS = List.of("a", "b", "c");
  public static final Grant GRANT = Grant.newBuilder().setAccount(1).build();
  public static final Duration HISTORY = Duration.ofSeconds(100);

  public final World world;

  /** Whether the clients of queued requests are still there. */
  public boolean clientsWait = true;

  /** Whether all clients could hang up unnoticed. */
  public boolean isEdgeUnsure;

  /** Its client has done so, which shows only once the edge is asked to look. */
  public Attempt silentlyGone = Attempt.getDefaultInstance();

  /** The attempts whose clients the edge has been asked to look for. */
  public final List<Attempt> lookedFor = new ArrayList<>();

  public Duration lookTime = Duration.ZERO;

  /** What becomes of the edge's answer to each question about its clients. */
  public UnaryOperator<CompletableFuture<Attempts>> onQuestion = answer -> answer;

  /** Runs on a loop, before it runs any SQL. */
  public Runnable beforeBriefTurn = () -> {};

  private final NodeClock edgeClock;

  /** One whose client has gone, or whose token is dead. */
  public boolean edgeHasRestarted;

  public Attempt unawaited = Attempt.getDefaultInstance();

  /** Whether the tokens of all requests have been rotated. */
  public boolean areTokensDead;

  public boolean isOverLimit;
  public boolean isSuspended;
  public Duration history = HISTORY;
  public Duration routingAge = Duration.ZERO;

  public final ShardClient client;

  private final Map<Integer, Long> cursors = new HashMap<>();
  private final Map<String, Host> hosts = new HashMap<>();
  private final List<String> hostsOfOtherShard;
  private long sequence;
  private long attempts;
  private final Deque<Runnable> heldTurns = new ArrayDeque<>();
  private boolean holdsTurns;
  private Runnable onSqlClock = () -> {};

  /** All hosts share it. */
  public final Scratch scratch;

  /** And this. */
  public final FairPool statementMemory = new FairPool(2 * Limits.DEFAULT.queryMemoryBytes());

  public HostRig(Path temporary, long objectMemoryBytes) {
    this(temporary, objectMemoryBytes, Limits.DEFAULT);
  }

  HostRig(Path temporary, long objectMemoryBytes, Limits limits) {
    this(temporary, objectMemoryBytes, limits, HOSTS);
  }

  HostRig(Path temporary, long objectMemoryBytes, Limits limits, List<String> hostsOfOtherShard) {
    this(temporary, objectMemoryBytes, limits, hostsOfOtherShard, _ -> {});
  }

  HostRig(
      Path temporary,
      long objectMemoryBytes,
      Limits limits,
      List<String> hostsOfOtherShard,
      Consumer<World> beforeBoot) {
    this.hostsOfOtherShard = hostsOfOtherShard;
    scratch = Scratch.in(temporary);
    List<String> names =
        Stream.concat(HOSTS.stream(), hostsOfOtherShard.stream()).distinct().toList();
    Stream<Topology.Node> nodes = names.stream().map(name -> node(name, Role.HOST));
    world =
        new World(
            1,
            new Topology(
                Stream.concat(nodes, Stream.of(node("test", Role.ROUTING, Role.CONTROL))).toList()),
            limits);
    beforeBoot.accept(world);
    for (String name : names) {
      world.machine(name).boot(context -> startHost(context, temporary, objectMemoryBytes));
    }
    NodeContext test = world.context("test");
    test.network()
        .serve(
            RoutingCalls.ACCOUNTS,
            (_, _) ->
                completedFuture(
                    AccountList.newBuilder()
                        .setAgeMillis(routingAge.toMillis())
                        .addAccounts(account())
                        .build()));
    test.network()
        .serve(
            RoutingCalls.HEARTBEAT, (_, _) -> completedFuture(HeartbeatReply.getDefaultInstance()));
    test.network()
        .serve(
            RoutingCalls.PLACEMENTS,
            (_, _) -> completedFuture(Placements.newBuilder().setComplete(true).build()));
    test.network()
        .serve(
            EdgeCalls.AWAITED,
            (_, asked) ->
                onQuestion.apply(
                    asked.getCheckClients() ? look(asked) : completedFuture(awaited(asked))));
    edgeClock = new NodeClock(test.loop());
    client = new ShardClient(test, new Everywhere());
    found(SHARD);
    found(OTHER_SHARD);
  }

  public Database create() {
    return create(Database.newBuilder(), SHARD);
  }

  public Database createIn(String group) {
    return create(Database.newBuilder().setGroup(group), SHARD);
  }

  public Database createIn(String group, String groupId) {
    return create(Database.newBuilder().setGroup(group).setGroupId(groupId), SHARD);
  }

  public Database createFor(long account) {
    return create(Database.newBuilder().setAccount(account), SHARD);
  }

  public Database branch(Snapshot snapshot) {
    Route source = snapshot.getRoute();
    return branch(
        Seed.newBuilder()
            .setShard(source.getShard())
            .setLayer(source.getSequence())
            .setRevision(snapshot.getRevision())
            .build());
  }

  public Database branch(Seed seed) {
    return create(Database.newBuilder().setSeed(seed), seed.getShard());
  }

  public Cursor delete(Database database) {
    return feed(database.getRoute().getShard(), Entry.newBuilder().setDatabaseDeleted(database));
  }

  long nextSequence() {
    return sequence + 1;
  }

  public Cursor feed(int shard, Entry.Builder entry) {
    entry
        .setSequence(++sequence)
        .setShard(shard)
        .setPreviousInShard(cursors.getOrDefault(shard, 0L));
    cursors.put(shard, sequence);
    return world.await(
        call(
            shard,
            ShardCalls.FOLLOW,
            Follow.newBuilder().setShard(shard).addEntries(entry).build()));
  }

  /** Logs what a restore from a backup does at a move's source, which host {@code a} must lead. */
  public void restoreSource(Database moving) {
    int shard = moving.getRoute().getShard();
    feed(shard, Entry.newBuilder().setDatabaseChanged(moving));
    ShardLeader leader = requireNonNull(hosts.get("a")).leader(shard);
    DataCommand.Builder first = DataCommand.newBuilder().setLostThrough(sequence);
    world.context("a").loop().execute(() -> leader.propose(first));
    world.runUntil(() -> leader.state().summary().getLostThrough() > 0);
    // A restored shard begins with no database awake.
    world.runUntil(() -> leader.objects().tryToStandIn(moving.getRoute().getSequence()));
    leader.objects().endStandIn(moving.getRoute().getSequence());
  }

  public Snapshot snapshot(Database database) {
    return world.await(snapshot(database, TakeSnapshot.newBuilder()));
  }

  public CompletableFuture<Snapshot> snapshot(Database database, TakeSnapshot.Builder take) {
    return call(
        database.getRoute().getShard(),
        CopyCalls.SNAPSHOT,
        take.setRoute(database.getRoute()).setGrant(GRANT).build());
  }

  public ObjectInfo describe(Database database) {
    return world.await(
        call(database.getRoute().getShard(), ShardCalls.DESCRIBE, database.getRoute()));
  }

  /** A pipeline that leaves its stream open. */
  public Query.Builder open(Database database, String... statements) {
    Grant.Builder grant = Grant.newBuilder().setAccount(database.getAccount());
    Query.Builder query = Query.newBuilder().setRoute(database.getRoute()).setGrant(grant);
    for (String sql : statements) {
      query.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSql(sql);
    }
    return query
        .setEdgeNode("test")
        .setAttempt(Attempt.newBuilder().setEdge(1).setNumber(++attempts));
  }

  public Query.Builder query(Database database, String... statements) {
    return open(database, statements)
        .addRequests(StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()));
  }

  /** Has the next brief turn on any loop throw {@code bug}. */
  public void plant(RuntimeException bug) {
    beforeBriefTurn =
        () -> {
          beforeBriefTurn = () -> {};
          throw bug;
        };
  }

  /** What the edge's clock reads. */
  public long edgeTime() {
    return edgeClock.at(world.context("test").loop().nanoTime());
  }

  public CompletableFuture<Answer> send(Query.Builder query) {
    return call(query.getRoute().getShard(), ShardCalls.QUERY, query.build());
  }

  /** Sends a query that ends in a long statement, and does {@code meanwhile} during that one. */
  public CompletableFuture<Answer> sendAndMeanwhile(Query.Builder query, Runnable meanwhile) {
    CompletableFuture<Answer> answer = send(query);
    duringNextTurn(meanwhile);
    return answer;
  }

  public void duringNextTurn(Runnable meanwhile) {
    holdsTurns = true;
    world.runUntil(() -> !heldTurns.isEmpty());
    holdsTurns = false;
    AtomicInteger looks = new AtomicInteger();
    onSqlClock =
        () -> {
          if (looks.incrementAndGet() == 100) {
            meanwhile.run();
          }
        };
    heldTurns.remove().run();
    if (looks.get() == 0) {
      // That task ran no SQL.
      duringNextTurn(meanwhile);
      return;
    }
    assertThat(looks).hasValueGreaterThan(100);
  }

  public CompletableFuture<Void> enforce(Database database) {
    return call(SHARD, ShardCalls.ENFORCE, database.getRoute()).thenRun(() -> {});
  }

  /** To one host, whether or not it leads. */
  public CompletableFuture<Answer> sendTo(String host, Query.Builder query) {
    return world
        .context("test")
        .network()
        .call(host, ShardCalls.QUERY, query.build(), Duration.ofSeconds(40));
  }

  /** What a host does before a clean stop. */
  public CompletableFuture<Void> handOver(String host) {
    return requireNonNull(hosts.get(host)).replicas().handOver();
  }

  public CompletableFuture<Void> handOver(String host, Duration grace) {
    return requireNonNull(hosts.get(host)).replicas().handOver(grace);
  }

  public Host host(String name) {
    return requireNonNull(hosts.get(name));
  }

  /** The host must lead the first shard. */
  public ShardLeader leader(String host) {
    return requireNonNull(hosts.get(host)).leader(SHARD);
  }

  public SummaryOrBuilder summary(String host) {
    return leader(host).state().summary();
  }

  /** Whether a host takes itself for the leader of {@link #SHARD}. */
  public boolean leads(String host) {
    try {
      return !requireNonNull(hosts.get(host)).leader(SHARD).hasEnded();
    } catch (Failure notLeader) {
      return false;
    }
  }

  /** What the leader of {@link #SHARD} has counted for all accounts. */
  public long rowsReadOfAccounts() {
    String leader =
        HOSTS.stream()
            .filter(it -> world.machine(it).isUp() && leads(it))
            .findFirst()
            .orElseThrow();
    AtomicLong rows = new AtomicLong();
    requireNonNull(hosts.get(leader))
        .leader(SHARD)
        .state()
        .totals
        .forEach(total -> rows.addAndGet(total.getUsage().getRowsRead()));
    return rows.get();
  }

  /** Runs statements that must all succeed. */
  public Answer run(Query.Builder query) {
    Answer answer = world.await(send(query));
    assertThat(answer.getResultsList()).filteredOn(StreamResult::hasError).isEmpty();
    return answer;
  }

  public void run(Database database, String... statements) {
    run(query(database, statements));
  }

  public long number(Database database, String select) {
    return number(run(query(database, select)));
  }

  public static long number(Answer answer) {
    return answer
        .getResults(0)
        .getOk()
        .getExecute()
        .getResult()
        .getRows(0)
        .getValues(0)
        .getInteger();
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      int shard, Method<Q, A> method, Q request) {
    return client.call(shard, method, request, Duration.ofSeconds(40));
  }

  /** How many page records a host has of a shard. */
  public int pageRecords(String host, int shard) {
    return keys(host, shard, 'p');
  }

  public int keys(String host, int shard, char tag) {
    int count = 0;
    try (View.Scan scan =
        world
            .context(host)
            .store()
            .scanPrefix(Space.STATE, new Key().int32(shard).tag(tag).bytes())) {
      while (scan.next()) {
        count++;
      }
    }
    return count;
  }

  private Attempts awaited(Attempts asked) {
    if (areTokensDead) {
      return Attempts.newBuilder().addAllRevoked(asked.getAttemptsList()).build();
    }
    if (edgeHasRestarted) {
      return Attempts.getDefaultInstance();
    }
    return Attempts.newBuilder()
        .setClock(edgeTime())
        .addAllUnsure(isEdgeUnsure ? asked.getAttemptsList() : List.of())
        .addAllVouchedFor(asked.getAttemptsList())
        .addAllAttempts(
            asked.getAttemptsList().stream()
                .filter(it -> clientsWait && !it.equals(unawaited))
                .toList())
        .build();
  }

  /** Has one host's queries wait, while it alone has lost half of its CPU. */
  public void starve(String victim) {
    hosts.forEach((name, host) -> host.replicas().watchCpu(() -> name.equals(victim) ? 50 : 100));
    requireNonNull(hosts.get(victim)).replicas().watchStrain(Duration.ofSeconds(2)::toNanos);
  }

  private CompletableFuture<Attempts> look(Attempts asked) {
    lookedFor.addAll(asked.getAttemptsList());
    if (asked.getAttemptsList().contains(silentlyGone)) {
      unawaited = silentlyGone;
    }
    return Futures.delay(world.context("test").loop(), lookTime).thenApply(_ -> awaited(asked));
  }

  private Account account() {
    return Account.newBuilder().setId(1).setHistorySeconds(history.toSeconds()).build();
  }

  private Database create(Database.Builder database, int shard) {
    long number = nextSequence();
    database
        .setAccount(Math.max(1, database.getAccount()))
        .setLedgerShard(1)
        .setName("db-" + number);
    database.setCreatedAtMillis(world.context("a").loop().wallMillis());
    database.getRouteBuilder().setId("id-" + number).setSequence(number).setShard(shard);
    feed(shard, Entry.newBuilder().setDatabaseCreated(database));
    return database.build();
  }

  private List<String> hostsOf(int shard) {
    return shard == OTHER_SHARD ? hostsOfOtherShard : HOSTS;
  }

  private void found(int shard) {
    Found.Builder found =
        Found.newBuilder().setShard(shard).setPreferredLeader(hostsOf(shard).getFirst());
    for (String host : hostsOf(shard)) {
      found.addFounders(
          Founder.newBuilder()
              .setNode(host)
              .setIncarnation(world.context(host).store().incarnation()));
    }
    for (String host : hostsOf(shard)) {
      world.await(
          world
              .context("test")
              .network()
              .call(host, ShardCalls.FOUND, found.build(), Duration.ofSeconds(5)));
    }
    world.runFor(Duration.ofSeconds(5));
  }

  private void startHost(NodeContext context, Path temporary, long memoryBytes) {
    Sessions sessions =
        new Sessions(
                Suppliers.ofInstance(Sqlite.load()),
                Limits.DEFAULT,
                () -> {
                  onSqlClock.run();
                  return context.loop().nanoTime();
                },
                temporary,
                scratch,
                /* idleBytes= */ 192 << 20,
                statementMemory,
                context.heap())
            .measuredBy(context.metrics());
    ShardClient shards = new ShardClient(context, new Everywhere());
    Host host =
        new Host(
            context,
            sessions,
            new Workers(context),
            memoryBytes,
            HotDatabases.HOT_PER_SECOND,
            Tuning.DEFAULT,
            new RoutingClient(context),
            shards,
            _ -> {},
            new Ledger());
    host.start();
    hosts.put(context.name(), host);
    new QueryPort(context).serve(host.queries());
  }

  private static Topology.Node node(String name, Role... roles) {
    return new Topology.Node(name, name, "region", Set.of(roles));
  }

  private final class Ledger implements Quotas {
    @Override
    public boolean isOverLimit(long account) {
      return isOverLimit;
    }

    @Override
    public @Nullable Standing standing(long account) {
      return isSuspended ? Standing.newBuilder().setSuspended(true).build() : null;
    }
  }

  private final class Workers implements TurnRunners {
    private final NodeContext context;

    Workers(NodeContext context) {
      this.context = context;
    }

    @Override
    public Executor of(Tenant tenant) {
      return turn -> {
        if (holdsTurns) {
          heldTurns.add(turn);
        } else {
          context.background().execute(turn);
        }
      };
    }

    @Override
    public void onBriefQuery(long account, String database) {
      beforeBriefTurn.run();
    }
  }

  private final class Everywhere implements ShardClient.Directory {
    @Override
    public CompletableFuture<Placement> placement(int shard) {
      return completedFuture(
          Placement.newBuilder().setShard(shard).addAllMembers(hostsOf(shard)).build());
    }

    @Override
    public List<Placement> known() {
      return List.of();
    }
  }
}
