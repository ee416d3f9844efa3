package dev.flotilla.backup.restore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.OwedRecoveries.Owed;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.restore.LateDeletes.Deleted;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageChanges;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Refusal;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.shard.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Which deleted databases a restore brings back. A state is known by the time of its last write.
 */
class LateDeletesTest {
  private static final int A = 1000;
  private static final int B = 1001;

  private final MemoryBlobs store = new MemoryBlobs();
  private final Backup backup = new Backup(store, "fleet", Duration.ofDays(1));
  private final ArchivedLog catalog = new ArchivedLog(backup.catalog());
  private final Map<Integer, ArchivedLog> shards = new HashMap<>();
  private final Map<Integer, Long> cursors = new HashMap<>();
  private Path folder;

  @BeforeEach
  void begin(@TempDir Path folder) {
    this.folder = folder;
    catalog.snapshot(0);
    append(1_000, Entry.newBuilder().setAccount(Account.newBuilder().setId(1).setSlug("acme")));
    for (int shard : List.of(A, B)) {
      shards.put(shard, new ArchivedLog(backup.shard(shard)));
      log(shard).snapshot(0);
      append(1_000, Entry.newBuilder().setPlacement(Placement.newBuilder().setShard(shard)));
    }
  }

  @Test
  void thoseThatWereDeletedAfterTheEarliestEndOfAnyShardComeBackAsTheyLastWere() {
    Database early = create("early", 2_000);
    Database source = create("source", 2_000);
    Database unheard = create("unheard", 2_000);
    follow(delete(early, 10_000), 10_000);
    log(B).mark(20_000);
    write(source, 2, 21_000);
    follow(delete(source, 22_000), 23_000);
    delete(unheard, 24_000);
    log(A).mark(23_500);

    assertThat(recovered()).containsExactly("acme/source at 21000", "acme/unheard at 2000");
  }

  @Test
  void soDoesOneThatIsDatedJustBeforeThatEndByAnotherClock() {
    delete(create("source", 2_000), 19_000);
    endShardsAt(20_000);

    assertThat(recovered()).containsExactly("acme/source at 2000");
  }

  @Test
  void uploadThatOnlyRepeatsAnEarlierDateHidesNoDelete() {
    Database first = create("first", 2_000);
    Database second = create("second", 2_000);
    catalog.mark(5_000);
    delete(first, 5_000);
    Entry.Builder large =
        Entry.newBuilder()
            .setRefusal(Refusal.newBuilder().setReason("x".repeat(Segment.FULL_BYTES)));
    catalog.add(
        6_000,
        numbered(large, 1).toByteString(),
        numbered(Entry.newBuilder().setShard(A).setDatabaseDeleted(second), 2).toByteString());
    endShardsAt(20_000);

    assertThat(recovered()).containsExactly("acme/first at 2000", "acme/second at 2000");
  }

  @Test
  void eachDatabaseOfAReusedNameComesBackUnderItsOwnOrganization() {
    endShardsAt(1_500);
    Database first = create("app", 2_000);
    follow(delete(first, 3_000), 3_000);
    append(3_000, Entry.newBuilder().setAccount(Account.newBuilder().setId(9).setSlug("acme")));
    Group pinned = Group.newBuilder().setAccount(9).setId("g").setLocation("site-2").build();
    append(3_000, Entry.newBuilder().setGroupCreated(pinned));
    delete(
        create(Database.newBuilder().setName("app").setAccount(9).setGroupId("g"), 4_000), 5_000);

    assertThat(recovered()).containsExactly("acme/app at 2000", "acme/app at 4000");
    assertThat(deleted(span())).map(it -> it.database().getAccount()).containsExactly(1L, 9L);
    assertThat(deleted(span()))
        .map(Deleted::pinnedSite)
        .containsExactly(Optional.empty(), Optional.of("site-2"));
  }

  @Test
  void oneWhoseMoveTheTargetsBackupLacksComesFromItsSource() {
    Database before = create("moved", 2_000);
    endShardsAt(10_000);
    Route there = before.getRoute().toBuilder().setShard(B).setSequence(catalog.index + 1).build();
    Database after = before.toBuilder().setRoute(there).build();
    append(
        11_000,
        Entry.newBuilder().setShard(B).setMoveStarted(before.toBuilder().setMovingTo(there)));
    MoveEnded.Builder ended =
        MoveEnded.newBuilder().setDatabase(after).setVacated(before.getRoute());
    append(11_000, Entry.newBuilder().setShard(A).setMoveEnded(ended));
    delete(after, 12_000);

    assertThat(recovered()).containsExactly("acme/moved at 2000");
  }

