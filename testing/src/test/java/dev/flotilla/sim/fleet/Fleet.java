package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.judge.Check.IDENTICAL_REPLICAS;
import static dev.flotilla.sim.fleet.judge.Check.PROGRESS;

import dev.flotilla.control.Control;
import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.EdgeSettings;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.node.Roles;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.raft.Replicas;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.workload.Life;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.file.MemoryFile;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.status.NodeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The production roles, running on every machine of a world. */
public final class Fleet implements AutoCloseable {
  /** How long a fleet may take to recover once its faults have ended. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Scrubs are paced, and a scenario's small chunks make them slower still. */
  private static final Duration SCRUB_PATIENCE = Duration.ofMinutes(5);

  private static final int MAX_CLIENT_LOOPS = 3;

  private static final Sqlite SQLITE = Sqlite.load();
  private static final EdgeSettings EDGE =
      new EdgeSettings("admin", List.of("secret"), "node", "", "");

  /** Never made, since no statement of the workload needs a temporary file. */
  private static final Path TEMPORARY = Path.of("target", "simulation");

  private final World world;
  private final Scenario scenario;
  private final Policy policy;
  private final MemoryCatalogStore store;
  private final List<Machine> edges;
  private final Map<String, Roles> roles = new LinkedHashMap<>();
  private final Map<String, List<ClientLoop>> clientLoops = new HashMap<>();
  private final TrackedSessions sessions;
  private final Set<String> damaged = new HashSet<>();
  private long healthySince = Life.NEVER;
  private boolean drawsClientLoops;
  private BiConsumer<NodeContext, Roles> onStart = (_, _) -> {};

  Fleet(World world, Scenario scenario, Policy policy) {
    this.policy = policy;
    this.world = world;
    this.scenario = scenario;
    this.sessions = new TrackedSessions(world);
    this.store = new MemoryCatalogStore(world);
    this.edges =
        new ArrayList<>(
            world.machines().stream().filter(each -> each.node().has(Role.EDGE)).toList());
  }

  /** Each start of an edge then draws its number of client loops. Otherwise none has any. */
  void bootWithClientLoops() {
    drawsClientLoops = true;
    boot();
  }

  /** Adds to each process, once its roles have started. */
  public void onStart(BiConsumer<NodeContext, Roles> more) {
    onStart = onStart.andThen(more);
  }

  void boot() {
    double drift = scenario.clockDrift();
    world
        .machines()
        .forEach(each -> each.setClockRate(1 + world.random().nextDouble(-drift, drift)));
    world.boot(this::start);
  }

  private void start(NodeContext context) {
    Roles started = Roles.start(context, services(context));
    onStart.accept(context, started);
    roles.put(context.name(), started);
    started.edge().ifPresent(edge -> clientLoops.put(context.name(), openClientLoops(edge)));
  }

  private List<ClientLoop> openClientLoops(Edge edge) {
    int count = drawsClientLoops ? world.random().nextInt(MAX_CLIENT_LOOPS + 1) : 0;
    Machine machine = world.machine(edge.context().name());
    return ClientLoop.open(
        edge,
        count == 0
            ? List.of(edge.context())
            : Stream.generate(machine::newLoop).limit(count).toList());
  }

  public World world() {
    return world;
  }

  /** From now on only the control nodes see how far the shards come. */
  public void blindRoutingWitnesses() {
    world
        .network()
        .dropIf(it ->
            it.body() instanceof HostPoll && !world.machine(it.from()).node().has(Role.CONTROL));
  }

  public MemoryCatalogStore store() {
    return store;
  }

  /** The hosts that the fleet was founded with. */
  public int foundingHosts() {
    return scenario.topology().with(Role.HOST).size();
  }

  /** The edges that callers use. A {@link Reshaper} changes the list. */
  public List<Machine> edges() {
    return edges;
  }

  public Machine anyEdge() {
    return edges.get(world.random().nextInt(edges.size()));
  }

  public Edge edge(Machine machine) {
    return roles.get(machine.name()).edge().orElseThrow();
  }

  /** Where a query enters. It is the node's own loop if the edge has no others. */
  ClientLoop anyClientLoop(Machine machine) {
    List<ClientLoop> loops = clientLoops.get(machine.name());
    return loops.size() == 1 ? loops.getFirst() : loops.get(world.random().nextInt(loops.size()));
  }

  public TrackedSessions sessions() {
    return sessions;
  }

  Control control(Machine machine) {
    return roles.get(machine.name()).control().orElseThrow();
  }

