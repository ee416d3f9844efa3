package dev.flotilla.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** The machines, the central store and the network between them. */
final class Fleet implements AutoCloseable {
  /** The central store's name on the switchboard. */
  static final String STORE = "store";

  private static final Duration HEALING_TIME = Duration.ofSeconds(90);
  private static final Duration STATUS_TIME = Duration.ofSeconds(3);

  /** So little that objects keep going to sleep. */
  private static final long OBJECT_MEMORY_BYTES = 4 << 20;

  /** So short that some partitions and restarts set off a replacement too. */
  private static final int HOST_LOST_AFTER_SECONDS = 10;

  /** Makes the fleet file, from one with the layout's nodes, once the central store is up. */
  interface Preparation {
    FleetFile complete(FleetFile plain, String catalogUrl) throws IOException, InterruptedException;
  }

  private final Switchboard network = new Switchboard();
  private final List<Machine> machines = new ArrayList<>();
  private final Http http = new Http();
  private final CentralStore store;
  private final ClusterFile cluster;
  private final List<Machine> guests = new CopyOnWriteArrayList<>();
  private final FleetFile file;
  private final Path run;

  /** The share of the packets between sites that is lost all the time. */
  private final double lossPercent;

  /** Its view of the founders' addresses is the catalog's. */
  private Machine firstSequencer;

  Fleet(Layout layout, int firstPort, double lossPercent, Path run, Preparation preparation)
      throws IOException, InterruptedException {
    List<NodeEntry> nodes = layout.nodes(firstPort);
    store = new CentralStore(firstPort + 3 * nodes.size(), run.resolve("store.log"));
    this.run = run;
    this.lossPercent = lossPercent;
    FleetFile plain =
        FleetFile.generate(nodes)
            .with("object_memory_bytes", OBJECT_MEMORY_BYTES)
            .with("host_lost_after_seconds", HOST_LOST_AFTER_SECONDS);
    file = preparation.complete(plain, store.url(store.port()));
    file.write(run.resolve(FleetFile.NAME));
    for (NodeEntry node : nodes) {
      String catalogUrl =
          store.url(network.connect(node.name(), STORE, store.port(), PacketLoss.NONE));
      FleetFile view = file.with("catalog_url", catalogUrl).withNodes(seenFrom(node, nodes));
      machines.add(new Machine(node, view, run));
    }
    cluster = clusterOf(file);
    PrivateFiles.write(run.resolve(ClusterFile.NAME), cluster.toJson());
  }

  static ClusterFile clusterOf(FleetFile file) {
    List<ClusterFile.Edge> edges =
        file.nodes().stream()
            .filter(node -> node.has(Role.EDGE))
            .map(node -> new ClusterFile.Edge(node.site(), node.region(), file.edgeUrl(node)))
            .toList();
    return new ClusterFile(file.secrets().adminToken(), edges, List.of());
  }

  /** The nodes, each but {@code self} behind a proxy that only {@code self} uses. */
  private List<NodeEntry> seenFrom(NodeEntry self, List<NodeEntry> nodes) throws IOException {
    List<NodeEntry> seen = new ArrayList<>();
    for (NodeEntry node : nodes) {
      PacketLoss loss =
          new PacketLoss(
              lossPercent, file.effectiveDelays().roundTrip(self, node.site(), node.region()));
      int port =
          node.equals(self)
              ? node.port()
              : network.connect(
                  self.name(),
                  node.name(),
                  node.port(),
                  node.site().equals(self.site()) ? PacketLoss.NONE : loss);
      seen.add(
          new NodeEntry(
              node.name(),
              node.site(),
              node.region(),
              node.roles(),
              node.host(),
              node.bind(),
              port,
              node.metricsPort(),
              node.httpPort(),
              node.publicUrl()));
    }
    return seen;
  }

  /**
   * Starts every machine for the first time, and waits until all is well. The standbys come last,
   * so that there is no doubt whose addresses the catalog has.
   */
  void found() throws IOException, InterruptedException {
    firstSequencer = machines(Machine::isCentral).getFirst();
    List<Machine> standbys = machines(each -> each.isCentral() && !each.equals(firstSequencer));
    start(machines(each -> !standbys.contains(each)));
    awaitStatus("founded a shard", status -> !status.path("shards").isEmpty());
    start(standbys);
    await("become ready", _ -> true);
    awaitCaughtUp();
  }

  /**
   * A machine that no founder's file lists, and that is not among {@link #machines}. One may run at
   * a time. The founders reach it with no proxy between.
   */
  Machine newGuest(String site) throws IOException {
    int port = store.port() + 1;
    String name = "guest-" + (guests.size() + 1);
    String region =
        machines(each -> each.entry().site().equals(site)).stream()
            .map(each -> each.entry().region())
            .findFirst()
            .orElse(Layout.REGION);
    NodeEntry entry =
        site.equals(Layout.CENTRAL)
            ? Layout.node(name, site, site, List.of(Role.CONTROL), port)
            : Layout.node(name, site, region, List.of(Role.EDGE, Role.ROUTING, Role.HOST), port);
    List<NodeEntry> nodes = new ArrayList<>(file.nodes());
    nodes.add(entry);
    FleetFile view = file.with("catalog_url", store.url(store.port()));
    guests.add(new Machine(entry, view.withNodes(seenFrom(entry, nodes)), run));
    return guests.getLast();
  }

