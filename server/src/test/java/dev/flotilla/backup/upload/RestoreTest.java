package dev.flotilla.backup.upload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.backup.archive.Verifier;
import dev.flotilla.backup.restore.CatalogCut;
import dev.flotilla.backup.restore.CatalogRestore;
import dev.flotilla.backup.restore.DatabaseSearch;
import dev.flotilla.backup.restore.Present;
import dev.flotilla.backup.restore.WithinCatalog;
import dev.flotilla.catalog.Generations;
import dev.flotilla.catalog.TokenLists;
import dev.flotilla.control.store.JdbcCatalogStore;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.SetClockDoubts;
import dev.flotilla.wire.pages.ClockDoubt;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Garbage;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.shard.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What restores make of archives that are laid out by hand. A state is known by its time. */
class RestoreTest {
  private static final long NEXT_ERA = 1L << 32;
  private static final Entry ACCOUNT =
      entry(1).setAccount(Account.newBuilder().setId(1).setSlug("acme")).build();
  private static final Database APP = database(2);

  private final MemoryBlobs store = new MemoryBlobs();
  private final MemoryBlobs europe = new MemoryBlobs();
  private final Backup backup =
      new Backup(store, Map.of("europe", europe), "fleet", Duration.ofDays(1));
  private final ArchivedLog catalog = new ArchivedLog(backup.catalog());
  private final ArchivedLog shard = new ArchivedLog(backup.shard(1000));
  private Path folder;

  /** What a running fleet does while a restore waits for it. */
  private Runnable fleet = () -> {};

  /** By log, how far a running fleet says that it has come. */
  private final Map<Integer, Position> confirmed = new HashMap<>();

  @BeforeEach
  void begin(@TempDir Path folder) {
    this.folder = folder;
    catalog.snapshot(0);
    catalog.add(1_000, ACCOUNT.toByteString(), created(APP).toByteString());
    shard.snapshot(0);
    shard.add(1_000, follow(created(APP)), commit(1, 900));
  }

  @Test
  void segmentThatDeposedLeaderOfTheFirstReleaseDatedTooLateHidesNoWrite() throws IOException {
    shard.add(9_000, commit(2, 1_500));
    shard.term++;
    shard.add(4_000, commit(3, 2_500));
    shard.add(8_000, commit(4, 7_000));

    assertThat(stateAt(2_000)).isEqualTo(1_500);
    assertThat(stateAt(3_000)).isEqualTo(2_500);
    assertThat(stateAt(7_500)).isEqualTo(7_000);
    assertThat(stateAt(60_000)).isEqualTo(7_000);
  }

  @Test
  void fastClockOfTheFirstReleaseThatWasPutRightHidesNoWrite() throws IOException {
    shard.add(62_000, LogEntry.newBuilder().setTerm(1).build().toByteString());
    shard.add(7_000, commit(2, 4_000));
    shard.add(30_000, commit(3, 28_000));
    shard.add(40_000, commit(4, 38_000));

    assertThat(stateAt(5_000)).isEqualTo(4_000);
  }

  @Test
  void timeThatAWrongClockLeavesInDoubtIsRefused() throws IOException {
    shard.add(9_000, commit(2, 60_000, 3_000));
    catalog.mark(9_000);

    assertThat(stateAt(2_000)).isEqualTo(900);
    assertThat(lastState()).isEqualTo(60_000);
    assertThatThrownBy(() -> stateAt(5_000)).hasMessageContaining("a clock jumped");
  }

