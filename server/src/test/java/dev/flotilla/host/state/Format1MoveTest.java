package dev.flotilla.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.pages.Volumes;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.storage.Batch;
import dev.flotilla.usage.UsageRanking;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.RowsRead;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.Handover;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Unpack;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.PeriodQuery;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move that format 1 handed over, when shards had no hours, and a later release ends. */
class Format1MoveTest {
  private static final Usage ONCE = Usage.newBuilder().setRowsRead(5).setDatabases(1).build();

  private final MemoryStore store = new MemoryStore();
  private final List<ShardState> shards = List.of(shard(0), shard(1), shard(2));
  private long index;
  private boolean staysAreOfFormat2;

  @Test
  void theDatabaseCountsOnceIfRelease020HasMovedItAgain() {
    theDatabaseCountsOnceAlsoAfterAnotherMove();
    staysAreOfFormat2 = true;

    assertThat(sum()).as("the sum by database").isEqualTo(ONCE);
  }

  @Test
  void theDatabaseCountsOnceIfRelease020HasMovedItAgainAndItIsDeleted() {
    theDatabaseCountsOnceIfRelease020HasMovedItAgain();
    apply(2, DataCommand.newBuilder().setFormat(Release.FIRST_LEVEL));
    write(batch -> shards.get(2).delete(index, at(2), batch));

    assertThat(sum().getRowsRead()).as("rows read by database").isEqualTo(ONCE.getRowsRead());
  }

  @ParameterizedTest
  @CsvSource({"0, 100, 5", "0, 101, 7", "0, 102, 10", "0, 200, 10", "100, 101, 2", "101, 200, 3"})
  void itCountsOnceInEveryPeriod(int fromHour, int toHour, long rowsRead) {
    write(batch -> shards.get(0).create(index, at(0), batch));
    read(0, 5);
    handOver(0, 1, 5);
    beginHour(100);
    end(0, 1);
    read(1, 2);
    beginHour(101);
    read(1, 3);
    beginHour(102);
    handOver(1, 2, 10);
    end(1, 2);
    staysAreOfFormat2 = true;

    assertThat(sum(fromHour, toHour)).isEqualTo(ONCE.toBuilder().setRowsRead(rowsRead).build());
  }

  /** Another replica may have applied the same delete under release 0.3.0. */
  @Test
  void aDeleteBeforeTheFormatIsLoggedStoresWhatItAlwaysDid() {
    theDatabaseCountsOnceAlsoAfterAnotherMove();
    write(batch -> shards.get(2).delete(index, at(2), batch));

    assertThat(ask(query(0, 200)).get(2).getMoved(0).hasInherited()).isFalse();
  }

  @Test
  void aLeaderLogsTheFormat(@TempDir Path temporary) {
    HostRig rig = new HostRig(temporary, 1 << 20);
    rig.create();

    assertThat(rig.summary("a").getFormat()).isEqualTo(Release.THIS.oldestLevel());
  }

