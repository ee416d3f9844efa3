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

  public Chain chain() {
    return archive.chainFrom(point).knowing(noted);
  }

  /** The chain to the shard's last state. It refuses if that cannot be reached. */
  public Chain latest() {
    return archive.latestFrom(point, noted);
  }
}
