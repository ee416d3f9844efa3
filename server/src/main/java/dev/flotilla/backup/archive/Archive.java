package dev.flotilla.backup.archive;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.UnsignedBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.backup.Entries;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The backup of one log, a shard's or the catalog's. No object ever changes, and each is named by
 * the {@link Point} that it reaches, so a leader that has been deposed can do no harm.
 *
 * <pre>
 * log/POINT-PREVIOUS   Entries
 * parts/POINT-NUMBER   Part
 * snapshots/POINT      Manifest
 * marks/POINT          nothing: the log was idle until the point's time
 * forks/POINT          a term's id: a fleet was at this point, and lacked what the archive has
 *
 * an object: | level: 1 | the message | CRC-32C of its path and of the bytes before: 4 |
 * </pre>
 *
 * @param title names the log for people
 * @param level the writer's, which no record in an object is ahead of
 */
public record Archive(BlobStore store, String root, String title, IntSupplier level) {
  /** An entry of the log. */
  public record Logged(long index, ByteString bytes) {}

  private static final String LOG = "/log";
  private static final String PARTS = "/parts";
  private static final String SNAPSHOTS = "/snapshots";
  private static final String MARKS = "/marks";
  private static final String FORKS = "/forks";

  /** The objects that a reader fetches at once. */
  private static final int READ_AHEAD = 4;

  public void put(Segment segment, long termId, List<ByteString> entries) {
    write(
        LOG, segment.name(), Entries.newBuilder().addAllEntries(entries).setTermId(termId).build());
  }

  public void put(Point snapshot, int number, Part part) {
    write(PARTS, partName(snapshot, number), part);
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
    return store
            .list(root + PARTS, snapshot.name())
            .filter(part -> part.name().startsWith(snapshot.name()))
            .count()
        == manifest(snapshot).getParts();
  }

  /** Oldest first. */
  public List<Point> snapshots() {
    return points(SNAPSHOTS);
  }

  private List<Point> points(String folder) {
    return store.list(root + folder, "").map(it -> Point.parse(it.name())).toList();
  }