  public Machine sequencer() {
    return world.machines().stream()
        .filter(it -> it.isUp() && reports().get(it.name()).hasSequencerEpoch())
        .findFirst()
        .orElseThrow();
  }

  /** The shards that the sequencer has placed. Call it when the fleet is at rest. */
  public List<Integer> placedShards() {
    return control(sequencer()).activeEpoch().orElseThrow().log.map().placements().stream()
        .map(Placement::getShard)
        .toList();
  }

  public Replicas replicas(Machine machine) {
    return roles.get(machine.name()).replicas().orElseThrow();
  }

  public CompletableFuture<Void> handOver(Machine machine) {
    return roles.get(machine.name()).handOver();
  }

  /** Flips a bit in some of the page records on the machine's disk. */
  void damagePages(Machine machine) {
    damaged.add(machine.name());
    Batch damage = new Batch();
    byte[] first = new Key().int32(Shards.FIRST_DATA_SHARD).bytes();
    try (View.Scan scan = machine.disk().copy().scan(Space.STATE, first, new byte[] {-1})) {
      while (scan.next()) {
        if (scan.key()[Integer.BYTES] == 'p' && world.random().nextInt(10) == 0) {
          byte[] record = scan.value();
          record[world.random().nextInt(record.length)] ^= (byte) (1 << world.random().nextInt(8));
          damage.put(Space.STATE, scan.key(), record);
        }
      }
    }
    machine.disk().tamper(damage);
  }

  public boolean wasDamaged(String node) {
    return damaged.contains(node);
  }

  /** What each node that is up says of itself. */
  public Map<String, NodeStatus> reports() {
    Map<String, NodeStatus> reports = new LinkedHashMap<>();
    for (Machine machine : world.machines()) {
      if (machine.isUp()) {
        reports.put(machine.name(), roles.get(machine.name()).status());
      }
    }
    return reports;
  }

  /** Since when no fault has touched the sites, or never. The centre may be in any state. */
  public long healthySince() {
    return healthySince;
  }

  public void expectTrouble() {
    healthySince = Life.NEVER;
  }

  /** Waits until every replica has caught up, and then compares their disks. */
  public void awaitHealth() {
    Duration patience = damaged.isEmpty() ? PATIENCE : SCRUB_PATIENCE;
    long deadline = world.nanos() + patience.toNanos();
    while (true) {
      Health health = new Health(world, reports());
      Optional<String> ailment = health.ailment();
      if (ailment.isEmpty()) {
        // Damage that no query has met lasts until a scrub.
        ailment = health.difference();
        IDENTICAL_REPLICAS.require(
            ailment.isEmpty() || !damaged.isEmpty(), "%s", ailment.orElse(""));
      }
      if (ailment.isEmpty()) {
        healthySince = Math.min(healthySince, world.nanos());
        return;
      }
      PROGRESS.require(world.nanos() < deadline, "%s after %s", ailment.get(), patience);
      world.runFor(Duration.ofMillis(world.random().nextInt(100, 300)));
    }
  }

  @Override
  public void close() {
    sessions.close();
  }

  /** The simulated clock stands still within a turn, so chance ends some of the loop's turns. */
  private record FickleWorkers(NodeContext context) implements TurnRunners {
    @Override
    public Executor of(Tenant tenant) {
      return context.background();
    }

    @Override
    public int stepsOnLoop() {
      return context.random().nextInt(4) == 0 ? context.random().nextInt(8) : 1_000;
    }
  }

  private Roles.Services services(NodeContext context) {
    return new Roles.Services(
        () -> sessions(context),
        new FickleWorkers(context),
        scenario.objectMemoryBytes(),
        scenario.hotReadsPerSecond(),
        scenario.tuning(),
        () -> store,
        scenario.catalogOperationsPerSecond(),
        policy,
        EDGE);
  }

  private Session.Factory sessions(NodeContext context) {
    // The smallest share makes nearly every transaction spill.
    Scratch scratch = new Scratch(MemoryFile::new, 4096L << (2 * context.random().nextInt(6)));
    Sessions factory =
        new Sessions(
            () -> SQLITE,
            context.limits(),
            context.loop()::nanoTime,
            TEMPORARY,
            scratch,
            /* idleBytes= */ 192 << 20,
            new FairPool(2 * context.limits().queryMemoryBytes()),
            context.heap());
    return new Session.Factory() {
      @Override
      public Session open(Backing backing) {
        return sessions.open(factory, backing);
      }

      @Override
      public FairPool statementMemory() {
        return factory.statementMemory();
      }

      @Override
      public Sqlite library() {
        return factory.library();
      }
    };
  }
}
