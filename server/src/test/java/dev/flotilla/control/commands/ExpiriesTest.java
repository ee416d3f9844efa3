package dev.flotilla.control.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.ChangeDatabase;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiriesTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void everyPageOfThemExpiresAndNoOtherDatabase() {
    Database lasting = rig.create("lasting");
    Database later = create("a-later", 3_600);
    world.await(
        Futures.all(
            IntStream.range(0, 1_200)
                .mapToObj(n -> rig.send(rig.creating("db-" + n).setLifetimeSeconds(20)))
                .toList()));
    rig.runSeconds(15);
    assertThat(rig.shards.objects()).hasSize(1_202);
    rig.runSeconds(10);
    assertThat(rig.shards.objects()).containsExactlyInAnyOrder(lasting, later);
  }

  @Test
  void aClockThatJumpsAheadDeletesNothing() {
    Database database = create("app", 3_600);
    rig.controls.forEach(node -> world.machine(node).jumpWallClock(Duration.ofDays(30)));
    rig.runSeconds(30);
    assertThat(rig.shards.holds(database)).isTrue();
  }

  @Test
  void aLaterDatabaseOfTheNameStays() {
    create("app", 5);
    rig.delete("app");
    Database second = rig.create("app");
    rig.runSeconds(15);
    assertThat(rig.shards.objects()).containsExactly(second);
  }

  @Test
  void itCanBeLiftedOrHeldOff() {
    create("lifted", 5);
    create("guarded", 5);
    change("lifted", ChangeDatabase.newBuilder().setLifetimeSeconds(0));
    change("guarded", ChangeDatabase.newBuilder().setDeleteProtection(true));
    rig.runSeconds(15);
    assertThat(rig.shards.objects()).hasSize(2);

    change("guarded", ChangeDatabase.newBuilder().setDeleteProtection(false));
    rig.runSeconds(5);
    assertThat(rig.shards.objects()).extracting(Database::getName).containsExactly("lifted");
  }

  @Test
  void aQuietFleetsNewSequencerLosesAMinuteAtMost() {
    create("app", 400);
    rig.runSeconds(300);
    world.machine(rig.sequencer()).crash();
    rig.runSeconds(95);
    assertThat(rig.shards.objects()).hasSize(1);
    rig.runSeconds(80);
    assertThat(rig.shards.objects()).isEmpty();
  }

  private Database create(String name, int seconds) {
    return world.await(rig.send(rig.creating(name).setLifetimeSeconds(seconds)));
  }

  private void change(String name, ChangeDatabase.Builder change) {
    change.setAccount(rig.account.getId()).setName(name);
    world.await(rig.call(rig.sequencer(), ControlCalls.CHANGE_DATABASE, change.build()));
  }
}
