package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.usage.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayClientTest {
  @Test
  void aSiteThatCannotReachTheLedgerCostsOneTryHoweverManyRelaysItHas() {
    Topology fleet = Topologies.fleet(2, 3, 0);
    World world = new World(1, fleet);
    List<String> asked = new ArrayList<>();
    for (Topology.Node node : fleet.nodes()) {
      world
          .context(node.name())
          .network()
          .serve(
              RelayCalls.REPORT,
              (_, _) -> {
                asked.add(node.name());
                return node.site().equals("site-1")
                    ? failedFuture(Code.UNAVAILABLE.because("no leader"))
                    : completedFuture(Empty.getDefaultInstance());
              });
    }
    RelayClient client = new RelayClient(world.context("site-1-b"));

    for (int i = 0; i < 3; i++) {
      var _ = client.call(RelayCalls.REPORT, Report.getDefaultInstance());
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(asked).containsExactly("site-1-a", "site-2-a", "site-2-a");
  }
}
