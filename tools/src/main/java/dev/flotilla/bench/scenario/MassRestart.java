package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.bench.measure.Metrics;
import dev.flotilla.bench.measure.StoreMeter;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.ClusterFile.Node;
import dev.flotilla.client.Http;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows whether a fleet that comes back all at once storms its routing replicas or its store. */
@Command(
    name = "mass-restart",
    description = "Kill and start every node at once, and count heartbeats and store operations.")
public final class MassRestart extends Scenario {
  private static final long POLL_MILLIS = 100;

  /** Heartbeat calls that routing replicas served, over the whole fleet. */
  record Heartbeats(double perSecond, long inBusiestSecond) {}

  record Phase(Heartbeats heartbeats, StoreMeter.Window store) {}

  /**
   * @param controlCalls the calls that control nodes have served since the restart, by method
   * @param traffic a short load afterward, which shows that the databases are intact
   */
  record Figures(
      int databases,
      int nodes,
      Phase steady,
      Phase restart,
      double secondsUntilHealthy,
      Map<String, Long> controlCalls,
      Tally.Summary traffic) {}

  @Mixin StoreMeter store = new StoreMeter();

  @Option(names = "--seconds", description = "How long to count before, and once healthy again.")
  int seconds = 30;

  MassRestart() {
    workload.lifecycles = 0;
    workload.zipf = 0;
  }

  @Override
  Outcome run(Stage stage) throws IOException, InterruptedException, SQLException {
    checkArgument(seconds > 0, "--seconds must be at least 1");
    store.read();
    fill(stage);
    LocalFleet fleet = stage.fleet();
    fleet.awaitHealth();

    terminal.progress("Counting in the steady state");
    Phase steady;
    try (Counting counting = new Counting(fleet, /* fromZero= */ false)) {
      Thread.sleep(Duration.ofSeconds(seconds));
      steady = counting.phase();
    }

    terminal.progress("Restarting every node");
    List<Node> nodes = stage.cluster().nodes();
    fleet.kill(nodes);
    Phase restart;
    double secondsUntilHealthy;
    try (Counting counting = new Counting(fleet, /* fromZero= */ true)) {
      long startNanos = System.nanoTime();
      fleet.start(nodes);
      fleet.awaitHealth();
      secondsUntilHealthy = (System.nanoTime() - startNanos) / 1e9;
      Thread.sleep(Duration.ofSeconds(seconds));
      restart = counting.phase();
    }
    Map<String, Long> controlCalls = fleet.callsServedBy("control");

    Tally.Summary traffic = Crowd.of(stage, workload).runFor(seconds);
    return new Outcome(
        new Figures(
            workload.databases,
            nodes.size(),
            steady,
            restart,
            secondsUntilHealthy,
            controlCalls,
            traffic),
        traffic.wrongAnswers());
  }

  /** The most of these times, which are in order, that fall within any one second. */
  static int busiestSecond(List<Long> nanos) {
    int most = 0;
    int first = 0;
    for (int last = 0; last < nanos.size(); last++) {
      while (nanos.get(last) - nanos.get(first) >= 1_000_000_000) {
        first++;
      }
      most = Math.max(most, last - first + 1);
    }
    return most;
  }

  /** Polls the routing replicas, and dates each heartbeat by the poll that first shows it. */
  private final class Counting implements AutoCloseable {
    private final Http http = new Http();
    private final StoreMeter.Reading start = store.read();
    private final Map<String, Long> seen = new HashMap<>();
    private final List<Long> heartbeatNanos = new ArrayList<>();

    Counting(LocalFleet fleet, boolean fromZero) throws SQLException {
      for (Node node : fleet.withRole("routing")) {
        if (fromZero) {
          seen.put(node.name(), 0L);
        }
        poll(node);
      }
    }

    private void poll(Node node) {
      Metrics.scrape(http, node)
          .thenAcceptAsync(
              page -> {
                page.ifPresent(metrics -> note(node, metrics));
                http.loop().schedule(() -> poll(node), POLL_MILLIS, MILLISECONDS);
              },
              http.loop());
    }

    private synchronized void note(Node node, Metrics metrics) {
      long total = (long) metrics.sum("flotilla_routing_heartbeats_total");
      for (long i = seen.getOrDefault(node.name(), total); i < total; i++) {
        heartbeatNanos.add(System.nanoTime());
      }
      seen.put(node.name(), total);
    }

    synchronized Phase phase() throws SQLException {
      StoreMeter.Window window = store.since(start);
      double perSecond = heartbeatNanos.size() / window.seconds();
      return new Phase(new Heartbeats(perSecond, busiestSecond(heartbeatNanos)), window);
    }

    @Override
    public void close() {
      http.close();
    }
  }
}
