package dev.flotilla.edge;

import static dev.flotilla.fuzz.Mutator.mutate;
import static dev.flotilla.fuzz.Mutator.pick;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.edge.api.Api;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.edge.http.HttpServer;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.node.Roles;
import dev.flotilla.sim.PlainServices;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends damaged bytes to a whole node, so that what an edge lets through reaches real SQL and the
 * real sequencer. Nothing may be logged as an error, end in 500, or stay held.
 */
class RequestFuzzTest {
  private static final String NODE = "site-1-a";
  private static final Duration SETTLE = Duration.ofMillis(100);
  private static final int FINAL = 0x80;

  private final World world = new World(1, Topologies.fleet(1, 1, 1));
  private final MemoryCatalogStore catalog = new MemoryCatalogStore(world);
  private Service api;
  private HttpServer server;
  private String apiToken;
  private String token;

  @BeforeEach
  void start(@TempDir Path temporary) {
    Map<String, Roles> roles = new HashMap<>();
    world.boot(context ->
        roles.put(
            context.name(),
            Roles.start(context, PlainServices.of(context, catalog, temporary, 16 << 20))));
    world.runFor(Duration.ofSeconds(15));
    Edge edge = roles.get(NODE).edge().orElseThrow();
    Management management = edge.management();
    Account account =
        world.await(
            management
                .accounts()
                .create(
                    "acme",
                    OptionalLong.empty(),
                    OptionalLong.empty(),
                    new Deadline(edge.context().loop())));
    apiToken =
        world.await(
            management.apiTokens().forOperator(account, new Deadline(edge.context().loop())));
    Claims.Api claims = management.authorize(apiToken);
    Database app = world.await(NewDatabases.create(edge, claims, NewDatabases.empty("app")));
    token = management.databases().token(claims, app, TokenTerms.FULL);
    api = new Api(edge).at(ClientLoop.open(edge, List.of(world.context(NODE))).getFirst());
    server =
        new HttpServer(
            world.context(NODE), api, new ConnectionLimit(world.context(NODE).metrics()));
    assertThat(sql("CREATE TABLE t (x)")).doesNotContain("error");
  }

  @AfterEach
  void theNodeStillServes() {
    world.runFor(Duration.ofMinutes(1));
    assertThat(sql("PRAGMA integrity_check")).contains("\"value\":\"ok\"");
  }

  @Test
  void theCorpusIsValid() {
    for (Corpus.Call call : Corpus.QUERIES) {
      Wire wire = new Wire(world, server);
      wire.send(request(call.line(), token, call.body()));
      assertThat(wire.receive().status()).as(call.line()).isEqualTo(200);
    }
    for (boolean json : List.of(true, false)) {
      Wire wire = socket(json);
      conversation(json).forEach(message -> wire.send(Wire.frame(FINAL | type(json), message)));
      wire.runFor(Duration.ofSeconds(1));
      assertThat(wire.channel.isOpen()).isTrue();
      assertThat(end(wire))
          .hasSizeGreaterThan(300)
          .doesNotContain("response_error", "UNAUTHORIZED");
    }
  }

  @Test
  void queryBodies() {
    Fuzz.run("query bodies", 2_000, random -> sendBody(random, Corpus.QUERIES, token));
  }

  @Test
  void managementBodies() {
    Fuzz.run("management bodies", 1_000, random -> sendBody(random, Corpus.MANAGEMENT, apiToken));
  }

  @Test
  void http() {
    Fuzz.run(
        "HTTP",
        2_000,
        random -> {
          boolean isQuery = random.nextBoolean();
          Corpus.Call call = pick(random, isQuery ? Corpus.QUERIES : Corpus.MANAGEMENT);
          String line = call.line();
          if (random.nextBoolean()) {
            line = new String(mutate(random, line.getBytes(ISO_8859_1)), ISO_8859_1);
          }
          String bearer = isQuery ? token : apiToken;
          byte[] bytes =
              switch (random.nextInt(4)) {
                case 0 -> chunked(line, bearer, call.body());
                case 1 -> handshake(random.nextBoolean());
                default -> request(line, bearer, call.body());
              };
          Wire wire = new Wire(world, server);
          sendInPieces(random, wire, line.equals(call.line()) ? mutate(random, bytes) : bytes);
          assertThat(end(wire)).doesNotContain("HTTP/1.1 500");
        });
  }

