package dev.flotilla.edge.api.hrana;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.CheckedPieces;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Access ends in the middle of an upload or a download. */
class LongTransfersTest {
  private final EdgeRig rig = new EdgeRig();
  private final Queries queries = rig.edge.queries();
  private final Database app = rig.peers.create("app", 1000);

  @Test
  void noPartPassesAfterAGroupsRotation() {
    Access access = pinned(rig.groupToken());
    rig.world.await(part(access));
    rig.peers.defaultGroup = rig.peers.defaultGroup.toBuilder().setTokenGeneration(1).build();
    rig.world.runFor(Duration.ofSeconds(5));

    assertThat(rig.world.awaitFailure(part(access)).code()).isEqualTo(Code.UNAUTHORIZED);
  }

  @Test
  void norAfterItsTokensExpiry() {
    Access access =
        pinned(
            rig.edge
                .management()
                .databases()
                .token(EdgeRig.ORG, app, TokenTerms.parse("full-access", "2s")));
    rig.world.await(part(access));
    rig.world.runFor(Duration.ofSeconds(5));

    assertThat(rig.world.awaitFailure(part(access)).code()).isEqualTo(Code.UNAUTHORIZED);
  }

  @Test
  void aDownloadEndsWithItsDatabasesRotation() {
    Access access = pinned(rig.token(app));
    Loop clock = rig.edge.context().loop();
    Pieces download =
        new CheckedPieces(clock, new Endless(), clock.nanoTime(), () -> queries.recheck(access));
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(rig.world.await(download.next())).hasSize(1);

    rig.peers.objects.put(
        app.getRoute().getSequence(), app.toBuilder().setTokenGeneration(1).build());
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(rig.world.awaitFailure(download.next()).code()).isEqualTo(Code.UNAUTHORIZED);
  }

  private Access pinned(String token) {
    return queries.authorize(token, new Address("acme", "app")).pinnedTo(app.getRoute());
  }

  private CompletableFuture<String> part(Access access) {
    return queries.onObject(access, route -> completedFuture(route.getId()));
  }

  private static final class Endless implements Pieces {
    @Override
    public boolean hasNext() {
      return true;
    }

    @Override
    public CompletableFuture<byte[]> next() {
      return completedFuture(new byte[1]);
    }
  }
}