  /** Adds a node or drains it, at the address that the catalog has, so that the proxies stay. */
  void register(Machine machine, boolean drain) throws IOException, InterruptedException {
    NodeEntry node = guests.contains(machine) ? machine.entry() : firstSequencer.sees(machine);
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("site", node.site())
            .put("region", node.region())
            .put("host", node.host())
            .put("port", node.port())
            .put("drain", drain);
    ArrayNode roles = body.putArray("roles");
    node.roles().forEach(role -> roles.add(role.name().toLowerCase(Locale.ROOT)));
    change("PUT", machine, body);
  }

  void remove(Machine machine) throws IOException, InterruptedException {
    change("DELETE", machine, null);
  }

  private void change(String method, Machine machine, JsonNode body)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + HEALING_TIME.toNanos();
    for (ClusterFile.Edge edge : Iterables.cycle(cluster.edges())) {
      Reply<JsonNode> reply =
          new EdgeClient(http, edge.url(), STATUS_TIME)
              .call(method, "/admin/v1/nodes/" + machine, cluster.adminToken(), body)
              .join();
      if (reply.ok()) {
        return;
      }
      boolean refusedForGood = reply.status() / 100 == 4 && reply.status() != 429;
      if (refusedForGood || System.nanoTime() - deadline > 0) {
        throw new IOException("%s of %s failed: %s".formatted(method, machine, reply));
      }
      Thread.sleep(250);
    }
  }

  ClusterFile cluster() {
    return cluster;
  }

  Switchboard network() {
    return network;
  }

  CentralStore store() {
    return store;
  }

  List<Machine> machines() {
    return machines;
  }

  List<Machine> machines(Predicate<Machine> which) {
    return machines.stream().filter(which).toList();
  }

  /** Starts those of the machines that are down, all at once. */
  static void start(List<Machine> machines) throws IOException, InterruptedException {
    for (Machine machine : machines) {
      if (!machine.isRunning()) {
        machine.launch();
      }
    }
    for (Machine machine : machines) {
      if (!machine.awaitListening()) {
        throw new IOException(machine + " did not start; see " + machine.log());
      }
    }
  }

  /** From the first edge that answers. */
  Optional<JsonNode> status() {
    return cluster.edges().stream()
        .map(edge -> new EdgeClient(http, edge.url(), STATUS_TIME).admin(cluster.adminToken()))
        .map(admin -> admin.status().join())
        .filter(Reply::ok)
        .map(Reply::value)
        .findFirst();
  }

  /** Waits for a status that is ready and meets the condition. */
  JsonNode await(String what, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    return awaitStatus(what, status -> status.path("ready").asBoolean() && condition.test(status));
  }

  JsonNode awaitStatus(String what, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + HEALING_TIME.toNanos();
    while (true) {
      Optional<JsonNode> status = status();
      if (status.filter(condition).isPresent()) {
        return status.get();
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "the fleet has not %s in %s: %s".formatted(what, HEALING_TIME, status));
      }
      Thread.sleep(250);
    }
  }

  /** Waits until every replica of every shard, and of the catalog, has all that there is now. */
  void awaitCaughtUp() throws IOException, InterruptedException {
    JsonNode goal = await("become ready", _ -> true);
    await("caught up", status -> hasReached(status, goal));
  }

  private static boolean hasReached(JsonNode status, JsonNode goal) {
    Map<Integer, Long> applied = new HashMap<>();
    for (JsonNode shard : goal.path("shards")) {
      for (JsonNode replica : shard.path("replicas")) {
        applied.merge(
            shard.path("shard").asInt(), replica.path("applied_index").asLong(), Math::max);
      }
    }
    for (JsonNode shard : status.path("shards")) {
      long wanted = applied.getOrDefault(shard.path("shard").asInt(), 0L);
      long current =
          shard
              .path("replicas")
              .valueStream()
              .filter(replica -> replica.path("role").asText().matches("leader|follower"))
              .filter(replica -> replica.path("applied_index").asLong() >= wanted)
              .count();
      if (current < shard.path("members").size()) {
        return false;
      }
    }
    long head = goal.path("feed_sequence").asLong();
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("roles").toString().contains("routing"))
        .filter(node -> !node.path("state").asText().equals("drained"))
        .allMatch(node -> node.path("feed_sequence").asLong(-1) >= head);
  }

  @Override
  public synchronized void close() {
    try {
      for (Machine machine : Iterables.concat(machines, guests)) {
        machine.kill();
        machine.forgetSharedMemory();
      }
      network.close();
      store.close();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot stop the fleet", e);
    }
  }
}
