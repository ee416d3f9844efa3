package dev.flotilla.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Heap;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.TableRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what HTTP connections keep of the heap with what the node's pool is told. */
class ConnectionWeightsTest {
  private static final int CONNECTIONS = 500;
  private static final long NOISE_BYTES = 1 << 20;
  private static final byte[] PIECE = new byte[512 << 10];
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadPiecesStayWithinTheirTenantsShareAndAnothersDownloadGoesOn(boolean isEndless) {
    List<Wire> wires = stalledStreams(isEndless);

    assertThat(claimedBytes()).isBetween(160L << 20, 192L << 20);
    Wire other = rig.connect(streaming(Tenant.of(2), isEndless));
    other.send(Wire.request("GET", "/", "", ""));
    assertThat(other.take(3 * PIECE.length)).isNotEmpty();
    wires.add(other);
    wires.forEach(wire -> wire.channel.close());
    wires.forEach(wire -> wire.runFor(Duration.ofMillis(100)));
    assertThat(claimedBytes()).isZero();
  }

  @Test
  void downloadsPastTheirTenantsShareWaitAndNoSlowClientIsDismissed() {
    List<Wire> wires = stalledStreams(/* isEndless= */ false);

    wires.forEach(wire -> wire.runFor(Duration.ofMillis(100)));

    assertThat(wires).allMatch(wire -> wire.channel.isOpen());
  }

  private List<Wire> stalledStreams(boolean isEndless) {
    List<Wire> wires = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      wires.add(rig.connect(streaming(Tenant.of(1), isEndless)));
      wires.getLast().send(Wire.request("GET", "/", "", ""));
      // It takes the head, and then no piece.
      var _ = wires.getLast().takeThrough("\r\n\r\n");
      wires.getLast().setReading(false);
      wires.getLast().runFor(Duration.ofMillis(2));
      wires.getLast().dropReceived();
    }
    return wires;
  }

  private Service streaming(Tenant tenant, boolean isEndless) {
    Pieces pieces =
        new Pieces() {
          @Override
          public boolean hasNext() {
            return true;
          }

          @Override
          public CompletableFuture<byte[]> next() {
            return Futures.delay(rig.edge.context().loop(), Duration.ofMillis(1))
                .thenApply(_ -> PIECE);
          }
        };
    return new Service() {
      @Override
      public Handler accept(RequestHead request) {
        request.admit(tenant);
        return Handler.of(
            isEndless
                ? Response.endless("text/plain", new byte[0], pieces)
                : Response.streamed("text/plain", new byte[0], pieces));
      }

      @Override
      public Budget budget() {
        return rig.api.budget();
      }
    };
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
