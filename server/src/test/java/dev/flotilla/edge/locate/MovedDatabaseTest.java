package dev.flotilla.edge.locate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MovedDatabaseTest {
  private final EdgeRig rig = new EdgeRig();
  private final FakePeers peers = rig.peers;
  private final Database born = peers.create("app", 1000);
  private final String token = rig.token(born);

  @Test
  void aFirstTokenCostsOneHopAfterManyMovesAndThenNone() {
    Database now = born;
    for (int i = 1; i <= 9; i++) {
      now = move(now, 1000 + i % 2);
    }
    List<Route> asked = new ArrayList<>();
    rig.world
        .network()
        .observe(message -> {
          if (message.body() instanceof Query query) {
            asked.add(query.getRoute());
          }
        });
    assertAnswers(token);
    assertAnswers(token);
    assertThat(asked).containsExactly(born.getRoute(), now.getRoute(), now.getRoute());
  }

  @Test
  void aForwardingRecordNeedsNoCatalog() {
    Route there = cutOver(born, 1001).getRoute();
    peers.gone.put(born.getRoute().getSequence(), Forwarding.to(there));
    assertAnswers(token);
    assertThat(peers.lookups).isEmpty();
  }

  @Test
  void aCutOverIsFoundThoughTheSourceIsDownAndTheCatalogHasNotHeard() {
    peers.published.set(0, born.toBuilder().setMovingTo(cutOver(born, 1001).getRoute()).build());
    peers.leaderless.add(1000);
    assertAnswers(token);
  }

  @Test
  void aMoveBetweenARoundAndItsRouteIsNotADelete() {
    String groupToken = rig.groupToken();
    peers.roundTime = Duration.ofMillis(500);
    CompletableFuture<String> answer = rig.query(groupToken, "app");
    rig.world.runUntil(() -> peers.rounds() == 1);
    move(born, 1001);
    assertThat(rig.world.await(answer)).isEqualTo(born.getRoute().getId());
  }

  @Test
  void aTokenNeverReachesALaterDatabaseOfItsName() {
    peers.delete(move(born, 1001));
    peers.create("app", 1001);
    assertThat(rig.world.awaitFailure(rig.query(token, "app")).code()).isEqualTo(Code.NOT_FOUND);
    assertThat(peers.queries).isEmpty();
  }

  @Test
  void aDatabaseThatMayHaveMovedIsNotDeniedOnAGuess() {
    peers.delete(move(born, 1001));
    peers.roundsComplete = false;
    assertThat(rig.world.awaitFailure(rig.query(token, "app")).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aRequestThatMustNotRunAgainIsNotTakenForOneThatMissedItsDatabase() {
    peers.roundsComplete = false;
    peers.queryFailure = Optional.of(Forwarding.notAgain("it may have killed its leader"));
    for (String bearer : List.of(token, rig.groupToken())) {
      peers.queries.clear();
      assertThat(rig.world.awaitFailure(rig.query(bearer, "app"))).hasMessageContaining("killed");
      assertThat(peers.queries).hasSize(1);
    }
  }

  private Database move(Database from, int shard) {
    Database moved = cutOver(from, shard);
    peers.published.set(0, moved);
    peers.gone.put(from.getRoute().getSequence(), Forwarding.deletedOrMoved());
    return moved;
  }

  private Database cutOver(Database from, int shard) {
    Route.Builder route = peers.record("app", shard).getRoute().toBuilder();
    Database moved = from.toBuilder().setRoute(route.setId(from.getRoute().getId())).build();
    peers.objects.remove(from.getRoute().getSequence());
    peers.objects.put(route.getSequence(), moved);
    return moved;
  }

  private void assertAnswers(String bearer) {
    assertThat(rig.world.await(rig.query(bearer, "app"))).isEqualTo(born.getRoute().getId());
  }
}