  @Test
  void snapshotFromAfterTheDeleteIsPassedOver() {
    Database source = create("source", 2_000);
    log(B).mark(10_000);
    Entry delete = delete(source, 12_000);
    follow(delete, 12_000);
    log(A)
        .snapshot(
            13_000,
            Part.getDefaultInstance(),
            Manifest.newBuilder().setFeedCursor(delete.getSequence()));
    catalog.snapshot(13_000, placed(A), placed(B));

    assertThat(recovered()).containsExactly("acme/source at 2000");
  }

  @Test
  void oneOfWhichTheBackupHasNoWriteStaysAway() {
    endShardsAt(1_500);
    Database blank = database(Database.newBuilder().setName("blank").setAccount(1));
    follow(append(2_000, Entry.newBuilder().setShard(A).setDatabaseCreated(blank)), 2_000);
    Database late = database(Database.newBuilder().setName("late").setAccount(1));
    append(3_000, Entry.newBuilder().setShard(A).setDatabaseCreated(late));
    delete(blank, 4_000);
    delete(late, 4_000);

    assertThat(recovered()).isEmpty();
  }

  @Test
  void damageIsReportedAndDoesNotPassForAbsence() {
    delete(create("source", 2_000), 30_000);
    endShardsAt(20_000);
    store.objects.remove(store.names("1000/parts/").getFirst());

    assertThat(recovered()).containsExactly("source is unreadable");
  }

  @Test
  void fleetThatGoesOnWithoutAShardGetsOnlyTheNextMinuteBack() {
    Database soon = create("soon", 2_000);
    Database later = create("later", 2_000);
    endShardsAt(10_000);
    delete(soon, 60_000);
    catalog.mark(71_000);
    delete(later, 75_000);

    assertThat(deleted(spansOfRestoreOf(B).getFirst()))
        .map(it -> it.database().getName())
        .containsExactly("soon");
  }

  @Test
  void organizationsDeleteCountsForItsDatabasesHoweverLateTheyGo() {
    delete(create("early", 2_000), 3_000);
    Database soon = create("soon", 4_000);
    Database late = create("late", 4_000);
    Database unheard = create("unheard", 4_000);
    create("still-there", 4_000);
    Database others = create(Database.newBuilder().setName("others").setAccount(2), 4_000);
    endShardsAt(10_000);
    Account.Builder closed = Account.newBuilder().setId(1).setSlug("acme");
    append(11_000, Entry.newBuilder().setAccount(closed.setState(AccountState.DELETING)));
    follow(delete(soon, 12_000), 12_000);
    catalog.mark(71_000);
    follow(delete(late, 200_000), 200_000);
    delete(others, 200_000);
    // The shard's backup has this delete before the catalog's does.
    follow(numbered(Entry.newBuilder().setShard(A).setDatabaseDeleted(unheard), 1), 201_000);

    assertThat(recovered(spansOfRestoreOf(B).getFirst()))
        .containsExactlyInAnyOrder(
            "acme/soon at 4000",
            "acme/late at 4000",
            "acme/unheard at 4000",
            "acme/still-there at 4000");
  }

  @Test
  void restoresOfOneTimeShareASpanAndOthersDoNot() {
    List<Owed> owed =
        List.of(
            new Owed(900_000, A, "fleet"),
            new Owed(10_000, B, "fleet"),
            new Owed(12_000, A, "fleet"),
            new Owed(5_000, B, "lost-fleet"));
    owed.forEach(backup.owedRecoveries()::add);

    assertThat(LostSpan.of(backup.owedRecoveries().list(), "fleet"))
        .containsExactly(
            new LostSpan("fleet", List.of(A, B), 10_000, 72_000),
            new LostSpan("fleet", List.of(A), 900_000, 960_000),
            new LostSpan("lost-fleet", List.of(B), 5_000, Long.MAX_VALUE));
  }

  @Test
  void stateFromBeforeAGapDoesNotPassForTheLast() {
    Database source = create("source", 2_000);
    write(source, 2, 3_000);
    store.objects.remove(store.names("1000/log/").getLast());
    endShardsAt(20_000);
    delete(source, 21_000);

    assertThat(recovered()).containsExactly("source is unreadable");
  }

