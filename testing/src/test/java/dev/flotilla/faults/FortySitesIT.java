package dev.flotilla.faults;

import static dev.flotilla.faults.LargeFleet.LAST_REGION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.judge.Judge;
import dev.flotilla.check.judge.Verdicts;
import dev.flotilla.check.workload.CheckRun;
import dev.flotilla.node.NodeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a {@link LargeFleet}. Each node takes three ports, from {@code -Dfleet.port}. The logs and
 * the record of a run that fails are kept.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FortySitesIT {
  private static final int PORT = Integer.getInteger("fleet.port", 7501);
  private static final CheckRun.Load LOAD = new CheckRun.Load(12, 16, 1, 0);
  private static final Duration READY_TIME = Duration.ofSeconds(90);
  private static final Duration CALM = Duration.ofSeconds(20);
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void everyPromiseHoldsWhileARegionIsLostAndComesBack() throws Exception {
    Path history = folder.resolve("history.jsonl");
    Fault start;
    Fault loss;
    try (LargeFleet fleet = new LargeFleet(/* nodesPerSite= */ 1, PORT, folder)) {
      start = start(fleet, READY_TIME);
      try (CheckRun workload = CheckRun.light(fleet.cluster(), LOAD, history)) {
        FutureTask<Fault> nemesis = new FutureTask<>(() -> loseRegion(fleet));
        Thread.startVirtualThread(nemesis);
        workload.run(nemesis::isDone);
        loss = nemesis.get();
        Stage.announce("audit the databases");
        workload.audit();
      }
    }

    List<Operation> operations = JsonLines.read(history, Operation.class);
    Verdicts report = Verdicts.of(operations, List.of(start, loss));
    System.out.println(report);
    assertThat(report.passed()).as("the logs are in %s%n%s", folder, report).isTrue();
    assertThat(report.verdicts().get(Judge.AVAILABLE).checks()).isPositive();
    // The judges excuse every failed call during such a fault, but other regions must have served.
    long edges = edgesThatWroteDuring(loss, operations);
    assertThat(edges).as("edges that took a write during the loss").isGreaterThan(15);
    System.out.printf("%d edges took a write during the loss%n", edges);
  }

  /** With {@code -Dfleet.nodesPerSite=8}, that is 322 nodes, which need eight cores and 16 GiB. */
  @Test
  @EnabledIfSystemProperty(named = "fleet.nodesPerSite", matches = "[1-9][0-9]?")
  void aCrowdedMachineBecomesReady() throws Exception {
    try (LargeFleet fleet =
        new LargeFleet(Integer.getInteger("fleet.nodesPerSite"), PORT, folder)) {
      Fault start = start(fleet, READY_TIME.multipliedBy(2));

      assertThat(Duration.ofNanos(1_000 * (start.end() - start.start()))).isLessThan(READY_TIME);
    }
  }

  private Fault start(LargeFleet fleet, Duration patience)
      throws IOException, InterruptedException {
    Stage.announce("start the fleet in " + folder);
    long start = Micros.now();
    fleet.start();
    Stage.announce("every node is listening");
    fleet.awaitReady(patience);
    Stage.announce("the fleet is ready");
    return new Fault("first start", Fault.Scope.SITES, start, Micros.now(), List.of(), List.of());
  }

  private static Fault loseRegion(LargeFleet fleet) throws IOException, InterruptedException {
    Thread.sleep(CALM);
    Stage.announce("kill " + LAST_REGION);
    SharedJvm region = fleet.lastRegion();
    long start = Micros.now();
    region.kill();
    Thread.sleep(OUTAGE);
    region.launch();
    region.awaitListening();
    List<NodeEntry> nodes = fleet.nodesIn(LAST_REGION);
    Fault loss = Stage.endingNow("kill " + LAST_REGION, Fault.Scope.SITES, start, nodes, nodes);
    Stage.announce(LAST_REGION + " is listening again");
    Thread.sleep(CALM);
    fleet.awaitReady(READY_TIME);
    return loss;
  }

  private static long edgesThatWroteDuring(Fault fault, List<Operation> operations) {
    return operations.stream()
        .filter(operation ->
            operation instanceof Operation.Transaction transaction
                && !transaction.appends().isEmpty()
                && transaction.outcome() == Operation.Transaction.Outcome.COMMITTED)
        .flatMap(write -> write.exchanges().stream())
        .filter(call -> call.ok() && call.start() > fault.start() && call.end() < fault.end())
        .map(call -> call.edge())
        .distinct()
        .count();
  }
}
