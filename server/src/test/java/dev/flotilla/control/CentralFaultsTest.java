package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Read;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sequencer and the central store fail, one way at a time. */
class CentralFaultsTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void theStandbyTakesOverWithinTwoAndAHalfSeconds() {
    Database before = rig.create("before");
    world.machine(rig.sequencer()).powerLoss();
    long start = world.nanos();

    Database after = rig.create("after");

    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofMillis(2_500));
    assertThat(rig.list("site-1-a")).containsExactly(after, before);
  }

  @Test
  void aNewSequencerFinishesAHalfMadeCreate() {
    world
        .network()
        .dropIf(message -> message.body() instanceof Append it && !it.getStretch().isEmpty());
    CreateDatabase.Builder create = rig.creating("app").setIdempotencyKey("k");
    CompletableFuture<Database> cutOff = rig.send(create);
    world.runFor(Duration.ofMillis(50));
    world.machine(rig.sequencer()).crash();
    world.network().dropIf(_ -> false);

    assertThat(world.awaitFailure(cutOff).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    rig.runSeconds(4);
    assertThat(rig.shards.objects()).hasSize(1).containsExactly(world.await(rig.send(create)));
  }

  @Test
  void aDeposedSequencerNeitherWritesNorGivesAStaleRefusal() {
    String old = rig.sequencer();
    world.machine(old).pause();
    Database app = rig.create("app");
    CompletableFuture<?> delete =
        rig.call(old, ControlCalls.DELETE_DATABASE, rig.deleting("app").build());
    CompletableFuture<Database> create =
        rig.call(old, ControlCalls.CREATE_DATABASE, rig.creating("app").build());
    world.machine(old).resume();

    assertThat(world.awaitFailure(delete).code().httpStatus()).isIn(503, 504);
    assertThat(world.awaitFailure(create).code().httpStatus()).isIn(503, 504);
    rig.runSeconds(3);
    assertThat(rig.list("site-1-a")).containsExactly(app);
  }

  @Test
  void aSequencerThatIsCutOffFromTheSitesSaysNeitherNotFoundNorConflict() {
    rig.create("app");
    String sequencer = rig.sequencer();
    rig.replicas.forEach(replica -> world.network().cut(sequencer, replica));

    CompletableFuture<Database> delete = rig.send(rig.deleting("other"));
    CompletableFuture<Database> create = rig.send(rig.creating("app"));

    assertThat(world.awaitFailure(delete).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(world.awaitFailure(create).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aCursorThatALaterSequencerLeftAcknowledgesNothing() {
    String old = rig.sequencer();
    rig.store.setHung(true);
    rig.shards.shards.values().forEach(shard -> shard.cursor = 10_000);
    world.runFor(Duration.ofMillis(600));

    CompletableFuture<Database> create =
        rig.call(old, ControlCalls.CREATE_DATABASE, rig.creating("app").build());

    assertThat(world.awaitFailure(create).code().httpStatus()).isIn(503, 504);
  }

  @Test
  void aHungStoreCostsOneUnknownOutcomeAndThenRefusalsComeAtOnce() {
    String sequencer = rig.sequencer();
    rig.store.setHung(true);
    long start = world.nanos();
    assertThat(world.awaitFailure(rig.send(rig.creating("first"))).code())
        .isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofMillis(2_500));

    for (int second = 0; second < 10; second++) {
      start = world.nanos();
      Failure refusal =
          world.awaitFailure(
              rig.call(sequencer, ControlCalls.CREATE_DATABASE, rig.creating("refused").build()));
      assertThat(refusal.mayHaveApplied()).isFalse();
      assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofMillis(100));
      rig.runSeconds(1);
    }

    rig.store.setHung(false);
    rig.awaitHealth();
    assertThat(rig.list("site-1-a")).extracting(Database::getName).doesNotContain("refused");
  }

  @Test
  void aStoreThatIsDownIsReportedAndLookUpsGoOn() {
    Database app = rig.create("app");
    rig.store.setDown(true);
    rig.runSeconds(5);

    assertThat(rig.stuck()).hasSize(2).allMatch(line -> line.contains("the central store failed"));
    assertThat(rig.list("site-2-a")).containsExactly(app);
    assertThat(rig.lookUp("site-2-a", "other").getComplete()).isTrue();
  }

  @Test
  void anOlderStoreIsNoticedBeforeAnyWriteAndRefilled() {
    MemoryCatalogStore.Image backup = rig.store.copy();
    rig.create("app");
    Map<Long, Entry> rows = rig.store.copy().rows();
    rig.store.restore(backup);

    assertThat(world.awaitFailure(rig.send(rig.creating("other"))).code())
        .isEqualTo(Code.NOT_READY);
    rig.awaitHealth();
    assertThat(rig.store.copy().rows()).containsAllEntriesOf(rows);
    assertThat(rig.list("site-1-a")).extracting(Database::getName).containsExactly("app");
  }

  @Test
  void anEmptyCentralRegionIsRefilledFromTheSitesWithItsKeys() {
    CreateDatabase.Builder keyed = rig.creating("gone").setIdempotencyKey("k");
    Database gone = world.await(rig.send(keyed));
    rig.delete("gone");
    Database kept = rig.create("kept");
    rig.churn(30);
    rig.runSeconds(45);
    long epoch = rig.store.copy().epoch();

    rig.store.empty();
    rig.controls.forEach(this::restartEmpty);
    rig.awaitHealth();

    assertThat(rig.store.copy().epoch()).isGreaterThan(epoch);
    assertThat(world.await(rig.send(keyed))).isEqualTo(gone);
    assertThat(rig.store.copy().rows().values())
        .anyMatch(row -> row.getDatabaseCreated().equals(kept));
    rig.churn(30);
    assertThat(rig.shards.objects()).containsExactly(kept);
  }

  @Test
  void theStoreAloneRefillsEveryOtherCopy() {
    Database kept = rig.create("kept");
    rig.churn(150);
    rig.runSeconds(45);

    world.machines().stream()
        .filter(it -> !it.name().equals(CatalogRig.CLIENT))
        .forEach(Machine::crash);
    rig.controls.forEach(this::restartEmpty);
    rig.replicas.forEach(this::restartEmpty);
    rig.awaitHealth();

    assertThat(rig.list("site-3-a")).containsExactly(kept);
    rig.churn(30);
    assertThat(rig.shards.objects()).containsExactly(kept);
  }

  @Test
  void replicasThatAllLostTheirLogsFinishACopyThatWasCutOff() {
    IntStream.range(0, 1_100)
        .mapToObj(i -> rig.send(rig.creating("app-" + i)))
        .toList()
        .forEach(world::await);
    rig.churn(400);
    rig.runSeconds(45);
    world
        .network()
        .dropIf(message -> message.body() instanceof Read it && it.getCursor().getSequence() > 0);

    rig.replicas.forEach(replica -> world.machine(replica).crash());
    rig.replicas.forEach(this::restartEmpty);
    rig.runSeconds(10);
    assertThat(rig.findSequencer()).isEmpty();
    world.network().dropIf(_ -> false);
    rig.awaitHealth();

    assertThat(rig.list("site-3-a")).hasSize(1_100);
  }

  @Test
  void anotherFleetsStoreIsLeftAlone() {
    CatalogRig other = new CatalogRig(2, Topologies.fleet(3, 1, 2), 3_000).withAccount();
    other.churn(10);
    rig.store.restore(other.store.copy());
    rig.runSeconds(10);

    assertThat(rig.stuck()).isNotEmpty().allMatch(line -> line.contains("another fleet's catalog"));
    assertThat(rig.store.copy()).isEqualTo(other.store.copy());
  }

  private void restartEmpty(String node) {
    world.machine(node).crash();
    world.machine(node).disk().wipe();
    world.machine(node).restart();
  }
}
