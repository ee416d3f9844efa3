package dev.flotilla.control.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** With many entries on their way, a sequencer reads its calls' names in the background. */
class CrowdedSequencerTest {
  private final CatalogRig rig = CatalogRig.started();

  @Test
  void callsThatRaceForANameAreDecidedOneAfterAnother() {
    rig.reachNewestLevel();
    rig.world.machine(rig.sequencer()).setBackgroundTime(Duration.ofMillis(30));
    List<CompletableFuture<Database>> creates = new ArrayList<>();
    List<CompletableFuture<Database>> deletes = new ArrayList<>();
    List<CompletableFuture<Database>> repeats = new ArrayList<>();
    List<CompletableFuture<Database>> crowd = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      for (int i = 0; i < 120; i++) {
        crowd.add(rig.send(rig.creating("crowd-" + crowd.size())));
      }
      for (int i = 0; i < 20; i++) {
        creates.add(rig.send(rig.creating("prize-" + i % 10)));
        deletes.add(rig.send(rig.deleting("prize-" + i % 5)));
      }
      repeats.add(rig.send(rig.creating("keyed").setIdempotencyKey("key")));
      rig.world.runFor(Duration.ofMillis(10));
    }
    rig.runSeconds(5);

    List<Database> expected = new ArrayList<>(served(creates, Code.CONFLICT));
    served(deletes, Code.NOT_FOUND).forEach(it -> assertThat(expected.remove(it)).isTrue());
    assertThat(expected).extracting(Database::getName).doesNotHaveDuplicates().contains("prize-9");
    assertThat(repeats.stream().map(rig.world::await).distinct().toList())
        .singleElement()
        .satisfies(expected::add);
    crowd.stream().map(rig.world::await).forEach(expected::add);
    assertThat(rig.shards.objects()).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<Database> served(List<CompletableFuture<Database>> calls, Code refusal) {
    assertThat(calls)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .allMatch(call -> Failure.of(call.exceptionNow()).code() == refusal);
    return calls.stream()
        .filter(call -> !call.isCompletedExceptionally())
        .map(CompletableFuture::resultNow)
        .toList();
  }
}
