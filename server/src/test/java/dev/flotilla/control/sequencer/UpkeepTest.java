package dev.flotilla.control.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.CreateDatabase;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Trimming, and the repair of planted drift. */
class UpkeepTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void disksFollowTheLiveDatabasesAndNotTheirHistory() {
    rig.churn(20);
    rig.runSeconds(50);
    int rowsBefore = rig.store.copy().rows().size();
    int keysBefore = keys("site-2-a");

    rig.churn(300);
    rig.runSeconds(50);

    assertThat(rig.store.copy().rows()).hasSizeLessThanOrEqualTo(rowsBefore + 2);
    assertThat(keys("site-2-a")).isLessThanOrEqualTo(keysBefore + 2);
  }

  @Test
  void aKeyIsKeptForADayWhateverTheWallClockDoes() {
    CreateDatabase.Builder create = rig.creating("app").setIdempotencyKey("k");
    Database first = world.await(rig.send(create));
    rig.delete("app");
    world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(3)));
    rig.runSeconds(45);
    sleep(Duration.ofHours(23));
    assertThat(world.await(rig.send(create))).isEqualTo(first);

    world.machine(rig.sequencer()).crash();
    sleep(Duration.ofHours(1));
    assertThat(rig.store.copy().rows().values()).noneMatch(Entry::hasDatabaseCreated);
    assertThat(world.await(rig.send(create)).getRoute()).isNotEqualTo(first.getRoute());
  }

  @Test
  void aMissingObjectAndAMissedDeleteAreMended() {
    IntStream.range(0, 60).forEach(i -> rig.create("app-" + i));
    rig.shards.skipped = _ -> true;
    Database missing = rig.create("missing");
    Database undeleted = rig.delete("app-40");
    rig.shards.skipped = _ -> false;
    assertThat(rig.shards.objects()).contains(undeleted).doesNotContain(missing);

    rig.runSeconds(15);

    assertThat(rig.shards.objects()).containsExactlyInAnyOrderElementsOf(rig.list("site-1-a"));
    assertThat(rig.shards.objects()).contains(missing).doesNotContain(undeleted);
    assertThat(rig.stuck()).isEmpty();
  }

  @Test
  void anObjectThatTheCatalogDoesNotKnowIsKeptAndReported() {
    Database app = rig.create("app");
    Route route = app.getRoute().toBuilder().setId("stray").setSequence(2).build();
    Database stray = app.toBuilder().setName("stray").setRoute(route).build();
    rig.shards.of(app).objects.put(2L, stray);

    rig.runSeconds(100);

    assertThat(rig.shards.objects()).containsExactly(stray, app);
    assertThat(rig.stuck()).singleElement().asString().contains("does not know, such as stray");
  }

  @Test
  void aShardThatWasSetBackPastTrimmedEntriesFollowsTheFeedAgain() {
    rig.churn(40);
    Database app = rig.create("app");
    rig.churn(40);
    rig.runSeconds(45);
    rig.shards.of(app).objects.clear();
    rig.shards.of(app).cursor = 0;

    rig.churn(40);

    assertThat(rig.shards.objects()).containsExactly(app);
  }

  @Test
  void theScrubMendsAWrongALostAndAnUndeletedRoute() {
    Database wrong = rig.create("wrong");
    Database lost = rig.create("lost");
    rig.create("undeleted");
    rig.runSeconds(1);
    Store disk = world.context("site-2-a").store();
    byte[] undeleted = disk.get(Space.ROUTING, nameKey("undeleted"));
    rig.delete("undeleted");
    rig.runSeconds(45);
    disk.write(
        new Batch()
            .put(Space.ROUTING, nameKey("wrong"), disk.get(Space.ROUTING, nameKey("lost")))
            .delete(Space.ROUTING, nameKey("lost"))
            .put(Space.ROUTING, nameKey("undeleted"), undeleted));
    assertThat(rig.list("site-2-a"))
        .extracting(Database::getName)
        .containsExactly("undeleted", "lost");

    rig.runSeconds(70);

    assertThat(rig.list("site-2-a")).containsExactly(lost, wrong);
  }

  @Test
  void aRowThatTheStoreHasLostIsReportedAndTakesNoRouteWithIt() {
    Database app = rig.create("app");
    rig.create("last");
    MemoryCatalogStore.Image damaged = rig.store.copy();
    damaged.rows().remove(app.getRoute().getSequence());
    rig.store.restore(damaged);

    rig.runSeconds(70);
    assertThat(rig.stuck()).singleElement().asString().contains("has lost or changed an entry");
    assertThat(rig.list("site-1-a")).contains(app);

    rig.store.empty();
    rig.runSeconds(70);
    assertThat(rig.stuck()).isEmpty();
    assertThat(rig.store.copy().rows()).containsKey(app.getRoute().getSequence());
  }

  /** Paused machines cost the simulator nothing, and their clocks run on. */
  private void sleep(Duration duration) {
    List<Machine> running = world.machines().stream().filter(Machine::isUp).toList();
    running.forEach(Machine::pause);
    world.runFor(duration);
    running.forEach(Machine::resume);
    rig.runSeconds(15);
  }

  private byte[] nameKey(String name) {
    return new Key().tag('n').int64(rig.account.getId()).text(name).bytes();
  }

  private int keys(String node) {
    int keys = 0;
    try (View.Scan scan =
        world.context(node).store().scan(Space.ROUTING, new byte[1], new byte[] {-1})) {
      while (scan.next()) {
        keys++;
      }
    }
    return keys;
  }
}
