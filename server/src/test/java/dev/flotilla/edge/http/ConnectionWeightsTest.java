package dev.flotilla.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.runtime.Heap;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.TableRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares what HTTP connections keep of the heap with what the node's pool is told. */
class ConnectionWeightsTest {
  private static final int CONNECTIONS = 500;
  private static final long NOISE_BYTES = 1 << 20;
  private static final String PATH = "/db/acme/app/v3/pipeline";
  private static final String BODY = "{\"requests\":[]}";
  private static final String MANY_FIELDS = "a:b\r\n".repeat(1_000).strip();

  private enum Holder {
    WAITING_QUERY,
    PART_OF_A_HEAD,
    PIPELINED_REQUESTS,
    LONG_HEAD,
    MANY_FIELDS,
    REFUSED_HEAD,
    LARGE_TOKEN,
    LARGE_TOKEN_AND_SLOW_BODY
  }

  private final EdgeRig rig = new EdgeRig();
  private final Database app = rig.peers.create("app", 1000);
  private final String query = Wire.request("POST", PATH, rig.token(app), BODY);

  @ParameterizedTest
  @EnumSource
  void keepsLittleMoreThanItClaimsAndNothingOnceClosed(Holder holder) {
    rig.peers.queryTime = Duration.ofSeconds(5);
    List<Wire> wires = Stream.generate(rig::connect).limit(CONNECTIONS).toList();
    long before = Heap.liveBytes();

    for (int i = 0; i < CONNECTIONS; i++) {
      wires.get(i).send(inputOf(holder, i));
    }
    wires.getFirst().runFor(Duration.ofMillis(100));
    rig.peers.queries.clear();

    assertThat(wires).allMatch(wire -> wire.channel.isOpen());
    assertThat(Heap.liveBytes() - before)
        .isLessThan(
            claimedBytes() * 3 / 2 + CONNECTIONS * ConnectionLimit.CONNECTION_BYTES + NOISE_BYTES);
    wires.forEach(wire -> wire.channel.close());
    wires.getFirst().runFor(Duration.ofSeconds(10));
    assertThat(claimedBytes()).isZero();
  }

  @Test
  void pipelinedRequestsThatHaveNoRoomAreNeverRunAndTheFirstIsAnswered() {
    rig.peers.queryTime = Duration.ofSeconds(1);
    List<Wire> wires = new ArrayList<>();
    for (int i = 0; i < 1_500; i++) {
      wires.add(rig.connect());
      wires.getLast().send(inputOf(Holder.PIPELINED_REQUESTS, i));
    }

    assertThat(claimedBytes()).isLessThanOrEqualTo(64 << 20);
    assertThat(wires.getLast().receive().status()).isEqualTo(200);
    assertThat(wires.getLast().awaitClose()).isEmpty();
    assertThat(wires.getFirst().receive().status()).isEqualTo(200);
    assertThat(wires.getFirst().receive().status()).isEqualTo(200);
  }

  private String inputOf(Holder holder, int number) {
    return switch (holder) {
      case WAITING_QUERY -> query;
      case PART_OF_A_HEAD -> "GET /" + "x".repeat(12_000);
      case PIPELINED_REQUESTS -> query.repeat(64_000 / query.length());
      case LONG_HEAD ->
          Wire.request("POST", PATH, rig.token(app), BODY, "a: " + "x".repeat(11_000));
      case MANY_FIELDS -> Wire.request("POST", PATH, rig.token(app), BODY, MANY_FIELDS);
      case REFUSED_HEAD -> withoutItsEnd(Wire.request("POST", PATH, "bad", BODY, MANY_FIELDS));
      case LARGE_TOKEN -> Wire.request("POST", PATH, tokenForTables(number), BODY);
      case LARGE_TOKEN_AND_SLOW_BODY ->
          withoutItsEnd(
              Wire.request("POST", PATH, tokenForTables(number), " ".repeat(9_000) + BODY));
    };
  }

  private static String withoutItsEnd(String request) {
    return request.substring(0, request.length() - 1);
  }

  private String tokenForTables(int number) {
    TableRules.Builder rules = TableRules.newBuilder();
    IntStream.range(0, 200)
        .forEach(i -> rules.putOnTable(Integer.toString(200 * number + i, 36), 1));
    return rig.edge
        .management()
        .databases()
        .token(EdgeRig.ORG, app, TokenTerms.FULL.limitedTo(rules.build()));
  }

  private long claimedBytes() {
    return rig.edge.context().heap().total();
  }
}
