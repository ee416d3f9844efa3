package dev.flotilla.edge.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.edge.Wire;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.Settlement;
import dev.flotilla.wire.status.NodeStatus;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an edge does about an attempt whose answer does not reach its client. */
class DeliveryTest {
  private final EdgeRig rig = new EdgeRig();
  private final FakePeers peers = rig.peers;
  private final Network host = rig.world.context("host").network();
  private final String token = rig.token(peers.create("app", 1000));
  private final List<Attempt> settled = new ArrayList<>();

  private Function<Attempt, CompletableFuture<?>> beforeSettling = _ -> completedFuture(null);

  @BeforeEach
  void settleAllAsNotApplied() {
    peers.queryTime = Duration.ofMillis(100);
    host.serve(
        ShardCalls.SETTLE,
        (_, settle) -> {
          settled.add(settle.getAttempt());
          peers.queryFailure = Optional.empty();
          return beforeSettling
              .apply(settle.getAttempt())
              .thenApply(
                  _ -> Settlement.newBuilder().setNotAppliedWithinNanos(Long.MAX_VALUE).build());
        });
  }

  @Test
  void aHeavyRequestIsSentAgainIfItsLeaderOutlivedIt() {
    assertThat(statusOfHeavyRequest(Advice.LEADER_LIVES)).isEqualTo(200);
    assertThat(peers.queries).hasSize(2);
  }

  @Test
  void butNotIfItsLeaderMayHaveDiedOfIt() {
    assertThat(statusOfHeavyRequest(Advice.NONE)).isEqualTo(503);
    assertThat(peers.queries).hasSize(1);
  }

  @Test
  void aLeaderThatWasOnlySilentForAWhileHasOutlivedIt() {
    host.serve(
        NodeCalls.STATUS,
        (_, _) ->
            Futures.delay(rig.world.context("host").loop(), Duration.ofSeconds(2))
                .thenApply(_ -> NodeStatus.getDefaultInstance()));

    assertThat(statusOfHeavyRequest(Advice.NONE)).isEqualTo(200);
    assertThat(peers.queries).hasSize(2);
  }

  @Test
  void aTransactionWhoseClientLeftAsItGotTheLockIsEnded() {
    peers.batonFlag = FakePeers.HOLDS_LOCK;
    assertThat(send().receive().status()).isEqualTo(200);
    assertThat(settled).isEmpty();

    hangUpBeforeTheAnswer();
    assertThat(settled).containsExactly(peers.queries.getLast().getAttempt());
  }

  @Test
  void soIsOneWithAnIdempotencyKey() {
    peers.batonFlag = FakePeers.HOLDS_LOCK;

    hangUpBeforeTheAnswer("Idempotency-Key: key");
    assertThat(settled).containsExactly(peers.queries.getLast().getAttempt());
  }

  @Test
  void aStreamWithoutTheLockIsLeftToExpire() {
    hangUpBeforeTheAnswer();
    assertThat(settled).isEmpty();
  }

  @Test
  void anAttemptThatIsBeingSettledIsVouchedForButNotAwaited() {
    List<Attempts> answers = new ArrayList<>();
    peers.queryFailure = Optional.of(Code.OUTCOME_UNKNOWN.because("the connection broke"));
    beforeSettling =
        attempt ->
            host.call(
                    "edge",
                    EdgeCalls.AWAITED,
                    Attempts.newBuilder().addAttempts(attempt).build(),
                    Duration.ofSeconds(1))
                .thenAccept(answers::add);

    assertThat(send().receive().status()).isEqualTo(200);
    assertThat(answers)
        .map(it -> it.toBuilder().clearClock().build())
        .containsExactly(Attempts.newBuilder().addAllVouchedFor(settled).build());
  }

  @Test
  void aWriteOnAnOpenStreamGivesWayToACloseOnceItsClientHasHungUp() {
    hangUpWhileSettling("baton", "{'type':'execute','stmt':{'sql':'DELETE FROM t'}}");
    assertThat(peers.queries).hasSize(2);
    assertThat(peers.queries.getLast().getRequestsList()).allMatch(StreamRequest::hasClose);
  }

  @Test
  void aCloseIsSentAllTheSame() {
    hangUpWhileSettling("baton", "{'type':'close'}");
    assertThat(peers.queries).hasSize(2);
  }

