package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.Entries;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The backup of one log, a shard's or the catalog's. No object ever changes, and each is named by
 * the {@link Point} that it reaches, so a leader that has been deposed can do no harm.
 *
 * <pre>
 * log/POINT-PREVIOUS   Entries; from level 6 the name goes on with -BYTES-STORED: see Segment
 * parts/POINT-NUMBER   Part: see SnapshotParts
 * drafts/POINT-BASE    nothing: that snapshot may name the parts of an earlier one
 * snapshots/POINT      Manifest
 * marks/POINT          nothing: the log ended there at that time, which shows a lost last segment
 * pointers/POINT-HOST  nothing: the log goes on in that host's bundles: see BundledLog
 * forks/POINT          a term's id: a fleet was at this point, and lacked what the archive has
 * </pre>
 *
 * @param title names the log for people
 * @param level the writer's, which no record in an object is ahead of
 */
public record Archive(BlobStore store, String root, String title, IntSupplier level) {
  /** An entry of the log. */
  public record Logged(long index, ByteString bytes) {}

  /** From this level on, objects are compressed, overlap, share parts and go in bundles. */
  public static final int SHARING_LEVEL = 6;

  static final String LOG = "/log";
  static final String SNAPSHOTS = "/snapshots";
  static final String MARKS = "/marks";
  private static final String FORKS = "/forks";

  /** The objects that a reader fetches at once. */
  private static final int READ_AHEAD = 4;

  public boolean isShared() {
    return level.getAsInt() >= SHARING_LEVEL;
  }

  public void put(Segment segment, long termId, List<ByteString> entries) {
    write(
        LOG, segment.name(), Entries.newBuilder().addAllEntries(entries).setTermId(termId).build());
  }

  public void put(Point snapshot, Manifest manifest) {
    write(SNAPSHOTS, snapshot.name(), manifest);
  }

  public void mark(Point idle) {
    write(MARKS, idle.name(), Entries.getDefaultInstance());
  }

  public void unmark(Point idle) {
    store.delete(root + MARKS, List.of(idle.name()));
  }

  /** {@code termId} names the stranger's history. With 0, the note stops every history. */
  public void noteFork(Point stranger, long termId) {
    write(FORKS, stranger.name(), Entries.newBuilder().setTermId(termId).build());
  }

  /** Whether a note may have been left by this very history. */
  public boolean mayBeForkOf(TermHistory history, Point stranger) {
    long termId = read(FORKS, stranger.name(), Entries.parser()).getTermId();
    return termId == 0 || history.termIdAt(stranger.position()).equals(OptionalLong.of(termId));
  }

  public void forgetFork(Point stranger) {
    store.delete(root + FORKS, List.of(stranger.name()));
  }

  public List<Point> forks() {
    return points(FORKS);
  }

  public boolean has(Segment segment) {
    return store.has(root + LOG, segment.name());
  }

  public boolean has(Point snapshot) {
    return store.has(root + SNAPSHOTS, snapshot.name());
  }

  /** Whether every part of a snapshot is there. It reads none. */
  public boolean isWhole(Point snapshot) {
    SnapshotParts parts = new SnapshotParts(this);
    return parts.areAllThere(parts.indexOf(snapshot));
  }

  /** What a snapshot and the log after it take in the store, which a disk would hardly undercut. */
  public long storedBytesFrom(Point snapshot) {
    Set<String> named =
        new SnapshotParts(this)
            .indexOf(snapshot).stream().map(IndexedPart::getName).collect(toSet());
    return Stream.concat(
            store.list(root + SnapshotParts.PARTS, "").filter(it -> named.contains(it.name())),
            store.list(root + LOG, snapshot.name()))
        .mapToLong(BlobStore.Listed::bytes)
        .sum();
  }

  /** Oldest first. */
  public List<Point> snapshots() {
    return points(SNAPSHOTS);
  }

  List<Point> points(String folder) {
    return store.list(root + folder, "").map(it -> Point.parse(it.name())).toList();
  }

  /** Whether an upload to it has ever been started, within the retention. */
  public boolean isBegun() {
    return Stream.of(SNAPSHOTS, SnapshotParts.PARTS, MARKS, LOG)
        .anyMatch(folder -> store.list(root + folder, "").findAny().isPresent());
  }

  /** Like {@link #snapshots}, for a caller that needs at least one. */
  public List<Point> requireSnapshots() {
    List<Point> snapshots = snapshots();
    if (snapshots.isEmpty()) {
      throw noSnapshot();
    }
    return snapshots;
  }

  public Failure noSnapshot() {
    return Code.NOT_FOUND.because("the backup has no snapshot of " + title);
  }

  public Chain chainFrom(Point snapshot) {
    return listFrom(snapshot).from(snapshot);
  }

  /** The chain to the last state. It refuses if that cannot be reached. */
  public Chain latest() {
    Chain chain = chainFrom(requireSnapshots().getLast());
    chain.checkIsLatest();
    return chain;
  }

