package dev.flotilla.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.wire.backup.Manifest;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardPlacesTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private final MemoryBlobs main = new MemoryBlobs();
  private final MemoryBlobs europe = new MemoryBlobs();
  private final MemoryBlobs asia = new MemoryBlobs();
  private final Backup backup =
      new Backup(
          main, Map.of("eu-west", europe, "eu-east", europe, "asia", asia), "fleet", RETENTION);
  private final ShardPlaces places = backup.placesOf(1000);

  @Test
  void aRestoreFollowsTheLatestLeaderAndNeedsNoOtherPlace() {
    lead("america", 1);
    assertThat(backup.shard(1000).store()).isSameAs(main);

    lead("asia", 3);
    lead("eu-west", 2);
    europe.isDown = true;

    assertThat(backup.shard(1000).latest().end().term()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"america", "asia"})
  void aDeposedLeadersLateNoteMisleadsNoRestore(String home) {
    lead(home, 1);
    lead(home, 3);
    lead("eu-west", 2);

    assertThat(backup.shard(1000).latest().end().term()).isEqualTo(3);
    assertThat(places.snapshots().map(it -> it.point().term())).containsExactly(3L, 2L, 1L);
  }

  @Test
  void aPlaceThatIsNoLongerNamedIsNotTakenForAbsent() {
    lead("america", 1);
    lead("asia", 2);

    assertThatThrownBy(() -> new Backup(main, "fleet", RETENTION).shard(1000))
        .hasMessageContaining("the region asia");
  }

  @Test
  void aPlaceThatWasLeftIsEmptiedOnceBothClocksHavePassedTheRetention() {
    lead("america", 1);
    lead("eu-west", 2);
    lead("asia", 3);

    expire(RETENTION.toMillis(), RETENTION.toMillis() - 1);
    expire(RETENTION.toMillis() - 1, RETENTION.toMillis());
    assertThat(europe.objects).isNotEmpty();

    expire(RETENTION.toMillis(), RETENTION.toMillis());
    assertThat(europe.objects).isEmpty();
    assertThat(main.names("shard-1000/snapshots")).isEmpty();
    assertThat(backup.shard(1000).latest().end().term()).isEqualTo(3);
  }

  @Test
  void norIsAPlaceWhoseDiskIsNotMounted() {
    lead("asia", 1);
    asia.objects.clear();

    assertThatThrownBy(() -> backup.shard(1000)).hasMessageContaining("is its disk mounted?");
  }

  @Test
  void theSnapshotsOfAllPlacesComeInOrderAndEachPlaceIsReadInItsTurn() {
    lead("america", 1);
    lead("asia", 2);
    lead("america", 3);
    assertThat(places.snapshots().map(it -> it.point().term())).containsExactly(3L, 2L, 1L);

    asia.isDown = true;
    assertThat(places.snapshots().findFirst().orElseThrow().latest().end().term()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void placesAreFoundThoughTheirLastNotesAreLost(int lost) {
    lead("america", 1);
    lead("eu-west", 2);
    lead("asia", 3);
    main.names("/places/").reversed().stream().limit(lost).forEach(main.objects::remove);

    assertThat(backup.shard(1000).store()).isSameAs(asia);
    assertThat(places.snapshots().map(it -> it.point().term()).distinct())
        .containsExactly(3L, 2L, 1L);
  }

  @Test
  void withNoNoteEveryPlaceMustAnswer() {
    lead("america", 1);
    lead("asia", 2);
    main.names("/places/").forEach(main.objects::remove);
    asia.isDown = true;

    assertThatThrownBy(() -> backup.shard(1000)).hasMessageContaining("the region asia fails");
    assertThat(backup.searchingWhatAnswers().shard(1000).store()).isSameAs(main);
  }

  @Test
  void unlessTheShardIsNew() {
    asia.isDown = true;

    assertThat(backup.shard(1000).isBegun()).isFalse();
  }

  @Test
  void twoRegionsMayShareAStore() {
    lead("eu-west", 1);
    lead("eu-east", 2);

    expire(RETENTION.toMillis(), RETENTION.toMillis());

    assertThat(backup.shard(1000).latest().end().term()).isEqualTo(2);
  }

  private void lead(String region, long term) {
    Point point = new Point(Point.position(term, term), 0);
    places.forLeaderIn(region).put(point, Manifest.getDefaultInstance());
    places.note(region, point);
  }

  private void expire(long fleetMillis, long storeMillis) {
    main.nowMillis = storeMillis;
    backup.catalog().mark(new Point(Point.position(1, 1), fleetMillis));
    places.expire(fleetMillis);
  }
}
