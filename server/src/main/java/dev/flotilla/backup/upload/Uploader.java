package dev.flotilla.backup.upload;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveEnd;
import dev.flotilla.backup.archive.Attempt;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.BucketListing;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one {@link Archive} up with its {@link BackedUpLog}. One thread calls {@link #step} again
 * and again, and snapshots are taken on another, so that the log goes on meanwhile.
 *
 * <p>It keeps nothing that matters. At its start, and after any failure, it asks the store where
 * the archive ends. If the source cannot go on from there, it begins again with a snapshot.
 *
 * <p>It claims a time only once a mark in the store says so, since nothing else would show a reader
 * that the last segment is lost. It dates an object only after a majority has confirmed that this
 * node still led then.
 */
final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);

  /** The time between two segments, which leaves the store over half of the promised lag. */
  private static final Duration GATHER = Duration.ofSeconds(4);

  /** A segment is followed by a mark, unless the last one is younger than this. */
  private static final Duration MARK_SPACING = Duration.ofSeconds(2);

  /** A new snapshot is due once the log since the last is as large as that was, and this large. */
  private static final long MIN_LOG_BYTES = 64 << 20;

  /** Or has this many segments, if callers hurry it: each of them may add a tiny one. */
  private static final int MAX_HURRIED_SEGMENTS = 50_000;

  /** And this many times in a retention period, so that data outstays it by that share at most. */
  private static final int SNAPSHOTS_PER_RETENTION = 4;

  /**
   * Or once a bulk load has ended that wrote this share of the last one. A snapshot uploads that
   * data only once, and the restore of one database then need not read it.
   */
  private static final int BULK_SHARE = 32;

  private static final Duration AFTER_BULK = Duration.ofSeconds(10);

  /** How long the deletes that then follow may take to start. */
  private static final Duration EXPIRY_SLACK = GATHER.multipliedBy(2);

  /** How often it lists the archive again, which notices a loss. A long list is made less often. */
  private static final Duration REVIEW = Duration.ofSeconds(20);

  /**
   * In a bucket the {@link Patrol} notices a loss. A node reviews only one of its logs in this
   * time, or all in this share.
   */
  private static final Duration BILLED_REVIEW = Duration.ofMinutes(4);

  private static final int BILLED_REVIEWS_PER_RETENTION = 8;

  private static final Duration NOTE_RETRY = Duration.ofSeconds(2);
  private static final Duration REVIEW_FOR_EACH_OBJECT = Duration.ofMillis(20);

  /** For the first comparison of clocks. The backup must go on even if too few hosts answer. */
  private static final Duration CLOCK_PATIENCE = Duration.ofSeconds(2);

  final Archive archive;
  private final Backup backup;
  private final Archive catalog;
  private final FeedCheck feedCheck;
  private final BackedUpLog source;
  private final Duration retention;
  private final Loop loop;
  private final LoopCalls onLoop;
  private final SourceCalls calls;
  private final FastLane fastLane;
  private final UploadServices services;
  private final UploadSizes sizes;
  private final ExpiryTimes expiry;
  private final PartChecks partChecks;

  /** Null for the catalog, and in a folder. */
  private final @Nullable BundledTail bundled;

  private final Threads threads;
  private final long startedNanos;

  /** The last entry in the store, or null if the store must be asked. */
  private @Nullable Position uploaded;

  /** The last entry whose upload has begun. */
  private Position sentThrough = Position.getDefaultInstance();

  /** The entries after that, and the position of the last. */
  private final List<ByteString> gathered = new ArrayList<>();

  private Position gatheredThrough = Position.getDefaultInstance();
  private long gatheredBytes;
  private long uploadedNanos;

  private volatile @Nullable Base base;
  private volatile Optional<String> manifestDamage = Optional.empty();
  private boolean hasHadBase;
  private long logBytes;
  private int logSegments;

  /** Of those bytes, the ones in large segments, and when the last of these was stored. */
  private long bulkBytes;

  private long bulkNanos;

  /** When a segment last left for its size. */
  private long busyNanos;

  private @Nullable CompletableFuture<Void> snapshot;
  private long reviewedNanos;
  private Duration reviewPeriod = REVIEW;

  /** The last segment that has an object of its own, if there is one. */
  private @Nullable Segment tail;

  /** This uploader's last mark, which the next one makes needless unless a gap comes between. */
  private @Nullable Point mark;

  private long claimedNanos;
  private boolean isTailMarked;

  /** As of the last step. */
  private volatile Optional<Patrol.Footprint> footprint = Optional.empty();

  private volatile long completeAsOfMillis;

  /** Until it is, a restore may look in another place. */
  private volatile boolean isPlaceNoted;

  private volatile BooleanSupplier hasNote = () -> true;
  private @Nullable Position noteDueAt;
  private boolean isNoteTried;
  private long notedNanos;
  private CompletableFuture<Void> noting = completedFuture(null);
  private volatile String noteProblem = "";

  private volatile String problem = "";

  private long storedIndex;
  private volatile boolean wasHurried;
  private volatile CompletableFuture<Void> hurried = new CompletableFuture<>();
  private final AtomicLong steps = new AtomicLong();
  private volatile long lastFailedStep;

  Uploader(BackedUpLog source, UploadServices services, @Nullable Bundler bundler) {
    this.services = services;
    this.sizes = services.sizes();
    this.onLoop = services.onLoop();
    this.threads = onLoop.threads();
    this.source = source;
    this.backup = services.backup();
    this.archive = source.archiveIn(backup);
    this.catalog = backup.catalog();
    this.feedCheck = new FeedCheck(catalog);
    this.retention = backup.retention();
    this.loop = onLoop.loop();
    this.calls = new SourceCalls(source, onLoop);
    this.fastLane = new FastLane(archive, calls, this::checkCatalogIsOwn);
    this.expiry = new ExpiryTimes(archive, source, services);
    this.partChecks = new PartChecks(archive, services, () -> base, source.nowMillis());
    this.bundled = bundler == null ? null : new BundledTail(archive, bundler, calls, sizes);
    this.startedNanos = loop.nanoTime();
    this.uploadedNanos = startedNanos - GATHER.toNanos();
    this.bulkNanos = startedNanos;
    this.busyNanos = startedNanos - 2 * GATHER.toNanos();
  }

  /** The archive has all that was acknowledged before this time. 0 if that is not known. */
  long completeAsOfMillis() {
    return isPlaceNoted ? completeAsOfMillis : 0;
  }

  Optional<Patrol.Footprint> footprint() {
    return footprint;
  }

  /** What is wrong with the objects that it is about to replace. */
  Stream<String> damage() {
    return Stream.concat(partChecks.damage().stream(), manifestDamage.stream());
  }

  /** What has last held it up, or empty. */
  String problem() {
    return problem;
  }

  /**
   * Has the entries up to an index uploaded now. Poll what it gives on the loop. That comes true
   * once they can be restored, or a try that was not over at this call has failed.
   */
  BooleanSupplier hurry(long index, Executor threads) {
    wasHurried = true;
    long earlierSteps = steps.get();
    hurried.complete(null);
    return new BooleanSupplier() {
      private Optional<CompletableFuture<Void>> upload = Optional.empty();

      @Override
      public boolean getAsBoolean() {
        if (canRestore(index)) {
          return true;
        }
        upload = upload.or(() -> fastLane.upload(index, threads));
        upload = upload.filter(it -> it.state() != Future.State.SUCCESS);
        return canRestore(index)
            || upload
                .map(CompletableFuture::isCompletedExceptionally)
                .orElse(lastFailedStep > earlierSteps);
      }
    };
  }

  /** Entries are worth nothing until there is a snapshot to replay them on. */
  boolean canRestore(long index) {
    return fastLane.canRestore(index);
  }

  /** Sleeps between steps, unless it is hurried. */
  void pause(Duration length) {
    threads.waitFor(hurried, length);
    hurried = new CompletableFuture<>();
  }

  boolean hasStored(long index) {
    return storedIndex >= index;
  }

  /** Does what is due. False if that failed, so that the next step should wait a little. */
  boolean step() {
    long step = steps.incrementAndGet();
    try {
      awaitClock();
      if (uploaded == null) {
        review();
      } else if (snapshot == null && gathered.isEmpty() && isReviewDue()) {
        if (bundled != null) {
          bundled.settleEntries(); // From memory, so that a lost bundle leaves no gap.
        }
        review();
      }
      tendSnapshot();
      while (gatherAndUpload() >= sizes.segmentBytes()) {
        expiry.startIfDue();
        tendSnapshot();
      }
      notePlaceIfDue();
      expiry.startIfDue();
      partChecks.startIfDue(source.nowMillis());
      footprint = Optional.ofNullable(base).map(this::footprintFrom);
      problem = base == null ? "its first snapshot is still being taken" : noteProblem;
      return true;
    } catch (Failure failure) {
      if (failure.code() != Code.NOT_LEADER && !failure.getMessage().equals(problem)) {
        LOG.warn("The backup of {} is held up: {}", archive.title(), failure.getMessage());
      }
      problem = failure.getMessage();
      uploaded = null;
      lastFailedStep = step;
      return false;
    }
  }

  /** Call it after the last step. */
  void close() {
    partChecks.close();
    if (bundled != null) {
      bundled.close();
    }
  }

  private Patrol.Footprint footprintFrom(Base from) {
    Position stored = requireNonNull(uploaded);
    Optional<Segment> last =
        Optional.ofNullable(bundled)
            .flatMap(BundledTail::lastSettled)
            .or(() -> Optional.ofNullable(tail));
    return new Patrol.Footprint(
        archive,
        from,
        bundled == null ? stored : bundled.unsettledAfter().orElse(stored),
        bundled == null ? null : bundled.pointer(),
        () -> last.map(archive::has).orElse(true),
        hasNote);
  }

  private void awaitClock() {
    while (!source.isClockChecked() && !isOver(CLOCK_PATIENCE, startedNanos)) {
      threads.sleep(SourceCalls.POLL);
    }
  }

  /** Finds out where to go on from. */
  private void review() {
    if (bundled != null) {
      bundled.rest();
    }
    Chain.Listing listing = archive.listFromNewest();
    List<Point> snapshots = listing.snapshots();
    Chain chain = snapshots.isEmpty() ? null : listing.from(snapshots.getLast());
    checkIsOwn(new ArchiveEnd(listing));
    if (bundled != null) {
      Point leader = new Point(calls.get(source::last), source.nowMillis());
      bundled
          .adopt(listing.bundled(), leader)
          .filter(this::isLatestMark)
          .ifPresent(this::replaceMark);
    }
    Position last = calls.get(source::last);
    Base whole = chain == null ? null : baseAt(chain.snapshot());
    completeAsOfMillis = chain != null && whole != null ? listing.markedMillis(chain) : 0;
    int objects = 0;
    if (chain != null && continues(chain)) {
      base = whole;
      objects = (whole == null ? 0 : whole.parts().length()) + chain.segments().size();
      bulkBytes = chain.segments().stream().mapToLong(this::bulkBytesOf).sum();
      logBytes = chain.logBytes();
      logSegments = chain.segments().size();
      goOnFrom(behind(chain));
    } else if (snapshot != null && !snapshot.isDone()) {
      // The log would start after that snapshot, and leave a gap.
      throw Code.UNAVAILABLE.because(problem);
    } else {
      source.catalog().ifPresent(this::checkCatalogIsIn);
      LOG.info("The backup of {} begins anew, with a snapshot", archive.title());
      base = null;
      snapshot = null;
      tail = null;
      mark = null;
      goOnFrom(last);
    }
    noteDueAt = last;
    isNoteTried = false;
    expiry.onListed(snapshots);
    reviewPeriod = REVIEW.plus(REVIEW_FOR_EACH_OBJECT.multipliedBy(objects));
    reviewedNanos = loop.nanoTime();
  }

  /** Null if the snapshot is known to be of no use. */
  private @Nullable Base baseAt(Point newest) {
    Attempt<Manifest> read = Attempt.of(() -> archive.manifest(newest));
    manifestDamage = Optional.ofNullable(read.damage()).map(Failure::getMessage);
    Manifest manifest = read.value();
    if (manifest == null) {
      LOG.warn(
          "The backup of {} needs a new snapshot: {}",
          archive.title(),
          manifestDamage.orElseThrow());
      return null;
    }
    List<IndexedPart> index = SnapshotParts.indexOf(newest, manifest);
    partChecks.onSnapshot(newest, index);
    return partChecks.damage().isEmpty() && new SnapshotParts(archive).areAllThere(index)
        ? new Base(
            newest, manifest.getBytes(), BucketListing.fingerprints(index), new AtomicBoolean())
        : null;
  }

  private boolean isReviewDue() {
    Base from = base;
    if (from != null && (from.isDoubted().get() || !partChecks.damage().isEmpty())) {
      return true;
    }
    return isOver(reviewPeriod, reviewedNanos)
        && (!archive.store().isBucket()
            || isOver(BILLED_REVIEW.multipliedBy(services.logs().getAsInt()), reviewedNanos)
            || isOver(retention.dividedBy(BILLED_REVIEWS_PER_RETENTION), reviewedNanos));
  }

  /**
   * A fleet whose disks were emptied or set back must not replace the history that it has lost. The
   * note that it leaves stops the shards too if the log is the catalog's, and tells restores. If
   * the right disks return, their history has come through the archive's end and not through the
   * note's point, and takes the note away.
   */
  private void checkIsOwn(ArchiveEnd end) {
    long era = calls.get(source::wholeSinceEra);
    List<Point> forks = archive.forks().stream().filter(fork -> fork.era() >= era).toList();
    if ((!archive.equals(catalog) && hasCatalogForked())
        || forks.stream().anyMatch(fork -> archive.mayBeForkOf(calls::termIdAt, fork))) {
      throw foreign();
    }
    boolean isKnown = tail != null && end.isAt(tail.end());
    if (isKnown || end.isIn(calls::termIdAt, era, partChecks::onDamagedSegment)) {
      for (Point fork : forks) {
        calls.confirmLeadership();
        archive.forgetFork(fork);
      }
      return;
    }
    calls.confirmLeadership();
    Point self = new Point(calls.get(source::last), source.nowMillis());
    archive.noteFork(self, calls.termIdAt(self.position()).orElse(0));
    throw foreign();
  }

  /**
   * A shard that was idle in a history that the fleet has lost continues its own archive. Its
   * snapshot would still not fit the catalog's archive, and the sequencer's note may be yet to
   * come.
   */
  private void checkCatalogIsIn(TermHistory fleets) {
    if (!new ArchiveEnd(catalog.listFromNewest()).isIn(fleets, 0)) {
      throw Code.UNAVAILABLE.because(
          "its snapshot waits for a routing replica that has all that the catalog's backup has");
    }
  }

  /** The sequencer may have started, or left its note, since the last review. */
  private void checkCatalogIsOwn(List<ByteString> entries, Point end) {
    checkCatalogHasNotForked();
    checkFeed(entries, end);
  }

  private void checkCatalogHasNotForked() {
    if (hasCatalogForked()) {
      throw foreign();
    }
  }

  private void checkFeed(List<ByteString> entries, Point end) {
    long vouched = source.vouchedEpoch();
    if (feedCheck.contradicts(
        source.feedEntriesIn(entries).stream().filter(it -> it.getEpoch() > vouched).toList())) {
      catalog.noteFork(end, 0);
      throw foreign();
    }
  }

  private boolean hasCatalogForked() {
    return source.vouchedEpoch() == 0 && !catalog.forks().isEmpty();
  }

  private Failure foreign() {
    fastLane.close();
    completeAsOfMillis = 0;
    return Code.CONFLICT.because(
        "the backup was found to have a later history than the fleet, so it is left alone; to keep"
            + " the fleet's present data, choose a new place for the backup; to go back to the"
            + " backup's data, restore the fleet");
  }

  private boolean continues(Chain chain) {
    return calls.get(() -> source.continues(chain.end().position()));
  }

  private Chain behind(Chain newest) {
    Chain from = archive.behind(newest).filter(this::continues).orElse(newest);
    completeAsOfMillis = Math.min(completeAsOfMillis, from.completeMillis());
    return from;
  }

  private void goOnFrom(Chain chain) {
    tail =
        chain.segments().reversed().stream()
            .filter(it -> it.bundled() == null)
            .findFirst()
            .orElse(null);
    goOnFrom(chain.end().position());
  }

  private void goOnFrom(Position position) {
    gatheredThrough = position;
    gathered.clear();
    gatheredBytes = 0;
    sentThrough = position;
    onStored(position);
  }

  private void onStored(Position position) {
    uploaded = position;
    storedIndex = position.getIndex();
    if (base == null) {
      fastLane.close();
    } else {
      fastLane.open(new FastLane.Footing(position, lastObject()));
    }
    // Databases move once the log is released, and a shard with no snapshot cannot be restored.
    hasHadBase |= base != null;
    if (hasHadBase) {
      onLoop.run(() -> source.release(position));
    }
  }

  /** Takes up all that the source has now. Gives the bytes that it has read. */
  private long gatherAndUpload() {
    long nowMillis = source.nowMillis();
    Position last = calls.get(source::last);
    OverlappingPuts puts = new OverlappingPuts(threads, services.sparePuts());
    long bytes = 0;
    while (gatheredThrough.getIndex() < last.getIndex()) {
      if (gatheredBytes >= sizes.segmentBytes()) {
        // A backlog's segments were not the log's end at any later time than the archive was.
        send(completeAsOfMillis, puts);
      }
      BackedUpLog.Stretch stretch = calls.readAfter(gatheredThrough);
      gathered.addAll(stretch.entries());
      gatheredThrough = stretch.last();
      gatheredBytes += stretch.bytes();
      bytes += stretch.bytes();
    }
    if (gatheredBytes >= sizes.enoughBytes() || !puts.isEmpty()) {
      busyNanos = loop.nanoTime();
      calls.confirmLeadership();
      send(nowMillis, puts);
    } else if (bundled != null && archive.isShared() && base != null && mark != null && isCalm()) {
      bundleIfDue(bundled, new Point(gatheredThrough, nowMillis));
      return bytes;
    } else if (!gathered.isEmpty() && isOver(GATHER, uploadedNanos)) {
      calls.confirmLeadership();
      send(nowMillis, puts);
    }
    puts.finish();
    Duration spacing = isTailMarked ? GATHER : MARK_SPACING;
    if (gathered.isEmpty() && base != null && (mark == null || isOver(spacing, claimedNanos))) {
      markIdle(new Point(gatheredThrough, nowMillis));
    }
    return bytes;
  }

  /** Starts the upload of what has been gathered, as a segment with an object of its own. */
  private void send(long timeMillis, OverlappingPuts puts) {
    uploadedNanos = loop.nanoTime();
    Point end = new Point(gatheredThrough, timeMillis);
    List<ByteString> entries = List.copyOf(gathered);
    // The catalog's readers take its segments for one gapless list.
    if (!archive.isShared() || archive.equals(catalog)) {
      puts.finish();
    }
    boolean isFirst = puts.isEmpty();
    if (isFirst) {
      checkCatalogHasNotForked();
      if (bundled != null) {
        bundled.settleEntries();
      }
    }
    checkFeed(entries, end);
    Segment segment =
        archive.isShared()
            ? new Segment(sentThrough, end, gatheredBytes, requireNonNull(uploaded))
            : new Segment(sentThrough, end, gatheredBytes);
    long termId = calls.termIdAt(gatheredThrough).orElseThrow();
    sentThrough = gatheredThrough;
    gathered.clear();
    gatheredBytes = 0;
    puts.start(() -> archive.put(segment, termId, entries), () -> onSent(segment, isFirst));
  }

  private void onSent(Segment segment, boolean isFirst) {
    if (isFirst) {
      checkLastObject();
    }
    isTailMarked = false;
    if (bundled != null) {
      bundled.onSegment();
    }
    tail = segment;
    logBytes += segment.bytes();
    if (bulkBytesOf(segment) > 0) {
      bulkBytes += segment.bytes();
      bulkNanos = loop.nanoTime();
    }
    onStored(segment.end().position());
  }

  private long bulkBytesOf(Segment segment) {
    return segment.bytes() >= sizes.segmentBytes() / 2 ? segment.bytes() : 0;
  }

  /** A log that fills segments by itself would only have to wait for its bundles. */
  private boolean isCalm() {
    return isOver(GATHER.multipliedBy(2), busyNanos);
  }

  /** All of a node's logs are due at the same moments, so that they share a bundle. */
  private void bundleIfDue(BundledTail tailInBundles, Point end) {
    long now = loop.nanoTime();
    if (Math.floorDiv(now, GATHER.toNanos()) == Math.floorDiv(uploadedNanos, GATHER.toNanos())) {
      return;
    }
    uploadedNanos = now;
    calls.confirmLeadership();
    checkFeed(gathered, end);
    tailInBundles.add(sentThrough, end, calls.termIdAt(gatheredThrough).orElseThrow(), gathered);
    claim(end);
    logBytes += gatheredBytes;
    goOnFrom(gatheredThrough);
  }

  private void markIdle(Point idle) {
    calls.confirmLeadership();
    archive.mark(idle);
    checkLastObject();
    claim(idle);
    replaceMark(idle);
  }

  /** Bundles may still have a mark from before this uploader's last, which a claim rests on. */
  private boolean isLatestMark(Point settled) {
    return mark == null || Point.BY_NAME.compare(settled, mark) > 0;
  }

  private void replaceMark(Point idle) {
    Point earlier = mark;
    mark = idle;
    if (earlier != null && !earlier.equals(idle)) {
      archive.unmark(earlier);
    }
  }

  /** Asks whether the store still has the object that is the last one now, if there is any. */
  private BooleanSupplier lastObject() {
    Segment segment = tail;
    Base from = base;
    return () -> segment != null ? archive.has(segment) : from == null || archive.has(from.point());
  }

  /** A new object is worth nothing in a store that lacks the one before it. */
  private void checkLastObject() {
    if (!lastObject().getAsBoolean()) {
      fastLane.close();
      completeAsOfMillis = 0;
      throw Code.UNAVAILABLE.because("the store has lost objects of it");
    }
  }

  private void claim(Point written) {
    claimedNanos = loop.nanoTime();
    isTailMarked = true;
    if (base != null) {
      completeAsOfMillis = written.timeMillis();
    }
  }

  private void tendSnapshot() {
    if (snapshot != null && snapshot.isDone()) {
      CompletableFuture<Void> ended = snapshot;
      snapshot = null;
      if (ended.isCompletedExceptionally()) {
        throw Failure.of(ended.exceptionNow());
      }
      review();
    }
    if (snapshot == null && isSnapshotDue()) {
      logBytes = 0;
      logSegments = 0;
      bulkBytes = 0;
      snapshot = CompletableFuture.runAsync(this::takeSnapshot, services.snapshotThreads());
    }
  }

  private boolean isSnapshotDue() {
    if (base == null) {
      return true;
    }
    long ageMillis = source.nowMillis() - base.point().timeMillis();
    return logBytes >= Math.max(base.bytes(), MIN_LOG_BYTES)
        || (bulkBytes >= Math.max(base.bytes() / BULK_SHARE, MIN_LOG_BYTES)
            && archive.isShared()
            && isOver(AFTER_BULK, bulkNanos))
        || (wasHurried && logSegments >= MAX_HURRIED_SEGMENTS)
        || (logBytes > 0
            && ageMillis
                >= retention.dividedBy(SNAPSHOTS_PER_RETENTION).minus(EXPIRY_SLACK).toMillis());
  }

  private void takeSnapshot() {
    record Taken(Point point, BackedUpLog.Copy copy) {}
    Taken taken =
        calls.get(() -> new Taken(new Point(source.last(), source.nowMillis()), source.copy()));
    try {
      calls.confirmLeadership();
      source.catalog().ifPresent(this::checkCatalogIsIn);
      long termId = calls.termIdAt(taken.point().position()).orElseThrow();
      Set<String> damaged = Set.copyOf(partChecks.damaged.keySet());
      new SnapshotWriter(services, archive, taken.point(), termId, taken.copy()).write(damaged);
      partChecks.damaged.keySet().removeAll(damaged);
    } finally {
      onLoop.run(taken.copy()::close);
    }
  }

  /**
   * Restores are sent here only once this archive has all that an earlier leader's can have. The
   * note is in the main place, whose outage must not hold up the uploads to a region's.
   */
  private void notePlaceIfDue() {
    Base from = base;
    Position due = noteDueAt;
    if (due == null || from == null || !hasStored(due.getIndex()) || !noting.isDone()) {
      return;
    }
    if (!isNoteTried || (!noteProblem.isEmpty() && isOver(NOTE_RETRY, notedNanos))) {
      isNoteTried = true;
      notedNanos = loop.nanoTime();
      Point point = new Point(due, from.point().timeMillis());
      noting = CompletableFuture.runAsync(() -> notePlace(point), threads);
    }
  }

  private void notePlace(Point point) {
    try {
      hasNote = source.notePlace(backup, point);
      isPlaceNoted = true;
      noteProblem = "";
      expiry.startInOtherPlaces();
    } catch (Failure failure) {
      noteProblem = failure.getMessage();
    }
  }

  private boolean isOver(Duration period, long sinceNanos) {
    return loop.nanoTime() - sinceNanos >= period.toNanos();
  }
}