  /** The clocks are 60 s fast from 100 s to 200 s, and are contradicted a second late. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneAtWhichOtherClocksContradictedTheShardsUnlessThoseWereWrong(boolean isWithdrawn)
      throws IOException {
    shard.add(2_000, own(DataCommand.newBuilder().setFormat(ClockDoubts.LEVEL)));
    shard.add(161_000, commit(2, 160_500));
    shard.add(162_000, doubts(ClockDoubts.span(35_000, ClockDoubts.OPEN, 60_000)));
    for (long millis = 170_000; millis < 260_000; millis += 10_000) {
      shard.add(millis, LogEntry.newBuilder().setTerm(1).build().toByteString());
    }
    shard.add(260_000, isWithdrawn ? doubts() : doubts(ClockDoubts.span(35_000, 260_000, 60_000)));
    shard.add(400_000, commit(3, 399_000));
    catalog.mark(400_000);

    for (long millis : List.of(110_000L, 170_000L)) {
      if (isWithdrawn) {
        assertThat(stateAt(millis)).isEqualTo(millis < 160_500 ? 900 : 160_500);
      } else {
        assertThatThrownBy(() -> stateAt(millis)).hasMessageContaining("60000 ms off");
      }
    }
    assertThat(stateAt(30_000)).isEqualTo(900);
    assertThat(stateAt(250_000)).as("far from any commit").isEqualTo(160_500);
    assertThat(lastState()).isEqualTo(399_000);
  }

  private static ByteString doubts(ClockDoubt... all) {
    var set = SetClockDoubts.newBuilder().addAllDoubts(List.of(all));
    return own(DataCommand.newBuilder().setSetClockDoubts(set));
  }

  private static ByteString own(DataCommand.Builder command) {
    return logged(Command.newBuilder().setOwn(command.build().toByteString()));
  }

  @Test
  void timeBeforeTheBackupBeganIsRefusedWithItsStart() {
    Backup late = new Backup(store, "late", Duration.ofDays(1));
    new ArchivedLog(late.catalog()).snapshot(5_000, ACCOUNT);

    assertThatThrownBy(
            () -> state(late, Optional.empty(), Optional.of(Instant.ofEpochMilli(1_000))))
        .hasMessageEndingWith("at that time; it starts at 1970-01-01T00:00:05Z");
  }

  @Test
  void timeAfterTheLastMarkIsRefused() throws IOException {
    shard.mark(5_000);
    catalog.mark(9_000);

    assertThat(stateAt(5_000)).isEqualTo(900);
    assertThat(lastState()).isEqualTo(900);
    assertThatThrownBy(() -> stateAt(6_000)).hasMessageContaining("shard 1000 reaches only to");
  }

  @Test
  void missingSegmentRefusesAllAfterIt() throws IOException {
    shard.add(5_000, commit(2, 4_000));
    store.objects.remove(store.names("1000/log/").getLast());
    shard.add(9_000, commit(3, 8_000));

    assertThat(stateAt(950)).isEqualTo(900);
    assertThatThrownBy(() -> stateAt(8_500)).hasMessageContaining("has a gap after");
    assertThatThrownBy(this::lastState).hasMessageContaining("has a gap after");
  }

  @Test
  void markShowsThatTheLastSegmentOfTheCatalogIsMissing() {
    catalog.add(5_000, entry(3).setDatabaseDeleted(APP).build().toByteString());
    catalog.mark(9_000);
    store.objects.remove(store.names("catalog/log/").getLast());

    assertThatThrownBy(() -> new CatalogRestore(backup)).hasMessageContaining("has a gap after");
    assertThat(Verifier.verify(backup).getFirst().faults())
        .singleElement()
        .asString()
        .contains("gap");
  }

  @Test
  void gapInTheCatalogIsNamedAndRefused() {
    catalog.index = 9;
    catalog.snapshot(80_000, ACCOUNT, created(database(9)));
    shard.add(30_000, follow(entry(3).setPreviousInShard(2).setDatabaseDeleted(APP).build()));

    assertThatThrownBy(() -> stateAt(40_000)).hasMessageContaining("the catalog has a gap after");
    assertThat(Verifier.verify(backup).getFirst().gaps()).hasSize(1);
  }

  @Test
  void shardVouchesForItsDatabaseDuringCentralOutage() throws IOException {
    catalog.mark(2_000);
    shard.add(5_000, commit(2, 4_000));
    shard.mark(9_000);

    assertThat(stateAt(8_000)).isEqualTo(4_000);
  }

  @Test
  void writesPastTheCatalogAreKeptAndSoAreThePagesOfDatabaseThatStays() {
    ByteString garbage =
        Restoration.commandOf(
            logged(
                Command.newBuilder()
                    .setOwn(
                        DataCommand.newBuilder()
                            .setGarbage(Garbage.getDefaultInstance())
                            .build()
                            .toByteString())));
    ByteString write = Restoration.commandOf(commit(2, 4_000));
    ByteString create = Restoration.commandOf(follow(created(database(3))));
    ByteString delete = Restoration.commandOf(follow(entry(4).setDatabaseDeleted(APP).build()));

    assertThat(
            Stream.of(ByteString.EMPTY, create, write, garbage, delete, garbage, write)
                .map(new WithinCatalog(new CatalogCut(2, List.of()), 1000))
                .filter(it -> !it.isEmpty()))
        .containsExactly(write, garbage, write);
  }

  @Test
  void usageStaysOfAnAccountThatMayHaveBeenDeletedPastTheCatalog() {
    ByteString own = DataCommand.newBuilder().setForgetAccount(1).build().toByteString();
    ByteString forget = Command.newBuilder().setOwn(own).build().toByteString();

    assertThat(new WithinCatalog(new CatalogCut(2, List.of()), 1000).apply(forget)).isEmpty();
  }

  @Test
  void hostUploadsThePublishedEntriesThatTheSequencerHasLeft() {
    CatalogTail tail = tailOf(3, _ -> OptionalLong.of(catalog.termId));
    tail.step();
    assertThat(new CatalogRestore(backup).sequence()).isEqualTo(2);

    for (int step = 0; step < 3; step++) {
      tail.step();
    }
    assertThat(new CatalogRestore(backup).sequence()).isEqualTo(3);
    assertThat(new CatalogRestore(backup).asOf().toEpochMilli()).isEqualTo(1_000);
  }

  @Test
  void hostUploadsNothingOfACatalogThatWasSetBack() {
    CatalogTail tail = tailOf(4, _ -> OptionalLong.of(catalog.termId + 1));
    for (int step = 0; step < 10; step++) {
      tail.step();
    }
    assertThat(new CatalogRestore(backup).sequence()).isEqualTo(2);
  }

  @Test
  void hostGivesItsSegmentTheIdOfTheLastEntrysEpoch() {
    TermHistory history = it -> OptionalLong.of(it.getIndex() < 4 ? catalog.termId : 44);
    CatalogTail tail = tailOf(4, history);
    for (int step = 0; step < 4; step++) {
      tail.step();
    }
    assertThat(catalog.archive.termId(catalog.archive.latest().segments().getLast())).isEqualTo(44);
  }

  /** Its routing replica has entries 3 and 4. */
  private CatalogTail tailOf(long published, TermHistory history) {
    List<Entry> log = List.of(created(database(3)), created(database(4)));
    return new CatalogTail(
        backup.catalog(),
        history,
        after ->
            dev.flotilla.wire.feed.Segment.newBuilder()
                .setPublished(published)
                .addAllEntries(log.subList((int) after.getIndex() - 2, 2))
                .build());
  }

