package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Deletes what an archive no longer needs. Any number of nodes may do so at once. */
public record ArchiveExpiry(Archive archive) {
  /**
   * Deletes what no restore to a moment within the retention needs, which is everything before the
   * last whole snapshot of that age, and gives that snapshot. The store's clock must agree on the
   * age, so one clock that jumps deletes nothing.
   */
  public Optional<Point> expire(long nowMillis, Duration retention) {
    List<BlobStore.Listed> snapshots = list(Archive.SNAPSHOTS, "").toList();
    if (snapshots.isEmpty()) {
      return Optional.empty();
    }
    long storeMillis = lastWrittenMillis();
    Optional<Point> kept =
        snapshots.stream()
            .takeWhile(it -> storeMillis - it.writtenMillis() >= retention.toMillis())
            .map(it -> Point.parse(it.name()))
            .takeWhile(point -> nowMillis - point.timeMillis() >= retention.toMillis())
            .toList()
            .reversed()
            .stream()
            .filter(it -> Boolean.TRUE.equals(Attempt.of(() -> archive.isWhole(it)).value()))
            .findFirst();
    kept.ifPresent(this::expireBefore);
    return kept;
  }

  /** The last mark stays, to show that the archive has them. */
  private void expireBefore(Point kept) {
    archive.points(Archive.MARKS).reversed().stream()
        .skip(1)
        .filter(mark -> kept.isAfter(mark.position()))
        .forEach(archive::unmark);
    deleteBefore(kept, Archive.SNAPSHOTS, Archive.LOG);
  }

  /**
   * Deletes all, if the archive ends before {@code successor}. Two places may be one store, and the
   * archive is then the successor's own. A shard that returns meanwhile writes later names.
   */
  void eraseIfBefore(Point successor) {
    if (archive.isBegun()
        && archive.listFromNewest().points().allMatch(it -> successor.isAfter(it.position()))) {
      deleteBefore(successor, BundledLog.POINTERS, Archive.SNAPSHOTS, Archive.LOG, Archive.MARKS);
    }
  }

  /** Manifests go before parts, so that no snapshot that is listed lacks one. */
  private void deleteBefore(Point point, String... folders) {
    for (String folder : folders) {
      Stream<String> names = list(folder, "").map(BlobStore.Listed::name);
      archive
          .store()
          .delete(
              archive.root() + folder,
              names.takeWhile(name -> name.compareTo(point.name()) < 0).toList());
    }
    new SnapshotParts(archive).collectBefore(point);
  }

  /** When its newest object was written, by the store's clock. */
  long lastWrittenMillis() {
    Point newest = archive.snapshots().stream().reduce((_, later) -> later).orElse(Point.START);
    return Stream.of(
            list(Archive.SNAPSHOTS, ""),
            list(Archive.LOG, newest.name()),
            list(Archive.MARKS, ""),
            new BundledLog(archive).listBundles())
        .flatMap(objects -> objects)
        .mapToLong(BlobStore.Listed::writtenMillis)
        .max()
        .orElse(0);
  }

  private Stream<BlobStore.Listed> list(String folder, String after) {
    return archive.store().list(archive.root() + folder, after);
  }
}
