package dev.flotilla.edge.live;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.limits.Tenant;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.shard.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListenerRoundsTest {
  private final World world = new World(1, Topologies.of("edge"));
  private final ListenerRounds rounds = new ListenerRounds(world.context("edge"));

  @Test
  void listenersThatNameManyTablesAreRefusedBeforeTheyFillTheHeap() {
    List<String> tables = IntStream.range(0, 3_200).mapToObj(Integer::toString).toList();
    long heapBytes = new TableFilter(Grant.getDefaultInstance(), tables).heapBytes();
    List<Runnable> taken = new ArrayList<>();

    assertThatThrownBy(() ->
            IntStream.range(0, 1_500)
                .forEach(_ -> taken.add(rounds.takePlaces(Tenant.of(1), heapBytes))))
        .hasMessageContaining("too many listeners");

    assertThatCode(() -> rounds.takePlaces(Tenant.of(2), 0)).doesNotThrowAnyException();
    taken.forEach(Runnable::run);
    assertThatCode(() -> rounds.takePlaces(Tenant.of(1), heapBytes)).doesNotThrowAnyException();
  }
}