  @Test
  void hostBringsTheLogUpToSnapshotThatWasAheadOfIt() {
    catalog.index = 3;
    catalog.snapshot(3_000, ACCOUNT, created(APP), created(database(3)));
    CatalogTail tail = tailOf(4, _ -> OptionalLong.of(catalog.termId));
    for (int step = 0; step < 4; step++) {
      tail.step();
    }

    Point first = catalog.archive.snapshots().getFirst();
    assertThat(catalog.archive.chainFrom(first).end().index()).isEqualTo(4);
    assertThat(new CatalogRestore(backup).sequence()).isEqualTo(4);
    assertThat(new CatalogRestore(backup).asOf().toEpochMilli()).isEqualTo(3_000);
  }

  @Test
  void databaseThatItsShardLostHasItsLastStateFromTheEraBefore() throws IOException {
    shard.add(5_000, commit(2, 4_000));
    foundAnew(shard, 60_000);
    shard.add(61_000, follow(created(APP)));

    assertThat(lastState()).isEqualTo(4_000);
    assertThatThrownBy(() -> stateAt(60_500)).hasMessageContaining("had lost the database");
  }

  @Test
  void databaseThatAnOverrideLostHasItsLastStateFromTheEraBefore() throws IOException {
    shard.add(5_000, commit(2, 4_000));
    shard.term = NEXT_ERA;
    shard.index += 1_000;
    shard.snapshot(60_000);
    shard.add(61_000, follow(created(APP).toBuilder().setObjectRestored(APP).build()));

    assertThat(lastState()).isEqualTo(4_000);
  }

