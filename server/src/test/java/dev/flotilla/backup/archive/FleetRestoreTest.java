package dev.flotilla.backup.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.restore.CatalogCut;
import dev.flotilla.backup.restore.CatalogRestore;
import dev.flotilla.backup.restore.UndoneMove;
import dev.flotilla.backup.restore.WithinCatalog;
import dev.flotilla.catalog.Changes;
import dev.flotilla.catalog.Sweep;
import dev.flotilla.catalog.Tallies;
import dev.flotilla.control.store.JdbcCatalogStore;
import dev.flotilla.host.state.CatchUp;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.pages.Volumes;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.shard.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One database's life, restored from every combination of ends that its logs' backups can have. */
class FleetRestoreTest {
  private static final int A = 1000;
  private static final int B = 1001;
  private static final int C = 1002;

  /** What a restored shard has of the database. */
  private record Held(List<Database> serving, List<Route> withData, List<Long> listed) {}

  private final List<Entry> catalog = new ArrayList<>();
  private final Map<Integer, List<Command>> logs = new TreeMap<>();

  /** For each route in turn, how many commands its shard had logged once it had the data. */
  private final Map<Route, Integer> stays = new LinkedHashMap<>();

  private final Map<List<Object>, Part> snapshots = new HashMap<>();
  private final Map<List<Object>, List<Entry>> restoredCatalogs = new HashMap<>();
  private final Map<List<Object>, Held> restoredShards = new HashMap<>();
  private Database database = Database.getDefaultInstance();
  private ScratchStore store;
  private JdbcCatalogStore central;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    store = ScratchStore.in(folder);
    central = new JdbcCatalogStore("jdbc:sqlite:" + folder.resolve("catalog.db"), "new");
    Route.Builder route = Route.newBuilder().setId(new UUID(0, 1).toString());
    database =
        Database.newBuilder()
            .setAccount(7)
            .setName("app")
            .setRoute(route.setShard(A).setSequence(1))
            .build();
    append(A, Entry.newBuilder().setDatabaseCreated(database));
    stays.put(database.getRoute(), 1);
  }

  @AfterEach
  void close() throws IOException {
    central.close();
    store.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveAndChange(boolean endsInSnapshots) {
    move(B);
    database = database.toBuilder().setGroup("changed").build();
    append(B, succeeding().setDatabaseChanged(database));
    checkEveryEnd(endsInSnapshots);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveThereAndBack(boolean endsInSnapshots) {
    move(B);
    move(A);
    checkEveryEnd(endsInSnapshots);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveOnward(boolean endsInSnapshots) {
    move(B);
    move(C);
    checkEveryEnd(endsInSnapshots);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveAndDelete(boolean endsInSnapshots) {
    move(B);
    append(
        B,
        succeeding().addReplaces(database.getRoute().getSequence()).setDatabaseDeleted(database));
    checkEveryEnd(endsInSnapshots);
  }

  @Test
  void targetWhoseBackupIsMissingGetsNoOlderStateInItsPlace() {
    move(B);
    append(0, Entry.newBuilder().setClockMillis(60_000));
    Backup backup = backUp(catalog.size(), Map.of(A, log(A).size()), false);

    assertThat(new CatalogRestore(backup).undoneMoves()).isEmpty();
  }

  @Test
  void targetThatHadNoTimeForItsFirstSnapshotLeavesTheDatabaseToTheSource() {
    move(B);
    Backup backup = backUp(catalog.size(), Map.of(A, log(A).size()), false);

    assertThat(new CatalogRestore(backup).undoneMoves())
        .containsExactly(new UndoneMove(database.getRoute().getId(), 2, A, 3));
  }

  @Test
  void aRestoredFleetIsNotANewOne() {
    append(0, Entry.newBuilder().setLevel(4).setFoundingLevel(5));

    new CatalogRestore(backUp(catalog.size(), Map.of(A, 1), false)).writeTo(central, List.of());

    assertThat(central.read(0).join())
        .filteredOn(Entry::hasLevel)
        .map(Entry::getFoundingLevel)
        .containsExactly(0);
  }

  private void checkEveryEnd(boolean endsInSnapshots) {
    List<Integer> shards = List.copyOf(logs.keySet());
    List<List<Integer>> lengths =
        shards.stream()
            .map(it -> IntStream.rangeClosed(0, log(it).size()).boxed().toList())
            .toList();
    for (int entries = 1; entries <= catalog.size(); entries++) {
      for (List<Integer> combination : Lists.cartesianProduct(lengths)) {
        Map<Integer, Integer> ends = new TreeMap<>();
        shards.forEach(shard -> ends.put(shard, combination.get(shards.indexOf(shard))));
        check(entries, ends, endsInSnapshots);
      }
    }
  }

  private void check(int entries, Map<Integer, Integer> ends, boolean endsInSnapshots) {
    Backup backup = backUp(entries, ends, endsInSnapshots);
    CatalogRestore restore = new CatalogRestore(backup);
    CatalogCut cut = new CatalogCut(restore.sequence(), restore.undoneMoves());
    List<Entry> restored =
        restoredCatalogs.computeIfAbsent(
            List.of(cut),
            _ -> {
              restore.writeTo(central, List.of());
              return central.read(0).join();
            });
    String where = "the catalog ends at %d, and the shards at %s".formatted(entries, ends);
    assertThat(restored)
        .as("each shard's last entry, which must be one that can be delivered, where " + where)
        .flatMap(it -> it.getLastEntries().getLastInShardList())
        .filteredOn(last -> last > entries)
        .isSubsetOf(Lists.transform(restored, Entry::getSequence));
    List<Database> serving = new ArrayList<>();
    List<Route> withData = new ArrayList<>();
    ends.forEach((shard, end) -> {
      ShardFeed feed = feedOf(shard, restored);
      Held held =
          restoredShards.computeIfAbsent(
              List.of(shard, end, cut), _ -> load(backup.shard(shard), shard, cut, feed));
      assertThat(held.listed()).as(where).containsExactlyInAnyOrderElementsOf(feed.getLiveList());
      serving.addAll(held.serving());
      withData.addAll(held.withData());
    });

    Entry last = catalog.get(entries - 1);
    Optional<Route> newestCopy =
        stays.keySet().stream()
            .filter(it -> it.getSequence() <= entries && !last.hasDatabaseDeleted())
            .filter(it -> requireNonNull(ends.get(it.getShard())) >= requireNonNull(stays.get(it)))
            .reduce((_, later) -> later);
    if (newestCopy.isEmpty()) {
      assertThat(serving).as(where).isEmpty();
      return;
    }
    Route route = newestCopy.get();
    Database listed = Changes.database(latest(restored).orElseThrow());
    assertThat(withData).as(where).contains(route);
    if (listed.hasMovingTo() && listed.getRoute().equals(route)) {
      // The source waits to hear from the target, and then hands over or goes on.
      assertThat(serving).as(where).isEmpty();
    } else {
      Database expected =
          Changes.database(last).toBuilder().setRoute(route).clearMovingTo().build();
      assertThat(serving).as(where).containsExactly(expected);
      assertThat(listed.hasMovingTo() ? listed.getMovingTo() : listed.getRoute())
          .as(where)
          .isEqualTo(route);
    }
  }

  private Held load(Archive archive, int shard, CatalogCut cut, ShardFeed whole) {
    Point snapshot =
        archive.snapshots().reversed().stream()
            .filter(it -> archive.manifest(it).getFeedCursor() <= cut.lastCursorOf(shard))
            .findFirst()
            .orElseThrow();
    clear(shard);
    archive
        .parts(snapshot)
        .forEach(it -> store.write(Restoration.batchOf(it.getKeysList(), it.getValuesList())));
    ShardReplay replay = new ShardReplay(store, shard);
    long cursor = archive.manifest(snapshot).getFeedCursor();
    WithinCatalog allowed = new WithinCatalog(cut, shard);
    long index = snapshot.index();
    for (Archive.Logged logged :
        archive.entries(new PlacedSnapshot(archive, snapshot, List.of()).latest()).toList()) {
      ByteString command = allowed.apply(Restoration.commandOf(logged.bytes()));
      if (!command.isEmpty()) {
        replay.apply(++index, command);
        cursor = Math.max(cursor, ShardReplay.feedEntryOf(command).getSequence());
      }
    }
    long after = cursor;
    ShardFeed feed =
        whole.toBuilder()
            .clearEntries()
            .addAllEntries(
                whole.getEntriesList().stream().filter(it -> it.getSequence() > after).toList())
            .build();
    for (Command command : new CatchUp(store, shard, cursor, Long.MAX_VALUE, feed).commands()) {
      replay.apply(++index, command.toByteString());
    }
    return held(replay.state);
  }

  private static Held held(ShardState state) {
    Held held = new Held(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (ObjectRecord record : state.records.stored.after(0, 10)) {
      Route route = record.getDatabase().getRoute();
      held.listed().add(route.getSequence());
      state.records.find(route).ifPresent(_ -> held.withData().add(route));
      try {
        held.serving().add(state.records.require(route).getDatabase());
      } catch (Failure _) {
        continue;
      }
      assertThat(state.records.named(7, "app")).isEqualTo(record);
    }
    return held;
  }

  private static ShardFeed feedOf(int shard, List<Entry> restored) {
    List<Entry> own = restored.stream().filter(it -> it.getShard() == shard).toList();
    ShardFeed.Builder feed =
        ShardFeed.newBuilder().addAllEntries(own).addAllLive(Changes.liveRoutes(own));
    for (Entry entry : restored) {
      int at = entry.getLastEntries().getShardsList().indexOf(shard);
      if (at >= 0) {
        feed.setLast(Math.max(feed.getLast(), entry.getLastEntries().getLastInShard(at)));
      } else if (entry.getShard() == shard) {
        feed.setLast(entry.getSequence());
      }
    }
    latest(restored)
        .map(Entry::getMoveStarted)
        .filter(it -> it.getRoute().getShard() == shard)
        .ifPresent(feed::addLeaving);
    return feed.build();
  }

  private static Optional<Entry> latest(List<Entry> entries) {
    return entries.stream().filter(Changes::isLiveDatabase).reduce((_, later) -> later);
  }

  /**
   * The catalog's snapshot is trimmed to its end, which a fleet does only after noting the shards'
   * last entries.
   */
  private Backup backUp(int entries, Map<Integer, Integer> ends, boolean endsInSnapshots) {
    Backup backup = new Backup(new MemoryBlobs(), "fleet", Duration.ofDays(1));
    ArchivedLog centre = new ArchivedLog(backup.catalog());
    List<Entry> kept = catalog.subList(0, entries);
    centre.snapshot(0);
    centre.add(1, kept.stream().map(Entry::toByteString).toArray(ByteString[]::new));
    if (endsInSnapshots) {
      List<Long> trimmed = kept.stream().flatMap(it -> Sweep.TRIM.obsolete(it).stream()).toList();
      Part.Builder part = Part.newBuilder();
      TreeMap<Integer, Long> lasts = new TreeMap<>();
      kept.forEach(it -> lasts.put(it.getShard(), it.getSequence()));
      for (Entry entry : kept) {
        if (!trimmed.contains(entry.getSequence())) {
          part.addValues(entry.toByteString());
        } else if (entry.getSequence() == Collections.max(trimmed)) {
          Entry.Builder inItsPlace =
              Entry.newBuilder().setEpoch(1).setSequence(entry.getSequence());
          part.addValues(
              inItsPlace.setLastEntries(Tallies.inBlocks(lasts).getFirst()).build().toByteString());
        }
      }
      centre.snapshot(
          2,
          part.build(),
          Manifest.newBuilder().setHorizon(Horizon.newBuilder().setTrimmed(entries)));
    }
    ends.forEach((shard, end) -> {
      ArchivedLog archived = new ArchivedLog(backup.shard(shard));
      List<Command> commands = log(shard).subList(0, end);
      archived.snapshot(0);
      for (Command command : commands) {
        archived.add(
            1,
            LogEntry.newBuilder()
                .setTerm(1)
                .setCommand(command.toByteString())
                .build()
                .toByteString());
      }
      if (endsInSnapshots && end > 0) {
        archived.snapshot(
            2,
            snapshots.computeIfAbsent(List.of(shard, end), _ -> stateAfter(shard, commands)),
            Manifest.newBuilder().setFeedCursor(cursorAfter(commands)));
      }
    });
    return backup;
  }

  private Part stateAfter(int shard, List<Command> commands) {
    clear(shard);
    ShardReplay replay = new ShardReplay(store, shard);
    for (int i = 0; i < commands.size(); i++) {
      replay.apply(i + 1, commands.get(i).toByteString());
    }
    Batch batch = new Batch();
    replay.state.checkpoint(batch);
    store.write(
        batch.put(
            Space.STATE, Shard.key(shard, '^').bytes(), Longs.toByteArray(cursorAfter(commands))));
    Part.Builder part = Part.newBuilder();
    try (View.Scan scan = store.scanPrefix(Space.STATE, prefix(shard))) {
      while (scan.next()) {
        part.addKeys(ByteString.copyFrom(scan.key())).addValues(ByteString.copyFrom(scan.value()));
      }
    }
    return part.build();
  }

  private void clear(int shard) {
    Batch batch = new Batch();
    try (View.Scan scan = store.scanPrefix(Space.STATE, prefix(shard))) {
      while (scan.next()) {
        batch.delete(Space.STATE, scan.key());
      }
    }
    store.write(batch);
  }

  private static byte[] prefix(int shard) {
    return Ints.toByteArray(shard);
  }

  private static long cursorAfter(List<Command> commands) {
    return commands.stream().mapToLong(it -> it.getEntry().getSequence()).max().orElse(0);
  }

  private void move(int target) {
    Route from = database.getRoute();
    Route to = from.toBuilder().setShard(target).setSequence(catalog.size() + 1).build();
    append(target, succeeding().setMoveStarted(database.toBuilder().setMovingTo(to)));
    for (Stage stage : List.of(Stage.COPYING, Stage.FROZEN)) {
      DataCommand.Builder depart = DataCommand.newBuilder();
      depart
          .getDepartBuilder()
          .setSource(from)
          .getDepartureBuilder()
          .setDestination(to)
          .setStage(stage);
      log(from.getShard()).add(own(depart));
    }
    DataCommand.Builder unpack = DataCommand.newBuilder();
    unpack
        .getUnpackBuilder()
        .setLayer(to.getSequence())
        .getParcelBuilder()
        .getHandoverBuilder()
        .setVolume(Volumes.empty(1));
    log(target).add(own(unpack));
    stays.put(to, log(target).size());
    database = database.toBuilder().setRoute(to).build();
    append(
        from.getShard(),
        Entry.newBuilder()
            .setMoveEnded(MoveEnded.newBuilder().setDatabase(database).setVacated(from)));
    append(
        target,
        Entry.newBuilder()
            .addReplaces(from.getSequence())
            .addReplaces(catalog.size())
            .setDatabaseChanged(database));
  }

  private Entry.Builder succeeding() {
    return catalog.getLast().hasDatabaseChanged()
        ? Entry.newBuilder().addReplaces(catalog.size())
        : Entry.newBuilder();
  }

  private void append(int shard, Entry.Builder entry) {
    entry.setEpoch(1).setSequence(catalog.size() + 1).setShard(shard);
    catalog.add(entry.setPreviousInShard(cursorAfter(log(shard))).build());
    log(shard).add(Command.newBuilder().setEntry(entry).build());
  }

  private List<Command> log(int shard) {
    return logs.computeIfAbsent(shard, _ -> new ArrayList<>());
  }

  private static Command own(DataCommand.Builder command) {
    return Command.newBuilder().setOwn(command.build().toByteString()).build();
  }
}
