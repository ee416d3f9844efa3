package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.Value;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HttpServerTest {
  private static final String PIPELINE = "/db/acme/app/v2/pipeline";
  private static final String LIST = "/v1/organizations/acme/databases";
  private static final int LIMIT = Limits.DEFAULT.requestBytes();

  private final EdgeRig rig = new EdgeRig();
  private final String token = rig.token(rig.peers.create("app", 1000));
  private final Wire wire = rig.connect();

  @AfterEach
  void nothingStaysHeld() {
    rig.hangUp(wire);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() {
    rig.peers.queryTime = Duration.ofMillis(50);
    wire.send(
        query("first")
            + Wire.request("POST", PIPELINE, "bad", "{}")
            + Wire.request("GET", "/health", "", "").repeat(100)
            + query("last"));
    assertThat(wire.channel.config().isAutoRead()).isFalse();
    assertThat(wire.receive().body()).contains("first");
    assertThat(wire.receive().status()).isEqualTo(401);
    IntStream.range(0, 100)
        .forEach(_ -> assertThat(wire.receive().body()).isEqualTo("{\"ok\":true}"));
    assertThat(wire.receive().body()).contains("last");
    assertThat(wire.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aCodeMeantForOtherNodesReachesTheClientAsUnavailable() {
    rig.peers.queryFailure = Optional.of(Code.FENCED.because("overtaken"));
    wire.send(query("SELECT 1"));
    Wire.Received answer = wire.receive();
    assertThat(answer.json().get("code").asText()).isEqualTo("UNAVAILABLE");
    assertThat(answer.head()).contains("503", "retry-after: 1");
  }

  @Test
  void eachOfAFloodsRefusalsComesWholeAndLeavesItsConnectionUsable() {
    List<Wire> flood = Stream.generate(rig::connect).limit(500).toList();
    rig.peers.queryTime = Duration.ofMillis(50);
    rig.peers.queryFailure = Optional.of(QueryScheduler.OVERLOADED);
    flood.forEach(it -> it.send(query("SELECT 1")));
    for (Wire each : flood) {
      Wire.Received refusal = each.receive();
      assertThat(refusal.head()).contains("429", "retry-after: 1");
      assertThat(refusal.json().get("code").asText()).isEqualTo("OVERLOADED");
    }

    rig.peers.queryFailure = Optional.empty();
    flood.getLast().send(query("again"));
    assertThat(flood.getLast().receive().body()).contains("again");
    flood.forEach(rig::hangUp);
  }

  @Test
  void aRequestMayArriveByteByByte() {
    for (byte each : query("żółć").getBytes(UTF_8)) {
      wire.send(new byte[] {each});
    }
    assertThat(wire.receive().body()).contains("żółć");
  }

  @Test
  void largeRequestsAndAnswersPass() {
    String sql = "x".repeat(3 << 20);
    wire.send(query(sql));
    assertThat(wire.receive().json().at("/results/0/response/result/rows/0/0/value").asText())
        .isEqualTo(sql);
  }

  @Test
  void aDeclaredLengthPastTheLimitIsRefusedBeforeTheBody() {
    wire.send(head("Content-Length: " + (LIMIT + 1)));
    Wire.Received refusal = wire.receive();
    assertThat(refusal.status()).isEqualTo(413);
    assertThat(refusal.message()).contains(LIMIT + " bytes");
    assertThat(wire.channel.isOpen()).isTrue();
    wire.send(new byte[LIMIT + 1]);
    assertThat(wire.awaitClose()).isEmpty();
  }

  @Test
  void aChunkedBodyIsRefusedAsItPassesTheLimit() {
    wire.send(head("Transfer-Encoding: chunked") + Integer.toHexString(LIMIT + 1) + "\r\n");
    wire.send(new byte[LIMIT + 1]);
    assertThat(wire.receive().status()).isEqualTo(413);
    assertThat(rig.api.budget().heldBytes()).isLessThan(Budget.SMALL_BYTES);
  }

  @Test
  void aClientIsNotBlamedForABodyThatTheServiceHoldsUp() {
    Wire upload = rig.connect(new Slow(rig.api.budget(), new CompletableFuture<>()));
    upload.send(head("Content-Length: 100") + "the first piece");
    upload.runFor(Duration.ofSeconds(20));

    Wire.Received refusal = upload.receive();
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.head()).contains("retry-after: 1");
  }

  @Test
  void theTimeThatTheServiceTookIsNotChargedToTheClient() {
    CompletableFuture<Void> taken = new CompletableFuture<>();
    Wire upload = rig.connect(new Slow(rig.api.budget(), taken));
    upload.send(head("Content-Length: 10") + "first");
    upload.runFor(Duration.ofSeconds(14));
    taken.complete(null);
    upload.runFor(Duration.ofSeconds(3));
    upload.send("other");

    assertThat(upload.receive().status()).isEqualTo(200);
  }

  @Test
  void aStopWaitsForAClientThatComesBackToItsIdleConnection() {
    CompletableFuture<Void> finished = rig.stop();
    wire.runFor(Duration.ofSeconds(3));
    assertThat(finished).isNotDone();

    wire.send("GET /health HTTP/1.1\r\nHost: edge\r\n\r\n");
    assertThat(wire.receive().head()).contains("200 OK", "connection: close");
    wire.runFor(Duration.ofMillis(100));
    assertThat(finished).isDone();
  }

  @Test
  void andForASlowRequest() {
    rig.peers.queryTime = Duration.ofSeconds(25);
    wire.send(query("slow"));
    CompletableFuture<Void> finished = rig.stop();
    wire.runFor(Duration.ofSeconds(24));
    assertThat(finished).isNotDone();

    assertThat(wire.receive().status()).isEqualTo(200);
    wire.runFor(Duration.ofMillis(100));
    assertThat(finished).isDone();
  }

  @Test
  void butTakesNoRequestThatItsExitCouldCutOff() {
    CompletableFuture<Void> finished = rig.stop();
    wire.runFor(Duration.ofMillis(5_100));

    assertThat(finished).isDone();
    assertThat(wire.channel.isOpen()).isFalse();
  }

  @Test
  void aDownloadWhoseClientLeftBeforeItBeganIsClosed() {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    Wire download = rig.connect(new Late(rig.api.budget(), answer));
    download.send("GET /dump HTTP/1.0\r\n\r\n");
    download.channel.close();

    answer.complete(Response.streamed("text/plain", new byte[0], new Unread(closed)));
    download.runFor(Duration.ofSeconds(1));

    assertThat(closed).isDone();
  }

  private record Late(Budget budget, CompletableFuture<Response> answer) implements Service {
    @Override
    public Handler accept(RequestHead request) {
      return new Handler(LIMIT, () -> answer);
    }
  }

  private record Unread(CompletableFuture<Void> closed) implements Pieces {
    @Override
    public boolean hasNext() {
      return true;
    }

    @Override
    public CompletableFuture<byte[]> next() {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {
      closed.complete(null);
    }
  }

  /** Takes no piece of a body until {@code taken} completes. */
  private record Slow(Budget budget, CompletableFuture<Void> taken)
      implements Service, Service.Sink {
    @Override
    public Handler accept(RequestHead request) {
      return new Handler(LIMIT, this);
    }

    @Override
    public CompletableFuture<?> write(ByteString piece) {
      return taken;
    }

    @Override
    public CompletableFuture<Response> end() {
      return completedFuture(Response.empty(200));
    }
  }

  @Test
  void largeRequestsCannotCrowdOutSmallOnes() {
    List<Wire> slow = Stream.generate(rig::connect).limit(16).toList();
    for (int i = 0; i < slow.size(); i++) {
      int bytes = i < 8 ? LIMIT : 1 << 20; // The later ones take what the largest leave.
      slow.get(i).send(head("Content-Length: " + bytes));
      slow.get(i).send(new byte[bytes - 1]);
    }
    wire.send(query("x".repeat(1 << 20)));
    Wire.Received refusal = wire.receive();
    assertThat(refusal.status()).isEqualTo(429);
    assertThat(refusal.head()).contains("retry-after: 1");
    assertThat(rig.peers.queries).isEmpty();
    wire.send(query("small"));
    assertThat(wire.receive().status()).isEqualTo(200);

    wire.runFor(Duration.ofMinutes(3));
    assertThat(slow).noneMatch(other -> other.channel.isOpen());
  }

  @Test
  void requestsOfManySmallPartsWaitAsBytesAndSoHaveRoom() {
    rig.peers.queryTime = Duration.ofSeconds(1);
    StreamRequest.Builder request = StreamRequest.newBuilder();
    Value one = Value.newBuilder().setInteger(1).build();
    request.getExecuteBuilder().getStmtBuilder().addAllArgs(Collections.nCopies(450_000, one));
    byte[] body = PipelineRequest.newBuilder().addRequests(request).build().toByteArray();
    List<Wire> others = Stream.generate(rig::connect).limit(3).toList();
    for (Wire other : others) {
      other.send(head("Content-Length: " + body.length).replace("/v2/", "/v3-protobuf/"));
      other.send(body);
    }
    assertThat(others.stream().map(other -> other.receive().status()))
        .containsExactly(200, 200, 200);
  }

  @Test
  void tooManyStatementsAreRefused() {
    String closes = String.join(",", Collections.nCopies(100_001, "{\"type\":\"close\"}"));
    Wire.Received refusal = wire.call("POST", PIPELINE, token, "{\"requests\":[" + closes + "]}");
    assertThat(refusal.status()).isEqualTo(413);
    assertThat(refusal.message()).contains("100000 statements");
  }

  @Test
  void aClientThatWaitsToContinueIsToldTo() {
    wire.send(head("Expect: 100-continue\r\nContent-Length: 15"));
    assertThat(wire.receive().status()).isEqualTo(100);
    wire.send("{\"requests\":[]}");
    assertThat(wire.receive().status()).isEqualTo(200);
  }

  @Test
  void aRequestThatIsCutShortIsNotRun() {
    wire.send(head("Content-Length: 16") + "{\"requests\":[]}");
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(1));
    assertThat(rig.peers.queries).isEmpty();
  }

  @Test
  void brokenHttpIsRefusedAndTheConnectionClosed() {
    wire.send(head("Content-Length: many"));
    assertThat(wire.receive().message()).startsWith("the request is not valid HTTP");
    assertThat(wire.awaitClose()).isEmpty();
  }

  @Test
  void browsersMayCall() {
    assertThat(wire.call("OPTIONS", PIPELINE, "", "", "Origin: https://app.example").head())
        .contains("204", "access-control-allow-origin: *", "Authorization");
    assertThat(wire.call("POST", PIPELINE, "", "", "Origin: https://app.example").head())
        .contains("401", "access-control-allow-origin: *");
  }

  @Test
  void aLongListIsFetchedNoFasterThanItIsRead() {
    IntStream.range(0, 2_500).forEach(i -> rig.peers.create("db-" + i, 1000));
    wire.setReading(false);
    wire.send(Wire.request("GET", LIST, rig.apiToken(), ""));
    wire.runFor(Duration.ofSeconds(10));
    assertThat(rig.peers.listPagesServed).isEqualTo(1);

    wire.setReading(true);
    assertThat(wire.receive().head()).contains("chunked");
    String body = wire.takeThrough("\r\n0\r\n\r\n").replaceAll("(^|\r\n)[0-9a-f]+\r\n", "");
    assertThat(ApiJson.parse(ByteString.copyFromUtf8(body)).findValuesAsText("Name"))
        .hasSize(2_501)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void aListThatBreaksOffNeverLooksWhole() {
    IntStream.range(0, 1_500).forEach(i -> rig.peers.create("db-" + i, 1000));
    rig.peers.listPagesLeft = 1;
    wire.send(Wire.request("GET", LIST, rig.apiToken(), ""));
    assertThat(wire.awaitClose()).contains("db-0").doesNotEndWith("\r\n0\r\n\r\n");
  }

  private String head(String headers) {
    return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(PIPELINE, token, headers);
  }

  private String query(String sql) {
    return Wire.request(
        "POST",
        PIPELINE,
        token,
        "{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"sql\":\"" + sql + "\"}}]}");
  }
}