  @Test
  void earlierStayNeverStandsInForOneThatWasLost() {
    Entry started = moveToShard1001();
    ArchivedLog target = new ArchivedLog(backup.shard(1001));
    foundAnew(target, 60_000);
    target.add(61_000, follow(started));

    assertThatThrownBy(this::lastState).hasMessageContaining("shard 1001 had lost the database");
  }

  @Test
  void norForOneWhoseHandoverAnOverrideLost() {
    Entry started = moveToShard1001();
    Database moved = APP.toBuilder().setRoute(started.getMoveStarted().getMovingTo()).build();
    Entry catchUp = started.toBuilder().setPreviousInShard(started.getSequence()).build();
    ArchivedLog target = new ArchivedLog(backup.shard(1001));
    target.term = NEXT_ERA;
    target.snapshot(60_000);
    target.add(
        61_000,
        follow(started),
        follow(catchUp.toBuilder().setRepeat(true).setObjectRemoved(moved).build()),
        follow(catchUp.toBuilder().setObjectRestored(moved).build()));

    assertThatThrownBy(this::lastState).hasMessageContaining("shard 1001 had lost the database");
  }

  @Test
  void copyThatAnOverrideWentOnFromNeverStandsInForADeletedDatabase() throws IOException {
    Entry deleted = entry(3).setPreviousInShard(2).setDatabaseDeleted(APP).build();
    catalog.add(5_000, deleted.toByteString());
    shard.add(5_000, commit(2, 1_500), follow(deleted));
    shard.term = NEXT_ERA;
    shard.snapshot(60_000);
    Entry catchUp = entry(2).setPreviousInShard(2).setRepeat(true).setObjectRemoved(APP).build();
    shard.add(61_000, follow(created(APP)), commit(1, 900), follow(catchUp));

    assertThat(lastState()).isEqualTo(1_500);
  }

  @Test
  void snapshotThatIsAheadOfTheLogIsNoGap() throws IOException {
    Entry deleted = entry(3).setPreviousInShard(2).setDatabaseDeleted(APP).build();
    catalog.add(5_000, deleted.toByteString());
    shard.add(5_000, follow(deleted));
    catalog.index += 2;
    catalog.snapshot(7_000, ACCOUNT);
    assertThat(lastState()).isEqualTo(900);

    // Only the log can show what became of a database that the snapshot no longer has.
    confirmed.put(BackupCalls.CATALOG_LOG, Point.position(1, 4));
    assertThatThrownBy(this::lastState).hasMessageContaining("reaches only to");

    catalog.mark(9_000);
    assertThatThrownBy(this::lastState).hasMessageContaining("has a gap");
  }

  private Entry moveToShard1001() {
    Route there = APP.getRoute().toBuilder().setShard(1001).setSequence(3).build();
    Entry started =
        entry(3).setShard(1001).setMoveStarted(APP.toBuilder().setMovingTo(there)).build();
    MoveEnded.Builder ended =
        MoveEnded.newBuilder()
            .setDatabase(APP.toBuilder().setRoute(there))
            .setVacated(APP.getRoute());
    catalog.add(5_000, started.toByteString(), entry(4).setMoveEnded(ended).build().toByteString());
    return started;
  }

