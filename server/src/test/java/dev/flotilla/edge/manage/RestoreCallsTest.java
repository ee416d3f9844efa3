package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestoreCallsTest {
  private final EdgeRig rig = new EdgeRig();

  /** Where the target's leader was told to find the content, each time that it was asked. */
  private final List<Route> contents = new ArrayList<>();

  private Database source = rig.peers.create("source", 1000);

  @Test
  void aRestoreFollowsASourceThatMovesMeanwhile() {
    Route first = source.getRoute();

    rig.world.await(restoreWhileTheSourceMoves(1));

    assertThat(contents).containsExactly(first, source.getRoute());
  }

  @Test
  void butNotForEver() {
    assertThat(rig.world.awaitFailure(restoreWhileTheSourceMoves(100)).code())
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(contents).hasSize(4);
  }

  private CompletableFuture<?> restoreWhileTheSourceMoves(int times) {
    rig.peers.create("target", 1000);
    rig.world
        .context("host")
        .network()
        .serve(
            CopyCalls.RESTORE,
            (_, restore) -> {
              contents.add(restore.getContent().getRoute());
              if (contents.size() <= times) {
                moveSource();
                throw Forwarding.contentMoved();
              }
              return completedFuture(Empty.getDefaultInstance());
            });
    return rig.edge
        .management()
        .restores()
        .restore(
            EdgeRig.ORG,
            "target",
            new NewDatabase.Source("source", Optional.empty()),
            new Deadline(rig.edge.context().loop()),
            () -> completedFuture(true));
  }

  private void moveSource() {
    Route from = source.getRoute();
    Route to = rig.peers.record("source", 1001).getRoute().toBuilder().setId(from.getId()).build();
    rig.peers.objects.remove(from.getSequence());
    rig.peers.gone.put(from.getSequence(), Forwarding.to(to));
    source = source.toBuilder().setRoute(to).build();
    rig.peers.objects.put(to.getSequence(), source);
  }
}
