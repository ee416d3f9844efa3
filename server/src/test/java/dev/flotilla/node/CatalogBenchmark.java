package dev.flotilla.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Roster;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.protocol.OrderSender;
import dev.flotilla.routing.Gateways;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.sim.SimMemory;
import dev.flotilla.transport.Identity;
import dev.flotilla.transport.NettyNetwork;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The CPU that a real sequencer and one real routing replica spend on each change, with TLS and
 * PostgreSQL. The other 79 nodes of 40 sites are {@link StandIn}s in this process.
 *
 * <p>Its arguments are the launcher, a folder that later runs go on from, a JDBC URL whose server
 * preloads {@code pg_stat_statements}, the first of 400 ports, and the steps. {@code fill:N}
 * creates so many databases, and {@code churn:N} also deletes each, both as fast as they can.
 * {@code RATE:SECONDS} creates at a rate, and deletes each database a second later.
 */
public final class CatalogBenchmark {
  private static final String SEQUENCER = "control";
  private static final String REPLICA = "site-1-routing";
  private static final int SITES = 40;
  private static final int ACCOUNTS = 100;
  private static final int CALLERS = 4_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** PostgreSQL does not count the end of a transaction that a driver sends. */
  private static final String STORE_OPERATIONS =
      """
      SELECT sum(CASE query WHEN 'BEGIN' THEN 2 * calls ELSE calls END)
      FROM pg_stat_statements WHERE query NOT IN ('COMMIT', 'ROLLBACK')
      """;

  private static final String SEQUENCERS_BACKEND =
      "SELECT pid FROM pg_stat_activity WHERE application_name = 'flotilla'";

