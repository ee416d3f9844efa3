package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.raft.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass through a fleet's objects in a bucket. A request lists a thousand of them across
 * folders, so small archives share it. Ask in the order of the objects' paths, and only about what
 * was stored before the pass began.
 */
public final class BucketListing {
  private final BlobStore bucket;
  private final String fleet;
  private final Runnable betweenRequests;

  /** The latest page, and the name after which it starts. */
  private BlobStore.@Nullable Page page;

  private String pageAfter = "";

  public BucketListing(BlobStore bucket, String fleet, Runnable betweenRequests) {
    this.bucket = bucket;
    this.fleet = fleet;
    this.betweenRequests = betweenRequests;
  }

  /** What {@link #hasParts} needs of an index, in a twentieth of the memory. */
  public static ImmutableLongArray fingerprints(List<IndexedPart> index) {
    return ImmutableLongArray.copyOf(index.stream().mapToLong(it -> fingerprint(it.getName())));
  }

  /** The numbers of a writer's bundles. */
  public Set<Long> bundlesOf(long writer) {
    return names(fleet + Bundles.FOLDER, "")
        .filter(name -> Point.numberIn(name, 0) == writer)
        .map(name -> Point.numberIn(name, 1))
        .collect(toSet());
  }

  /** Whether the archive's own segments lead from a snapshot to a position. */
  public boolean hasLog(Archive archive, Point snapshot, Position through) {
    Point reached = snapshot;
    for (BlobStore.Listed object : list(archive.root() + Archive.LOG, snapshot.name())) {
      Segment segment = Segment.of(object);
      reached = segment.continues(reached) ? segment.end() : reached;
    }
    return Point.ORDER.compare(reached.position(), through) >= 0;
  }

  public boolean hasParts(Archive archive, ImmutableLongArray fingerprints) {
    Set<Long> stored =
        names(archive.root() + SnapshotParts.PARTS, "")
            .map(BucketListing::fingerprint)
            .collect(toSet());
    return fingerprints.stream().allMatch(stored::contains);
  }

  public boolean hasPointer(Archive archive, String pointer) {
    return names(archive.root() + BundledLog.POINTERS, "").anyMatch(pointer::equals);
  }

  public boolean hasManifest(Archive archive, Point snapshot) {
    return names(archive.root() + Archive.SNAPSHOTS, "").anyMatch(snapshot.name()::equals);
  }

  private static long fingerprint(String name) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(name).asLong();
  }

  private Stream<String> names(String folder, String after) {
    return list(folder, after).stream().map(BlobStore.Listed::name);
  }

  private List<BlobStore.Listed> list(String folder, String after) {
    String prefix = folder.substring(fleet.length() + 1) + "/";
    List<BlobStore.Listed> found = new ArrayList<>();
    for (String reached = prefix + after; reached.startsWith(prefix); ) {
      BlobStore.Page next = pageBeyond(reached);
      for (BlobStore.Listed it : next.objects()) {
        if (it.name().startsWith(prefix) && it.name().compareTo(reached) > 0) {
          String name = it.name().substring(prefix.length());
          found.add(new BlobStore.Listed(name, it.bytes(), it.writtenMillis()));
        }
      }
      if (!reaches(next, reached) || next.isLast()) {
        break;
      }
      reached = next.objects().getLast().name();
    }
    return found;
  }

  private BlobStore.Page pageBeyond(String name) {
    if (page == null || name.compareTo(pageAfter) < 0 || !reaches(page, name)) {
      if (page != null) {
        betweenRequests.run();
      }
      page = bucket.listPage(fleet, name);
      pageAfter = name;
    }
    return page;
  }

  private static boolean reaches(BlobStore.Page page, String name) {
    return page.isLast()
        || (!page.objects().isEmpty() && page.objects().getLast().name().compareTo(name) > 0);
  }
}
