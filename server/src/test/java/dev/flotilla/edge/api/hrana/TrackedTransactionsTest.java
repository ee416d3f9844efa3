package dev.flotilla.edge.api.hrana;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests are spelled as {@code @tursodatabase/serverless} spells them. */
class TrackedTransactionsTest {
  private static final String PIPELINE = "/db/acme/app/v3/pipeline";
  private static final String CURSOR = "/db/acme/app/v3/cursor";
  private static final String OPEN = "t.open";

  private final EdgeRig rig = new EdgeRig();
  private final String token = rig.token(rig.peers.create("app", 1000));
  private final Wire wire = rig.connect();

  @AfterEach
  void nothingStaysHeld() {
    rig.hangUp(wire);
  }

  @Test
  void afterARefusalNothingRunsUntilTheRollback() {
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));
    String lost = assertRefused(post(script(OPEN, "INSERT")), "OVERLOADED");
    rig.peers.queryFailure = Optional.empty();
    rig.peers.queries.clear();

    for (String sql :
        new String[] {"INSERT", "ROLLBACK TO a", "ROLLBACK; INSERT", "COMMIT; INSERT"}) {
      Wire.Received answer = post(script(lost, sql));
      assertThat(assertRefused(answer, "STREAM_EXPIRED")).isEqualTo(lost);
      assertThat(answer.json().at("/results/1/response").toString()).contains("false");
    }
    assertThat(wire.call("POST", CURSOR, token, cursor(lost, "INSERT")).body())
        .contains(lost, "STREAM_EXPIRED");
    assertThat(rig.peers.queries).isEmpty();

    JsonNode end = post(script(lost, "rollback; /* why */")).json();
    wire.runFor(Duration.ofSeconds(1));
    assertThat(end.get("baton").isNull()).isTrue();
    assertThat(end.at("/results/0/type").asText()).isEqualTo("ok");
    assertThat(end.at("/results/1/response/is_autocommit").asBoolean()).isTrue();
    assertThat(rig.peers.queries)
        .singleElement()
        .matches(it -> it.getBaton().equals(OPEN) && it.getRequests(0).hasClose());
  }

  /** Go's {@code database/sql} sends no ROLLBACK then, and the JavaScript driver does. */
  @ParameterizedTest
  @CsvSource({"t.k.open, COMMIT", "t.lost.t.k.open, end transaction;"})
  void aRefusedCommitEndsTheTransactionWithOrWithoutARollback(String baton, String commit) {
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));
    JsonNode refused = post(script(baton, commit)).json();
    rig.peers.queryFailure = Optional.empty();
    wire.runFor(Duration.ofSeconds(1));
    String ended = refused.get("baton").asText();

    assertThat(refused.at("/results/0/type").asText()).isEqualTo("error");
    assertThat(refused.at("/results/1/response/is_autocommit").asBoolean()).isTrue();
    assertThat(rig.peers.queries.getLast().getRequests(0).hasClose()).isTrue();
    assertThat(
            post("{\"baton\":\"%s\",\"requests\":[{\"type\":\"get_autocommit\"}]}".formatted(ended))
                .body())
        .contains(ended, "true");
    assertThat(post(script(ended, "ROLLBACK")).json().at("/results/0/type").asText())
        .isEqualTo("ok");

    rig.peers.queries.clear();
    post(script(ended, "INSERT"));
    assertThat(rig.peers.queries)
        .singleElement()
        .matches(it -> it.getBaton().startsWith("t.a.k.n."));
  }

  @Test
  void theRollbackKeepsForeignKeysOffAndFreesTheLock() {
    JsonNode end = post(script("t.lost.t.k.w.open", "ROLLBACK")).json();
    wire.runFor(Duration.ofSeconds(1));

    assertThat(end.get("baton").asText()).startsWith("t.a.k.n.");
    assertThat(rig.peers.queries).singleElement().matches(it -> it.getRequests(0).hasClose());
  }

  @Test
  void refusalsOutsideATransactionKeepForeignKeysOff() {
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));
    Set<String> batons = new HashSet<>();
    String baton = "t.a.k.open";

    for (String token : List.of(token, "bad", token)) {
      JsonNode answer = wire.call("POST", PIPELINE, token, script(baton, "DROP TABLE t")).json();
      assertThat(answer.at("/results/0/type").asText()).isEqualTo("error");
      assertThat(answer.at("/results/1/response/is_autocommit").asBoolean()).isTrue();
      baton = answer.get("baton").asText();
      assertThat(baton).startsWith("t.a.k.n.").matches(batons::add);
    }
    assertThat(post(script("t.a.k.s.open", "INSERT")).json().get("baton").asText())
        .isEqualTo("t.a.s.expired");
    wire.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aStreamWithOnlyItsLastRowidHearsSoOfFailuresThatInviteARepeat() {
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));

    assertThat(post(script("t.a.open", "INSERT")).json().at("/results/0/error/code").asText())
        .isEqualTo("OVERLOADED");
    assertThat(wire.call("POST", PIPELINE, "bad", script("t.a.open", "INSERT")).status())
        .isEqualTo(401);
    wire.runFor(Duration.ofSeconds(1));
  }

  /** The driver asks by itself after an error, and hides what that request gets. */
  @Test
  void onlyARequestOfTheAppsHearsThatItsSettingsAreLost() {
    String baton = post(script("t.lost.t.k.s.open", "ROLLBACK")).json().get("baton").asText();
    for (Code code : List.of(Code.STREAM_EXPIRED, Code.OVERLOADED)) {
      rig.peers.queryFailure = Optional.of(code.because("no"));
      Wire.Received answer =
          post("{\"baton\":\"%s\",\"requests\":[{\"type\":\"get_autocommit\"}]}".formatted(baton));
      assertThat(answer.status()).isEqualTo(200);
      assertThat(answer.json().get("baton").asText()).isEqualTo(baton);
    }
    assertThat(post(script(baton, "DROP TABLE t")).json().get("baton").asText()).isEqualTo(baton);

    rig.peers.queryFailure = Optional.of(Code.STREAM_EXPIRED.because("gone"));
    Wire.Received answer = post(script(baton, "DROP TABLE t"));
    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.body()).contains("STREAM_EXPIRED");
    wire.runFor(Duration.ofSeconds(1));
  }

  /** An error handler sends it, and must ignore its error, since no transaction may be open. */
  @Test
  void andARollbackDoesNotUseThatNewsUp() {
    String dead = BatonFlags.afterRollback("t.a.k.s.open");
    rig.peers.queryFailure = Optional.of(Code.STREAM_EXPIRED.because("gone"));

    assertThat(post(script(dead, "ROLLBACK")).json().path("baton").asText()).isEqualTo(dead);
    assertThat(wire.call("POST", CURSOR, token, cursor(dead, "ROLLBACK")).body()).contains(dead);
    assertThat(post(script(dead, "BEGIN")).status()).isEqualTo(400);
    assertThat(post(script(dead, "ROLLBACK; BEGIN")).status()).isEqualTo(400);
    wire.runFor(Duration.ofSeconds(1));
  }

  @Test
  void onlyTheRepeatOfAKeyedRequestThatMayHaveCommittedReachesItsHost() {
    rig.peers.queryFailure = Optional.of(Code.INTERNAL.because("who knows"));
    String lost = assertRefused(postKeyed(script(OPEN, "INSERT; COMMIT"), "key"), "INTERNAL");
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));
    assertThat(assertRefused(postKeyed(script(lost, "INSERT; COMMIT"), "key"), "OVERLOADED"))
        .isEqualTo(lost);
    rig.peers.queryFailure = Optional.empty();
    rig.peers.queries.clear();

    assertRefused(postKeyed(script(lost, "INSERT"), "key"), "STREAM_EXPIRED");
    assertRefused(postKeyed(script(lost, "INSERT; COMMIT"), "other"), "STREAM_EXPIRED");
    assertRefused(post(script(lost, "INSERT; COMMIT")), "STREAM_EXPIRED");
    assertThat(rig.peers.queries).isEmpty();

    postKeyed(script(lost, "INSERT; COMMIT"), "key");
    assertThat(rig.peers.queries).singleElement().matches(it -> it.getBaton().equals(OPEN));
  }

  @Test
  void aKeyedCommitInDoubtCanBeRepeatedOrLeftBehind() {
    rig.peers.queryFailure = Optional.of(Code.INTERNAL.because("who knows"));
    String ended = assertRefused(postKeyed(script(OPEN, "COMMIT"), "key"), "INTERNAL");
    assertThat(assertRefused(postKeyed(script(ended, "COMMIT"), "key"), "INTERNAL"))
        .isEqualTo(ended);
    rig.peers.queryFailure = Optional.empty();
    postKeyed(script(ended, "COMMIT"), "key");
    wire.runFor(Duration.ofSeconds(1));
    assertThat(rig.peers.queries)
        .hasSize(3)
        .allMatch(it -> it.getBaton().equals(OPEN) && it.getRequests(0).hasSequence());

    rig.peers.queries.clear();
    postKeyed(script(ended, "INSERT"), "next");
    wire.runFor(Duration.ofSeconds(1));
    assertThat(rig.peers.queries)
        .extracting(it -> it.getBaton() + " " + it.getRequests(0).getRequestCase())
        .containsExactlyInAnyOrder(OPEN + " CLOSE", " SEQUENCE");
  }

  @Test
  void aRefusedRollbackStillEndsTheTransaction() {
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));

    assertThat(wire.call("POST", CURSOR, token, cursor(OPEN, "ROLLBACK")).body())
        .startsWith("{\"baton\":null")
        .contains("step_end", "step_error");
  }

  @Test
  void aBodyThatCannotBeReadIsRefusedSoToo() {
    assertRefused(post(script(OPEN, "\\ud83d")), "BAD_REQUEST");
    assertRefused(post(script(OPEN, "x".repeat(100_000) + "\\ud83d")), "BAD_REQUEST");
    assertRefused(post(script(OPEN, "x".repeat(17 << 20))), "TOO_LARGE");
  }

  @Test
  void andOneThatComesAfterItsHeadWasRefused() {
    String body = script(OPEN, "INSERT");
    wire.send(Wire.request("POST", PIPELINE, "bad", body).replace(body, ""));
    wire.runFor(Duration.ofMillis(100));
    wire.send(body);

    assertRefused(wire.receive(), "UNAUTHORIZED");
  }

  @Test
  void howeverLateThatIs() {
    String body = script(OPEN, "INSERT");
    wire.send(
        Wire.request("POST", PIPELINE, "bad", body, "Content-Type: application/json")
            .replace(body, ""));
    wire.runFor(Duration.ofSeconds(10));
    wire.send(body);

    assertRefused(wire.receive(), "UNAUTHORIZED");
  }

  @ParameterizedTest
  @CsvSource({
    "X-Trace: x, 13000",
    "X-Trace: x, 3000000",
    "'X-Trace: \1x', 1",
    "Authorization: b, 1"
  })
  void andOneWhoseHeadCannotBeRead(String field, int copies) {
    String request =
        Wire.request("POST", PIPELINE, token, script(OPEN, "INSERT"))
            .replaceFirst("\r\n", "\r\n" + field + "x".repeat(copies) + "\r\n");
    Splitter.fixedLength(1 + request.length() / 7).split(request).forEach(wire::send);

    assertRefused(wire.receive(), "BAD_REQUEST");
    assertThat(rig.peers.queries).isEmpty();
  }

  @Test
  void anUnreadableHeadOfAnotherRequestGets400() {
    wire.send(
        Wire.request("POST", PIPELINE, token, script("plain", "INSERT"))
            .replaceFirst("\r\n", "\r\nX-Trace: " + "x".repeat(13_000) + "\r\n"));

    assertThat(wire.receive().status()).isEqualTo(400);
    assertThat(rig.peers.queries).isEmpty();
  }

  @Test
  void otherRequestsGetTheirHttpStatus() {
    rig.peers.queryFailure = Optional.of(Code.OVERLOADED.because("busy"));

    assertThat(post(script("plain", "INSERT")).status()).isEqualTo(429);
    assertThat(post(script(OPEN, "COMMIT").replace("get_autocommit", "close")).status())
        .isEqualTo(429);
  }

  /** Gives the baton. */
  private static String assertRefused(Wire.Received answer, String code) {
    assertThat(answer.status()).isEqualTo(200);
    assertThat(answer.json().at("/results/0/error/code").asText()).isEqualTo(code);
    assertThat(answer.json().get("baton").asText()).startsWith("t.lost.");
    return answer.json().get("baton").asText();
  }

  private Wire.Received post(String body) {
    return wire.call("POST", PIPELINE, token, body);
  }

  private Wire.Received postKeyed(String body, String key) {
    wire.send(Wire.request("POST", PIPELINE, token, body, "Idempotency-Key: " + key));
    return wire.receive();
  }

  private static String script(String baton, String sql) {
    return "{'baton':'%s','requests':[{'type':'sequence','sql':'%s'},{'type':'get_autocommit'}]}"
        .formatted(baton, sql)
        .replace('\'', '"');
  }

  private static String cursor(String baton, String sql) {
    return ("{'baton':'%s','batch':{'steps':[{'stmt':{'sql':'%s'}},"
            + "{'stmt':{'sql':'SELECT 1'},'condition':{'type':'is_autocommit'}}]}}")
        .formatted(baton, sql)
        .replace('\'', '"');
  }
}