  private record Edge(NodeContext context, OrderSender orders) {
    <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
        OrderMethod<Q, A> method, Q request) {
      return orders.call(SEQUENCER, method, request, context.loop().nanoTime() + TIMEOUT.toNanos());
    }
  }

  private final String launcher;
  private final Path folder;
  private final String url;
  private final List<Edge> edges = new ArrayList<>();
  private final List<Long> accounts = new ArrayList<>();
  private final Map<String, Process> nodes = new TreeMap<>();
  private final MemoryStore emptyStore = new MemoryStore();
  private final Recorder waits = new Recorder(2);
  private final Multiset<String> failures = ConcurrentHashMultiset.create();

  private CatalogBenchmark(String launcher, Path folder, String url) {
    this.launcher = launcher;
    this.folder = folder;
    this.url = url;
  }

  public static void main(String[] args) throws Exception {
    var benchmark = new CatalogBenchmark(args[0], Path.of(args[1]), args[2]);
    try {
      benchmark.start(Integer.parseInt(args[3]));
      for (int i = 4; i < args.length; i++) {
        benchmark.measure(args[i]);
      }
    } catch (Exception e) {
      e.printStackTrace();
    }
    benchmark.nodes.values().forEach(Process::destroy);
    benchmark.nodes.values().forEach(node -> node.onExit().join());
    Runtime.getRuntime().halt(0);
  }

  private void start(int port) throws IOException, InterruptedException {
    Path secrets = folder.resolve("fleet");
    if (!Files.exists(secrets)) {
      Path topology = writeTopology(port);
      var init =
          new ProcessBuilder(launcher, "fleet", "init", topology + "", "--dir", secrets + "");
      checkState(init.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor() == 0);
    }
    List<NettyLoop> loops =
        Stream.generate(() -> new NettyLoop(Throwable::printStackTrace)).limit(4).toList();
    FleetFile fleet = FleetFile.read(secrets.resolve(FleetFile.NAME));
    for (NodeEntry node : fleet.nodes()) {
      Path own = secrets.resolve("nodes").resolve(node.name());
      if (node.name().equals(SEQUENCER) || node.name().equals(REPLICA)) {
        launch(node.name(), own);
      } else {
        standIn(fleet, node, own, loops.get(edges.size() % loops.size()));
      }
    }
    openAccounts();
  }

  private Path writeTopology(int port) throws IOException {
    List<Map<String, Object>> entries = new ArrayList<>();
    entries.add(entry(SEQUENCER, "central", 0, "control", port));
    for (int i = 0; i < SITES; i++) {
      String site = "site-" + i;
      entries.add(entry(site + "-host", site, i / 5, "host", port + 2 + 4 * i));
      entries.add(entry(site + "-routing", site, i / 5, "routing", port + 4 + 4 * i));
    }
    Path file = Files.createDirectories(folder).resolve("topology.json");
    new ObjectMapper()
        .writeValue(file.toFile(), Map.of("catalog_url", url, "node_tls", true, "nodes", entries));
    return file;
  }

  private static Map<String, Object> entry(
      String name, String site, int region, String role, int port) {
    Map<String, Object> entry =
        new HashMap<>(Map.of("name", name, "site", site, "region", "region-" + region));
    entry.putAll(Map.of("host", "127.0.0.1", "port", port, "metrics_port", port + 1));
    boolean isHost = role.equals("host");
    entry.put("roles", isHost ? List.of("edge", role) : List.of(role));
    entry.putAll(isHost ? Map.of("http_port", port + 200) : Map.of());
    return entry;
  }

  private void launch(String name, Path own) throws IOException {
    String fleet = "--fleet=" + own.resolve(FleetFile.NAME);
    Process node =
        new ProcessBuilder(
                launcher, "node", fleet, "--name=" + name, "--dir=" + folder.resolve(name))
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(name + ".log").toFile())
            .start();
    nodes.put(name, node);
    Files.writeString(folder.resolve(name + ".pid"), node.pid() + "\n");
  }

  private void standIn(FleetFile fleet, NodeEntry node, Path own, NettyLoop loop)
      throws IOException {
    MeterRegistry metrics = new SimpleMeterRegistry();
    Identity.Tls tls =
        new CertificateWatch(metrics, InstantSource.system())
            .betweenNodes(new Certificates(own), node.name());
    FleetLevel level = new FleetLevel(Release.THIS, Release.THIS.newestLevel(), _ -> {});
    Identity identity = new Identity(node.name(), fleet.secrets().node(), tls);
    NettyNetwork network =
        new NettyNetwork(loop, identity, level, 32 << 20, Limits.DEFAULT.newHeapPool(), metrics);
    NodeContext context =
        new NodeContext(
            fleet.topology().node(node.name()),
            new Roster(fleet.topology(), emptyStore),
            level,
            Limits.DEFAULT,
            Limits.DEFAULT.newHeapPool(),
            loop,
            new Random(),
            network,
            emptyStore,
            null,
            metrics,
            new MemoryGuard(new SimMemory()));
    loop.execute(() -> {
      for (NodeEntry peer : fleet.nodes()) {
        network.admit(peer.name(), new InetSocketAddress(peer.host(), peer.port()));
      }
      if (node.has(Role.HOST)) {
        new StandIn(context).serveAsHost();
      } else {
        // Three regions are near enough to publish.
        boolean isNear = node.region().compareTo("region-3") < 0;
        new StandIn(context).serveAsReplica(Duration.ofMillis(isNear ? 20 : 80));
      }
      network.bind(node.listenAddress(node.port()));
    });
    if (node.has(Role.HOST)) {
      edges.add(new Edge(context, new OrderSender(loop, Gateways.toCentre(context))));
    }
  }

  private void openAccounts() throws IOException, InterruptedException {
    Path file = folder.resolve("accounts");
    if (Files.exists(file)) {
      Files.readAllLines(file).forEach(id -> accounts.add(Long.parseLong(id)));
    }
    while (accounts.size() < ACCOUNTS) {
      CreateAccount create = CreateAccount.newBuilder().setSlug(newName()).build();
      atAnyEdge(edge -> edge.call(ControlCalls.CREATE_ACCOUNT, create))
          .handle((account, _) -> account != null && accounts.add(account.getId()))
          .join();
      Thread.sleep(20);
    }
    Files.write(file, accounts.stream().map(String::valueOf).toList());
    for (int served = 0; served < SITES; Thread.sleep(20)) {
      served = atAnyEdge(edge -> lifecycle(edge, true, Duration.ZERO)).join() ? served + 1 : 0;
    }
  }

  private void measure(String step) throws IOException, SQLException {
    String kind = step.substring(0, step.indexOf(':'));
    long amount = Long.parseLong(step.substring(kind.length() + 1));
    waits.reset();
    failures.clear();
    Map<String, Long> before = ticks();
    long operations = ask(STORE_OPERATIONS);
    long startNanos = System.nanoTime();
    if (kind.equals("fill") || kind.equals("churn")) {
      AtomicLong left = new AtomicLong(amount);
      Stream.generate(() -> atAnyEdge(edge -> repeat(edge, left, kind.equals("churn"))))
          .limit(CALLERS)
          .toList()
          .forEach(CompletableFuture::join);
    } else {
      pace(Integer.parseInt(kind), amount);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Histogram micros = waits.getIntervalHistogram();
    System.out.printf(
        "%s: %,.0f creates a second, p50 %d ms, p99 %d ms, %,.0f store operations a second, failed"
            + " %s%n",
        step,
        micros.getTotalCount() / seconds,
        micros.getValueAtPercentile(50) / 1_000,
        micros.getValueAtPercentile(99) / 1_000,
        (ask(STORE_OPERATIONS) - operations) / seconds,
        failures);
    long changes = micros.getTotalCount() * (kind.equals("fill") ? 1 : 2);
    StringBuilder line = new StringBuilder("  us a change:");
    ticks()
        .forEach((name, ticks) -> {
          double each = (ticks - before.getOrDefault(name, 0L)) * 1e4 / changes;
          line.append(each < 0.3 ? "" : " %s %.1f".formatted(name, each));
        });
    System.out.println(line);
  }

  private CompletableFuture<Boolean> repeat(Edge edge, AtomicLong left, boolean deletes) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    new Runnable() {
      @Override
      public void run() {
        if (left.decrementAndGet() < 0) {
          done.complete(true);
          return;
        }
        lifecycle(edge, deletes, Duration.ZERO)
            .thenAccept(isServed -> {
              left.addAndGet(isServed ? 0 : 1);
              edge.context.loop().schedule(Duration.ofMillis(isServed ? 0 : 200), this);
            });
      }
    }.run();
    return done;
  }

  private void pace(int perSecond, long seconds) {
    long due = System.nanoTime();
    for (long i = 0; i < perSecond * seconds; i++) {
      due += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / perSecond);
      LockSupport.parkNanos(due - System.nanoTime());
      atAnyEdge(edge -> lifecycle(edge, true, Duration.ofSeconds(1)));
    }
  }

  /** Gives whether its calls were served. */
  private CompletableFuture<Boolean> lifecycle(Edge edge, boolean deletes, Duration life) {
    long account = accounts.get(ThreadLocalRandom.current().nextInt(ACCOUNTS));
    CreateDatabase create =
        CreateDatabase.newBuilder()
            .setAccount(account)
            .setName(newName())
            .setNearSite(edge.context.self().site())
            .setAwaitsShard(true)
            .build();
    DeleteDatabase.Builder delete =
        DeleteDatabase.newBuilder()
            .setAccount(account)
            .setName(create.getName())
            .setAwaitsShard(true);
    long startNanos = System.nanoTime();
    return edge.call(ControlCalls.CREATE_DATABASE, create)
        .thenCompose(_ -> {
          waits.recordValue((System.nanoTime() - startNanos) / 1_000);
          return deletes
              ? Futures.delay(edge.context.loop(), life)
                  .thenCompose(_ -> edge.call(ControlCalls.DELETE_DATABASE, delete.build()))
                  .thenApply(_ -> true)
              : completedFuture(true);
        })
        .exceptionally(thrown -> {
          failures.add(Failure.of(thrown).getMessage());
          return false;
        });
  }

  /** Names come in no order, as generated ones do. */
  private static String newName() {
    return "app-" + Long.toHexString(ThreadLocalRandom.current().nextLong() >>> 8);
  }

  private <T> CompletableFuture<T> atAnyEdge(Function<Edge, CompletableFuture<T>> work) {
    Edge edge = edges.get(ThreadLocalRandom.current().nextInt(edges.size()));
    return completedFuture(edge).thenComposeAsync(work, edge.context.loop());
  }

  /** The hundredths of a second that each node, and each kind of its threads, has run for. */
  private Map<String, Long> ticks() throws IOException, SQLException {
    Map<String, Long> ticks = new TreeMap<>();
    for (Map.Entry<String, Process> node : nodes.entrySet()) {
      String role = node.getKey().equals(SEQUENCER) ? "sequencer" : "replica";
      Path process = Path.of("/proc/" + node.getValue().pid());
      ticks.put(role, ticksOf(process));
      try (Stream<Path> threads = Files.list(process.resolve("task"))) {
        for (Path thread : threads.toList()) {
          String name = Files.readString(thread.resolve("comm")).replaceAll("[^A-Za-z:]", "");
          ticks.merge(role + "/" + name, ticksOf(thread), Long::sum);
        }
      }
    }
    ticks.put("postgresql", ticksOf(Path.of("/proc/" + ask(SEQUENCERS_BACKEND))));
    return ticks;
  }

  private static long ticksOf(Path task) throws IOException {
    String stat = Files.readString(task.resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
  }

  private long ask(String query) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE EXTENSION IF NOT EXISTS pg_stat_statements");
      try (ResultSet row = statement.executeQuery(query)) {
        row.next();
        return row.getLong(1);
      }
    }
  }
}
