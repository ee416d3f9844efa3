package dev.flotilla.backup.archive;

import java.util.List;

/**
 * A snapshot, and the place that has it.
 *
 * @param noted the points at which the shard changed its place. By these, a log that ends in a
 *     place that the shard has left does not pass for the shard's end.
 */
public record PlacedSnapshot(Archive archive, Point point, List<Point> noted) {
  /** The last entry of the catalog that the shard had applied. */
  public long feedCursor() {
    return archive.manifest(point).getFeedCursor();
  }

  /** The earlier snapshots in the same place, the latest first. */
  public List<PlacedSnapshot> earlier() {
    return archive.snapshots().stream()
        .takeWhile(it -> !it.equals(point))
        .map(it -> new PlacedSnapshot(archive, it, noted))
        .toList()
        .reversed();
  }

  public Chain chain() {
    return archive.listFrom(point).forReaderFrom(point).knowing(noted);
  }

  /** The chain to the shard's last state. It refuses if that cannot be reached. */
  public Chain latest() {
    Chain chain = chain();
    chain.checkIsLatest();
    return chain;
  }
}
