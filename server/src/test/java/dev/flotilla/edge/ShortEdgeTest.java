package dev.flotilla.edge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.guard.MemoryArea;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.limits.guard.MemoryWatch;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimMemory;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An edge whose sockets and requests leak memory that no pool counts. */
class ShortEdgeTest {
  private static final long LEAKED_BYTES = SimMemory.CEILING_BYTES / 100 * 75;
  private static final int TEXT = 0x81;
  private static final String REFUSAL = MemoryGuard.REFUSAL.getMessage();
  private static final String QUERY =
      "{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"sql\":\"SELECT 1\"}}]}";

  private final EdgeRig rig = new EdgeRig();
  private final Machine machine = rig.world.machine("edge");
  private final Database heavy = rig.peers.create("heavy", 1000);
  private final Database sibling = rig.peers.create("sibling", 1000);

  @BeforeEach
  void watch() {
    MemoryWatch watch = machine.newMemoryWatch(MemoryWatch.Mode.ON);
    machine.context().loop().repeat(Duration.ZERO, MemoryWatch.PERIOD, watch::review);
  }

  @Test
  void aSocketThatHoardsIsClosedAndOneThatIsOnlyBusyIsNot() {
    machine.memory().churnAlways(() -> LEAKED_BYTES / 100);
    Wire busy = socket(sibling, "hello_ok");
    request(busy, "'open_stream','stream_id':0");
    for (int i = 0; i < 2_000; i++) {
      request(busy, "'execute','stream_id':0,'stmt':{'sql':'SELECT 1'}");
    }
    Wire hoarder = socket(heavy, "hello_ok");
    for (int stream = 0; stream < 200; stream++) {
      request(hoarder, "'open_stream','stream_id':" + stream);
    }
    fill();

    assertThat(hoarder.awaitClose()).contains("short of memory");
    request(busy, "'close_stream','stream_id':0");
    socket(heavy, "short of memory");

    rig.world.runFor(Duration.ofSeconds(10));
    socket(heavy, "hello_ok");
  }

  @Test
  void aBodyThatIsArrivingIsRefusedAndOneThatHasGoneOnGetsItsAnswer() {
    rig.peers.queryTime = Duration.ofSeconds(1);
    machine.memory().churnAlways(() -> LEAKED_BYTES / 2);
    Wire running = rig.connect();
    running.send(query(heavy, QUERY));
    Wire arriving = rig.connect();
    arriving.send(query(heavy, " ".repeat(100_000) + QUERY).substring(0, 90_000));
    fill();

    assertThat(arriving.receive().message()).isEqualTo(REFUSAL);
    assertThat(running.receive().status()).isEqualTo(200);
    running.send(query(heavy, QUERY));
    assertThat(running.receive().message()).isEqualTo(REFUSAL);
    assertThat(rig.peers.queries).hasSize(1);
    running.send(query(sibling, QUERY));
    assertThat(running.receive().status()).isEqualTo(200);
  }

  @Test
  void requestsThatHaveBeenAnsweredAreOnNoTab() {
    machine.memory().churnAlways(() -> LEAKED_BYTES);
    Wire wire = rig.connect();
    wire.send(query(heavy, QUERY));
    assertThat(wire.receive().status()).isEqualTo(200);
    fill();

    assertThat(machine.memory().collections()).isZero();
  }

  private void fill() {
    rig.world.runFor(Duration.ofMillis(50));
    machine.memory().churnAlways(() -> 0);
    machine.memory().grow(MemoryArea.HEAP, LEAKED_BYTES);
    rig.world.runFor(Duration.ofMillis(50));
    machine.memory().release(LEAKED_BYTES);
  }

  private String query(Database database, String body) {
    String path = "/db/acme/" + database.getName() + "/v3/pipeline";
    return Wire.request("POST", path, rig.token(database), body);
  }

  private Wire socket(Database database, String expectedGreeting) {
    Wire wire = rig.connect();
    wire.call(
        "GET",
        "/db/acme/" + database.getName() + "/",
        "",
        "",
        "Connection: Upgrade",
        "Upgrade: websocket",
        "Sec-WebSocket-Version: 13",
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
        "Sec-WebSocket-Protocol: hrana3");
    send(wire, "{'type':'hello','jwt':'" + rig.token(database) + "'}");
    wire.takeThrough(expectedGreeting);
    return wire;
  }

  private static void request(Wire socket, String fields) {
    send(socket, "{'type':'request','request_id':1,'request':{'type':" + fields + "}}");
    socket.takeThrough("response_ok");
  }

  private static void send(Wire socket, String json) {
    socket.send(Wire.frame(TEXT, json.replace('\'', '"').getBytes(UTF_8)));
  }
}