  @Test
  void deleteThatTheRestoredCatalogLacksDoesNotCount() {
    Database kept = create("kept", 2_000);
    endShardsAt(10_000);
    long restoredThrough = catalog.index;
    delete(kept, 12_000);

    assertThat(LateDeletes.in(backup.catalog(), span(), restoredThrough)).isEmpty();
  }

  private List<String> recovered() {
    return recovered(span());
  }

  private List<String> recovered(LostSpan span) {
    List<String> found = new ArrayList<>();
    var listener =
        new LastStates.Listener() {
          @Override
          public void onFile(Deleted it, Path file, Instant lastWrite) {
            assertThat(file).hasSize(Page.BYTES);
            found.add(
                "%s/%s at %s"
                    .formatted(it.slug(), it.database().getName(), lastWrite.toEpochMilli()));
          }

          @Override
          public void onUnreadable(Deleted it, Failure cause) {
            found.add(it.database().getName() + " is unreadable");
          }
        };
    Present lostFleet = new Present(backup, _ -> Optional.of(Position.getDefaultInstance()));
    new LastStates(backup, lostFleet, folder, /* takesLess= */ false, listener)
        .write(deleted(span));
    return found;
  }

  private List<LostSpan> spansOfRestoreOf(int shard) {
    long end = LostSpan.endOf(backup, backup.shard(shard).latest());
    backup.owedRecoveries().add(new Owed(end, shard, "fleet"));
    return LostSpan.of(backup.owedRecoveries().list(), "fleet");
  }

  private LostSpan span() {
    return LostSpan.ofFleet(backup, /* areNoted= */ false).getFirst();
  }

  private List<Deleted> deleted(LostSpan span) {
    return LateDeletes.in(backup.catalog(), span, Long.MAX_VALUE);
  }

  private void endShardsAt(long timeMillis) {
    shards.values().forEach(it -> it.mark(timeMillis));
  }

  private Database create(String name, long timeMillis) {
    return create(Database.newBuilder().setName(name).setAccount(1), timeMillis);
  }

  private Database create(Database.Builder wanted, long timeMillis) {
    Database database = database(wanted);
    follow(
        append(timeMillis, Entry.newBuilder().setShard(A).setDatabaseCreated(database)),
        timeMillis);
    write(database, 1, timeMillis);
    return database;
  }

  private Database database(Database.Builder wanted) {
    long sequence = catalog.index + 1;
    String id = new UUID(0, sequence).toString();
    return wanted.setRoute(Route.newBuilder().setId(id).setShard(A).setSequence(sequence)).build();
  }

  private void write(Database database, long version, long timeMillis) {
    long layer = database.getRoute().getSequence();
    Commit commit =
        Commit.newBuilder()
            .setLayer(layer)
            .setFamily(layer)
            .addPages(PageChanges.zeroed(1))
            .setRevision(
                Revision.newBuilder().setVersion(version).setPageCount(1).setTimeMillis(timeMillis))
            .build();
    log(A).add(timeMillis, logged(CommitWriter.convert(commit).command()));
  }

  private Entry delete(Database database, long timeMillis) {
    int shard = database.getRoute().getShard();
    return append(timeMillis, Entry.newBuilder().setShard(shard).setDatabaseDeleted(database));
  }

  private Entry append(long timeMillis, Entry.Builder change) {
    Entry entry = numbered(change, 1);
    catalog.add(timeMillis, entry.toByteString());
    return entry;
  }

  private Entry numbered(Entry.Builder change, int ahead) {
    return change.setEpoch(1).setSequence(catalog.index + ahead).build();
  }

  private static Entry placed(int shard) {
    return Entry.newBuilder().setPlacement(Placement.newBuilder().setShard(shard)).build();
  }

  /** The shard's backup gets the entry. */
  private void follow(Entry entry, long timeMillis) {
    long previous = cursors.getOrDefault(entry.getShard(), 0L);
    cursors.put(entry.getShard(), entry.getSequence());
    Command command =
        Command.newBuilder().setEntry(entry.toBuilder().setPreviousInShard(previous)).build();
    log(entry.getShard()).add(timeMillis, logged(command.toByteString()));
  }

  private ArchivedLog log(int shard) {
    return requireNonNull(shards.get(shard));
  }

  private static ByteString logged(ByteString command) {
    return LogEntry.newBuilder().setTerm(1).setCommand(command).build().toByteString();
  }
}
