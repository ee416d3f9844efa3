package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Restarts the hosts as an upgrade does. Like a load balancer, it sends a site nothing from just
 * before its node stops, and its whole share again as soon as the new process says it is healthy.
 */
@Command(
    name = "rolling-restart",
    description = "Stop and start each host in turn under load, and report the waits meanwhile.")
public final class RollingRestart extends Scenario {
  /**
   * @param away from the signal to stop until the node's edge answers again, for all the hosts
   * @param back from then until the node has its shards back, and at least {@code --seconds}
   */
  record Figures(Tally.Summary before, Tally.Summary away, Tally.Summary back) {}

  @Option(names = "--warm-up", description = "Seconds of the same load before measuring.")
  int warmUpSeconds = 30;

  @Option(names = "--seconds", description = "How long to measure before, and after each start.")
  int seconds = 15;

  RollingRestart() {
    workload.lifecycles = 0;
  }

  @Override
  Outcome run(Stage stage) throws IOException, InterruptedException {
    LocalFleet fleet = stage.fleet();
    List<Node> hosts = fleet.withRole("host");
    checkArgument(hosts.stream().map(Node::site).distinct().count() >= 3, "it needs three sites");
    fill(stage);
    Tally.Summary warmUp = Crowd.of(stage, workload).runFor(warmUpSeconds);
    Tally.Summary before = Crowd.of(stage, workload).runFor(seconds);

    Tally away = new Tally(workload.timeout());
    Tally back = new Tally(workload.timeout());
    for (Node host : hosts) {
      terminal.progress("Restarting " + host.name());
      Load load = offer(stage, stage.workers().avoiding(host.site()), away);
      fleet.stop(host);
      fleet.start(List.of(host));
      fleet.awaitEdges();
      load.stop();

      load = offer(stage, stage.workers(), back);
      Thread.sleep(Duration.ofSeconds(seconds));
      fleet.awaitHealth();
      load.stop();
    }
    Figures figures = new Figures(before, away.summary(), back.summary());
    return new Outcome(
        figures,
        Stream.of(warmUp, before, figures.away, figures.back)
            .mapToLong(Tally.Summary::wrongAnswers)
            .sum());
  }

  private Load offer(Stage stage, Workers workers, Tally tally) {
    tally.begin();
    return new Load(workers, workload, stage.population(), tally, tally::sentLate);
  }
}
