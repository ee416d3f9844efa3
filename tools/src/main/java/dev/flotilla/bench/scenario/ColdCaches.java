package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.measure.StoreMeter;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Shows what queries cost the central region when no edge knows any route. The centre has chores of
 * its own, so a span of time with no queries is measured first, for comparison.
 */
@Command(
    name = "cold-caches",
    description =
        "Restart every edge, then query by name at full rate, with a flood of missing names:"
            + " first with control up, then with it killed.")
public final class ColdCaches extends Scenario {
  /**
   * One span of time.
   *
   * @param controlCalls the calls that control nodes served, by method
   */
  record Phase(
      StoreMeter.Window store,
      Map<String, Long> controlCalls,
      long routeMisses,
      Tally.Summary traffic) {}

  record Figures(int databases, Phase noQueries, Phase centreUp, Phase centreDown) {}

  @Mixin StoreMeter store = new StoreMeter();

  @Option(names = "--seconds", description = "How long each of the three phases lasts.")
  int seconds = 30;

  ColdCaches() {
    workload.groupTokens = 1;
    workload.lifecycles = 0;
    workload.missing = 1_000;
  }

  @Override
  Outcome run(Stage stage) throws IOException, InterruptedException, SQLException {
    checkArgument(seconds > 0, "--seconds must be at least 1");
    store.read();
    fill(stage);
    LocalFleet fleet = stage.fleet();
    List<Node> control = fleet.withRole("control");
    checkState(!fleet.callsServedBy("control").isEmpty(), "control's metrics show no creates");

    terminal.progress("With no queries");
    Phase noQueries = measure(stage, /* loaded= */ false);

    terminal.progress("With cold caches");
    restartEdges(fleet);
    fleet.awaitHealth();
    Phase centreUp = measure(stage, /* loaded= */ true);

    terminal.progress("With cold caches, and control killed");
    fleet.kill(control);
    Phase centreDown;
    try {
      restartEdges(fleet);
      fleet.awaitShards();
      centreDown = measure(stage, /* loaded= */ true);
    } finally {
      fleet.start(control);
    }
    fleet.awaitHealth();
    return new Outcome(
        new Figures(workload.databases, noQueries, centreUp, centreDown),
        centreUp.traffic().wrongAnswers() + centreDown.traffic().wrongAnswers());
  }

  private static void restartEdges(LocalFleet fleet) throws IOException, InterruptedException {
    fleet.kill(fleet.withRole("edge"));
    fleet.start(fleet.withRole("edge"));
  }

  private Phase measure(Stage stage, boolean loaded) throws InterruptedException, SQLException {
    LocalFleet fleet = stage.fleet();
    Tally tally = new Tally(workload.timeout());
    tally.begin();
    Map<String, Long> callsBefore = fleet.callsServedBy("control");
    long missesBefore = routeMisses(fleet);
    StoreMeter.Reading start = store.read();
    Load load =
        loaded
            ? new Load(stage.workers(), workload, stage.population(), tally, tally::sentLate)
            : null;
    Thread.sleep(Duration.ofSeconds(seconds));
    if (load != null) {
      load.stop();
    }
    StoreMeter.Window operations = store.since(start);
    Map<String, Long> calls = new TreeMap<>(fleet.callsServedBy("control"));
    calls.replaceAll((method, count) -> count - callsBefore.getOrDefault(method, 0L));
    calls.values().removeIf(count -> count == 0);
    return new Phase(operations, calls, routeMisses(fleet) - missesBefore, tally.summary());
  }

  private static long routeMisses(LocalFleet fleet) {
    return fleet.total("edge", "flotilla_edge_route_misses_total");
  }
}
