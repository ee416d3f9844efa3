package dev.flotilla.edge.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.storage.Records;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.order.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change whose client loop runs, while the node's loop stands still. */
class DeadlineTest {
  private final EdgeRig rig = new EdgeRig();
  private final Machine node = rig.world.machine("edge");
  private final Wire wire = rig.connectToClientLoop();

  @ParameterizedTest
  @CsvSource({
    "POST,/databases",
    "DELETE,/databases/app",
    "POST,/groups",
    "DELETE,/groups/app",
    "PATCH,/databases/app/configuration",
    "POST,/databases/app/auth/rotate",
    "POST,/groups/app/auth/rotate"
  })
  void oneThatTheLoopNeverTakesIsRefused(String method, String path) {
    node.pause();
    send(method, path);
    assertThat(statusInTime()).isEqualTo(503);
  }

  @Test
  void aRestoreThatTheLoopTakesLateDoesNotBegin() {
    rig.peers.create("app", 1000);
    stall(Duration.ofMillis(2_400));
    send("POST", "/databases/app/restore", "{\"source\":\"app\"}");
    assertThat(statusInTime()).isEqualTo(503);
    assertThat(rig.peers.snapshots).isZero();
  }

  @Test
  void oneThatWasRefusedIsNotMadeLater() {
    node.pause();
    send("POST", "/databases");
    assertRefusedAndNotMadeLater();
  }

  @ParameterizedTest
  @CsvSource({"2000, 200, 1", "2400, 503, 0"})
  void aLateOneBeginsOnlyIfItHasTimeToEnd(int lateMillis, int status, int creates) {
    stall(Duration.ofMillis(lateMillis));
    send("POST", "/databases");
    assertThat(statusInTime()).isEqualTo(status);
    assertThat(rig.peers.creates).hasSize(creates);
  }

  @Test
  void theWaitsForTheLoopAndForTheSequencerDoNotAddUp() {
    rig.world
        .network()
        .dropIf(message -> message.body() instanceof Receipt receipt && receipt.hasAnswer());
    stall(Duration.ofSeconds(2));
    send("POST", "/databases");
    assertThat(statusInTime()).isEqualTo(504);
    assertThat(rig.peers.creates).hasSize(1);
  }

  @Test
  void oneThatHasBegunEndsUnknown() {
    send("POST", "/databases");
    rig.world.runUntil(() -> !rig.peers.creates.isEmpty());
    node.pause();
    assertThat(statusInTime()).isEqualTo(504);
  }

  @Test
  void theAuditListHasItUnderTheIdThatItsCallerGot() {
    List<AuditEntry> listed = new ArrayList<>();
    rig.world
        .context("host")
        .network()
        .serve(
            LedgerCalls.KEEP_AUDIT,
            (_, block) -> {
              listed.addAll(Records.parse(AuditPage.parser(), block.getEntries()).getEntriesList());
              return completedFuture(Empty.getDefaultInstance());
            });
    stall(Duration.ofSeconds(4));
    send("POST", "/databases");
    Wire.Received answer = wire.receive();
    wire.runFor(Duration.ofSeconds(5));

    assertThat(listed).hasSize(1);
    assertThat(answer.head()).contains("X-Request-Id: " + listed.getFirst().getRequestId());
  }

  @Test
  void oneThatOnlyAskedOtherNodesIsRefused() {
    rig.peers.create("main", 1001);
    send(
        "POST",
        "/databases",
        "{\"name\":\"app\",\"seed\":{\"type\":\"database\",\"name\":\"main\"}}");
    rig.world.runUntil(() -> rig.peers.snapshots == 1);
    node.pause();
    assertRefusedAndNotMadeLater();
  }

  @Test
  void oneThatWaitsToBeSentAgainIsRefused() {
    rig.peers.createRefusal = Optional.of(Code.NOT_READY.because("not now"));
    send("POST", "/databases");
    rig.world.runUntil(() -> rig.peers.refusedCreates == 1);
    rig.world.runFor(Duration.ofMillis(50));
    node.pause();
    rig.peers.createRefusal = Optional.empty();
    assertRefusedAndNotMadeLater();
  }

  private void assertRefusedAndNotMadeLater() {
    assertThat(statusInTime()).isEqualTo(503);
    node.resume();
    wire.runFor(Duration.ofSeconds(10));
    assertThat(rig.peers.creates).isEmpty();
    rig.hangUp(wire);
  }

  private void stall(Duration duration) {
    node.pause();
    rig.world.after(duration, node::resume);
  }

  private void send(String method, String path) {
    send(method, path, "{\"name\":\"app\"}");
  }

  private void send(String method, String path, String body) {
    wire.send(Wire.request(method, "/v1/organizations/acme" + path, rig.apiToken(), body));
  }

  private int statusInTime() {
    int status = wire.receive().status();
    assertThat(Duration.ofNanos(rig.world.nanos())).isLessThan(Duration.ofSeconds(3));
    return status;
  }
}
