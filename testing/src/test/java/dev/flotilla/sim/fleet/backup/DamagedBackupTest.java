package dev.flotilla.sim.fleet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.OwedRecoveries;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.pages.Volumes;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Loading;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a running fleet makes of a damaged backup, and what its hosts restore from one. */
class DamagedBackupTest {
  private static final Duration RETENTION = Duration.ofSeconds(160);

  private BackedUpShard rig;
  private Database neighbor;

  private void start(Duration retention) {
    rig = new BackedUpShard(retention, /* isBucket= */ true);
    rig.awaitClaim();
    neighbor = rig.addNeighbor("neighbor");
    rig.world.await(
        Demand.write(
            rig.edge(), rig.shard.database, "CREATE TABLE large AS SELECT randomblob(60000)"));
    rig.shard.write(3);
    rig.awaitClaim();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectThatKeepsFailingIsNamedAndReplaced(boolean isManifest) {
    start(RETENTION);
    awaitSnapshot();
    String path = isManifest ? last("/snapshots/") : partWithPagesOf(neighbor);
    ObjectFault.UNREADABLE.strike(rig.mainPlace(), path);

    rig.await(RETENTION, () -> rig.warnings().toString().contains(path));
    rig.await(Duration.ofSeconds(20), () -> rig.warnings().isEmpty());
    rig.shard.write(1);
    rig.awaitClaim();

    loseMembers();
    assertThat(restore(/* acceptOlder= */ false).getMissingList()).isEmpty();
    assertThat(List.of(rig.shard.count(), count(neighbor))).containsExactly(4L, 1L);
  }

  /** With such small pages, the patrol would need hours for its walk. */
  @ParameterizedTest
  @ValueSource(strings = {"/snapshots/", "/log/", "/pointers/", "/places/"})
  void lossOfANewestObjectIsMadeGoodWithinTwentySecondsAtAnySize(String kind) {
    start(Duration.ofDays(7));
    rig.changePlace(/* isBucket= */ true);
    rig.backup.places().forEach(it -> it.objects().pageObjects = 1);
    rig.shard.write(1);
    rig.shard.runSeconds(40);
    var place = rig.backup.places().get(kind.equals("/places/") ? 0 : 1).objects();
    List<String> before = place.names(rig.archive().root() + kind);
    int snapshots = rig.archive().snapshots().size();
    place.objects.remove(before.getLast());

    rig.await(
        Duration.ofSeconds(20),
        () ->
            place.names(rig.archive().root() + kind).size() >= before.size()
                || rig.archive().snapshots().size() > snapshots);
  }

  @ParameterizedTest
  @EnumSource
  void earlierSnapshotStandsInForADamagedOne(ObjectFault fault) {
    start(RETENTION);
    awaitSnapshot();
    rig.shard.write(1);
    rig.awaitClaim();
    loseMembers();
    fault.strike(rig.mainPlace(), partWithPagesOf(neighbor));

    assertThat(restore(/* acceptOlder= */ false).getMissingList()).isEmpty();
    assertThat(List.of(rig.shard.count(), count(neighbor))).containsExactly(4L, 1L);
  }

  @ParameterizedTest
  @EnumSource
  void partThatEverySnapshotSharesCostsOnlyTheDatabasesInIt(ObjectFault fault) {
    start(Duration.ofSeconds(60));
    Database branch =
        rig.world.await(
            NewDatabases.create(
                rig.edge(),
                rig.shard.account,
                NewDatabases.branch("branch", "", neighbor.getName())));
    rig.shard.runSeconds(100);
    rig.world.await(Demand.write(rig.edge(), neighbor));
    rig.shard.write(1);
    rig.awaitClaim();
    loseMembers();
    String path = partWithPagesOf(neighbor);
    fault.strike(rig.mainPlace(), path);

    assertThatThrownBy(() -> restore(/* acceptOlder= */ false))
        .hasMessageContainingAll(path, "--accept-older");
    assertThat(restore(/* acceptOlder= */ true).getMissingList())
        .singleElement()
        .asString()
        .contains(path);

    assertThat(rig.shard.count()).isEqualTo(4);
    for (Database spoiled : List.of(neighbor, branch)) {
      assertThatThrownBy(() -> count(spoiled)).hasMessageContaining("lost");
      rig.world.await(NewDatabases.delete(rig.edge(), rig.shard.account, spoiled.getName(), ""));
    }
    rig.shard.write(1);
    rig.shard.awaitThreeCopies();
    rig.awaitClaim();
  }

  @ParameterizedTest
  @EnumSource
  void restoreStopsAtALostSegmentOnlyIfItIsToldTo(ObjectFault fault) {
    start(Duration.ofDays(7));
    rig.shard.runSeconds(60);
    List<String> earlier = rig.mainPlace().names(rig.archive().root() + "/log/");
    rig.shard.write(1);
    rig.shard.runSeconds(60);
    loseMembers();
    rig.mainPlace().names(rig.archive().root() + "/log/").stream()
        .filter(it -> !earlier.contains(it))
        .forEach(it -> fault.strike(rig.mainPlace(), it));

    assertThatThrownBy(() -> restore(/* acceptOlder= */ false)).hasMessageContaining("has a gap");
    assertThat(restore(/* acceptOlder= */ true).getMissingList())
        .singleElement()
        .asString()
        .contains("has a gap");

    assertThat(rig.shard.count()).isEqualTo(3);
    rig.shard.write(2);
    rig.shard.awaitThreeCopies();
    rig.awaitClaim();
    loseMembers();
    assertThat(restore(/* acceptOlder= */ false).getMissingList()).isEmpty();
    assertThat(rig.shard.count()).isEqualTo(5);
  }

  @Test
  void restoreLeavesTheReserveOfAFullDiskAlone() {
    start(RETENTION);
    loseMembers();
    List<Machine> members = List.of(rig.shard.a, rig.shard.b, rig.shard.c);
    members.forEach(it -> it.disk().setRoom(5 << 20, 100 << 20));

    assertThatThrownBy(() -> restore(/* acceptOlder= */ false)).hasMessageContaining("has no room");

    members.forEach(it -> it.disk().setRoom(90 << 20, 100 << 20));
    var _ = restore(/* acceptOlder= */ false);
    assertThat(rig.shard.count()).isEqualTo(3);
  }

  @Test
  void statusShowsThatARecoveryIsOwedUntilItsNoteIsRemoved() {
    start(RETENTION);
    long claimed = rig.now().toEpochMilli();
    rig.awaitClaim();
    loseMembers();
    var _ = restore(/* acceptOlder= */ false);

    rig.await(Duration.ofSeconds(10), this::isOwed);
    OwedRecoveries notes = rig.backup.stored().owedRecoveries();
    assertThat(notes.list())
        .singleElement()
        .matches(it -> it.shard() == rig.shard.number && it.endMillis() > claimed);
    notes.remove(notes.list());
    rig.await(Duration.ofSeconds(10), () -> !isOwed());
  }

  private boolean isOwed() {
    return rig.warnings().toString().contains(OwedRecoveries.WARNING);
  }

  private void awaitSnapshot() {
    Point last = rig.archive().snapshots().getLast();
    rig.await(RETENTION, () -> !rig.archive().snapshots().getLast().equals(last));
    rig.awaitClaim();
  }

  private String last(String kind) {
    return rig.mainPlace().names(rig.archive().root() + kind).getLast();
  }

  /** A part from amid its large row, which has nothing else. */
  private String partWithPagesOf(Database database) {
    Archive archive = rig.archive();
    long family = database.getRoute().getSequence();
    Predicate<byte[]> isOfFamily =
        key -> Volumes.arePages(key, key) && !Volumes.areOthersPages(key, key, family);
    return archive.root()
        + "/parts/"
        + new SnapshotParts(archive)
            .indexOf(archive.snapshots().getLast()).stream()
                .filter(it ->
                    isOfFamily.test(it.getFirstKey().toByteArray())
                        && isOfFamily.test(it.getLastKey().toByteArray()))
                .map(IndexedPart::getName)
                .min(String::compareTo)
                .orElseThrow();
  }

  private long count(Database database) {
    return rig.world.await(Demand.count(rig.edge(), database));
  }

  private void loseMembers() {
    rig.fleet.expectTrouble();
    List.of(rig.shard.a, rig.shard.b, rig.shard.c).forEach(OneShard::restartEmpty);
    rig.shard.runSeconds(10);
  }

  private Loading restore(boolean acceptOlder) {
    for (int polls = 0; ; polls++) {
      assertThat(polls).isLessThan(600);
      Loading loading =
          rig.world.await(
              rig.edge()
                  .management()
                  .fleet()
                  .restore(
                      rig.shard.number, acceptOlder, new Deadline(rig.edge().context().loop())));
      if (loading.getDone()) {
        return loading;
      }
      rig.shard.runSeconds(1);
    }
  }
}
