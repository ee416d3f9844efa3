package dev.flotilla.backup.upload;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.CallingThread;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveExpiry;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Stretch;
import dev.flotilla.wire.raft.Position;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An uploader, step by step, on a log whose state is the list of its entries. */
class UploaderTest {
  private static final Duration RETENTION = Duration.ofHours(8);

  private final MemoryBlobs store = new MemoryBlobs();
  private final Backup backup = new Backup(store, "fleet", RETENTION);
  private final Archive archive = backup.shard(1000);
  private final Clock clock = new Clock();
  private final LoopCalls onLoop = new LoopCalls(clock, new CallingThread());
  private final FakeSource source = new FakeSource();
  private Uploader uploader = newLeader();

  @Test
  void manyEntriesShareOneObjectAndAnIdleLogKeepsOneMark() {
    run(1);
    write(1);
    IntStream.range(0, 1_000).forEach(_ -> source.append());
    run(3);
    assertThat(store.names("/log/")).hasSize(1);
    assertThat(source.released).isEqualTo(1);

    run(60);
    assertThat(store.names("/log/")).hasSize(2);
    assertThat(source.released).isEqualTo(1_001);
    assertThat(uploader.completeAsOfMillis())
        .isEqualTo(archive.latest().completeMillis())
        .isGreaterThan(clock.wallMillis() - 4_000);
    assertThat(store.names("/marks/")).hasSize(1);
    assertRestoresAll();
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, -60_000})
  void objectsAreDatedByTheAgreedClockAndNotByTheNodes(long errorMillis) {
    run(100);
    clock.errorMillis = errorMillis;
    write(15);
    long written = clock.millis;
    write(20);
    clock.advance(RETENTION.toMillis() / 2);
    run(10);

    Chain.Listing listing = archive.listFrom(archive.snapshots().getFirst());
    assertThat(listing.snapshots()).hasSize(2);
    assertThat(listing.points()).allMatch(it -> it.timeMillis() <= clock.millis);
    assertThat(uploader.completeAsOfMillis()).isBetween(clock.millis - 4_000, clock.millis);
    assertThat(archive.entries(listing.from(listing.snapshots().getFirst()).until(written)))
        .hasSizeGreaterThanOrEqualTo(15);
  }

  @Test
  void anEntryThatIsAwaitedLeavesWithoutAStep() {
    run(1);
    write(1);
    write(1);
    assertThat(uploader.canRestore(2)).isFalse();

    assertThat(uploader.hurry(2, Runnable::run).getAsBoolean()).isTrue();

    assertThat(uploader.canRestore(2)).isTrue();
    assertRestoresAll();
    write(10);
    run(30);
    assertRestoresAll();
  }

  @Test
  void oneBehindALargeWriteIsAwaitedUntilThatIsStored() {
    run(2);
    source.append();
    source.append();
    source.isFirstLarge = true;

    var isDone = uploader.hurry(2, Runnable::run);
    assertThat(isDone.getAsBoolean()).isFalse();
    assertThat(uploader.step()).isTrue();

    assertThat(isDone.getAsBoolean()).isTrue();
    assertThat(uploader.canRestore(2)).isTrue();
  }

  @Test
  void anAwaitedEntryDoesNotWaitForAnEarlierUpload() {
    run(2);
    List<Runnable> hung = new ArrayList<>();
    source.append();
    var first = uploader.hurry(1, hung::add);
    assertThat(first.getAsBoolean()).isFalse();

    clock.advance(100);
    source.append();

    assertThat(uploader.hurry(2, Runnable::run).getAsBoolean()).isTrue();
    assertThat(first.getAsBoolean()).isTrue();
    assertRestoresAll();
  }

  @Test
  void anAwaitedEntryDoesNotCountBehindALostObjectOrInAForeignArchive() {
    run(1);
    write(1);
    source.append();
    store.names("/log/").forEach(store.objects::remove);
    assertThat(uploader.hurry(2, Runnable::run).getAsBoolean()).isTrue();
    assertThat(uploader.canRestore(2)).isFalse();
    run(30);
    assertThat(uploader.canRestore(2)).isTrue();

    source.append();
    backup.catalog().noteFork(new Point(source.last(), 0), 0);
    assertThat(uploader.hurry(3, Runnable::run).getAsBoolean()).isTrue();
    assertThat(uploader.canRestore(3)).isFalse();
    assertThat(archive.latest().end().index()).isEqualTo(2);
  }

  @Test
  void aWaitForAnEntryEndsAtANewFailureButNotAtAnEarlierOne() {
    run(2);
    store.isDown = true;
    write(1);
    run(6);
    assertThat(uploader.hurry(1, Runnable::run).getAsBoolean()).isTrue();
    assertThat(uploader.canRestore(1)).isFalse();

    store.isDown = false;
    assertThat(uploader.hurry(1, Runnable::run).getAsBoolean()).isTrue();
    assertThat(uploader.canRestore(1)).isTrue();
    assertTimeoutPreemptively(Duration.ofSeconds(30), () -> uploader.pause(Duration.ofHours(1)));
    assertRestoresAll();
  }

  @Test
  void aWaitForAnEntryOutlastsTheFirstSnapshot() {
    source.append();
    var isDone = uploader.hurry(1, Runnable::run);

    assertThat(uploader.step()).isTrue();
    assertThat(isDone.getAsBoolean()).isFalse();
    run(1);
    assertThat(isDone.getAsBoolean()).isTrue();
  }

  @Test
  void aRegionsUploadsOutlastAnOutageOfTheMainPlace() {
    Archive regional = leadInRegionAfterCatalogOf(source.catalogId);
    store.isDown = true;
    source.watch.step();
    source.feed = List.of(Entry.newBuilder().setEpoch(1).setSequence(6).build());

    write(60);
    run(5);

    assertThat(regional.latest().end().index()).isEqualTo(60);
    assertThat(uploader.completeAsOfMillis()).isGreaterThan(clock.wallMillis() - 10_000);
  }

  @Test
  void theyStillStopAtANoteOfAFork() {
    Archive regional = leadInRegionAfterCatalogOf(source.catalogId);
    backup.catalog().noteFork(new Point(source.last(), 0), 0);
    source.watch.step();

    write(10);

    assertThat(regional.latest().end().index()).isZero();
  }

  @Test
  void norDoTheyBeginBesideAnotherHistorysCatalog() {
    assertThat(leadInRegionAfterCatalogOf(source.catalogId + 1).isBegun()).isFalse();
    assertThat(source.vouchedEpoch()).isZero();
  }

  private Archive leadInRegionAfterCatalogOf(long epochId) {
    backup
        .catalog()
        .put(new Point(Point.position(1, 5), 0), Manifest.newBuilder().setTermId(epochId).build());
    Backup places = new Backup(store, Map.of("region", new MemoryBlobs()), "fleet", RETENTION);
    uploader = uploader(places, Runnable::run);
    source.watch.step();
    run(5);
    return uploader.archive;
  }

  @Test
  void claimsNothingThatTheStoreLacks() {
    run(2);
    long before = clock.wallMillis();
    store.isDown = true;
    source.append();
    run(30);
    assertThat(uploader.completeAsOfMillis()).isEqualTo(before);
    assertThat(uploader.problem()).isEqualTo("the store is down");

    store.isDown = false;
    run(6);
    assertThat(archive.snapshots()).hasSize(1);
    assertRestoresAll();
  }

  @Test
  void goesOnAfterLostAnswerAndUnderNewLeader() {
    write(2);
    store.losesNextAnswer = true;
    write(10);
    source.term++;
    uploader = newLeader();
    write(10);
    run(6);
    assertThat(archive.snapshots()).hasSize(1);
    assertRestoresAll();
  }

  @Test
  void twoLeadersOverlapWithNoEntryTwice() {
    write(2);
    Uploader deposed = uploader;
    uploader = newLeader();
    for (int second = 0; second < 20; second++) {
      write(1);
      assertThat(deposed.step()).isTrue();
    }
    run(6);
    assertThat(
            archive
                .segmentsAfter(archive.snapshots().getFirst())
                .mapToLong(it -> it.end().index() - it.previous().getIndex())
                .sum())
        .isGreaterThan(source.entries.size());
    assertRestoresAll();
  }

  @Test
  void beginsAnewOnceTheLogHasGoneOn() {
    write(10);
    store.isDown = true;
    write(10);
    source.base = source.entries.size();
    store.isDown = false;
    write(10);
    run(6);
    assertThat(archive.snapshots()).hasSize(2);
    assertThat(archive.chainFrom(archive.snapshots().getFirst()).end().index())
        .isLessThan(source.base);
    assertRestoresAll();
  }

  @Test
  void historyThatWasGivenUpIsNeverJoinedToTheNewOne() {
    write(10);
    run(6);
    source.entries.subList(5, 10).clear();
    source.term = 1L << 32;
    source.append();
    source.base = 6;
    uploader = newLeader();
    write(10);
    run(6);
    assertThat(archive.chainFrom(archive.snapshots().getFirst()).end().position())
        .isEqualTo(Point.position(1, 10));
    assertRestoresAll();
  }

  @Test
  void leavesLaterHistoryAlone() {
    write(10);
    run(6);
    List<String> before = store.names("");
    source.entries.subList(5, 10).clear();
    uploader = newLeader();
    run(10);
    assertThat(uploader.problem()).contains("a later history");
    assertThat(store.names("")).filteredOn(it -> !it.contains("/forks/")).isEqualTo(before);
  }

  @Test
  void fleetThatWasSetBackLeavesItsBackupAloneHoweverFarItGoesOn() {
    write(10);
    run(6);
    Point end = archive.latest().end();
    source.entries.subList(5, 10).clear();
    for (int start = 0; start < 2; start++) {
      source.term++;
      source.append();
      uploader = newLeader();
      write(20);
      source.base = source.entries.size();
      assertThat(uploader.problem()).contains("a later history");
    }
    assertThat(archive.latest().end()).isEqualTo(end);

    source.term = 1L << 32;
    source.append();
    uploader = newLeader();
    run(6);
    assertRestoresAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fleetThatWasSetBackIsKnownThoughItHasPassedTheBackupInTheSameTerm(int laterTerms) {
    write(10);
    run(6);
    for (int i = 0; i < laterTerms; i++) {
      source.term++;
      source.append();
      uploader = newLeader();
      run(6);
    }
    Point end = archive.latest().end();
    source.rewritten = Range.atLeast(6L);
    source.append();
    uploader = newLeader();
    run(6);

    assertThat(uploader.problem()).contains("a later history");
    assertThat(archive.latest().end()).isEqualTo(end);
  }

  @Test
  void theBackupGoesOnOnceTheRightDisksAreBack() {
    write(10);
    run(6);
    source.rewritten = Range.atLeast(6L);
    uploader = newLeader();
    run(2);
    assertThat(archive.forks()).hasSize(1);

    source.rewritten = Range.lessThan(0L);
    uploader = newLeader();
    write(2);
    run(6);

    assertThat(archive.forks()).isEmpty();
    assertRestoresAll();
  }

  @Test
  void aLeaderThatWasSetBackWithItsMemoryStaysStoppedOnceItHasPassedTheBackup() {
    write(10);
    run(6);
    Point end = archive.latest().end();
    source.entries.subList(5, 10).clear();
    uploader = newLeader();
    write(20);

    assertThat(uploader.problem()).contains("a later history");
    assertThat(archive.latest().end()).isEqualTo(end);
  }

  @Test
  void theLogIsNotReleasedBeforeTheFirstSnapshot() {
    List<Runnable> snapshots = new ArrayList<>();
    uploader = uploader(backup, snapshots::add);
    write(10);
    assertThat(source.released).isZero();

    snapshots.forEach(Runnable::run);
    run(6);
    assertThat(source.released).isEqualTo(10);
  }

  @Test
  void aNoteAboutTheCatalogStopsAShardBeforeItsNextSegment() {
    write(2);
    run(6);
    Point end = archive.latest().end();
    backup.catalog().noteFork(end, 0);
    write(6);

    assertThat(archive.latest().end()).isEqualTo(end);
    assertThat(uploader.problem()).contains("a later history");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aShardThatWasIdleKnowsASetBackByItsFeedEntries(long sequence) {
    ArchivedLog catalog = new ArchivedLog(backup.catalog());
    catalog.snapshot(1);
    catalog.add(2, feedEntry(1, 1000).toByteString(), feedEntry(2, 1001).toByteString());
    write(2);
    run(6);
    Point end = archive.latest().end();
    source.feed = List.of(feedEntry(sequence, 1000));
    write(1);
    run(6);

    if (sequence == 2) {
      assertThat(archive.latest().end()).isEqualTo(end);
      assertThat(backup.catalog().forks()).hasSize(1);
    } else {
      assertRestoresAll();
    }
  }

  @Test
  void aShardThatWasIdleTakesNoSnapshotThatDoesNotFitTheCatalogsBackup() {
    ArchivedLog catalog = new ArchivedLog(backup.catalog());
    catalog.termId = source.catalogId;
    catalog.snapshot(1);
    Point end = setBackAndCutWhileTheStoreIsAway();
    source.rewritten = Range.lessThan(0L);
    source.catalogId++;
    write(60);
    assertThat(archive.snapshots()).hasSize(1);
    assertThat(archive.latest().end()).isEqualTo(end);

    source.catalogId--;
    run(6);
    assertRestoresAll();
  }

  @Test
  void aSetBackIsKnownThoughTheLogHasBeenCutPastIt() {
    Point end = setBackAndCutWhileTheStoreIsAway();
    run(20);

    assertThat(archive.latest().end()).isEqualTo(end);
    assertThat(uploader.problem()).contains("a later history");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a snapshot", "a damaged segment", "a gap", "no snapshot"})
  void aSetBackIsKnownWhateverTheArchiveEndsWith(String ending) {
    write(20);
    if (ending.equals("a snapshot")) {
      run(6);
      clock.advance(RETENTION.toMillis() / 2);
    }
    run(6);
    List<String> log = store.names("/log/");
    switch (ending) {
      case "a damaged segment" -> store.objects.put(log.getLast(), new byte[0]);
      case "a gap" -> store.objects.remove(log.getFirst());
      case "no snapshot" -> store.names("/snapshots/").forEach(store.objects::remove);
      default -> assertThat(archive.latest().segments()).isEmpty();
    }
    List<String> before = store.names("");
    source.rewritten = Range.atLeast(6L);
    uploader = newLeader();
    source.append();
    source.base = source.entries.size();
    write(20);

    assertThat(uploader.problem()).contains("a later history");
    assertThat(store.names("")).filteredOn(it -> !it.contains("/forks/")).isEqualTo(before);
  }

  @Test
  void aDamagedLastSegmentIsNoSignOfASetBack() {
    write(10);
    run(6);
    store.objects.put(store.names("/log/").getLast(), new byte[0]);
    uploader = newLeader();
    write(1);

    assertThat(archive.latest().end().position()).isEqualTo(source.last());
  }

  /** A new leader reads the last segment. Any other is met by the reading back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSegmentThatIsFoundDamagedBringsASnapshot(boolean isLast) {
    write(100);
    run(6);
    List<String> log = store.names("/log/");
    (isLast ? log.subList(log.size() - 1, log.size()) : log.subList(0, log.size() - 1))
        .forEach(it -> store.objects.put(it, new byte[0]));
    if (isLast) {
      uploader = newLeader();
    } else {
      clock.advance(RETENTION.toMillis() / 8);
    }
    write(6);
    run(6);

    assertThat(uploader.damage()).isEmpty();
    assertRestoresAll();
  }

  @Test
  void aNewLeaderWhoseStateHasTheBackupsEndBeginsAnew() {
    setBackAndCutWhileTheStoreIsAway();
    source.rewritten = Range.lessThan(0L);
    run(20);

    assertThat(archive.snapshots()).hasSize(2);
    assertRestoresAll();
  }

  private Point setBackAndCutWhileTheStoreIsAway() {
    write(10);
    run(6);
    Point end = archive.latest().end();
    store.isDown = true;
    source.rewritten = Range.atLeast(6L);
    uploader = newLeader();
    write(10);
    source.base = source.entries.size();
    store.isDown = false;
    return end;
  }

  private static Entry feedEntry(long sequence, int shard) {
    return Entry.newBuilder().setEpoch(1).setSequence(sequence).setShard(shard).build();
  }

  @Test
  void keepsTheRetentionAndAtMostQuarterMore() {
    for (int minute = 0; minute < 24 * 60; minute++) {
      clock.advance(59_000);
      write(1);
    }
    run(6);
    Point oldest = archive.snapshots().getFirst();
    assertThat(Duration.ofMillis(clock.wallMillis() - oldest.timeMillis()))
        .isBetween(RETENTION, RETENTION.plusHours(3));
    assertThat(store.names("/parts/")).hasSameSizeAs(archive.snapshots());
    assertThat(restoredFrom(oldest)).isEqualTo(source.contents());

    // A clock that jumps ahead.
    new ArchiveExpiry(archive)
        .expire(clock.wallMillis() + Duration.ofDays(365).toMillis(), RETENTION);
    assertThat(Duration.ofMillis(clock.wallMillis() - archive.snapshots().getFirst().timeMillis()))
        .isGreaterThanOrEqualTo(RETENTION);
  }

  @Test
  void objectThatIsDamagedOrInAnothersPlaceIsNotRead() {
    write(20);
    List<String> log = store.names("/log/");
    byte[] first = requireNonNull(store.objects.get(log.getFirst()));
    for (byte[] wrong :
        List.of(
            new byte[0],
            Arrays.copyOf(first, first.length - 1),
            requireNonNull(store.objects.get(log.getLast())))) {
      store.objects.put(log.getFirst(), wrong);
      assertThatThrownBy(this::assertRestoresAll)
          .hasMessageContaining(log.getFirst() + " fails its checksum");
    }
  }

  @Test
  void leaderThatNoMajorityConfirmsUploadsAndClaimsNothing() {
    write(10);
    List<String> before = store.names("");
    long claimed = uploader.completeAsOfMillis();
    source.isDeposed = true;
    write(10);
    assertThat(store.names("")).isEqualTo(before);
    assertThat(uploader.completeAsOfMillis()).isEqualTo(claimed);
  }

  @Test
  void timeAfterTheBackupFellBehindIsRefusedAndAnIdleOneIsNot() {
    write(2);
    run(60);
    long idle = clock.wallMillis() - 5_000;
    store.isDown = true;
    write(10);
    store.isDown = false;
    archive.latest().checkReaches(idle);
    assertThatThrownBy(() -> archive.latest().checkReaches(clock.wallMillis()))
        .hasMessageContaining("reaches only to");

    source.base = source.entries.size();
    run(10);
    Chain beforeGap = archive.chainFrom(archive.snapshots().getFirst());
    beforeGap.checkReaches(idle);
    assertThatThrownBy(() -> beforeGap.checkReaches(idle + 10_000)).hasMessageContaining("a gap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/log/", "/parts/", "/snapshots/", "fleet/"})
  void mendsTheLossOfObjects(String lost) {
    write(20);
    source.base = source.released;
    store.names(lost).stream().limit(lost.equals("/log/") ? 1 : 99).forEach(store.objects::remove);
    write(25);
    run(6);
    assertThat(archive.latest().completeMillis()).isEqualTo(uploader.completeAsOfMillis());
    assertRestoresAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/parts/", "/snapshots/"})
  void mendsADamagedSnapshotOfAnIdleLogWithinTheRetention(String kind) {
    run(5);
    store.objects.get(store.names(kind).getLast())[0] ^= 1;
    run((int) RETENTION.toSeconds() + 5);

    assertThat(uploader.problem()).isEmpty();
    assertRestoresAll();
  }

  @Test
  void claimsNothingOnTopOfAnObjectThatHasGone() {
    write(10);
    run(4);
    store.objects.remove(store.names("/log/").getLast());
    source.base = source.entries.size();
    run(3);
    write(1);
    assertThat(uploader.completeAsOfMillis()).isLessThanOrEqualTo(10_001);
  }

  @Test
  void snapshotThatLacksPartNeverReplacesWholeOne() {
    write(10);
    run(6);
    clock.advance(RETENTION.toMillis() / 2);
    run(2);
    store.objects.remove(store.names("/parts/").getLast());
    Point whole = archive.snapshots().getFirst();
    clock.advance(RETENTION.toMillis() * 2);
    archive.mark(new Point(source.last(), clock.wallMillis()));
    new ArchiveExpiry(archive).expire(clock.wallMillis(), RETENTION);
    assertThat(archive.snapshots()).hasSize(2).startsWith(whole);
  }

  @Test
  void dataLeavesInTimeThoughTheLogIsIdle() {
    Duration retention = Duration.ofMinutes(1);
    uploader = uploader(new Backup(store, "fleet", retention), Runnable::run);
    run(1);
    write(1);
    run(60);
    assertThat(store.names("/log/")).hasSize(1);
    run(15);
    assertThat(store.names("/log/")).isEmpty();
    assertRestoresAll();
  }

  @Test
  void dataLeavesInTimeAfterTheSnapshotsOfAnIdleLogWereDeleted() {
    write(10);
    run(6);
    store.names("/snapshots/").forEach(store.objects::remove);
    run(30);
    clock.advance(RETENTION.toMillis());
    run(1_000);

    assertThat(store.names("/log/")).isEmpty();
    assertThat(store.names("/parts/")).hasSize(1);
    assertRestoresAll();
  }

  private Uploader uploader(Backup to, Executor snapshots) {
    var services =
        new UploadServices(
            to,
            onLoop,
            UploadSizes.DEFAULT,
            snapshots,
            Runnable::run,
            Runnable::run,
            Runnable::run,
            new Semaphore(2),
            () -> 1);
    return new Uploader(source, services, null);
  }

  private Uploader newLeader() {
    return uploader(backup, Runnable::run);
  }

  private void write(int seconds) {
    for (int i = 0; i < seconds; i++) {
      source.append();
      run(1);
    }
  }

  private void run(int seconds) {
    for (int i = 0; i < seconds; i++) {
      clock.advance(1_000);
      var _ = uploader.step();
    }
  }

  private void assertRestoresAll() {
    assertThat(restoredFrom(archive.snapshots().getLast())).isEqualTo(source.contents());
  }

  private List<ByteString> restoredFrom(Point snapshot) {
    return Stream.concat(
            archive.parts(snapshot).flatMap(part -> part.getValuesList().stream()),
            archive.entries(archive.chainFrom(snapshot)).map(Archive.Logged::bytes))
        .toList();
  }

  /** A loop that runs its tasks at once. */
  private final class Clock implements Loop {
    private long millis = 1;
    long errorMillis;

    void advance(long more) {
      millis += more;
      store.nowMillis += more;
    }

    @Override
    public long nanoTime() {
      return millis * 1_000_000;
    }

    @Override
    public long wallMillis() {
      return millis + errorMillis;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  private final class FakeSource implements BackedUpLog {
    final List<Position> entries = new ArrayList<>();
    long term = 1;
    long base;
    long released;
    List<Entry> feed = List.of();

    /** These entries have other contents than they had, and their terms have other ids. */
    Range<Long> rewritten = Range.lessThan(0L);

    /** It finds that out only when it asks. */
    boolean isDeposed;

    boolean isFirstLarge;

    long catalogId;
    final CatalogWatch watch = new CatalogWatch(backup.catalog(), _ -> OptionalLong.of(catalogId));

    @Override
    public long vouchedEpoch() {
      return watch.ownEpoch();
    }

    @Override
    public BooleanSupplier notePlace(Backup backup, Point point) {
      return backup.placesOf(1000).note("region", point);
    }

    private boolean hasAsked;

    void append() {
      entries.add(Point.position(term, entries.size() + 1L));
    }

    List<ByteString> contents() {
      return entries.stream()
          .map(it -> rewritten.contains(it.getIndex()) ? ByteString.EMPTY : it.toByteString())
          .toList();
    }

    @Override
    public Archive archiveIn(Backup backup) {
      return backup.placesOf(1000).forLeaderIn("region");
    }

    @Override
    public long nowMillis() {
      return clock.millis;
    }

    @Override
    public boolean isClockChecked() {
      return true;
    }

    @Override
    public boolean isCurrent() {
      return !(isDeposed && hasAsked);
    }

    @Override
    public BooleanSupplier confirmation() {
      hasAsked = isDeposed;
      return () -> !isDeposed;
    }

    @Override
    public Position last() {
      return entries.isEmpty() ? Point.position(1, 0) : entries.getLast();
    }

    @Override
    public boolean continues(Position position) {
      return position.getIndex() >= base
          && (position.getIndex() == 0 || entries.contains(position));
    }

    @Override
    public OptionalLong termIdAt(Position position) {
      long id = rewritten.contains(position.getIndex()) ? -position.getTerm() : position.getTerm();
      return position.getIndex() == 0 || entries.contains(position)
          ? OptionalLong.of(id)
          : OptionalLong.empty();
    }

    @Override
    public Optional<TermHistory> catalog() {
      return Optional.of(_ -> OptionalLong.of(catalogId));
    }

    @Override
    public Stretch read(Position after) {
      if (isFirstLarge && after.getIndex() == 0) {
        ByteString large = ByteString.copyFrom(new byte[Segment.FULL_BYTES]);
        return new Stretch(List.of(large), entries.getFirst());
      }
      return new Stretch(contents().subList((int) after.getIndex(), entries.size()), last());
    }

    @Override
    public List<Entry> feedEntriesIn(List<ByteString> gathered) {
      return feed;
    }

    @Override
    public void release(Position through) {
      released = through.getIndex();
    }

    @Override
    public Copy copy() {
      Iterator<Part> parts = List.of(Part.newBuilder().addAllValues(contents()).build()).iterator();
      return new Copy() {
        @Override
        public Manifest manifest() {
          return Manifest.getDefaultInstance();
        }

        @Override
        public CompletableFuture<Optional<Part>> next(int maxBytes) {
          return completedFuture(parts.hasNext() ? Optional.of(parts.next()) : Optional.empty());
        }

        @Override
        public void close() {}
      };
    }
  }
}