  @Test
  void aKeyedWriteLeavesItsStreamToItsRepeat() {
    hangUpWhileSettling(
        "w.baton", "{'type':'execute','stmt':{'sql':'COMMIT'}}", "Idempotency-Key: key");
    assertThat(peers.queries).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aHostCanHaveTheEdgeLookForAHangUpThatDoesNotShow(boolean isHalfClosed, boolean hangsUp) {
    peers.queryTime = Duration.ofSeconds(8);
    Wire wire = send();
    if (isHalfClosed) {
      wire.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    } else {
      wire.send("GET /health HTTP/1.1\r\n\r\n");
    }
    wire.runFor(Duration.ofSeconds(4));
    if (hangsUp) {
      wire.closeInSilence();
    }
    Attempts.Builder question =
        Attempts.newBuilder().addAttempts(peers.queries.getFirst().getAttempt());
    assertThat(ask(question).getUnsureList()).isEqualTo(question.getAttemptsList());

    assertThat(ask(question.setCheckClients(true)).getAttemptsCount()).isEqualTo(hangsUp ? 0 : 1);
    if (!hangsUp) {
      assertThat(wire.receive().head()).startsWith("HTTP/1.1 200 OK");
    }
  }

  @Test
  void theNextLeaderIsToldThatAHalfClosedClientHasWaited() {
    peers.queryFailure = Optional.of(Code.OUTCOME_UNKNOWN.because("the connection broke"));
    beforeSettling = _ -> Futures.delay(rig.world.context("host").loop(), Duration.ofSeconds(1));
    Wire wire = send();
    wire.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    wire.runFor(Duration.ofSeconds(2));

    assertThat(peers.queries).hasSize(2);
    assertThat(peers.queries.getLast().getClientInDoubt()).isTrue();
  }

  @Test
  void eachSendingIsDatedByTheClockThatTheEdgesAnswersShow() {
    Wire wire = send();
    wire.runFor(Duration.ofSeconds(3));

    long ageNanos =
        ask(Attempts.newBuilder().addAttempts(peers.queries.getFirst().getAttempt())).getClock()
            - peers.queries.getFirst().getSentAt();

    assertThat(Duration.ofNanos(ageNanos))
        .isBetween(Duration.ofMillis(2900), Duration.ofMillis(3100));
  }

  @Test
  void oneThatALoopReadsAsItWakesIsDatedFromBeforeItsPause() {
    assertThat(send().receive().status()).isEqualTo(200);
    Wire wire = rig.connect();
    rig.world.machine("edge").pause();
    rig.world.runFor(Duration.ofSeconds(2));
    rig.world.machine("edge").resume();

    wire.send(Wire.request("POST", "/db/acme/app/v3/pipeline", token, "{\"requests\":[]}"));
    assertThat(wire.receive().status()).isEqualTo(200);

    long gapNanos = peers.queries.getLast().getSentAt() - peers.queries.getFirst().getSentAt();
    assertThat(Duration.ofNanos(gapNanos)).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void anEdgeVouchesForNoGroupTokenOnOldNews() {
    peers.queryTime = Duration.ofSeconds(20);
    Wire wire = sendWith(rig.groupToken(), "DELETE FROM t");
    wire.runFor(Duration.ofSeconds(1));
    rig.world.machine("routing").pause();
    rotateGroup();
    wire.runFor(Duration.ofSeconds(5));
    Attempts.Builder question =
        Attempts.newBuilder().addAttempts(peers.queries.getFirst().getAttempt());

    assertThat(ask(question).getUnansweredList()).isEqualTo(question.getAttemptsList());
    rig.world.machine("routing").resume();
    wire.runFor(Duration.ofSeconds(2));
    assertThat(ask(question).getRevokedList()).isEqualTo(question.getAttemptsList());
  }

  @ParameterizedTest
  @CsvSource({"SELECT 1, true, 401", "SELECT 1, false, 200", "DELETE FROM t, true, 200"})
  void aLateReadIsNotShownToATokenThatHasDied(String sql, boolean isRotated, int status) {
    peers.queryTime = Duration.ofSeconds(8);
    Wire wire = sendWith(rig.groupToken(), sql);
    wire.runFor(Duration.ofSeconds(1));
    if (isRotated) {
      rotateGroup();
    }

    assertThat(wire.receive().status()).isEqualTo(status);
  }

  private void rotateGroup() {
    peers.defaultGroup = peers.defaultGroup.toBuilder().setTokenGeneration(1).build();
  }

  private Wire sendWith(String bearer, String sql) {
    String body =
        "{'requests':[{'type':'execute','stmt':{'sql':'%s'}},{'type':'close'}]}".formatted(sql);
    Wire wire = rig.connect();
    wire.send(Wire.request("POST", "/db/acme/app/v3/pipeline", bearer, body.replace('\'', '"')));
    return wire;
  }

  private Attempts ask(Attempts.Builder question) {
    return rig.world.await(
        host.call("edge", EdgeCalls.AWAITED, question.build(), Duration.ofSeconds(1)));
  }

  private void hangUpWhileSettling(String baton, String request, String... headers) {
    peers.queryFailure = Optional.of(Code.OUTCOME_UNKNOWN.because("the connection broke"));
    beforeSettling = _ -> Futures.delay(rig.world.context("host").loop(), Duration.ofSeconds(1));
    String body = "{'baton':'%s','requests':[%s]}".formatted(baton, request);
    Wire wire = rig.connect();
    wire.send(
        Wire.request("POST", "/db/acme/app/v3/pipeline", token, body.replace('\'', '"'), headers));
    wire.runFor(Duration.ofMillis(500));
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(2));
  }

  private void hangUpBeforeTheAnswer(String... headers) {
    int before = peers.queries.size();
    Wire wire = send(headers);
    while (peers.queries.size() == before) {
      wire.runFor(Duration.ofMillis(1));
    }
    rig.hangUp(wire);
  }

  private int statusOfHeavyRequest(Advice advice) {
    peers.queryFailure = Optional.of(Code.OUTCOME_UNKNOWN.because("deposed", advice));
    peers.onQuery =
        query ->
            host.send(
                "edge",
                EdgeCalls.HEAVY,
                Attempts.newBuilder().addAttempts(query.getAttempt()).build());
    return send().receive().status();
  }

  private Wire send(String... headers) {
    String body = "{'requests':[{'type':'execute','stmt':{'sql':'BEGIN IMMEDIATE'}}]}";
    Wire wire = rig.connect();
    wire.send(
        Wire.request("POST", "/db/acme/app/v3/pipeline", token, body.replace('\'', '"'), headers));
    return wire;
  }
}
