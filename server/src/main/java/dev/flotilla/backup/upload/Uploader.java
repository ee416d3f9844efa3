package dev.flotilla.backup.upload;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveEnd;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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
 * <p>It claims a time only once the store says so, in a segment or a mark, and writes one only
 * after a majority has confirmed that this node still led then.
 */
final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);

  /** The time between two segments, which leaves the store over half of the promised lag. */
  private static final Duration GATHER = Duration.ofSeconds(4);

  /** This much leaves sooner, since all replicas keep it in memory until it is uploaded. */
  private static final int ENOUGH_BYTES = 512 << 10;

  private static final int PART_BYTES = 4 << 20;

  /** A new snapshot is due once the log since the last is as large as that was, and this large. */
  private static final long MIN_LOG_BYTES = 64 << 20;

  /** Or has this many segments, if callers hurry it: each of them may add a tiny one. */
  private static final int MAX_HURRIED_SEGMENTS = 50_000;

  /** And this many times in a retention period, so that data outstays it by that share at most. */
  private static final int SNAPSHOTS_PER_RETENTION = 4;

  private static final int EXPIRIES_PER_RETENTION = 60;

  /** How long the deletes that then follow may take to start. */
  private static final Duration EXPIRY_SLACK = GATHER.multipliedBy(2);

  /** How often it lists the archive again, which notices a loss. A long list is made less often. */
  private static final Duration REVIEW = Duration.ofSeconds(20);

  private static final Duration NOTE_RETRY = Duration.ofSeconds(2);
  private static final Duration REVIEW_FOR_EACH_SEGMENT = Duration.ofMillis(20);

  /** For the first comparison of clocks. The backup must go on even if too few hosts answer. */
  private static final Duration CLOCK_PATIENCE = Duration.ofSeconds(2);

  /** A snapshot that is whole in the store, and from which the log goes on. */
  private record Base(Point point, long bytes) {}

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
  private final Executor snapshotThreads;
  private final Executor expiryThread;
  private final Threads threads;
  private final long startedNanos;

  /** The last entry in the store, or null if the store must be asked. */
  private @Nullable Position uploaded;

  /** The entries after that, and the position of the last. */
  private final List<ByteString> gathered = new ArrayList<>();

  private Position gatheredThrough = Position.getDefaultInstance();
  private long gatheredBytes;
  private long uploadedNanos;

  private volatile @Nullable Base base;
  private boolean hasHadBase;
  private long logBytes;
  private int logSegments;
  private @Nullable CompletableFuture<Void> snapshot;
  private long reviewedNanos;
  private Duration reviewPeriod = REVIEW;
  private long expiryMillis = Long.MAX_VALUE;
  private CompletableFuture<Void> expiry = completedFuture(null);

  /** A snapshot that nothing in the archive comes before. */
  private @Nullable Point oldestObject;

  /** The segment that ends at {@link #uploaded}, if there is one. */
  private @Nullable Segment tail;

  /** This uploader's last mark, which the next one makes needless unless a gap comes between. */
  private @Nullable Point mark;

  private long claimedNanos;

  private volatile long completeAsOfMillis;

  /** Until it is, a restore may look in another place. */
  private volatile boolean isPlaceNoted;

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

  Uploader(
      BackedUpLog source,
      Backup backup,
      LoopCalls onLoop,
      Executor snapshotThreads,
      Executor expiryThread) {
    this.threads = onLoop.threads();

    this.source = source;
    this.backup = backup;
    this.archive = source.archiveIn(backup);
    this.catalog = backup.catalog();
    this.feedCheck = new FeedCheck(catalog);
    this.retention = backup.retention();
    this.loop = onLoop.loop();
    this.onLoop = onLoop;
    this.calls = new SourceCalls(source, onLoop);
    this.fastLane = new FastLane(archive, calls, this::checkCatalogIsOwn);
    this.snapshotThreads = snapshotThreads;
    this.expiryThread = expiryThread;
    this.startedNanos = loop.nanoTime();
    this.uploadedNanos = startedNanos - GATHER.toNanos();
  }

  /** The archive has all that was acknowledged before this time. 0 if that is not known. */
  long completeAsOfMillis() {
    return isPlaceNoted ? completeAsOfMillis : 0;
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
      if (uploaded == null
          || (snapshot == null && gathered.isEmpty() && isOver(reviewPeriod, reviewedNanos))) {
        review();
      }
      tendSnapshot();
      while (!gatherAndUpload()) {
        tendSnapshot();
      }
      notePlaceIfDue();
      expireIfDue();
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

  private void awaitClock() {
    while (!source.isClockChecked() && !isOver(CLOCK_PATIENCE, startedNanos)) {
      threads.sleep(SourceCalls.POLL);
    }
  }

  /** Finds out where to go on from. */
  private void review() {
    Chain.Listing listing = archive.listFromNewest();
    List<Point> snapshots = listing.snapshots();
    Chain chain = snapshots.isEmpty() ? null : listing.from(snapshots.getLast());
    checkIsOwn(new ArchiveEnd(listing));
    Position last = calls.get(source::last);
    boolean isWhole = chain != null && archive.isWhole(chain.snapshot());
    completeAsOfMillis = chain != null && isWhole ? chain.completeMillis() : 0;
    if (chain != null && continues(chain)) {
      Point newest = chain.snapshot();
      base = isWhole ? new Base(newest, archive.manifest(newest).getBytes()) : null;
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
    expiryMillis = nextExpiryMillis(snapshots);
    reviewPeriod =
        REVIEW.plus(
            REVIEW_FOR_EACH_SEGMENT.multipliedBy(chain == null ? 0 : chain.segments().size()));
    reviewedNanos = loop.nanoTime();
  }

  /** Objects expire with the first snapshot that comes after them. */
  private long nextExpiryMillis(List<Point> snapshots) {
    if (!snapshots.isEmpty()
        && !snapshots.getFirst().equals(oldestObject)
        && !archive.hasObjectsBefore(snapshots.getFirst())) {
      oldestObject = snapshots.getFirst();
    }
    return snapshots.stream()
        .filter(it -> !it.equals(oldestObject))
        .mapToLong(it -> it.timeMillis() + retention.toMillis())
        .findFirst()
        .orElse(Long.MAX_VALUE);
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
    if (isKnown || end.isIn(calls::termIdAt, era)) {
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
    if (hasCatalogForked()) {
      throw foreign();
    }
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
    tail = chain.segments().isEmpty() ? null : chain.segments().getLast();
    goOnFrom(chain.end().position());
  }

  private void goOnFrom(Position position) {
    uploaded = position;
    storedIndex = position.getIndex();
    gatheredThrough = position;
    gathered.clear();
    gatheredBytes = 0;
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

  /** Returns whether it has come to the source's end. */
  private boolean gatherAndUpload() {
    long nowMillis = source.nowMillis();
    Position last = calls.get(source::last);

    while (gatheredThrough.getIndex() < last.getIndex() && gatheredBytes < Segment.FULL_BYTES) {
      BackedUpLog.Stretch stretch = calls.readAfter(gatheredThrough);
      gathered.addAll(stretch.entries());
      gatheredThrough = stretch.last();
      gatheredBytes += stretch.bytes();
    }
    boolean isAtEnd = gatheredThrough.getIndex() >= last.getIndex();
    boolean isDue = isOver(GATHER, uploadedNanos);
    if (gatheredBytes >= ENOUGH_BYTES || (!gathered.isEmpty() && isDue)) {
      uploadedNanos = loop.nanoTime();
      // A backlog's segments were not the log's end at any later time than the archive was.
      Point end = new Point(gatheredThrough, isAtEnd ? nowMillis : completeAsOfMillis);
      Segment segment = new Segment(requireNonNull(uploaded), end, gatheredBytes);
      if (isAtEnd) {
        calls.confirmLeadership();
      }
      checkCatalogIsOwn(gathered, end);
      archive.put(segment, calls.termIdAt(gatheredThrough).orElseThrow(), gathered);
      claim(end);
      tail = segment;
      logBytes += gatheredBytes;
      goOnFrom(gatheredThrough);
    }
    if (isAtEnd
        && gathered.isEmpty()
        && base != null
        && (mark == null || isOver(GATHER, claimedNanos))) {
      markIdle(new Point(gatheredThrough, nowMillis));
    }
    return isAtEnd;
  }

  private void markIdle(Point idle) {
    calls.confirmLeadership();
    archive.mark(idle);
    claim(idle);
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

  /** The object that says so is worth nothing in a store that lacks the one before it. */
  private void claim(Point written) {
    if (!lastObject().getAsBoolean()) {
      fastLane.close();
      completeAsOfMillis = 0;
      throw Code.UNAVAILABLE.because("the store has lost objects of it");
    }
    claimedNanos = loop.nanoTime();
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
      snapshot = CompletableFuture.runAsync(this::takeSnapshot, snapshotThreads);
    }
  }

  private boolean isSnapshotDue() {
    if (base == null) {
      return true;
    }
    long ageMillis = source.nowMillis() - base.point().timeMillis();
    return logBytes >= Math.max(base.bytes(), MIN_LOG_BYTES)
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
      Manifest.Builder manifest = taken.copy().manifest().toBuilder();
      manifest.setTermId(calls.termIdAt(taken.point().position()).orElseThrow());
      Supplier<Optional<Part>> next = () -> onLoop.await(() -> taken.copy().next(PART_BYTES));
      for (Optional<Part> part = next.get(); part.isPresent(); part = next.get()) {
        archive.put(taken.point(), manifest.getParts(), part.get());
        manifest.setParts(manifest.getParts() + 1);
        manifest.setBytes(manifest.getBytes() + part.get().getSerializedSize());
      }
      archive.put(taken.point(), manifest.build());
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
      source.notePlace(backup, point);
      isPlaceNoted = true;
      noteProblem = "";
      expiryThread.execute(() -> expire(() -> source.expireOtherPlaces(backup)));
    } catch (Failure failure) {
      noteProblem = failure.getMessage();
    }
  }

  /** It goes on trying until the next review, since the store's clock may not agree yet. */
  private void expireIfDue() {
    if (source.nowMillis() >= expiryMillis && expiry.isDone()) {
      expiryMillis = source.nowMillis() + retention.dividedBy(EXPIRIES_PER_RETENTION).toMillis();
      expiry = new CompletableFuture<>();
      CompletableFuture<Void> end = expiry;
      expiryThread.execute(() -> {
        expire(() -> archive.expire(source.nowMillis(), retention));
        end.complete(null);
      });
    }
  }

  private void expire(Runnable deletion) {
    try {
      deletion.run();
    } catch (Failure failure) {
      LOG.warn("Old backups of {} stay for now: {}", archive.title(), failure.getMessage());
    }
  }

  private boolean isOver(Duration period, long sinceNanos) {
    return loop.nanoTime() - sinceNanos >= period.toNanos();
  }
}
