package dev.flotilla.edge.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.edge.Wire;
import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Settlement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exception in an edge's code fails the request that met it, and is logged. */
class QueryGuardTest {
  private final EdgeRig rig = new EdgeRig();
  private final String token = rig.token(rig.peers.create("app", 1000));
  private final RuntimeException bug = new NullPointerException("planted");
  private final AtomicInteger logged = rig.world.expectLogged(bug);
  private final List<Attempt> settled = new ArrayList<>();
  private final List<QueryCall> seen = new ArrayList<>();
  private boolean isPlanted;

  @BeforeEach
  void serveSettlements() {
    rig.world
        .context("host")
        .network()
        .serve(
            ShardCalls.SETTLE,
            (_, settle) -> {
              settled.add(settle.getAttempt());
              return completedFuture(Settlement.getDefaultInstance());
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsConnectionGoesOnAndItsObjectsAreThrownAway(boolean isOnClientLoop) {
    Wire wire = connect(isOnClientLoop);
    assertThat(query(wire, "null").status()).isEqualTo(200);
    assertThat(query(wire, "null").status()).isEqualTo(200);
    assertThat(seen.getLast()).isSameAs(seen.getFirst());

    isPlanted = true;
    assertThat(query(wire, "null").status()).isEqualTo(504);
    isPlanted = false;

    assertThat(query(wire, "null").status()).isEqualTo(200);
    assertThat(seen.getLast()).isNotSameAs(seen.getFirst());
    rig.hangUp(wire);
  }

  @Test
  void itsStreamIsClosed() {
    Wire wire = connect(/* isOnClientLoop= */ true);
    isPlanted = true;
    rig.world.after(Duration.ZERO, () -> isPlanted = false);

    assertThat(query(wire, "\"baton\"").status()).isEqualTo(504);

    wire.runFor(Duration.ofSeconds(1));
    assertThat(rig.peers.queries)
        .singleElement()
        .satisfies(it -> {
          assertThat(it.getBaton()).isEqualTo("baton");
          assertThat(it.getRequestsList()).allMatch(StreamRequest::hasClose);
        });
  }

  @Test
  void oneThatMeetsItWithItsAnswerLeavesNoLock() {
    rig.peers.batonFlag = FakePeers.HOLDS_LOCK;
    rig.peers.onQuery = _ -> isPlanted = true;
    HangUpCheck faulty =
        new HangUpCheck() {
          @Override
          public boolean isNeeded() {
            return throwIfPlanted();
          }

          @Override
          public CompletableFuture<Boolean> run() {
            return completedFuture(true);
          }
        };
    Queries queries = rig.edge.queries();
    var caller = new Queries.Caller("", () -> true, faulty, OptionalLong.empty(), false);

    var outcome =
        queries.run(queries.authorize(token, new Address("acme", "app")), "", new Buffer(), caller);

    assertThat(rig.world.awaitFailure(outcome).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(logged).hasValue(1);
    assertThat(settled).containsExactly(rig.peers.queries.getLast().getAttempt());
  }

  private Wire connect(boolean isOnClientLoop) {
    rig.readWith(call -> {
      seen.add(call);
      return throwIfPlanted();
    });
    return isOnClientLoop ? rig.connectToSideLoop() : rig.connect();
  }

  private boolean throwIfPlanted() {
    if (isPlanted) {
      throw bug;
    }
    return false;
  }

  private Wire.Received query(Wire wire, String baton) {
    String body = "{\"baton\":%s,\"requests\":[{\"type\":\"get_autocommit\"}]}".formatted(baton);
    return wire.call("POST", "/db/acme/app/v3/pipeline", token, body);
  }
}