  @Test
  void branchThatFailedDoesNotHideTheDeletedDatabaseOfItsName() throws IOException {
    catalog.add(
        5_000,
        entry(3).setDatabaseDeleted(APP).build().toByteString(),
        created(database(4)).toByteString(),
        entry(5).setDatabaseDeleted(database(4)).setUnborn(true).build().toByteString());

    assertThat(lastState()).isEqualTo(900);
  }

  @Test
  void importThatFailedDoesNotHideItEither() throws IOException {
    Entry deleted = entry(3).setPreviousInShard(2).setDatabaseDeleted(APP).build();
    Entry blank = created(database(4)).toBuilder().setPreviousInShard(3).build();
    Entry undone = entry(5).setPreviousInShard(4).setDatabaseDeleted(database(4)).build();
    catalog.add(5_000, deleted.toByteString(), blank.toByteString());
    shard.add(5_000, follow(deleted), follow(blank));
    assertThat(lastState()).isZero();

    catalog.add(9_000, undone.toByteString());
    shard.add(9_000, follow(undone));
    assertThat(lastState()).isEqualTo(900);
  }

  @Test
  void earlierOrganizationOfTheNameIsReachedOnlyByItsId() throws IOException {
    catalog.add(20_000, entry(3).setDatabaseDeleted(APP).build().toByteString());
    catalog.add(40_000, laterOwner(4));

    assertThatThrownBy(() -> stateAt(950)).hasMessageContaining("had the ids [1]");
    assertThatThrownBy(this::lastState).hasMessageContaining("had the ids [1]");
    assertThat(state(backup, Optional.of(1L), Optional.empty())).isEqualTo(900);
  }

  @Test
  void laterOrganizationCountsBeforeTheBackupHasIt() {
    confirmed.put(BackupCalls.CATALOG_LOG, Point.position(0, 3));
    assertThatThrownBy(() -> stateAt(950)).hasMessageContaining("may be another organization");

    goOnAfter(() -> catalog.add(2_000, laterOwner(3)));
    assertThatThrownBy(() -> stateAt(950)).hasMessageContaining("had the ids [1]");
  }

  @Test
  void lastStateHasTheWritesThatTheFleetHadYetToUpload() throws IOException {
    confirmed.put(1000, Point.position(1, 3));
    goOnAfter(() -> shard.add(2_000, commit(2, 1_500)));

    assertThat(lastState()).isEqualTo(1_500);
  }

  @Test
  void lastStateIsRefusedWhileTheShardsBackupStaysBehind() {
    AtomicLong now = new AtomicLong(1_000);
    confirmed.put(1000, Point.position(1, 3));
    fleet = () -> catalog.mark(now.addAndGet(4_000));

    assertThatThrownBy(this::lastState).hasMessageContaining("--at 1970-01-01T00:00:01Z takes");
  }

  @Test
  void uploadsThatBeganEarlierAndLandLateDoNotPassForThePresent() throws IOException {
    confirmed.put(1000, Point.position(1, 3));
    AtomicLong polls = new AtomicLong();
    fleet =
        () -> {
          catalog.mark(1_000 + polls.incrementAndGet());
          shard.mark(1_000 + polls.get());
          if (polls.get() == 30) {
            shard.add(2_000, commit(2, 1_500));
          }
        };

    assertThat(lastState()).isEqualTo(1_500);
  }

  @Test
  void uploadThatOvertakesAnotherIsAwaitedTogetherWithIt() throws IOException {
    confirmed.put(1000, Point.position(1, 4));
    shard.add(2_000, commit(2, 1_500));
    String slow = store.names("1000/log/").getLast();
    var overtaken = requireNonNull(store.objects.remove(slow));
    shard.add(3_000, commit(3, 2_500));
    fleet = () -> store.objects.put(slow, overtaken);

    assertThat(lastState()).isEqualTo(2_500);
  }