  /** Where the log ends, which a very new snapshot may be ahead of. Empty with no snapshot. */
  public Optional<Point> endOfLog() {
    return listFromNewest()
        .fromNewest()
        .map(newest ->
            behind(newest)
                .map(earlier -> listFrom(earlier.snapshot()).forReaderFrom(earlier.snapshot()))
                .filter(earlier -> earlier.beyond() == null)
                .orElse(newest)
                .end());
  }

  /** A new snapshot may be ahead of the log. This is then the chain that must come up to it. */
  public Optional<Chain> behind(Chain newest) {
    if (!newest.segments().isEmpty()) {
      return Optional.empty();
    }
    return before(newest.snapshot()).filter(earlier -> newest.snapshot().equals(earlier.beyond()));
  }

  /** The chain from the snapshot before this one. */
  Optional<Chain> before(Point snapshot) {
    return snapshots().stream()
        .takeWhile(it -> !it.equals(snapshot))
        .reduce((_, later) -> later)
        .map(this::chainFrom);
  }

  public Chain.Listing listFrom(Point snapshot) {
    return list(snapshots -> {
      if (!snapshots.contains(snapshot)) {
        throw Code.NOT_FOUND.because("the backup of " + title + " has just lost a snapshot");
      }
      return snapshot;
    });
  }

  /** The same from the newest snapshot, or from the start if there is none. */
  public Chain.Listing listFromNewest() {
    return list(snapshots -> snapshots.isEmpty() ? Point.START : snapshots.getLast());
  }

  /**
   * Bundles and marks come first, since each is written after the segments that lead to it. A
   * segment that ends at the snapshot's own entry adds nothing but its later time.
   */
  private Chain.Listing list(Function<List<Point>, Point> start) {
    BundledLog.Found bundled = new BundledLog(this).find();
    List<Point> marks = Stream.concat(points(MARKS).stream(), bundled.marks()).toList();
    List<Point> snapshots = snapshots();
    String from = start.apply(snapshots).name();
    List<Segment> log =
        Stream.concat(
                store.list(root + LOG, from).map(Segment::of),
                bundled.segments().filter(it -> it.end().name().compareTo(from) >= 0))
            .sorted(Comparator.comparing(Segment::end, Point.BY_NAME))
            .toList();
    return new Chain.Listing(this, marks, snapshots, log, bundled);
  }

  /** Those that have objects of their own, as all of the catalog's do. */
  public Stream<Segment> segmentsAfter(Point point) {
    return store
        .list(root + LOG, Point.nameOf(point.position()))
        .map(Segment::of)
        .filter(segment -> segment.end().isAfter(point.position()));
  }

  public Manifest manifest(Point snapshot) {
    return read(SNAPSHOTS, snapshot.name(), Manifest.parser());
  }

  public Stream<Part> parts(Point snapshot) {
    return parts(snapshot, _ -> true);
  }

  /** At least the parts whose ranges of keys are wanted. */
  public Stream<Part> parts(Point snapshot, Predicate<IndexedPart> isWanted) {
    return parts(snapshot, isWanted, Archive::fail);
  }

  /** The same, without those that cannot be read. */
  public Stream<Part> parts(
      Point snapshot, Predicate<IndexedPart> isWanted, BiConsumer<IndexedPart, Failure> onDamage) {
    return new SnapshotParts(this).read(snapshot, isWanted, onDamage);
  }

  /** Each entry that follows the chain's snapshot, once and in order. */
  public Stream<Logged> entries(Chain chain) {
    return entries(chain, Archive::fail);
  }

  /** The same, up to the first segment that cannot be read. */
  public Stream<Logged> entries(Chain chain, BiConsumer<Segment, Failure> onDamage) {
    List<Segment> segments = chain.segments();
    return IntStream.range(0, segments.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                READ_AHEAD,
                i -> {
                  Point after = i == 0 ? chain.snapshot() : segments.get(i - 1).end();
                  return Map.entry(
                      segments.get(i), Attempt.of(() -> entries(segments.get(i), after)));
                }))
        .map(it -> it.getValue().orElseTell(damage -> onDamage.accept(it.getKey(), damage)))
        .takeWhile(Optional::isPresent)
        .flatMap(it -> it.orElseThrow().stream());
  }

  static void fail(Object damaged, Failure cause) {
    throw cause;
  }

  private List<Logged> entries(Segment segment, Point after) {
    List<ByteString> entries = entries(segment);
    long first = segment.previous().getIndex() + 1;
    return LongStream.rangeClosed(after.index() + 1, segment.end().index())
        .mapToObj(index -> new Logged(index, entries.get((int) (index - first))))
        .toList();
  }

  public List<ByteString> entries(Segment segment) {
    return read(segment).getEntriesList();
  }

  public long termId(Segment segment) {
    return read(segment).getTermId();
  }

  private Entries read(Segment segment) {
    Entries bundled = segment.bundled();
    return bundled != null ? bundled : read(LOG, segment.name(), Entries.parser());
  }

  ObjectCodec codec() {
    return new ObjectCodec(store, level);
  }

  private void write(String folder, String name, MessageLite message) {
    codec().write(root + folder, name, message);
  }

  private <T> T read(String folder, String name, Parser<T> parser) {
    return codec().read(root + folder, name, parser);
  }
}
