package dev.flotilla.edge.api.hrana;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.edge.Wire;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.catalog.Database;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an edge remembers of a URL and a token must never change an answer. */
class QueryShortcutTest {
  private static final String PIPELINE = "/db/acme/app/v2/pipeline";

  private final EdgeRig rig = new EdgeRig("db.test");
  private final Database app = rig.peers.create("app", 1000);
  private final String token = rig.token(app);
  private final Wire wire = rig.connect();

  @AfterEach
  void nothingStaysHeld() {
    rig.hangUp(wire);
  }

  @Test
  void aRememberedTokenExpires() {
    String brief =
        rig.edge
            .management()
            .databases()
            .token(EdgeRig.ORG, app, TokenTerms.parse("read-only", "5s"));
    warm(brief);
    wire.runFor(Duration.ofSeconds(7));

    assertThat(query(brief).message()).startsWith("the token expired");
  }

  @Test
  void aRememberedGroupTokenIsRevoked() {
    String group = rig.groupToken();
    warm(group);
    rig.peers.defaultGroup = rig.peers.defaultGroup.toBuilder().setTokenGeneration(1).build();
    for (int i = 0; i < 12; i++) {
      query(group);
      wire.runFor(Duration.ofMillis(100));
    }

    assertThat(query(group).message()).contains("rotated");
  }

  @Test
  void aRememberedNamePassesToItsNextDatabaseButATokenDoesNot() {
    String group = rig.groupToken();
    warm(group);
    warm(token);
    rig.peers.delete(app);
    assertThat(query(token).status()).isEqualTo(404);
    Database next = rig.peers.create("app", 1001);

    assertThat(query(group).head()).contains("Flotilla-Database-Id: " + next.getRoute().getId());
    assertThat(query(token).status()).isEqualTo(403);
  }

  @Test
  void whatDiffersFromARememberedRequestIsJudgedAnew() {
    warm(token);
    String body = body("x");

    assertThat(query(token.replaceFirst("\\.e", ".f")).status()).isEqualTo(401);
    assertThat(query(token + "A").status()).isEqualTo(401);
    assertThat(wire.call("PUT", PIPELINE, token, body).status()).isEqualTo(405);
    assertThat(wire.call("POST", "/db/acme/other/v2/pipeline", token, body).status())
        .isEqualTo(403);
    assertThat(wire.call("POST", PIPELINE, token, body, "X-Turso-Encryption-Key: k").status())
        .isEqualTo(400);
    assertThat(wire.call("POST", PIPELINE, token, body, "Content-Encoding: gzip").status())
        .isEqualTo(400);
    assertThat(wire.call("POST", PIPELINE, token, body, "Origin: null").head())
        .contains("200 OK", "access-control-allow-origin: *");
  }

  @Test
  void oneTokenAndPathReachTheDatabaseThatEachHostNames() {
    String group = rig.groupToken();
    for (Database database : List.of(app, rig.peers.create("other", 1001), app)) {
      String host = "Host: " + database.getName() + "--acme.db.test";
      assertThat(wire.call("POST", "/v2/pipeline", group, body("x"), host).head())
          .contains(database.getRoute().getId());
    }
  }

  @Test
  void anErrorThatComesLaterBelongsToItsOwnRequest() {
    warm(token);
    rig.peers.delete(app);
    wire.send(Wire.request("POST", PIPELINE, token, body("x"), "X-Request-Id: mine"));
    rig.connect().call("GET", "/health", "", "", "X-Request-Id: other");

    assertThat(wire.receive().head()).contains("404", "X-Request-Id: mine");
  }

  @Test
  void aRefusalThatGetsNoLineInTheLogIsLikeOneThatDoes() {
    warm(token);
    List<Wire> wires = Stream.generate(rig::connect).limit(40).toList();
    Wire named = rig.connect();
    rig.flood(FakePeers.ACCOUNT, 10_000);
    wires.forEach(it -> it.send(Wire.request("POST", PIPELINE, token, body("x"), "Origin: null")));
    named.send(Wire.request("POST", PIPELINE, token, body("x"), "X-Request-Id: mine"));
    List<Wire.Received> refusals = wires.stream().map(Wire::receive).toList();

    Wire.Received logged = refusals.getFirst();
    assertThat(logged.head()).contains("429", "retry-after: 1", "X-Request-Id: ");
    assertThat(refusals).extracting(Wire.Received::head).doesNotHaveDuplicates();
    for (Wire.Received refusal : refusals) {
      assertThat(refusal.body()).isEqualTo(logged.body());
      assertThat(linesButForId(refusal)).containsExactlyInAnyOrderElementsOf(linesButForId(logged));
    }
    assertThat(named.receive().head()).contains("429", "X-Request-Id: mine");
    assertThat(rig.peers.queries).hasSize(3);
    wire.runFor(Duration.ofMillis(10));
    assertThat(wires.getLast().call("POST", PIPELINE, token, body("x")).status()).isEqualTo(200);
  }

