package dev.flotilla.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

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
}