  /** Whether an upload to it has ever been started, within the retention. */
  public boolean isBegun() {
    return Stream.of(PARTS, SNAPSHOTS, MARKS, LOG)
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

  /** The same from any snapshot, whose log may have yet to come up to a very new one. */
  Chain latestFrom(Point snapshot, List<Point> elsewhere) {
    Chain.Listing listing = listFrom(snapshot);
    Chain chain = listing.from(snapshot).knowing(elsewhere);
    if (!chain.isAboutToReach(listing.snapshots().getLast())) {
      chain.checkIsLatest();
    }
    return chain;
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

  /** Marks come first, since each is written after the segments that lead to it. */
  public Chain.Listing listFrom(Point snapshot) {
    List<Point> marks = points(MARKS);
    List<Point> snapshots = snapshots();
    if (!snapshots.contains(snapshot)) {
      throw Code.NOT_FOUND.because("the backup of " + title + " has just lost a snapshot");
    }
    return new Chain.Listing(this, marks, snapshots, segmentsFrom(snapshot));
  }

  /** The same from the newest snapshot, or from the start if there is none. */
  public Chain.Listing listFromNewest() {
    List<Point> marks = points(MARKS);
    List<Point> snapshots = snapshots();
    Point newest = snapshots.isEmpty() ? Point.START : snapshots.getLast();
    return new Chain.Listing(this, marks, snapshots, segmentsFrom(newest));
  }

  /** One that ends at the snapshot's own entry adds nothing but its later time. */
  private List<Segment> segmentsFrom(Point snapshot) {
    return store.list(root + LOG, snapshot.name()).map(Segment::of).toList();
  }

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
    return IntStream.range(0, manifest(snapshot).getParts())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                READ_AHEAD, number -> read(PARTS, partName(snapshot, number), Part.parser())));
  }

  /** Each entry that follows the chain's snapshot, once and in order. */
  public Stream<Logged> entries(Chain chain) {
    List<Segment> segments = chain.segments();
    return IntStream.range(0, segments.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                READ_AHEAD,
                i ->
                    entries(
                        segments.get(i), i == 0 ? chain.snapshot() : segments.get(i - 1).end())))
        .flatMap(List::stream);
  }

  private List<Logged> entries(Segment segment, Point after) {
    List<ByteString> entries = entries(segment);
    long first = segment.previous().getIndex() + 1;
    return LongStream.rangeClosed(after.index() + 1, segment.end().index())
        .mapToObj(index -> new Logged(index, entries.get((int) (index - first))))
        .toList();
  }

  public List<ByteString> entries(Segment segment) {
    return read(LOG, segment.name(), Entries.parser()).getEntriesList();
  }

  public long termId(Segment segment) {
    return read(LOG, segment.name(), Entries.parser()).getTermId();
  }

  /**
   * Deletes what no restore to a moment within the retention needs, which is everything before the
   * last whole snapshot of that age. The store's clock must agree on the age, so one clock that
   * jumps deletes nothing.
   */
  public void expire(long nowMillis, Duration retention) {
    List<BlobStore.Listed> snapshots = store.list(root + SNAPSHOTS, "").toList();
    if (snapshots.isEmpty()) {
      return;
    }
    long storeMillis = lastWrittenMillis();
    snapshots.stream()
        .takeWhile(it -> storeMillis - it.writtenMillis() >= retention.toMillis())
        .map(it -> Point.parse(it.name()))
        .takeWhile(point -> nowMillis - point.timeMillis() >= retention.toMillis())
        .toList()
        .reversed()
        .stream()
        .filter(this::isWhole)
        .findFirst()
        .ifPresent(this::deleteBefore);
  }

  /** Whether anything comes before a snapshot, as it does after older manifests were deleted. */
  public boolean hasObjectsBefore(Point snapshot) {
    return Stream.of(PARTS, LOG)
        .flatMap(folder -> store.list(root + folder, "").limit(1))
        .anyMatch(first -> first.name().compareTo(snapshot.name()) < 0);
  }

  /**
   * Manifests go first, so that no snapshot that is listed lacks a part. The last mark stays, to
   * show that the archive has them.
   */
  private void deleteBefore(Point kept) {
    points(MARKS).reversed().stream()
        .skip(1)
        .filter(mark -> kept.isAfter(mark.position()))
        .forEach(this::unmark);
    for (String folder : List.of(SNAPSHOTS, PARTS, LOG)) {
      Stream<String> names = store.list(root + folder, "").map(BlobStore.Listed::name);
      store.delete(
          root + folder, names.takeWhile(name -> name.compareTo(kept.name()) < 0).toList());
    }
  }

  /** When its newest object was written, by the store's clock. */
  long lastWrittenMillis() {
    String newest = snapshots().stream().reduce((_, later) -> later).orElse(Point.START).name();
    return Stream.of(
            store.list(root + SNAPSHOTS, ""),
            store.list(root + LOG, newest),
            store.list(root + MARKS, ""))
        .flatMap(objects -> objects)
        .mapToLong(BlobStore.Listed::writtenMillis)
        .max()
        .orElse(0);
  }

  /**
   * Deletes all, if the archive ends before {@code successor}. Two places may be one store, and the
   * archive is then the successor's own. Manifests go last, so that a second look finds what is
   * left.
   */
  void eraseIfBefore(Point successor) {
    if (isBegun() && listFromNewest().points().allMatch(it -> successor.isAfter(it.position()))) {
      for (String folder : List.of(PARTS, LOG, MARKS, SNAPSHOTS)) {
        store.delete(
            root + folder, store.list(root + folder, "").map(BlobStore.Listed::name).toList());
      }
    }
  }

  private static String partName(Point snapshot, int number) {
    return String.format(Locale.ROOT, "%s-%08x", snapshot.name(), number);
  }

  private void write(String folder, String name, MessageLite message) {
    byte[] object = new byte[1 + message.getSerializedSize() + Integer.BYTES];
    int end = object.length - Integer.BYTES;
    object[0] = UnsignedBytes.checkedCast(level.getAsInt());
    try {
      message.writeTo(CodedOutputStream.newInstance(object, 1, end - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer.wrap(object).putInt(end, checksum(root + folder + "/" + name, object, end));
    store.put(root + folder, name, object);
  }

  private <T> T read(String folder, String name, Parser<T> parser) {
    String path = root + folder + "/" + name;
    byte[] object = store.get(root + folder, name);
    int end = object.length - Integer.BYTES;
    if (end < 1 || ByteBuffer.wrap(object).getInt(end) != checksum(path, object, end)) {
      throw Code.CONFLICT.because("the backup's object " + path + " fails its checksum");
    }
    int writtenAt = Byte.toUnsignedInt(object[0]);
    if (writtenAt > Release.THIS.newestLevel()) {
      throw Code.CONFLICT.because(
          "the backup's object %s is from a later release, at level %s, and this is %s"
              .formatted(path, writtenAt, Release.THIS));
    }
    return Records.parse(parser, unsafeWrap(object, 1, end - 1));
  }

  private static int checksum(String path, byte[] object, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(path.getBytes(UTF_8));
    checksum.update(object, 0, length);
    return (int) checksum.getValue();
  }
}
