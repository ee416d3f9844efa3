package dev.flotilla.edge.manage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.catalog.NodeRecord.State;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditOfFleetTest {
  @ParameterizedTest
  @CsvSource({"DRAINED, 1", "REMOVED, 0"})
  void anEdgeIsAskedUntilItIsForgotten(State state, int unreachable) {
    EdgeRig rig = new EdgeRig();
    var asEdge = rig.world.topology().node("standby").toRecord().clearRoles().addRoles("EDGE");
    rig.edge.context().roster().adopt(asEdge.setState(state).setSequence(1).build());

    var list = rig.edge.management().fleet().audit(AuditQuery.newBuilder().setLimit(10).build());

    assertThat(rig.world.await(list).unreachable()).hasSize(unreachable);
  }
}
