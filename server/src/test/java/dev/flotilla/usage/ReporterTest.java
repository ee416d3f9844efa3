package dev.flotilla.usage;

import static dev.flotilla.usage.ledger.LedgerRig.total;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.World;
import dev.flotilla.usage.ledger.LedgerRig;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.usage.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReporterTest {
  private final LedgerRig rig = new LedgerRig();
  private final World world = rig.world;
  private final Reporter reporter = new Reporter(rig.host);
  private final List<Report> sent = new ArrayList<>();

  @BeforeEach
  void watchReports() {
    world
        .network()
        .observe(message -> {
          if (message.body() instanceof Report report && message.to().equals("ledger")) {
            sent.add(report);
          }
        });
  }

  @Test
  void callsDoNotGrowWithWritesAndStopWithThem() {
    write(2_000);
    world.runFor(ofSeconds(10));

    assertThat(rig.usage(7).getWrites()).isEqualTo(2_000);
    assertThat(sent).hasSizeBetween(9, 12).allMatch(report -> report.getTotalsCount() == 1);
    assertThat(rig.host.metrics().timer("flotilla.usage.lag").max(TimeUnit.MILLISECONDS))
        .isBetween(200.0, 420.0);
  }

  @Test
  void aBacklogLeavesInBoundedReportsWithNoPause() {
    for (long account = 1; account <= 2_500; account++) {
      reporter.record(total(1000, account, 1, account, 0));
    }
    world.runFor(Reporter.PAUSE);

    assertThat(sent).extracting(Report::getTotalsCount).containsExactly(1_000, 1_000, 500);
    assertThat(rig.usage(2_500).getWrites()).isEqualTo(2_500);
  }

  @Test
  void lostAnswersCountNothingTwice() {
    world.network().setLoss(0.5);
    write(3_000);
    world.network().setLoss(0);
    world.runFor(ofSeconds(1));

    assertThat(rig.usage(7).getWrites()).isEqualTo(3_000);
  }

  @Test
  void aPartitionIsReportedAndThenMadeUpFor() {
    world.network().isolate("ledger");
    write(5_000);
    assertThat(stuck()).singleElement().asString().contains("ledger shard 1");

    world.network().heal();
    world.runFor(ofSeconds(1));
    assertThat(rig.usage(7).getWrites()).isEqualTo(5_000);
    assertThat(stuck()).isEmpty();
  }

  @Test
  void theHostsOfASiteShareTheirReports() {
    Reporter other = new Reporter(world.context("other-host"));
    for (int i = 1; i <= 2_000; i++) {
      other.record(total(1001, 7, i, i, 0));
      reporter.record(total(1000, 7, i, i, 0));
      world.runFor(ofMillis(1));
    }
    world.runFor(ofSeconds(1));

    assertThat(rig.usage(7).getWrites()).isEqualTo(4_000);
    assertThat(sent).hasSizeBetween(9, 12);
  }

  @Test
  void anotherRelayStandsIn() {
    world.network().cut("relay-1", "ledger");
    write(1_000);
    world.runFor(ofSeconds(2));

    assertThat(rig.usage(7).getWrites()).isEqualTo(1_000);
  }

  /** The ledger's commit stands for any wait on the way, such as for a lost packet. */
  @Test
  void aSlowReportHoldsUpNoLaterOne() {
    rig.replication = ofMillis(1_500);
    reporter.record(total(1000, 8, 1, 1, 0));
    world.runFor(ofMillis(100));
    write(1);
    world.runFor(ofMillis(1_900));

    assertThat(rig.usage(7).getWrites()).isOne();
  }

  /** One write a millisecond. */
  private void write(int count) {
    for (int i = 1; i <= count; i++) {
      reporter.record(total(1000, 7, i, i, 0));
      world.runFor(ofMillis(1));
    }
  }

  private List<String> stuck() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    reporter.describe(status);
    return status.getStuckList();
  }
}
