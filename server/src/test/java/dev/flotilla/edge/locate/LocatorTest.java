package dev.flotilla.edge.locate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.routing.Lookup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LocatorTest {
  private final EdgeRig rig = new EdgeRig();
  private final FakePeers peers = rig.peers;
  private final String token = rig.groupToken();

  @Test
  void aCachedRouteNeedsNoLookup() {
    Database app = peers.create("app", 1000);
    peers.map.add(app);
    assertAnsweredBy(app);
    assertAnsweredBy(app);
    assertThat(peers.lookups).hasSize(1);
  }

  @Test
  void aNameThatTheMapLacksIsFoundByARound() {
    assertAnsweredBy(peers.create("app", 1000));
    assertThat(peers.rounds()).isEqualTo(1);
  }

  @Test
  void aNameThatIsReusedFasterThanItCanBeFollowedIsNotFoundAfterTwoRounds() {
    peers.namesAreReused = true;
    assertFails(Code.NOT_FOUND);
    assertThat(peers.rounds()).isEqualTo(2);
  }

  @Test
  void aStaleRouteCostsAHop() {
    Database first = peers.create("app", 1000);
    peers.map.add(first);
    assertAnsweredBy(first);
    peers.delete(first);
    assertAnsweredBy(peers.create("app", 1001));
  }

  @Test
  void anUnreachableRouteJoinsARound() {
    Database first = peers.create("app", 1000);
    assertAnsweredBy(first);
    peers.delete(first);
    peers.leaderless.add(1000);
    assertAnsweredBy(peers.create("app", 1001));
  }

  @Test
  void absenceIsNotCached() {
    assertFails(Code.NOT_FOUND);
    assertAnsweredBy(peers.create("app", 1000));
  }

  @Test
  void aRequestNeverSharesARoundThatStartedBeforeIt() {
    peers.roundTime = Duration.ofMillis(500);
    CompletableFuture<String> early = rig.query(token, "app");
    rig.world.runUntil(() -> peers.rounds() == 1);
    assertAnsweredBy(peers.create("app", 1000));
    assertThat(rig.world.awaitFailure(early).code()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void missesAreCoalescedAndBatched() {
    IntStream.range(0, 300).forEach(i -> peers.map.add(peers.create("app-" + i, 1000)));
    List<CompletableFuture<String>> queries =
        IntStream.range(0, 3_000).mapToObj(i -> rig.query(token, "app-" + i % 300)).toList();
    queries.forEach(rig.world::await);
    assertThat(peers.lookups).extracting(Lookup::getNamesCount).containsExactlyInAnyOrder(256, 44);
  }

  @Test
  void aCreateThatWasNeverPublishedIsSettledByItsShard() {
    Database phantom = peers.record("app", 1000);
    peers.published.add(phantom);
    peers.unheard.add(phantom.getRoute().getSequence());
    assertFails(Code.NOT_FOUND);
  }

  @Test
  void aCandidateThatCannotBeAskedForbidsNotFound() {
    peers.create("app", 1000);
    peers.leaderless.add(1000);
    assertFails(Code.UNAVAILABLE);
  }

  @Test
  void shortOfAFullRoundTheShardsFindTheDatabase() {
    Database app = peers.create("app", 1001);
    peers.published.clear();
    peers.roundsComplete = false;
    peers.leaderless.add(1000);
    assertAnsweredBy(app);
  }

  @Test
  void shortOfAFullRoundAbsenceIsUnavailable() {
    peers.roundsComplete = false;
    assertFails(Code.UNAVAILABLE);
    assertThat(peers.searches).isEqualTo(2);
  }

  @Test
  void anEdgeThatNeverHeardOfTheGroupDoesNotTrustItsToken() {
    List.of("routing", "standby", "sequencer").forEach(node -> rig.world.machine(node).crash());
    peers.create("app", 1000);
    assertFails(Code.UNAVAILABLE);
    assertThat(peers.queries).isEmpty();
  }

  @Test
  void withNoRoutingAndNoCentreTheShardsFindTheDatabase() {
    assertFails(Code.NOT_FOUND);
    List.of("routing", "standby", "sequencer").forEach(node -> rig.world.machine(node).crash());
    assertAnsweredBy(peers.create("app", 1000));
  }

  @Test
  void aFailureThatMayHaveAppliedIsNeverSentElsewhere() {
    peers.map.add(peers.create("app", 1000));
    peers.create("app", 1001);
    peers.map.addFirst(peers.published.getLast());
    peers.queryFailure = Optional.of(Code.INTERNAL.because("broken"));
    assertFails(Code.INTERNAL);
    assertThat(peers.queries).hasSize(1);
  }

  @Test
  void aDatabaseTokenNeedsNoMapAndNeverOpensALaterDatabase() {
    Database first = peers.create("app", 1000);
    String firstToken = rig.token(first);
    assertThat(rig.world.await(rig.query(firstToken, "app"))).isEqualTo(first.getRoute().getId());
    peers.delete(first);
    Database second = peers.create("app", 1000);
    assertThat(rig.world.awaitFailure(rig.query(firstToken, "app")).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(peers.lookups).isEmpty();

    assertAnsweredBy(second);
    assertThat(rig.world.awaitFailure(rig.query(firstToken, "app")).code())
        .isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void aGroupsRotationReachesABusyEdgeAndIsNotUndoneByAReplicaThatIsBehind() {
    Database app = peers.create("app", 1000);
    assertAnsweredBy(app);
    peers.defaultGroup = peers.defaultGroup.toBuilder().setTokenGeneration(1).build();
    rig.world.runFor(Duration.ofSeconds(1));
    assertAnsweredBy(app);
    rig.world.runFor(Duration.ofMillis(100));
    assertFails(Code.UNAUTHORIZED);
    assertThat(rig.world.await(rig.query(rig.groupToken(), "app")))
        .isEqualTo(app.getRoute().getId());

    peers.defaultGroup = peers.defaultGroup.toBuilder().setTokenGeneration(0).build();
    rig.world.runFor(Duration.ofSeconds(10));
    assertFails(Code.UNAUTHORIZED);
  }

  @Test
  void anIdleEdgeChecksForARotationBeforeItsFirstQuery() {
    assertAnsweredBy(peers.create("app", 1000));
    peers.defaultGroup = peers.defaultGroup.toBuilder().setTokenGeneration(1).build();
    rig.world.runFor(Duration.ofSeconds(4));
    assertFails(Code.UNAUTHORIZED);
  }

  private void assertAnsweredBy(Database database) {
    assertThat(rig.world.await(rig.query(token, "app"))).isEqualTo(database.getRoute().getId());
  }

  private void assertFails(Code code) {
    assertThat(rig.world.awaitFailure(rig.query(token, "app")).code()).isEqualTo(code);
  }
}
