package dev.flotilla.sim.fleet.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.live.CommitListener;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.query.Access;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A listener is let in by the old record, and joins a subscription that already has the new one.
 */
class LateListenersTest extends ReadRig {
  LateListenersTest() {
    super(new Globe(1, 5, 2, HOT_PER_SECOND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noneOutlivesARotationOrABlock(boolean rotates) {
    Grant grant =
        Grant.newBuilder()
            .setAccount(account.account())
            .setTokenGeneration(database.getTokenGeneration())
            .build();
    Access access =
        new Access(new DatabaseName(account.account(), "app"), grant, database.getRoute(), 0);
    world.await(fleet.edge(home).subscriptions().listen(access, null));
    ChangeDatabase.Builder change =
        ChangeDatabase.newBuilder().setRotateTokens(rotates).setBlockReads(!rotates);

    var changed =
        fleet.edge(home).management().databases().change(account, "app", change, deadline());
    List<CompletableFuture<CommitListener>> opened = new ArrayList<>();
    while (!changed.isDone()) {
      opened.add(fleet.edge(home).subscriptions().listen(access, null));
      world.runFor(Duration.ofNanos(200_000));
    }
    world.runFor(Duration.ofSeconds(1));

    assertThat(opened)
        .filteredOn(it -> !it.isCompletedExceptionally())
        .isNotEmpty()
        .allMatch(it -> it.resultNow().hasNews(), "has been told of its end");
  }
}