  @Test
  void aClientLoopRefusesWithoutWaitingForTheNodesLoop() {
    Wire near = rig.connectToClientLoop();
    rig.flood(FakePeers.ACCOUNT, 10_000);
    near.send(Wire.request("POST", PIPELINE, token, body("x")));

    assertThat(near.receive().status()).isEqualTo(429);
    assertThat(rig.peers.lookups).isEmpty();
  }

  @Test
  void aClientLoopAnswersItsOwnReadsWhileTheNodesLoopIsOverloaded() {
    rig.readWith(call -> {
      call.succeed(new Buffer());
      return true;
    });
    Wire near = rig.connectToClientLoop();
    warm(token);
    rig.flood(FakePeers.ACCOUNT, 10_000);
    near.send(Wire.request("POST", PIPELINE, token, body("x")));
    wire.send(Wire.request("POST", PIPELINE, token, body("x")));

    assertThat(near.receive().status()).isEqualTo(200);
    assertThat(wire.receive().status()).isEqualTo(429);
  }

  @Test
  void aQueryIsNotSentOnceItsClientHasHungUp() {
    warm(token);
    rig.flood(FakePeers.ACCOUNT, 10);
    wire.send(Wire.request("POST", PIPELINE, token, body("x")));
    rig.hangUp(wire);

    assertThat(rig.peers.queries).hasSize(3);
  }

  @Test
  void queriesThatWaitTogetherKeepTheirOwnBytes() {
    warm(token);
    rig.peers.queryTime = Duration.ofMillis(50);
    List<Wire> wires = Stream.generate(rig::connect).limit(20).toList();
    List<String> texts = IntStream.range(0, 20).mapToObj(i -> (i + " ").repeat(i * i * 9)).toList();
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < wires.size(); i++) {
        wires.get(i).send(Wire.request("POST", PIPELINE, token, body(texts.get(i) + round)));
      }
      for (int i = 0; i < wires.size(); i++) {
        assertThat(wires.get(i).receive().json().findValuesAsText("value"))
            .containsExactly(texts.get(i) + round);
      }
    }
  }

  @Test
  void aBodyThatNeverComesIsRefusedInTime() {
    String request = Wire.request("POST", PIPELINE, token, body("x"));
    wire.send(request.substring(0, request.length() - 1));

    assertThat(wire.receive().status()).isEqualTo(408);
  }

  @Test
  void aClientThatHasFinishedSendingGetsEveryAnswer() {
    rig.peers.queryTime = Duration.ofMillis(100);
    wire.send(
        Wire.request("POST", PIPELINE, token, body("first"))
            + Wire.request("POST", PIPELINE, token, body("second"), "Expect: 100-continue"));
    wire.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(wire.receive().body()).contains("first");
    assertThat(wire.receive().status()).isEqualTo(100);
    Wire.Received second = wire.receive();
    assertThat(second.head()).startsWith("HTTP/1.1 200 OK");
    assertThat(second.body()).contains("second");
    assertThat(wire.awaitClose()).isEmpty();
  }

  @Test
  void headIsAnsweredAsGetWithNoBody() {
    wire.send("HEAD /health HTTP/1.1\r\n\r\n");
    assertThat(wire.takeThrough("\r\n\r\n")).contains("200 OK", "content-length: 11");
    assertThat(query(token).head()).startsWith("HTTP/1.1 200 OK");
  }

  private static List<String> linesButForId(Wire.Received response) {
    return response.head().replaceFirst("(X-Request-Id: )\\p{XDigit}{16}", "$1").lines().toList();
  }

  private void warm(String bearer) {
    for (int i = 0; i < 3; i++) {
      assertThat(query(bearer).status()).isEqualTo(200);
    }
  }

  private Wire.Received query(String bearer) {
    return wire.call("POST", PIPELINE, bearer, body("SELECT 1"));
  }

  private static String body(String sql) {
    return "{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"sql\":\"" + sql + "\"}}]}";
  }
}
