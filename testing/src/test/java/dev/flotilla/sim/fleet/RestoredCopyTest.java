package dev.flotilla.sim.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.wire.shard.AwaitEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestoredCopyTest extends JobsRig {
  @Test
  void aRestoreFromAnotherDatabaseAsksForItsBackupButDoesNotFailWithoutIt() {
    boot(1);
    int shard = databases.get(1).getRoute().getShard();
    var members = membersOf(shard);
    client = fleet.edges().stream().filter(it -> !members.contains(it)).findFirst().orElseThrow();
    sql(0, INCREMENT);
    List<Integer> hurried = new ArrayList<>();
    world
        .network()
        .dropIf(it ->
            it.body() instanceof AwaitEntry asked
                && asked.getBackedUp()
                && hurried.add(asked.getShard()));

    List<Integer> beforeTheAnswer =
        world.await(restore(1, name(0), Optional.empty()).thenApply(_ -> List.copyOf(hurried)));

    assertThat(beforeTheAnswer).containsOnly(shard);
    assertThat(number(sql(1, "SELECT n FROM t"))).isOne();
  }

  @Test
  @ExpectedToFail("the delete of the source")
  void itsSourceCannotBeDeletedWhileTheBackupLacksIt() {
    boot(1);
    var members = membersOf(databases.get(1).getRoute().getShard());
    client = fleet.edges().stream().filter(it -> !members.contains(it)).findFirst().orElseThrow();
    fleet.control(fleet.sequencer()).backUpRevocationsWith(_ -> completedFuture(true));
    world.network().dropIf(it -> it.body() instanceof AwaitEntry asked && asked.getBackedUp());
    world.await(restore(1, name(0), Optional.empty()));

    var delete = NewDatabases.delete(edge(), account, name(0), "");

    Throwable refusal = world.await(delete.handle((_, thrown) -> thrown));
    assertThat(refusal).as("the delete of the source").isNotNull();
  }
}
