package dev.flotilla.control;

import com.google.protobuf.MessageLite;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.protocol.OrderSender;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.AccountDetour;
import dev.flotilla.routing.Gateway;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.RoutingReplica;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeletedDatabase;
import dev.flotilla.wire.routing.Candidates;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.routing.Lookup;
import dev.flotilla.wire.routing.Name;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real control nodes and routing replicas in a simulated world, with fake shards and store. */
public final class CatalogRig {
  public static final String CLIENT = "client";
  public static final Duration LOST_AFTER = Duration.ofSeconds(20);
  public static final Policy POLICY = Policy.DEFAULT.withLostAfter(LOST_AFTER);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  public final World world;
  public final MemoryCatalogStore store;
  public final FakeShards shards = new FakeShards();
  public final List<String> replicas;
  public final List<String> controls;
  public Account account;

  private final Map<String, Consumer<NodeStatus.Builder>> describers = new HashMap<>();
  private final Map<String, Control> controlRoles = new HashMap<>();
  private final int operationsPerSecond;
  private OrderSender orders;

  public CatalogRig(long seed, Topology fleet, int operationsPerSecond) {
    List<Node> nodes = new ArrayList<>(fleet.nodes());
    nodes.add(new Node(CLIENT, "site-1", "region-1", Set.of(Role.EDGE)));
    this.world = new World(seed, new Topology(nodes));
    this.store = new MemoryCatalogStore(world);
    this.operationsPerSecond = operationsPerSecond;
    this.replicas = fleet.with(Role.ROUTING).stream().map(Node::name).toList();
    this.controls = fleet.with(Role.CONTROL).stream().map(Node::name).toList();
    world.boot(this::startRoles);
  }

  /** Three sites of one node, two control nodes, their shards, and an account. */
  public static CatalogRig started() {
    return new CatalogRig(1, Topologies.fleet(3, 1, 2), 3_000).withAccount();
  }

  public CatalogRig withAccount() {
    awaitHealth();
    account = createAccount("quillmark");
    return this;
  }

  private void startRoles(NodeContext context) {
    if (context.self().has(Role.CONTROL)) {
      Control control = new Control(context, store, operationsPerSecond, POLICY);
      control.start();
      controlRoles.put(context.name(), control);
      describers.put(context.name(), control::describe);
    }
    if (context.self().has(Role.ROUTING)) {
      RoutingReplica replica = new RoutingReplica(context);
      replica.start();
      Gateway.serve(context.network());
      describers.put(context.name(), replica::describe);
    }
    if (context.self().has(Role.HOST)) {
      shards.serve(context);
      AccountDetour.serve(context.network(), new RoutingClient(context));
    }
  }

  /** Makes the log so long that an empty replica is far behind. */
  public void fillLog() {
    String sequencer = sequencer();
    for (int first = 0; first < 2 * FeedReader.FAR_BEHIND; first += 2_000) {
      IntStream.range(first, first + 2_000)
          .mapToObj(i -> CreateAccount.newBuilder().setSlug("account-" + i).build())
          .map(create -> call(sequencer, ControlCalls.CREATE_ACCOUNT, create))
          .toList()
          .forEach(world::await);
    }
  }

  /** These nodes give no status, so the sequencer never does it by itself. */
  public void reachNewestLevel() {
    world.machines().stream()
        .filter(Machine::isUp)
        .forEach(it -> it.context().level().raise(Release.THIS.newestLevel()));
    runSeconds(1);
  }

  public Control control(String node) {
    return controlRoles.get(node);
  }

  /** Stops a control node as SIGTERM does. */
  public void stop(String node) {
    Machine machine = world.machine(node);
    machine
        .context()
        .loop()
        .execute(() ->
            controlRoles
                .get(node)
                .handOver()
                .thenRun(() -> world.after(Duration.ZERO, machine::crash)));
  }

  public NodeStatus status(String node) {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    if (world.machine(node).isUp() && describers.containsKey(node)) {
      describers.get(node).accept(status);
    }
    return status.build();
  }

  public List<String> stuck() {
    return world.machines().stream()
        .flatMap(machine -> status(machine.name()).getStuckList().stream())
        .toList();
  }