  @Test
  void webSockets() {
    Fuzz.run(
        "WebSockets",
        1_000,
        random -> {
          boolean json = random.nextBoolean();
          List<byte[]> messages = new ArrayList<>(conversation(json));
          int victim = random.nextInt(messages.size());
          int kind = random.nextInt(4);
          switch (kind) {
            case 0 -> messages.add(victim, pick(random, messages));
            case 1, 2 -> messages.set(victim, mutate(random, messages.get(victim)));
            default -> {}
          }
          byte[] frames =
              Bytes.concat(
                  messages.stream().map(it -> frames(random, json, it)).toArray(byte[][]::new));
          Wire wire = socket(json);
          sendInPieces(random, wire, kind == 3 ? mutate(random, frames) : frames);
          assertThat(end(wire)).doesNotContain("internal error");
        });
  }

  private void sendBody(Random random, List<Corpus.Call> calls, String bearer) {
    Corpus.Call call = pick(random, calls);
    Wire wire = new Wire(world, server);
    wire.send(request(call.line(), bearer, mutate(random, call.body())));
    Wire.Received answer = wire.receive();
    assertThat(answer.status()).as(answer.body()).isLessThan(500);
    end(wire);
  }

  private static void sendInPieces(Random random, Wire wire, byte[] bytes) {
    for (int at = 0, size; at < bytes.length && wire.channel.isOpen(); at += size) {
      size = Math.min(bytes.length - at, 1 + random.nextInt(bytes.length));
      wire.send(Arrays.copyOfRange(bytes, at, at + size));
    }
  }

  /** Hangs up, and gives all that the server had sent. */
  private String end(Wire wire) {
    wire.runFor(SETTLE);
    wire.channel.close();
    String received = wire.awaitClose();
    assertThat(world.runUntil(() -> api.budget().heldBytes() == 0, Duration.ofMinutes(1))).isTrue();
    return received;
  }

  private String sql(String sql) {
    String body = "{'requests':[{'type':'execute','stmt':{'sql':'%s'}}]}".replace('\'', '"');
    return new Wire(world, server)
        .call("POST", "/db/acme/app/v3/pipeline", token, body.formatted(sql))
        .body();
  }

  private List<byte[]> conversation(boolean json) {
    return json ? Corpus.jsonConversation(token) : Corpus.protobufConversation(token);
  }

  private Wire socket(boolean json) {
    Wire wire = new Wire(world, server);
    wire.send(handshake(json));
    assertThat(wire.receive().status()).isEqualTo(101);
    return wire;
  }

  private static int type(boolean json) {
    return json ? 1 : 2;
  }

  /** One frame, or two fragments with a ping between them. */
  private static byte[] frames(Random random, boolean json, byte[] message) {
    if (random.nextInt(3) > 0) {
      return Wire.frame(FINAL | type(json), message);
    }
    int cut = random.nextInt(message.length + 1);
    return Bytes.concat(
        Wire.frame(type(json), Arrays.copyOf(message, cut)),
        Wire.frame(FINAL | 9, new byte[3]),
        Wire.frame(FINAL, Arrays.copyOfRange(message, cut, message.length)));
  }

  private static byte[] handshake(boolean json) {
    return head(
        "GET /db/acme/app/",
        "Connection: Upgrade",
        "Upgrade: websocket",
        "Sec-WebSocket-Version: 13",
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
        "Sec-WebSocket-Protocol: " + (json ? "hrana3" : "hrana3-protobuf"));
  }

  private static byte[] request(String line, String bearer, byte[] body) {
    return Bytes.concat(
        head(line, "Authorization: Bearer " + bearer, "Content-Length: " + body.length), body);
  }

  private static byte[] chunked(String line, String bearer, byte[] body) {
    return Bytes.concat(
        head(
            line,
            "Authorization: Bearer " + bearer,
            "Transfer-Encoding: chunked",
            "Expect: 100-continue",
            "Origin: null",
            "Idempotency-Key: " + Arrays.hashCode(body)),
        "%x;a=b\r\n".formatted(body.length).getBytes(ISO_8859_1),
        body,
        "\r\n0\r\nTrailer: 1\r\n\r\n".getBytes(ISO_8859_1));
  }

  private static byte[] head(String line, String... headers) {
    return "%s HTTP/1.1\r\nHost: edge:80\r\n%s\r\n\r\n"
        .formatted(line, String.join("\r\n", headers))
        .getBytes(ISO_8859_1);
  }
}