  @Test
  void newLeaderIsAwaitedThoughItHasNotAppliedAllYet() throws IOException {
    confirmed.put(1000, Point.position(2, 2));
    shard.term++;
    fleet = () -> shard.add(2_000, commit(2, 1_500));

    assertThat(lastState()).isEqualTo(1_500);
  }

  @Test
  void placeThatTheShardHasLeftDoesNotPassForItsEnd() throws IOException {
    catalog.add(5_000, entry(3).setDatabaseDeleted(APP).build().toByteString());
    goOnIn("europe", 2, 9_000, 3);

    assertThat(stateAt(950)).isEqualTo(900);
    assertThatThrownBy(this::lastState).hasMessageContaining("has a gap after");
  }

  @Test
  void placeThatTheShardHasLeftAgainGivesWhatWasDeletedThere() throws IOException {
    Entry deleted = entry(3).setPreviousInShard(2).setDatabaseDeleted(APP).build();
    catalog.add(12_000, deleted.toByteString());
    goOnIn("europe", 2, 9_000, 0)
        .add(12_000, follow(created(APP)), commit(1, 900), commit(2, 11_000), follow(deleted));
    goOnIn("", 3, 20_000, 3);

    assertThat(lastState()).isEqualTo(11_000);
  }

  @Test
  void databaseThatWasLostWithItsRegionHasItsLastStateInTheEarlierPlace() throws IOException {
    ArchivedLog restored = goOnIn("europe", NEXT_ERA, 9_000, 0);
    foundAnew(restored, 60_000);
    restored.add(61_000, follow(created(APP)));

    assertThat(lastState()).isEqualTo(900);
  }

  /** The first dates that appear were taken before the restore began. */
  private void goOnAfter(Runnable upload) {
    AtomicLong polls = new AtomicLong();
    fleet =
        () -> {
          long poll = polls.incrementAndGet();
          if (poll == 2) {
            upload.run();
          }
          catalog.mark(1_001 * poll);
          shard.mark(1_001 * poll);
        };
  }

  private ArchivedLog goOnIn(String region, long term, long timeMillis, long cursor) {
    ArchivedLog log = new ArchivedLog(backup.placesOf(1000).forLeaderIn(region));
    log.term = term;
    log.index = 100;
    log.snapshot(
        timeMillis, Part.getDefaultInstance(), Manifest.newBuilder().setFeedCursor(cursor));
    backup.placesOf(1000).note(region, log.archive.snapshots().getLast());
    return log;
  }

  private static ByteString laterOwner(long id) {
    return entry(id).setAccount(ACCOUNT.getAccount().toBuilder().setId(id)).build().toByteString();
  }

  @Test
  void catalogIsWrittenAgainOverAnAttemptOfTheSameFleetOnly() {
    String url = "jdbc:sqlite:" + folder.resolve("catalog.db");
    try (JdbcCatalogStore own = new JdbcCatalogStore(url, "new");
        JdbcCatalogStore other = new JdbcCatalogStore(url, "other")) {
      new CatalogRestore(backup).writeTo(own, List.of());
      List<Entry> first = own.read(0).join();
      new CatalogRestore(backup).writeTo(own, List.of());

      assertThatThrownBy(() -> new CatalogRestore(backup).writeTo(other, List.of()))
          .hasMessageContaining("another fleet's");
      assertThat(own.read(0).join()).hasSameSizeAs(first).hasSizeGreaterThan(2);
    }
  }

  @Test
  void restoredCatalogGivesOutNoNumberOfTheLostSecondsAgain() {
    List<Entry> restored = restoreCatalog(List.of());

    assertThat(TokenLists.isRevoked(restored.getFirst().getAccount().getApiTokens(), 0)).isTrue();
    int lost = Generations.after(1_000, catalog.index + (1 << 24));
    assertThat(Generations.after(0, restored.getLast().getSequence() + 1)).isGreaterThan(lost);
  }

