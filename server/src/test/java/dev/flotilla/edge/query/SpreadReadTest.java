package dev.flotilla.edge.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.read.ReadPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpreadReadTest implements QueryCall.Reader {
  private final EdgeRig rig = new EdgeRig();
  private final Database database = rig.peers.create("app", 1000);
  private final String token = rig.token(database);
  private final List<Tenant> lines = new ArrayList<>();

  /** In another line, a full host took all of its own clients' reads, and refused all writes. */
  @Test
  void anEdgesOwnReadWaitsInTheLineThatItWasAdmittedBy() {
    rig.readWith(this);
    assertThat(read().receive().status()).isEqualTo(200);
    ReadPlan plan =
        ReadPlan.newBuilder().setDatabaseId(database.getRoute().getId()).addHosts("edge").build();
    rig.world.context("host").network().send("edge", ReadCalls.PLAN, plan);
    rig.world.runFor(Duration.ofSeconds(1));

    read().runFor(Duration.ofMillis(100));

    assertThat(lines).containsExactly(new Tenant(database.getAccount(), "app"));
  }

  @Override
  public boolean tryRead(QueryCall call) {
    return call.mayUseCopy && lines.add(call.tenant());
  }

  private Wire read() {
    String body = "{'requests':[{'type':'execute','stmt':{'sql':'SELECT 1'}},{'type':'close'}]}";
    Wire wire = rig.connect();
    wire.send(Wire.request("POST", "/db/acme/app/v3/pipeline", token, body.replace('\'', '"')));
    return wire;
  }
}
