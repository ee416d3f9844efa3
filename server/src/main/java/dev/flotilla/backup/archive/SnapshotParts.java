package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.Entries;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parts of an archive's snapshots. A part is named by the snapshot that uploaded it, and later
 * snapshots name it too for as long as all of it is unchanged. So no part holds anything that a
 * snapshot which names it lacks, and data leaves with the last snapshot that has it.
 *
 * <p>A snapshot that is under way is in no manifest yet. So its writer first leaves a <i>draft</i>
 * that names its base, and then checks that the base is still there. A collector first deletes
 * manifests, then lists those that are left, and then the drafts. One of the two sees the other,
 * however slow either is. A name always stands for the same content, and none is taken up again
 * once no snapshot has it. So a late delete does no harm.
 */
public record SnapshotParts(Archive archive) {
  static final String PARTS = "/parts";
  static final String DRAFTS = "/drafts";

  /** The parts that a reader fetches at once. Those in an index are far smaller. */
  private static final int READ_AHEAD = 4;

  private static final int INDEXED_READ_AHEAD = 24;

  /** A part of the last snapshot. One that the store has lost may be put under its name again. */
  public record Reserved(IndexedPart part, boolean isStored) {}

  /** The parts that a new snapshot may name, by their hashes. They stay while it is under way. */
  public Map<ByteString, Reserved> reserveFor(Point snapshot) {
    List<Point> earlier = archive.snapshots();
    if (earlier.isEmpty()) {
      return Map.of();
    }
    Point base = earlier.getLast();
    String draft = snapshot.name() + "-" + base.name();
    archive.codec().write(folder(DRAFTS), draft, Entries.getDefaultInstance());
    List<IndexedPart> index;
    try {
      index = archive.manifest(base).getIndexList();
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      archive.store().delete(folder(DRAFTS), List.of(draft));
      return Map.of();
    }
    Set<String> stored = names(PARTS).collect(toSet());
    Map<ByteString, Reserved> parts = new HashMap<>();
    index.forEach(it -> parts.put(it.getSha256(), new Reserved(it, stored.contains(it.getName()))));
    return parts;
  }

  /** What a manifest says of a part that has keys, if this snapshot is to upload it. */
  public static IndexedPart describe(Point snapshot, int number, Part part) {
    return IndexedPart.newBuilder()
        .setName(nameOf(snapshot, number))
        .setFirstKey(part.getKeys(0))
        .setLastKey(part.getKeysList().getLast())
        .setSha256(hash(part))
        .build();
  }

  /** Compresses the part now. The result puts it. */
  public Runnable prepare(String name, Part part) {
    return archive.codec().prepare(folder(PARTS), name, part);
  }

  /** In order. A part with no range of keys in the manifest is always among them. */
  Stream<Part> read(
      Point snapshot, Predicate<IndexedPart> isWanted, BiConsumer<IndexedPart, Failure> onDamage) {
    List<IndexedPart> index = indexOf(snapshot);
    int atOnce =
        index.stream().anyMatch(it -> it.getFirstKey().isEmpty()) ? READ_AHEAD : INDEXED_READ_AHEAD;
    return index.stream()
        .filter(part -> part.getFirstKey().isEmpty() || isWanted.test(part))
        .gather(Gatherers.mapConcurrent(atOnce, it -> Map.entry(it, Attempt.of(() -> read(it)))))
        .flatMap(it ->
            it.getValue().orElseTell(damage -> onDamage.accept(it.getKey(), damage)).stream());
  }

  public Part read(IndexedPart named) {
    Part part = archive.codec().read(folder(PARTS), named.getName(), Part.parser());
    if (!named.getSha256().isEmpty() && !named.getSha256().equals(hash(part))) {
      throw Code.CONFLICT.because(
          "the backup's object %s/%s is not the one that its snapshot names"
              .formatted(folder(PARTS), named.getName()));
    }
    return part;
  }

  /** It reads no part. */
  public boolean areAllThere(List<IndexedPart> index) {
    Set<String> stored = names(PARTS).collect(toSet());
    return index.stream().map(IndexedPart::getName).allMatch(stored::contains);
  }

  public List<IndexedPart> indexOf(Point snapshot) {
    return indexOf(snapshot, archive.manifest(snapshot));
  }

  /** Without an index in its manifest, a snapshot has only parts of its own. */
  public static List<IndexedPart> indexOf(Point snapshot, Manifest manifest) {
    return manifest.getIndexCount() > 0
        ? manifest.getIndexList()
        : IntStream.range(0, manifest.getParts())
            .mapToObj(it -> IndexedPart.newBuilder().setName(nameOf(snapshot, it)).build())
            .toList();
  }

  /**
   * Deletes the parts from before a point that no snapshot names. Call it once the manifests from
   * before that point are gone.
   */
  void collectBefore(Point kept) {
    List<Point> snapshots = archive.snapshots();
    List<String> drafts = names(DRAFTS).toList();
    for (String draft : drafts) {
      Point base = new Point(Point.positionIn(draft, 3), Point.numberIn(draft, 5));
      if (!isBefore(draft, kept)
          && !snapshots.contains(Point.parse(draft))
          && !snapshots.contains(base)) {
        throw Code.UNAVAILABLE.because("a snapshot that is under way may name the old parts");
      }
    }
    Set<String> named = new HashSet<>();
    snapshots.forEach(snapshot -> indexOf(snapshot).forEach(part -> named.add(part.getName())));
    archive
        .store()
        .delete(
            folder(PARTS),
            names(PARTS).filter(it -> isBefore(it, kept) && !named.contains(it)).toList());
    archive
        .store()
        .delete(folder(DRAFTS), drafts.stream().filter(it -> isBefore(it, kept)).toList());
  }

  private static boolean isBefore(String name, Point point) {
    return name.compareTo(point.name()) < 0;
  }

  private Stream<String> names(String kind) {
    return archive.store().list(folder(kind), "").map(BlobStore.Listed::name);
  }

  private String folder(String kind) {
    return archive.root() + kind;
  }

  public static String nameOf(Point snapshot, int number) {
    return String.format(Locale.ROOT, "%s-%08x", snapshot.name(), number);
  }

  private static ByteString hash(Part part) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (ByteString bytes : Iterables.concat(part.getKeysList(), part.getValuesList())) {
      hasher.putInt(bytes.size()).putBytes(bytes.asReadOnlyByteBuffer());
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
