package dev.flotilla.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.Changes;
import dev.flotilla.catalog.Digests;
import dev.flotilla.host.state.CatchUp;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.shard.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard as its backup left it, and what the catalog has come to since. */
class CatchUpTest {
  private static final int SHARD = 1000;

  private ScratchStore store;
  private ShardReplay shard;
  private long index;
  private long cursor;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    store = ScratchStore.in(folder);
    shard = new ShardReplay(store, SHARD);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void deleteThatHasBeenTrimmedHoldsAndLeavesTheNameToItsHeir() {
    Database kept = database("kept", 1);
    Database deleted = database("app", 2);
    Database heir = database("app", 9);
    backUp(created(kept), created(deleted));

    catchUp(created(kept), created(heir));

    assertThat(shard.state.records.find(kept.getRoute())).isPresent();
    assertThat(shard.state.records.get(2)).isEmpty();
    assertThatThrownBy(() -> shard.state.records.named(7, "app")).hasMessageContaining("lost");
    assertThat(shard.state.summary().getDigest())
        .isEqualTo(Digests.of(kept.getRoute()) ^ Digests.of(heir.getRoute()));
  }

  @Test
  void databaseThatCameAndWentLeavesNothing() {
    Database brief = database("brief", 3);

    catchUp(created(brief), entry(4).setDatabaseDeleted(brief).build());

    assertThat(shard.state.summary().getDatabases()).isZero();
    assertThat(shard.state.summary().getLost()).isZero();
  }

  @Test
  void moveThatIsOpenGoesOnAndOneThatEndedIsLost() {
    Database begun = database("begun", 1);
    Database unseen = database("unseen", 2);
    Database open = database("open", 3);
    backUp(moving(begun));

    catchUp(
        moving(begun),
        moving(unseen),
        moving(open),
        entry(5).setDatabaseChanged(begun).build(),
        entry(6).setDatabaseChanged(unseen).build());

    assertThat(shard.state.moves.openArrivals()).containsExactly(3L);
    assertThat(shard.state.records.get(1).orElseThrow().getLost()).isTrue();
    assertThat(shard.state.records.get(2).orElseThrow().getLost()).isTrue();
    assertThat(shard.state.summary().getDatabases()).isEqualTo(3);
  }

  @Test
  void sourceOfAnOpenMoveAnswersOnlyOnceTheMoveIsCalledOff() {
    Database app = database("app", 1);
    Database other = database("other", 2);
    backUp(created(app), created(other));

    catchUp(List.of(leaving(app)), created(app), created(other));

    assertThatThrownBy(() -> shard.state.records.require(app.getRoute()))
        .hasMessageContaining("restored during its move");
    assertThat(shard.state.records.require(other.getRoute()).getDatabase()).isEqualTo(other);

    apply(entry(101).setPreviousInShard(100).setDatabaseChanged(app).build());
    assertThat(shard.state.records.require(app.getRoute()).getDatabase()).isEqualTo(app);
  }

  @Test
  void freezeForMoveThatTheCatalogLacksIsUndone() {
    Database app = database("app", 1);
    Database known = database("known", 2);
    backUp(created(app), created(known));
    for (Database database : List.of(app, known)) {
      for (Departure.Stage stage : List.of(Departure.Stage.COPYING, Departure.Stage.FROZEN)) {
        Depart.Builder depart = Depart.newBuilder().setSource(database.getRoute());
        depart
            .getDepartureBuilder()
            .setDestination(leaving(database).getMovingTo())
            .setStage(stage);
        ByteString own = DataCommand.newBuilder().setDepart(depart).build().toByteString();
        shard.apply(++index, Command.newBuilder().setOwn(own).build().toByteString());
      }
    }

    catchUp(List.of(leaving(known)), created(app), created(known));

    assertThat(ObjectRecords.isLeaving(shard.state.records.require(app.getRoute()))).isFalse();
    assertThat(ObjectRecords.isFrozen(shard.state.records.get(2).orElseThrow())).isTrue();
  }

  @Test
  void databaseFromBeforeTheLossMayHaveMovedAway() {
    ByteString anew = DataCommand.newBuilder().setLostThrough(50).build().toByteString();
    shard.apply(++index, Command.newBuilder().setOwn(anew).build().toByteString());
    catchUp();

    assertThatThrownBy(() -> shard.state.records.require(database("left", 50).getRoute()))
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(Forwarding.mayBeElsewhere(it)).isTrue());
    assertThatThrownBy(() -> shard.state.records.require(database("later", 51).getRoute()))
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(Forwarding.mayBeElsewhere(it)).isFalse());
  }

  private void backUp(Entry... entries) {
    for (Entry entry : entries) {
      apply(entry.toBuilder().setPreviousInShard(cursor).build());
      cursor = entry.getSequence();
    }
  }

  private void catchUp(Entry... log) {
    catchUp(List.of(), log);
  }

  /** {@code log} is all that the catalog still has for the shard. */
  private void catchUp(List<Database> leaving, Entry... log) {
    ShardFeed feed =
        ShardFeed.newBuilder()
            .addAllLive(Changes.liveRoutes(List.of(log)))
            .addAllEntries(Stream.of(log).filter(it -> it.getSequence() > cursor).toList())
            .setLast(100)
            .addAllLeaving(leaving)
            .build();
    new CatchUp(store, SHARD, cursor, Long.MAX_VALUE, feed)
        .commands()
        .forEach(command -> shard.apply(++index, command.toByteString()));
  }

  private void apply(Entry entry) {
    shard.apply(++index, Command.newBuilder().setEntry(entry).build().toByteString());
  }

  private static Database database(String name, long sequence) {
    return Database.newBuilder()
        .setAccount(7)
        .setName(name)
        .setRoute(
            Route.newBuilder()
                .setId(new UUID(0, sequence).toString())
                .setShard(SHARD)
                .setSequence(sequence))
        .build();
  }

  private static Database leaving(Database database) {
    return database.toBuilder()
        .setMovingTo(database.getRoute().toBuilder().setShard(SHARD + 1).setSequence(50))
        .build();
  }

  private static Entry created(Database database) {
    return entry(database.getRoute().getSequence()).setDatabaseCreated(database).build();
  }

  private static Entry moving(Database database) {
    Route here = database.getRoute();
    return entry(here.getSequence())
        .setMoveStarted(
            database.toBuilder().setRoute(here.toBuilder().setShard(SHARD + 1)).setMovingTo(here))
        .build();
  }

  private static Entry.Builder entry(long sequence) {
    return Entry.newBuilder().setShard(SHARD).setSequence(sequence);
  }
}