  /** The running sequencer with the latest epoch. */
  public Optional<String> findSequencer() {
    return controls.stream()
        .filter(node -> status(node).hasSequencerEpoch() && !world.machine(node).isPaused())
        .max((one, other) -> Long.compare(epoch(one), epoch(other)));
  }

  public String sequencer() {
    await(() -> findSequencer().isPresent());
    return findSequencer().orElseThrow();
  }

  public void awaitHealth() {
    await(() -> findSequencer().isPresent() && stuck().isEmpty());
  }

  /** Looks ten times a second, since the conditions are too costly for every event. */
  public void await(BooleanSupplier condition) {
    for (int i = 0; !condition.getAsBoolean(); i++) {
      if (i == 3_000) {
        throw new AssertionError(world.describe() + ": still waiting; stuck: " + stuck());
      }
      world.runFor(Duration.ofMillis(100));
    }
  }

  public void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request) {
    return world.context(CLIENT).network().call(node, method, request, TIMEOUT);
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, OrderMethod<Q, A> method, Q request) {
    NodeContext client = world.context(CLIENT);
    if (orders == null) {
      orders = new OrderSender(client.loop(), client.network());
    }
    return orders.call(node, method, request, client.loop().nanoTime() + TIMEOUT.toNanos());
  }

  public <Q extends MessageLite, A extends MessageLite> A manage(
      OrderMethod<Q, A> method, Q request) {
    return world.await(call(sequencer(), method, request));
  }

  public Account createAccount(String slug) {
    return manage(ControlCalls.CREATE_ACCOUNT, CreateAccount.newBuilder().setSlug(slug).build());
  }

  public CreateDatabase.Builder creating(String name) {
    return CreateDatabase.newBuilder()
        .setAccount(account.getId())
        .setName(name)
        .setGroup("default")
        .setNearSite("site-1");
  }

  public DeleteDatabase.Builder deleting(String name) {
    return DeleteDatabase.newBuilder().setAccount(account.getId()).setName(name);
  }

  public CompletableFuture<Database> send(CreateDatabase.Builder create) {
    return call(sequencer(), ControlCalls.CREATE_DATABASE, create.build());
  }

  public CompletableFuture<Database> send(DeleteDatabase.Builder delete) {
    return call(sequencer(), ControlCalls.DELETE_DATABASE, delete.build())
        .thenApply(DeletedDatabase::getDatabase);
  }

  public Database create(String name) {
    return world.await(send(creating(name)));
  }

  public Database delete(String name) {
    return world.await(send(deleting(name)));
  }

  /** Creates and deletes so many databases. */
  public void churn(int databases) {
    for (int i = 0; i < databases; i++) {
      create("churn");
      delete("churn");
    }
  }

  public CompletableFuture<Candidates> askAfterRound(String replica, String name) {
    Lookup lookup =
        Lookup.newBuilder()
            .addNames(Name.newBuilder().setAccount(account.getId()).setName(name))
            .setAfterRound(true)
            .build();
    return call(replica, RoutingCalls.LOOKUP, lookup).thenApply(located -> located.getAnswers(0));
  }

  public Candidates lookUp(String replica, String name) {
    return world.await(askAfterRound(replica, name));
  }

  /** The account's whole list, read in small pages. */
  public List<Database> list(String replica) {
    List<Database> all = new ArrayList<>();
    ListDatabases.Builder query = ListDatabases.newBuilder().setAccount(account.getId());
    DatabasePage page;
    do {
      query.setLimit(20).setAfterName(all.isEmpty() ? "" : all.getLast().getName());
      page = world.await(call(replica, RoutingCalls.LIST, query.build()));
      all.addAll(page.getDatabasesList());
    } while (page.getMore());
    return all;
  }

  public List<Placement> placements() {
    PlacementsQuery query = PlacementsQuery.newBuilder().setAfterRound(true).build();
    world.runFor(Duration.ofMillis(300));
    return world.await(call(replicas.getFirst(), RoutingCalls.PLACEMENTS, query)).getShardsList();
  }

  private long epoch(String node) {
    return status(node).getSequencerEpoch();
  }
}
