package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.bench.measure.Metrics;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.ClusterFile.Node;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The processes of a cluster on this machine, which scenarios kill, pause and start again. */
public final class LocalFleet implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration CALL = Duration.ofSeconds(10);

  /** What a load balancer gives its check. */
  private static final Duration PROBE = Duration.ofSeconds(1);

  private final ClusterFile cluster;
  private final Http http = new Http();

  public LocalFleet(ClusterFile cluster) {
    this.cluster = cluster;
  }

  public List<Node> withRole(String role) {
    return cluster.nodes().stream().filter(node -> node.roles().contains(role)).toList();
  }

  Node node(String name) {
    return cluster.nodes().stream().filter(n -> n.name().equals(name)).findFirst().orElseThrow();
  }

  public void kill(List<Node> nodes) throws InterruptedException {
    nodes.stream().map(LocalFleet::process).toList().forEach(ProcessHandle::destroyForcibly);
    // A dying process loses its arguments first, and holds its ports until its last thread ends.
    await("the nodes to die", () -> nodes.stream().allMatch(this::refusesConnections));
  }

  /** Sends SIGTERM, and waits for the clean stop. */
  public void stop(Node node) throws InterruptedException {
    process(node).destroy();
    await("the node to stop", () -> refusesConnections(node));
  }

  private boolean refusesConnections(Node node) {
    return http.getText(node.metricsUrl(), CALL).join().status() == Reply.NOT_SENT;
  }

  /** Each gets a session of its own, so that it outlives this process and its Ctrl-C. */
  public void start(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      List<String> command = new ArrayList<>(List.of("setsid"));
      command.addAll(node.command());
      new ProcessBuilder(command)
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    }
  }

  public void pause(Node node) throws IOException, InterruptedException {
    signal(node, "STOP");
  }

  public void resume(Node node) throws IOException, InterruptedException {
    signal(node, "CONT");
  }

  private static void signal(Node node, String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + process(node).pid();
    checkState(
        new ProcessBuilder("sh", "-c", command).start().waitFor() == 0, "%s failed", command);
  }

  /** A node is known by its last arguments, because its pid is stale once it has been restarted. */
  public static ProcessHandle process(Node node) {
    List<String> own = node.command().subList(node.command().indexOf("-cp"), node.command().size());
    return ProcessHandle.allProcesses()
        .filter(process ->
            Collections.indexOfSubList(
                    List.of(process.info().arguments().orElse(new String[0])), own)
                >= 0)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException(node.name() + " does not run on this machine"));
  }

  /** The metrics of the running nodes that have a role. */
  Stream<Metrics> metricsOf(String role) {
    return withRole(role).stream().flatMap(node -> metricsOf(node).stream());
  }

  /** Empty if the node does not answer. */
  public Optional<Metrics> metricsOf(Node node) {
    return Metrics.scrape(http, node).join();
  }

  /** The sum of a metric over those nodes. */
  long total(String role, String metric) {
    return (long) metricsOf(role).mapToDouble(metrics -> metrics.sum(metric)).sum();
  }

  /** The calls that those nodes have served to other nodes since they started, by method. */
  Map<String, Long> callsServedBy(String role) {
    Map<String, Long> calls = new TreeMap<>();
    metricsOf(role)
        .flatMap(metrics -> metrics.byLabel("flotilla_transport_served_total", "method"))
        .filter(series -> series.getValue() > 0)
        .forEach(series -> calls.merge(series.getKey(), series.getValue().longValue(), Long::sum));
    return calls;
  }

  JsonNode status() {
    return tryStatus().value();
  }

  /** The data shards that a node leads now. */
  public Set<Integer> shardsLedBy(Node node) {
    return dataShards(status())
        .filter(shard -> shard.required("leader").asText().equals(node.name()))
        .map(shard -> shard.required("shard").asInt())
        .collect(Collectors.toSet());
  }

  private Reply<JsonNode> tryStatus() {
    EdgeClient edge = new EdgeClient(http, cluster.edges().getFirst().url(), CALL);
    return edge.admin(cluster.adminToken()).status().join();
  }

  static Stream<JsonNode> dataShards(JsonNode status) {
    return shards(status).filter(shard -> shard.required("kind").asText().equals("data"));
  }

  private static Stream<JsonNode> shards(JsonNode status) {
    return status.required("shards").valueStream();
  }

  /** Waits until a load balancer would use every edge. */
  public void awaitEdges() throws InterruptedException {
    for (ClusterFile.Edge edge : cluster.edges()) {
      await("an edge to answer", () -> new EdgeClient(http, edge.url(), CALL).health().join().ok());
    }
  }

  public void awaitReadiness(ClusterFile.Edge edge) throws InterruptedException {
    await("an edge to be ready", () -> isReady(edge));
  }

  public boolean isReady(ClusterFile.Edge edge) {
    return http.getText(edge.url().resolve("/ready"), PROBE).join().ok();
  }

  /** Waits until the node says that another may be stopped. */
  public void awaitFullWeight(Node node) throws InterruptedException {
    await(
        node.name() + " to be ready",
        () -> http.getText(node.metricsUrl().resolve("/ready"), CALL).join().ok());
  }

  /** Waits until every shard has all its replicas, and is led from its home site. */
  void awaitShards() throws InterruptedException {
    awaitStatus("every shard to be led from its home", this::shardsAreSettled);
  }

  /** Waits for that, and until nothing at all is stuck. */
  public void awaitHealth() throws InterruptedException {
    awaitStatus(
        "`flotilla status` to show a healthy fleet",
        status -> status.required("stuck").isEmpty() && shardsAreSettled(status));
  }

  private boolean shardsAreSettled(JsonNode status) {
    return dataShards(status).findAny().isPresent() && shards(status).allMatch(this::isSettled);
  }

  private boolean isSettled(JsonNode shard) {
    long followers =
        shard.required("replicas").findValuesAsText("role").stream()
            .filter("follower"::equals)
            .count();
    return shard.hasNonNull("leader")
        && node(shard.get("leader").asText()).site().equals(shard.required("home_site").asText())
        && followers == shard.required("members").size() - 1;
  }

  private void awaitStatus(String what, Predicate<JsonNode> wanted) throws InterruptedException {
    await(what, () -> Optional.ofNullable(tryStatus().body()).filter(wanted).isPresent());
  }

  private static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      checkState(System.nanoTime() - endNanos < 0, "gave up waiting for %s", what);
      Thread.sleep(POLL);
    }
  }

  @Override
  public void close() {
    http.close();
  }
}