  @Test
  void restoredCatalogHasTheNodesThatTheNewFleetAdds() {
    Entry last =
        restoreCatalog(List.of(NodeRecord.newBuilder().setName("added").build())).getLast();

    assertThat(last.getNode().getName()).isEqualTo("added");
    assertThat(last.getNode().getSequence()).isEqualTo(last.getSequence());
  }

  @Test
  void andThoseThatTheLostFleetHadForgotten() {
    NodeRecord node = NodeRecord.newBuilder().setName("again").build();
    var forgotten = node.toBuilder().setSequence(3).setState(NodeRecord.State.REMOVED);
    catalog.add(2_000, entry(3).clearShard().setNode(forgotten).build().toByteString());

    Entry last = restoreCatalog(List.of(node)).getLast();

    assertThat(last.getNode()).isEqualTo(node.toBuilder().setSequence(last.getSequence()).build());
    assertThat(last.getReplacesList()).containsExactly(3L);
  }

  private List<Entry> restoreCatalog(List<NodeRecord> nodes) {
    try (var central = new JdbcCatalogStore("jdbc:sqlite:" + folder.resolve("catalog.db"), "new")) {
      new CatalogRestore(backup).writeTo(central, nodes);
      return central.read(0).join();
    }
  }

  private static void foundAnew(ArchivedLog log, long timeMillis) {
    log.term = NEXT_ERA;
    log.index += 1_000;
    log.snapshot(timeMillis);
    ByteString first = DataCommand.newBuilder().setLostThrough(10).build().toByteString();
    log.add(timeMillis, logged(Command.newBuilder().setOwn(first)));
  }

  private long stateAt(long timeMillis) throws IOException {
    return state(Optional.of(Instant.ofEpochMilli(timeMillis)));
  }

  private long lastState() throws IOException {
    return state(Optional.empty());
  }

  private long state(Optional<Instant> at) throws IOException {
    return state(backup, Optional.empty(), at);
  }

  private long state(Backup from, Optional<Long> account, Optional<Instant> at) throws IOException {
    Present present =
        new Present(
            from,
            log -> Optional.of(confirmed.getOrDefault(log, Position.getDefaultInstance())),
            () -> fleet.run());
    return new DatabaseSearch(from, present)
        .toFile(new DatabaseSearch.Wanted("acme", account, "app", at), folder.resolve("app.db"))
        .lastCommit()
        .toEpochMilli();
  }

  private static Database database(long sequence) {
    return Database.newBuilder()
        .setAccount(1)
        .setName("app")
        .setRoute(
            Route.newBuilder()
                .setId(new UUID(0, sequence).toString())
                .setShard(1000)
                .setSequence(sequence))
        .build();
  }

  private static Entry.Builder entry(long sequence) {
    return Entry.newBuilder().setSequence(sequence).setEpoch(1).setShard(1000);
  }

  private static Entry created(Database database) {
    return entry(database.getRoute().getSequence()).setDatabaseCreated(database).build();
  }

  private static ByteString follow(Entry entry) {
    return logged(Command.newBuilder().setEntry(entry));
  }

  private static ByteString commit(long version, long timeMillis) {
    return commit(version, timeMillis, 0);
  }

  private static ByteString commit(long version, long timeMillis, long clockMillis) {
    Revision.Builder revision = Revision.newBuilder().setVersion(version).setTimeMillis(timeMillis);
    Commit commit =
        Commit.newBuilder()
            .setLayer(2)
            .setFamily(2)
            .setRevision(revision)
            .setClockMillis(clockMillis)
            .build();
    return LogEntry.newBuilder()
        .setTerm(1)
        .setCommand(CommitWriter.convert(commit).command())
        .build()
        .toByteString();
  }

  private static ByteString logged(Command.Builder command) {
    return LogEntry.newBuilder()
        .setTerm(1)
        .setCommand(command.build().toByteString())
        .build()
        .toByteString();
  }
}
