package dev.flotilla.edge.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.edge.Wire;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Heap;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.TableRules;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SocketTest {
  private static final int TEXT = 0x81;
  private static final int BINARY = 0x82;
  private static final int CLOSE = 0x88;
  private static final int PING = 0x89;
  private static final int PONG = 0x8a;
  private static final String OPEN = "{'type':'open_stream','stream_id':1}";
  private static final String CLOSE_STREAM = "{'type':'close_stream','stream_id':1}";

  private final EdgeRig rig = new EdgeRig();
  private final Database app = rig.peers.create("app", 1000);
  private final List<Query> queries = rig.peers.queries;
  private final Wire wire = rig.connect();
  private int lastId;

  @BeforeEach
  void shakeHands() {
    Wire.Received answer =
        wire.call(
            "GET",
            "/db/acme/app/",
            "",
            "",
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
            "Sec-WebSocket-Protocol: hrana1",
            "Sec-WebSocket-Protocol: hrana9, hrana3");
    assertThat(answer.head()).contains("101", "sec-websocket-protocol: hrana3");
  }

  @AfterEach
  void nothingStaysHeld() {
    rig.hangUp(wire);
  }

  @Test
  void aQuietSocketIsPingedEveryFifteenSeconds() {
    greet();
    long start = rig.edge.context().loop().nanoTime();
    for (int i = 0; i < 10; i++) {
      wire.runFor(Duration.ofSeconds(15));
      assertThat(wire.take(2)).containsExactly(PING, 0);
    }

    assertThat(Duration.ofNanos(rig.edge.context().loop().nanoTime() - start))
        .isLessThan(Duration.ofSeconds(155));
  }

  @Test
  void halfAnEmojiFailsOnlyItsOwnRequest() {
    greet();
    send(OPEN, execute("\\ud83d"), execute("b"));
    assertThat(receive(3))
        .extracting(reply -> reply.get("type").asText() + " " + reply.get("request_id"))
        .containsExactly("response_ok 1", "response_error 2", "response_ok 3");
  }

  @Test
  void orItsOwnCursor() {
    greet();
    send(
        OPEN,
        "{'type':'open_cursor','stream_id':1,'cursor_id':1,"
            + "'batch':{'steps':[{'stmt':{'sql':'\\ud83d'}}]}}",
        "{'type':'fetch_cursor','cursor_id':1,'max_count':1}",
        "{'type':'close_cursor','cursor_id':1}",
        execute("b"));
    assertThat(receive(5))
        .extracting(reply -> reply.get("type").asText() + " " + reply.get("request_id"))
        .containsExactlyInAnyOrder(
            "response_ok 1",
            "response_error 2",
            "response_error 3",
            "response_ok 4",
            "response_ok 5");
  }

  @Test
  void requestsThatArriveTogetherAreOnePipeline() {
    greet();
    send(OPEN, execute("a"), execute("b"), "{'type':'close_stream','stream_id':1}");
    assertThat(receive(4))
        .extracting(reply -> reply.at("/response/type").asText())
        .containsExactly("open_stream", "execute", "execute", "close_stream");
    assertThat(queries).extracting(Query::getRequestsCount).containsExactly(3);
  }

  @Test
  void theReplyToAnOpenLeavesWithThatOfTheStatementBehindIt() {
    greet();
    rig.peers.queryTime = Outflow.PATIENCE.dividedBy(2);
    send(OPEN, execute("a"));

    assertThat(timeToNextReply()).isGreaterThanOrEqualTo(rig.peers.queryTime);
    assertThat(timeToNextReply()).isZero();
  }

  @Test
  void butWaitsOnlyAMomentForIt() {
    greet();
    rig.peers.queryTime = Duration.ofSeconds(1);
    send(OPEN, execute("a"));

    assertThat(timeToNextReply()).isLessThan(Outflow.PATIENCE.multipliedBy(2));
  }

  @Test
  void andNotAtAllIfNoStatementFollows() {
    greet();
    rig.peers.queryTime = Duration.ofSeconds(1);
    send(OPEN, execute("a"));
    receive();
    send(on(2, OPEN));

    assertThat(timeToNextReply()).isLessThan(Outflow.PATIENCE.dividedBy(2));
  }

  private Duration timeToNextReply() {
    long start = rig.edge.context().loop().nanoTime();
    receive();
    return Duration.ofNanos(rig.edge.context().loop().nanoTime() - start);
  }

  @Test
  void aPragmaThatTurnsKeysOffWaitsForACloseThatIsOnItsWay() {
    greet();
    send(OPEN, execute("PRAGMA foreign_keys = OFF"));
    wire.runFor(Duration.ofMillis(500));
    assertThat(queries).isEmpty();

    send(CLOSE_STREAM);
    receive(3);
    assertThat(queries).extracting(Query::getRequestsCount).containsExactly(2);
  }

  @Test
  void itWaitsOnlyUntilThePong() {
    greet();
    send(OPEN, execute("PRAGMA foreign_keys = OFF"));
    receive();
    byte[] ping = wire.take(2);
    wire.send(Wire.frame(PONG, wire.take(ping[1])));
    wire.runFor(Duration.ofMillis(500));

    assertThat(statements()).containsExactly("PRAGMA foreign_keys = OFF");
  }

  @Test
  void orForASecondIfNoPongComes() {
    greet();
    send(OPEN, execute("PRAGMA foreign_keys = OFF"));
    wire.runFor(Duration.ofMillis(1500));

    assertThat(statements()).containsExactly("PRAGMA foreign_keys = OFF");
  }

  @Test
  void oneThatTurnsThemOnDoesNotWait() {
    greet();
    send(OPEN, execute("PRAGMA foreign_keys = ON"));
    wire.runFor(Duration.ofMillis(500));

    assertThat(statements()).containsExactly("PRAGMA foreign_keys = ON");
  }

  @Test
  void aLargeRequestKeepsItsPlaceInTheStream() {
    greet();
    String large = "x".repeat(200_000);
    send(OPEN, execute(large), execute("small"));
    assertThat(receive(3))
        .extracting(reply -> reply.get("request_id").asInt())
        .containsExactly(1, 2, 3);
    assertThat(statements()).containsExactly(large, "small");
  }

  @Test
  void repliesOfEverySizeArriveWholeAndInOrder() {
    greet();
    send(OPEN);
    receive();
    List<String> texts =
        IntStream.of(1, 15_000, 2, 16_000, 17_000, 3, 65_000, 4, 70_000, 5)
            .mapToObj("x"::repeat)
            .toList();
    send(texts.stream().map(SocketTest::execute).toArray(String[]::new));

    assertThat(receive(texts.size()))
        .extracting(reply -> reply.at("/response/result/rows/0/0/value").asText())
        .isEqualTo(texts);
  }

  @Test
  void aSmallStatementAsksNothingOfTheBudgetButManyAreCharged() {
    greet();
    rig.peers.queryTime = Duration.ofSeconds(1);
    send(OPEN, execute("a"), CLOSE_STREAM);
    assertThat(rig.api.budget().heldBytes()).isZero();

    send(on(2, OPEN));
    send(Collections.nCopies(100, on(2, execute("b"))).toArray(String[]::new));
    assertThat(rig.api.budget().heldBytes()).isGreaterThan(100 << 10);
    receive(104);
  }

  @Test
  void nothingRunsOnAStreamAfterOneOfItsPipelinesFailed() {
    greet();
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));
    send(OPEN, execute("BEGIN"));
    assertThat(receive(2).getLast().at("/error/code").asText()).isEqualTo("OVERLOADED");
    rig.peers.queryFailure = Optional.empty();
    send(execute("INSERT"));
    assertThat(receive().at("/error/code").asText()).isEqualTo("STREAM_EXPIRED");
    assertThat(statements()).containsExactly("BEGIN");
  }

  @Test
  void aDisconnectClosesTheStreamsAndDropsWhatWasNotSent() {
    greet();
    rig.peers.queryTime = Duration.ofMillis(100);
    send(OPEN, execute("BEGIN"));
    send(execute("COMMIT"));
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(1));
    assertThat(statements()).containsExactly("BEGIN");
    assertThat(queries.getLast().getBaton()).isEqualTo("baton-1");
    assertThat(queries.getLast().getRequests(0).hasClose()).isTrue();
  }

  @Test
  void aHostLearnsThatTheStreamEndsWithThisStartOfTheEdge() {
    greet();
    send(OPEN, execute("BEGIN"));
    receive(2);
    Attempt made = queries.getFirst().getAttempt();
    Attempt earlier = made.toBuilder().setEdge(made.getEdge() + 1).build();
    Network host = rig.world.context("host").network();

    assertThat(queries.getFirst().getEndsWithEdge()).isTrue();
    rig.world.await(EdgeInquiries.checkRuns(host, "edge", made));
    assertThat(rig.world.awaitFailure(EdgeInquiries.checkRuns(host, "edge", earlier)).code())
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void aHostLearnsThatNobodyAwaitsAQueuedWrite() {
    greet();
    rig.peers.queryTime = Duration.ofMillis(500);
    send(OPEN, execute("INSERT"), "{'type':'close_stream','stream_id':1}");
    wire.runFor(Duration.ofMillis(10));
    Attempts queued = Attempts.newBuilder().addAttempts(queries.getFirst().getAttempt()).build();
    Supplier<Attempts> awaited =
        () ->
            rig.world.await(
                rig.world
                    .context("host")
                    .network()
                    .call("edge", EdgeCalls.AWAITED, queued, Duration.ofSeconds(1)));
    assertThat(awaited.get().toBuilder().clearClock().build()).isEqualTo(queued);
    wire.channel.close();
    assertThat(awaited.get().getAttemptsList()).isEmpty();
  }

  @Test
  void aStoredTextMeansWhatItDidWhenTheRequestArrived() {
    greet();
    String use = "{'type':'execute','stream_id':1,'stmt':{'sql_id':5}}";
    send(OPEN, store("old"), use, "{'type':'close_sql','sql_id':5}", store("new"), use);
    receive(6);
    assertThat(statements()).containsExactly("old", "new");
  }

  @Test
  void storedTextsCannotGrowARequestPastTheLimit() {
    greet();
    String steps = String.join(",", Collections.nCopies(1_000, "{'stmt':{'sql_id':5}}"));
    send(
        OPEN,
        store("x".repeat(50_000)),
        "{'type':'batch','stream_id':1,'batch':{'steps':[" + steps + "]}}");
    assertThat(receive(3).getLast().at("/error/code").asText()).isEqualTo("TOO_LARGE");
    assertThat(queries).isEmpty();
  }

  @Test
  void fetchesSentBeforeTheCursorIsReadyGetItsEntriesInOrder() {
    greet();
    String fetch = "{'type':'fetch_cursor','cursor_id':2,'max_count':2}";
    send(
        OPEN,
        "{'type':'open_cursor','stream_id':1,'cursor_id':2,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}",
        fetch,
        fetch);
    List<JsonNode> replies = new ArrayList<>(receive(4));
    replies.sort(Comparator.comparing(reply -> reply.get("request_id").asInt()));
    assertThat(replies.get(2).at("/response/entries/0/type").asText()).isEqualTo("step_begin");
    assertThat(replies.get(2).at("/response/done").asBoolean()).isFalse();
    assertThat(replies.get(3).at("/response/entries/0/type").asText()).isEqualTo("step_end");
    assertThat(replies.get(3).at("/response/done").asBoolean()).isTrue();
  }

  @Test
  void readingStopsWhileTooMuchIsUnanswered() {
    greet();
    send(OPEN);
    send(Collections.nCopies(1_100, execute("a")).toArray(String[]::new));
    assertThat(wire.channel.config().isAutoRead()).isFalse();
    receive(1_101);
    wire.runFor(Duration.ofMillis(1));
    assertThat(wire.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void butNotWhileTheLocksHolderHasYetToCommit() {
    greet();
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    send(OPEN, execute("BEGIN IMMEDIATE"), on(2, OPEN));
    receive(3);
    rig.peers.queryTime = Duration.ofSeconds(20);

    send(Collections.nCopies(1_100, on(2, execute("a"))).toArray(String[]::new));
    assertThat(wire.channel.config().isAutoRead()).isTrue();
    send(execute("INSERT"), execute("COMMIT"));
    assertThat(wire.channel.config().isAutoRead()).isFalse();
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(21));
  }

  @Test
  void storedTextsAreChargedForEachUse() {
    greet();
    rig.peers.queryTime = Duration.ofSeconds(20);
    send(store("x".repeat(50_000)));
    String steps = String.join(",", Collections.nCopies(200, "{'stmt':{'sql_id':5}}"));
    for (int stream = 1; stream <= 12; stream++) {
      send(
          on(stream, OPEN),
          on(stream, "{'type':'batch','stream_id':1,'batch':{'steps':[" + steps + "]}}"));
    }
    send(on(12, execute("later")));

    assertThat(
            receive(18).stream()
                .map(it -> it.at("/error/code").asText())
                .filter(it -> !it.isEmpty()))
        .containsExactly("OVERLOADED", "OVERLOADED", "OVERLOADED", "OVERLOADED", "STREAM_EXPIRED");
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(21));
  }

  @Test
  void aClientThatTakesNoAnswersHasNoMoreOfItsRequestsRun() {
    greet();
    wire.setReading(false);
    send(OPEN);
    send(Collections.nCopies(300, execute("x".repeat(20_000))).toArray(String[]::new));
    wire.runFor(Duration.ofSeconds(1));
    assertThat(statements()).hasSize(128);

    wire.setReading(true);
    receive(301);
  }

  @Test
  void butTheLocksHolderCommitsBehindALargeAnswer() {
    greet();
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    send(OPEN, execute("BEGIN IMMEDIATE"), on(2, OPEN), on(3, OPEN));
    receive(4);
    wire.setReading(false);
    send(on(2, execute("x".repeat(2_000_000))));
    wire.runFor(Duration.ofSeconds(1));

    for (String request : List.of(on(3, execute("other")), execute("INSERT"), execute("COMMIT"))) {
      send(request);
      wire.runFor(Duration.ofSeconds(1));
    }
    assertThat(statements().subList(2, statements().size())).containsExactly("INSERT", "COMMIT");
    wire.setReading(true);
    receive(4);
  }

  @Test
  void whileItsOwnAnswersStayBounded() {
    greet();
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    wire.setReading(false);
    send(OPEN);
    send(Collections.nCopies(500, execute("x".repeat(20_000))).toArray(String[]::new));
    wire.runFor(Duration.ofSeconds(1));
    assertThat(statements()).hasSize(256);

    wire.setReading(true);
    receive(501);
  }

  @Test
  void aStreamThatIsHeldBackIsNeverIdleForLong() {
    greet();
    send(OPEN, execute("BEGIN"), on(2, OPEN));
    receive(3);
    wire.setReading(false);
    send(on(2, execute("x".repeat(2_000_000))), on(2, CLOSE_STREAM));
    wire.runFor(Duration.ofSeconds(1));
    send(execute("COMMIT"));

    for (int i = 0; i < 4; i++) {
      queries.clear();
      wire.runFor(Duration.ofSeconds(6));
      assertThat(queries).hasSizeBetween(1, 2).allMatch(it -> !it.getBaton().isEmpty());
      assertThat(statements()).isEmpty();
    }
    wire.setReading(true);
    assertThat(receive(3)).noneMatch(reply -> reply.has("error"));
    assertThat(statements()).containsExactly("COMMIT");
  }

  @Test
  void aCleanStopWaitsForARequestUnderWay() {
    greet();
    rig.peers.queryTime = Duration.ofSeconds(7);
    send(OPEN, execute("a"), CLOSE_STREAM);
    receive();
    var stopped = rig.stop();

    wire.runFor(Duration.ofSeconds(6));
    assertThat(stopped).isNotDone();
    wire.runFor(Duration.ofSeconds(2));
    assertThat(receive(2)).noneMatch(reply -> reply.has("error"));
    assertGoodbye();
    assertThat(stopped).isCompleted();
  }

  @Test
  void andForATransactionThatGoesOn() {
    greet();
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    send(OPEN, execute("BEGIN IMMEDIATE"));
    receive(2);
    var stopped = rig.stop();
    useStreamFor(25);

    send(execute("COMMIT"), CLOSE_STREAM);
    assertThat(receive(2)).noneMatch(reply -> reply.has("error"));
    assertGoodbye();
    wire.runFor(Duration.ofMillis(100));
    assertThat(stopped).isCompleted();
  }

  @Test
  void butNotForAStreamThatIsIdleForLongerThanATransactionMayBe() {
    greet();
    send(OPEN, execute("a"));
    receive(2);
    var stopped = rig.stop();
    wire.runFor(Duration.ofMillis(10_100));

    assertThat(stopped).isCompleted();
    assertGoodbye();
  }

  @Test
  void aCallerThatIsDoneWaitsWhileAnotherFinishesItsTransaction() {
    greet();
    var _ = rig.stop();
    wire.runFor(Duration.ofMillis(4_900));
    send(OPEN, execute("BEGIN"), on(2, OPEN), on(2, execute("BEGIN")));
    receive(4);
    wire.runFor(Duration.ofMillis(200));

    send(execute("COMMIT"), CLOSE_STREAM);
    wire.runFor(Duration.ofSeconds(1));
    send(on(2, execute("INSERT")));
    assertThat(receive().get("request_id").asInt()).isEqualTo(lastId);
    send(on(2, execute("COMMIT")), on(2, CLOSE_STREAM));

    assertThat(receive(4)).noneMatch(reply -> reply.has("error"));
    assertGoodbye();
  }

  @Test
  void itClosesASocketTogetherWithAnAnswerThatItsClientWaitsFor() {
    greet();
    var _ = rig.stop();
    wire.runFor(Duration.ofSeconds(2));

    send(OPEN, execute("a"), CLOSE_STREAM);
    assertThat(receive(3)).noneMatch(reply -> reply.has("error"));
    send(OPEN, execute("too late"));

    assertGoodbye();
    assertThat(statements()).containsExactly("a");
  }

  @Test
  void butLetsAnOpenStreamGoOnAndHoldsNoAnswerBehindASlowOne() {
    greet();
    var _ = rig.stop();
    wire.runFor(Duration.ofMillis(1_100));
    send(OPEN, execute("BEGIN"));
    receive(2);
    wire.runFor(Duration.ofSeconds(1));

    send(execute("COMMIT"), CLOSE_STREAM);
    wire.runFor(Duration.ofMillis(100));
    rig.peers.queryTime = Duration.ofSeconds(5);
    send(on(2, OPEN), on(2, execute("slow")), on(2, CLOSE_STREAM));
    long start = rig.world.nanos();

    assertThat(receive(3)).noneMatch(reply -> reply.has("error"));
    assertThat(Duration.ofNanos(rig.world.nanos() - start)).isLessThan(Duration.ofSeconds(1));
    assertThat(receive(2)).noneMatch(reply -> reply.has("error"));
    assertGoodbye();
  }

  @Test
  void atTheLastCallAnAnswerWaitsForTheQueryThatOverlapsIt() {
    greet();
    var _ = rig.stop();
    wire.runFor(Duration.ofMillis(4_500));
    rig.peers.queryTime = Duration.ofSeconds(1);
    send(OPEN, execute("a"), CLOSE_STREAM);
    wire.runFor(Duration.ofMillis(100));
    rig.peers.queryTime = Duration.ofSeconds(2);
    send(on(2, OPEN), on(2, execute("b")), on(2, CLOSE_STREAM));

    assertThat(receive(4)).noneMatch(reply -> reply.has("error"));
    send(OPEN, execute("too late"), CLOSE_STREAM);

    assertThat(receive(2)).noneMatch(reply -> reply.has("error"));
    assertGoodbye();
    assertThat(statements()).containsExactly("a", "b");
  }

  @Test
  void aStreamWhoseAnswerWaitsBehindAnothersIsNeverIdleForLong() {
    greet();
    wire.setReading(false);
    send(
        on(2, OPEN),
        on(2, execute("x".repeat(2_000_000))),
        on(2, CLOSE_STREAM),
        OPEN,
        execute("BEGIN"));
    wire.runFor(Duration.ofSeconds(1));

    for (int i = 0; i < 3; i++) {
      queries.clear();
      wire.runFor(Duration.ofSeconds(6));
      assertThat(queries).hasSizeBetween(1, 2).allMatch(it -> it.getRequestsCount() == 0);
    }
    wire.setReading(true);
    receive(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE", "UNAUTHORIZED"})
  void aKeepAliveThatIsRefusedEndsNoStream(Code refusal) {
    beginBehindALargeAnswer();
    rig.peers.queryFailure = Optional.of(refusal.because("not now"));
    wire.runFor(Duration.ofSeconds(6));
    assertThat(queries).hasSizeBetween(1, 8);

    rig.peers.queryFailure = Optional.empty();
    queries.clear();
    wire.runFor(Duration.ofSeconds(2));
    assertThat(queries).as("the next keep-alive").hasSize(1);
    wire.setReading(true);
    send(execute("COMMIT"));
    assertThat(receive(3)).noneMatch(reply -> reply.has("error"));
    assertThat(queries.getLast().getBaton()).isNotEmpty();
  }

  @Test
  void butOneThatFindsItExpiredIsTheLast() {
    beginBehindALargeAnswer();
    rig.peers.queryFailure = Optional.of(Code.STREAM_EXPIRED.because("gone"));
    wire.runFor(Duration.ofSeconds(20));
    rig.peers.queryFailure = Optional.empty();
    wire.setReading(true);
    send(execute("COMMIT"));

    assertThat(receive(3).getLast().at("/error/code").asText()).isEqualTo("STREAM_EXPIRED");
    assertThat(queries).hasSize(1);
  }

  @Test
  void aStreamIsKeptUntilItsClientHasReadWhatTheNetworkTook() {
    beginBehindALargeAnswer();
    wire.setReading(true);
    for (int i = 0; i < 3; i++) {
      queries.clear();
      wire.runFor(Duration.ofSeconds(6));
      assertThat(queries).hasSizeBetween(1, 2).allMatch(it -> it.getRequestsCount() == 0);
    }

    receive(2);
    send(on(3, OPEN));
    receive();
    queries.clear();
    wire.runFor(Duration.ofSeconds(20));
    assertThat(queries).isEmpty();
  }

  @Test
  void butNotForEverIfItAnswersNoPing() {
    beginBehindALargeAnswer();
    wire.setReading(true);
    wire.runFor(Duration.ofSeconds(61));

    queries.clear();
    wire.runFor(Duration.ofSeconds(20));
    assertThat(queries).isEmpty();
  }

  @Test
  void aDisconnectAlsoDropsWhatWaitsAheadOfAStreamsClose() {
    beginBehindALargeAnswer();
    send(execute("INSERT"), execute("COMMIT"), CLOSE_STREAM);
    wire.runFor(Duration.ofSeconds(1));
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(1));

    assertThat(statements()).isEmpty();
    assertThat(queries.getLast().getRequests(0).hasClose()).isTrue();
  }

  /** Leaves stream 1 open and idle, and two replies unread. */
  private void beginBehindALargeAnswer() {
    greet();
    send(OPEN, execute("BEGIN"), on(2, OPEN));
    receive(3);
    wire.setReading(false);
    send(on(2, execute("x".repeat(2_000_000))), on(2, CLOSE_STREAM));
    wire.runFor(Duration.ofSeconds(1));
    queries.clear();
  }

  @Test
  void aStopFailsNoCallerWhoseAnswerIsReadBeforeTheGoodbye() {
    greet();
    var _ = rig.stop();
    wire.runFor(Duration.ofSeconds(2));
    String large = execute("x".repeat(100_000));
    send(OPEN, large, CLOSE_STREAM, on(2, OPEN), on(2, large), on(2, CLOSE_STREAM));

    // The two opens, and a first result. The rest does not fit in the same read.
    receive(3);
    send(on(3, OPEN), on(3, execute("next")), on(3, CLOSE_STREAM));
    wire.runFor(Duration.ofSeconds(1));

    assertThat(statements().contains("next"))
        .as("the query that follows the first answer")
        .isTrue();
  }

  @Test
  void aStopBeginsNothingThatItsExitWillCutOff() {
    greet();
    send(OPEN, execute("BEGIN"));
    receive(2);
    var _ = rig.stop();
    useStreamFor(30);
    rig.peers.queryTime = Duration.ofSeconds(20);
    send(on(2, OPEN), on(2, execute("waits for the lock")));
    wire.runFor(Duration.ofMillis(5_800));

    rig.peers.queryTime = Duration.ofSeconds(1);
    send(execute("COMMIT"));
    wire.runFor(Duration.ofSeconds(15));

    assertThat(statements()).as("what was begun too late to be answered").doesNotContain("COMMIT");
  }

  @Test
  void soASocketThatIsNeverQuietGivesUpTheLockAndHearsWhatWasNotRun() {
    greet();
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    send(OPEN, execute("BEGIN IMMEDIATE"));
    receive(2);
    var stopped = rig.stop();
    useStreamFor(30);
    queries.clear();
    int before = lastId;
    rig.peers.queryTime = Duration.ofMillis(5_500);
    send(on(2, OPEN), on(2, execute("waits for the lock")));
    send(on(2, execute("COMMIT")), on(2, CLOSE_STREAM));
    wire.runFor(Duration.ofSeconds(1));
    rig.peers.queryTime = Duration.ofSeconds(2);
    wire.runFor(Duration.ofMillis(4_200));
    assertThat(queries.getLast().getBaton()).startsWith(FakePeers.HOLDS_LOCK);
    assertThat(queries.getLast().getRequests(0).hasClose()).isTrue();

    send(on(3, OPEN), on(3, execute("too late")), on(3, CLOSE_STREAM));
    wire.runFor(Duration.ofMillis(700));

    assertThat(stopped).isCompleted();
    assertThat(receive(5))
        .extracting(reply ->
            reply.get("request_id").asInt() - before + " " + reply.at("/error/code").asText())
        .containsExactly("1 ", "5 ", "2 ", "3 STREAM_EXPIRED", "4 ");
    assertGoodbye();
    assertThat(statements()).containsExactly("waits for the lock");
    wire.runFor(Duration.ofSeconds(3));
  }

  @Test
  void soDoesOneWhoseQueriesOverlapWithoutEnd() {
    greet();
    var stopped = rig.stop();
    wire.runFor(Duration.ofMillis(4_900));
    rig.peers.queryTime = Duration.ofMillis(300);
    for (int stream = 1; stream <= 42; stream++) {
      send(on(stream, OPEN), on(stream, execute("INSERT")), on(stream, CLOSE_STREAM));
      wire.runFor(Duration.ofMillis(100));
    }

    assertThat(stopped).isCompleted();
    int answered = 0;
    for (JsonNode reply = receive(); !reply.has("error"); reply = receive()) {
      answered += reply.at("/response/type").asText().equals("execute") ? 1 : 0;
    }
    assertThat(takeFrame(CLOSE).toStringUtf8()).contains("stopping");
    assertThat(statements()).hasSize(answered);
  }

  @Test
  void aSlowRequestIsAnsweredAndSoAreThoseBesideIt() {
    greet();
    rig.peers.queryTime = Duration.ofSeconds(25);
    send(OPEN, execute("slow"), CLOSE_STREAM);
    var stopped = rig.stop();
    wire.runFor(Duration.ofMillis(8_500));
    rig.peers.queryTime = Duration.ofSeconds(1);
    send(on(2, OPEN), on(2, execute("later")), on(2, CLOSE_STREAM));
    wire.runFor(Duration.ofSeconds(16));
    assertThat(stopped).isNotDone();

    assertThat(receive(6)).noneMatch(reply -> reply.has("error"));
    assertGoodbye();
  }

  @Test
  void theGoodbyeWaitsUntilTheCursorOfABatchThatRanIsClosed() {
    greet();
    String open =
        "{'type':'open_cursor','stream_id':1,'cursor_id':2,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}";
    send(OPEN, open);
    receive(2);
    var stopped = rig.stop();
    wire.runFor(Duration.ofMillis(8_200));
    assertThat(stopped).isNotDone();

    send("{'type':'fetch_cursor','cursor_id':2,'max_count':9}");
    assertThat(receive().at("/response/done").asBoolean()).isTrue();
    wire.runFor(Duration.ofMillis(200));
    wire.runFor(Duration.ofSeconds(11));
    assertThat(stopped).isNotDone();
    send("{'type':'close_cursor','cursor_id':2}", open);

    assertThat(receive().at("/response/type").asText()).isEqualTo("close_cursor");
    assertGoodbye();
    assertThat(queries).filteredOn(query -> query.getRequestsCount() > 0).hasSize(1);
  }

  @Test
  void aRequestThatIsHeldBackBesideAnOpenCursorHearsThatItWasNotRun() {
    greet();
    send(
        OPEN,
        "{'type':'open_cursor','stream_id':1,'cursor_id':2,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}");
    receive(2);
    var stopped = rig.stop();
    wire.runFor(Duration.ofSeconds(11));
    send(on(2, OPEN), on(2, execute("held back")));
    wire.runFor(Duration.ofSeconds(25));

    assertThat(stopped).isCompleted();
    assertThat(receive(2).getLast().at("/error/code").asText()).isEqualTo("UNAVAILABLE");
    assertThat(takeFrame(CLOSE).toStringUtf8()).contains("stopping").doesNotContain("was run");
    assertThat(statements()).doesNotContain("held back");
  }

  /** Keeps stream 1 from its idle limit. */
  private void useStreamFor(int seconds) {
    long endNanos = rig.world.nanos() + Duration.ofSeconds(seconds).toNanos();
    for (int left = seconds - 5; left >= 0; left -= 5) {
      send(execute("INSERT"));
      assertThat(receive().get("type").asText()).isEqualTo("response_ok");
      wire.runFor(Duration.ofNanos(endNanos - rig.world.nanos()).minusSeconds(left));
    }
  }

  private void assertGoodbye() {
    assertThat(receive().at("/error/code").asText()).isEqualTo("UNAVAILABLE");
    assertThat(takeFrame(CLOSE).toStringUtf8()).contains("stopping");
  }

  @Test
  void aCursorKeepsOnlyItsOwnPartOfAnAnswer() {
    greet();
    send(OPEN);
    receive();
    String large = execute("x".repeat(60_000));

    long keptMib =
        Heap.keptMib(() -> {
          for (int cursor = 0; cursor < 20; cursor++) {
            List<String> together = new ArrayList<>(Collections.nCopies(60, large));
            together.add(
                "{'type':'open_cursor','stream_id':1,'cursor_id':%d,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}"
                    .formatted(cursor));
            send(together.toArray(String[]::new));
            receive(61);
            queries.clear();
          }
        });

    assertThat(keptMib).isLessThan(40);
  }

  @Test
  void aStreamThatFailsWithTheLockGivesItUp() {
    greet();
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    send(OPEN, execute("BEGIN IMMEDIATE"));
    receive(2);
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));
    send(execute("INSERT"));
    receive();
    wire.runFor(Duration.ofMillis(100));

    assertThat(queries.getLast().getBaton()).isEqualTo("w.baton-1");
    assertThat(queries.getLast().getRequests(0).hasClose()).isTrue();
  }

  @Test
  void aCursorGivesNoMoreOnceItsDatabaseIsDeleted() {
    greet();
    String fetch = "{'type':'fetch_cursor','cursor_id':2,'max_count':1}";
    send(
        OPEN,
        "{'type':'open_cursor','stream_id':1,'cursor_id':2,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}",
        fetch);
    assertThat(receive(3)).noneMatch(reply -> reply.has("error"));

    rig.peers.delete(app);
    send(fetch);

    assertThat(receive().at("/error/code").asText()).isEqualTo("NOT_FOUND");
  }

  @Test
  void norIfItsTokenWasRenewedWhileItRanAndTheNameIsUsedAgain() {
    greet(rig.groupToken());
    rig.peers.queryTime = Duration.ofSeconds(1);
    send(
        OPEN,
        "{'type':'open_cursor','stream_id':1,'cursor_id':2,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}");
    receive();
    wire.runFor(Duration.ofMillis(500));
    greet(rig.groupToken());
    assertThat(receive().has("error")).isFalse();

    rig.peers.delete(app);
    rig.peers.create("app", 1000);
    send("{'type':'fetch_cursor','cursor_id':2,'max_count':1}");

    assertThat(receive().at("/error/code").asText()).isIn("NOT_FOUND", "FORBIDDEN");
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(2));
  }

  @Test
  void aHostLearnsThatAQueuedWritesGroupHasBeenRotated() {
    greet(rig.groupToken());
    rig.peers.queryTime = Duration.ofSeconds(10);
    send(OPEN, execute("INSERT"));
    wire.runFor(Duration.ofMillis(500));
    assertThat(isAwaited(queries.getFirst())).isTrue();

    rig.peers.defaultGroup = rig.peers.defaultGroup.toBuilder().setTokenGeneration(1).build();
    wire.runFor(Duration.ofSeconds(2));
    isAwaited(queries.getFirst()); // A host asks again and again, and this starts the look-up.
    wire.runFor(Duration.ofMillis(100));

    assertThat(isAwaited(queries.getFirst())).isFalse();
    wire.runFor(Duration.ofSeconds(10));
  }

  @Test
  void aRequestRunsWithTheTokenThatCameBeforeIt() {
    greet(tokenForNoTable());
    wire.send(
        Bytes.concat(
            request(OPEN), request(execute("a")), hello(rig.token(app)), request(execute("b"))));
    receive(4);

    assertThat(queries)
        .extracting(it -> it.getGrant().hasTableRules())
        .containsExactly(true, false);
  }

  @Test
  void aTokenForTablesGetsNoRowsOfACursorThatAnotherOpened() {
    greet();
    send(
        OPEN,
        "{'type':'open_cursor','stream_id':1,'cursor_id':2,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}");
    receive(2);
    greet(tokenForNoTable());
    send("{'type':'fetch_cursor','cursor_id':2,'max_count':1}");

    assertThat(receive().at("/error/code").asText()).isEqualTo("FORBIDDEN");
  }

  private String tokenForNoTable() {
    TokenTerms terms = TokenTerms.FULL.limitedTo(TableRules.getDefaultInstance());
    return rig.edge.management().databases().token(EdgeRig.ORG, app, terms);
  }

  @Test
  void aTokenThatExpiresStopsWorking() {
    greet(
        rig.edge
            .management()
            .databases()
            .token(EdgeRig.ORG, app, TokenTerms.parse("full-access", "1s")));
    wire.runFor(Duration.ofSeconds(3));
    send(OPEN, execute("a"));
    assertThat(receive(2).getLast().at("/error/code").asText()).isEqualTo("UNAUTHORIZED");
    assertThat(queries).isEmpty();
  }

  @Test
  void aBadTokenEndsTheConversation() {
    wire.send(Bytes.concat(hello("bad"), request(OPEN), request(execute("a"))));
    assertThat(receive().get("type").asText()).isEqualTo("hello_error");
    assertClosedFor("malformed");
  }

  @Test
  void aRequestBeforeHelloEndsTheConversation() {
    send(OPEN);
    assertClosedFor("must be a hello");
  }

  @Test
  void aFrameOfTheWrongTypeEndsTheConversation() {
    wire.send(frame(BINARY, "{}"));
    assertClosedFor("subprotocol");
  }

  @Test
  void aSocketThatNeverSaysHelloIsClosed() {
    wire.runFor(Duration.ofSeconds(61));
    assertThat(wire.channel.isOpen()).isFalse();
  }

  private boolean isAwaited(Query query) {
    Attempts asked = Attempts.newBuilder().addAttempts(query.getAttempt()).build();
    return rig
        .world
        .await(
            rig.world
                .context("host")
                .network()
                .call("edge", EdgeCalls.AWAITED, asked, Duration.ofSeconds(1)))
        .toBuilder()
        .clearClock()
        .build()
        .equals(asked);
  }

  private void greet() {
    greet(rig.token(app));
  }

  private void greet(String token) {
    wire.send(hello(token));
    assertThat(receive().get("type").asText()).isEqualTo("hello_ok");
  }

  private void assertClosedFor(String reason) {
    assertThat(takeFrame(CLOSE).toStringUtf8()).contains(reason);
    assertThat(wire.awaitClose()).isEmpty();
    assertThat(queries).isEmpty();
  }

  private List<String> statements() {
    return queries.stream()
        .flatMap(query -> query.getRequestsList().stream())
        .filter(StreamRequest::hasExecute)
        .map(request -> request.getExecute().getStmt().getSql())
        .toList();
  }

  private static String execute(String sql) {
    return "{'type':'execute','stream_id':1,'stmt':{'sql':'" + sql + "'}}";
  }

  private static String on(int stream, String request) {
    return request.replace("'stream_id':1", "'stream_id':" + stream);
  }

  private static String store(String sql) {
    return "{'type':'store_sql','sql_id':5,'sql':'" + sql + "'}";
  }

  private void send(String... requests) {
    wire.send(Bytes.concat(Stream.of(requests).map(this::request).toArray(byte[][]::new)));
  }

  private byte[] request(String request) {
    return frame(
        TEXT, "{'type':'request','request_id':" + ++lastId + ",'request':" + request + "}");
  }

  private static byte[] hello(String token) {
    return frame(TEXT, "{'type':'hello','jwt':'" + token + "'}");
  }

  private static byte[] frame(int type, String json) {
    return Wire.frame(type, json.replace('\'', '"').getBytes(UTF_8));
  }

  private List<JsonNode> receive(int count) {
    return Stream.generate(this::receive).limit(count).toList();
  }

  private JsonNode receive() {
    return ApiJson.parse(takeFrame(TEXT));
  }

  /** It answers the pings that come first, as any client does. */
  private ByteString takeFrame(int type) {
    byte[] start = wire.take(2);
    while (start[0] == (byte) PING) {
      wire.send(Wire.frame(PONG, wire.take(start[1])));
      start = wire.take(2);
    }
    assertThat(start[0]).isEqualTo((byte) type);
    int length =
        start[1] < 126
            ? start[1]
            : new BigInteger(1, wire.take(start[1] == 126 ? 2 : 8)).intValueExact();
    return ByteString.copyFrom(wire.take(length));
  }
}