  @Test
  void theDatabaseCountsOnceAlsoAfterAnotherMove() {
    write(batch -> shards.get(0).create(index, at(0), batch));
    read(0, 5);
    handOver(0, 1, 5);
    beginHour(100);
    assertThat(sum()).isEqualTo(ONCE);

    end(0, 1);
    assertThat(sum()).isEqualTo(ONCE);

    handOver(1, 2, 5);
    end(1, 2);
    assertThat(sum()).isEqualTo(ONCE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetThatLostTheDatabaseLeavesItsEarlierUsage(boolean isCaughtUp) {
    List.of(0, 1).forEach(it -> apply(it, DataCommand.newBuilder().setHour(100)));
    write(batch -> shards.get(0).create(index, at(0), batch));
    read(0, 5);
    Database moving = freeze(0, 1);
    end(0, 1);

    Entry started = Entry.newBuilder().setSequence(sequence(1)).setMoveStarted(moving).build();
    if (isCaughtUp) {
      Entry changed = Entry.newBuilder().setSequence(50).setDatabaseChanged(at(1)).build();
      ShardFeed.Builder feed = ShardFeed.newBuilder().addEntries(started).addEntries(changed);
      new CatchUp(store, HostRig.SHARD + 1, 0, 50, feed.addLive(sequence(1)).setLast(50).build())
          .commands()
          .forEach(it -> write(batch -> shards.get(1).follow(index, it.getEntry(), batch)));
    } else {
      apply(1, DataCommand.newBuilder().setLostThrough(50));
      write(batch -> shards.get(1).follow(index, started, batch));
    }

    assertThat(shards.get(1).summary().getLost()).isOne();
    assertThat(sum()).isEqualTo(ONCE);
  }

  private Database freeze(int from, int to) {
    Database moving = at(from).toBuilder().setMovingTo(at(to).getRoute()).build();
    for (Stage stage : List.of(Stage.COPYING, Stage.FROZEN)) {
      var departure = Departure.newBuilder().setDestination(moving.getMovingTo()).setStage(stage);
      var depart = Depart.newBuilder().setSource(moving.getRoute()).setDeparture(departure);
      apply(from, DataCommand.newBuilder().setDepart(depart));
    }
    return moving;
  }

  private void handOver(int from, int to, long rowsRead) {
    Database moving = freeze(from, to);
    write(batch -> shards.get(to).moves.expect(moving, batch));
    var handover = Handover.newBuilder().setVolume(Volumes.empty(0)).setRowsRead(rowsRead);
    var parcel = Parcel.newBuilder().setHandover(handover);
    apply(
        to,
        DataCommand.newBuilder()
            .setUnpack(Unpack.newBuilder().setLayer(sequence(to)).setParcel(parcel)));
  }

  private void end(int from, int to) {
    var ended = MoveEnded.newBuilder().setDatabase(at(to)).setVacated(at(from).getRoute());
    write(batch -> shards.get(from).moves.vacate(index, ended.build(), batch));
  }

  private void read(int shard, long rows) {
    var read = RowsRead.newBuilder().putDatabases(sequence(shard), rows);
    apply(shard, DataCommand.newBuilder().setRowsRead(read));
  }

  private void beginHour(int hour) {
    List.of(0, 1, 2).forEach(it -> apply(it, DataCommand.newBuilder().setHour(hour)));
  }

  private static BreakdownQuery.Builder query(int fromHour, int toHour) {
    return BreakdownQuery.newBuilder()
        .setPeriod(PeriodQuery.newBuilder().setAccount(1).setFromHour(fromHour).setToHour(toHour))
        .setLimit(10);
  }

  private Usage sum() {
    return sum(0, Integer.MAX_VALUE);
  }

  private Usage sum(int fromHour, int toHour) {
    var query = query(fromHour, toHour);
    query.addAllApart(UsageRanking.inDoubt(ask(query)));
    Breakdown all = UsageRanking.join(query.build(), ask(query), Set.of());
    assertThat(all.getFirstCount()).isOne();
    return all.getSum();
  }

  private List<Breakdown> ask(BreakdownQuery.Builder query) {
    return shards.stream()
        .map(it ->
            new StayScan(query.setShard(it.records.shard()).build(), store, it, Map.of()).run())
        .map(it -> staysAreOfFormat2 ? withoutWhole(it) : it)
        .toList();
  }

  /** Format 2 did not store whether a stay has the counts of those before it. */
  private static Breakdown withoutWhole(Breakdown answer) {
    Breakdown.Builder older = answer.toBuilder();
    older.getMovedBuilderList().forEach(stay -> stay.clearWhole());
    return older.build();
  }

  private ShardState shard(int number) {
    return new ShardState(store, HostRig.SHARD + number, () -> 10, new ShardState.Listener() {});
  }

  private static Database at(int shard) {
    Database.Builder database = Database.newBuilder().setAccount(1).setName("shop");
    database
        .getRouteBuilder()
        .setId("id")
        .setShard(HostRig.SHARD + shard)
        .setSequence(sequence(shard));
    return database.build();
  }

  private static long sequence(int shard) {
    return shard + 1L;
  }

  private void apply(int shard, DataCommand.Builder command) {
    write(batch -> shards.get(shard).apply(index, command.build(), batch));
  }

  private void write(Consumer<Batch> entry) {
    Batch batch = new Batch();
    index++;
    entry.accept(batch);
    store.write(batch);
  }
}
