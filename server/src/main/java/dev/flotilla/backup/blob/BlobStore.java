package dev.flotilla.backup.blob;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A place for backups: whole objects, by name. Every call blocks, may come from any thread, and
 * throws a {@link dev.flotilla.runtime.Failure} that names the cause if the store lets it down.
 */
public interface BlobStore {
  /** An object's name within its folder, its size, and when it was written by the store's clock. */
  record Listed(String name, long bytes, long writtenMillis) {}

  /** What one request lists, in order. */
  record Page(List<Listed> objects, boolean isLast) {}

  /** The object is durable on return, and is never seen in part. */
  void put(String folder, String name, byte[] content);

  byte[] get(String folder, String name);

  boolean has(String folder, String name);

  /** The objects whose names come after {@code after}, in order. */
  Stream<Listed> list(String folder, String after);

  /** The objects whose names start so, in order. */
  default Stream<Listed> listStartingWith(String folder, String start) {
    return list(folder, start).takeWhile(it -> it.name().startsWith(start));
  }

  /** The start of {@link #list}. In a bucket that takes in the folders below, by their paths. */
  default Page listPage(String folder, String after) {
    return new Page(list(folder, after).toList(), true);
  }

  /** An object that does not exist is passed over. */
  void delete(String folder, List<String> names);

  /**
   * Deletes what the store keeps in and below a folder that no listing shows, if that was written
   * before a time: the drafts of puts that were cut short, and the versions of deleted objects.
   */
  default void purge(String folder, long beforeMillis) {}

  /** A bucket bills each request, and refuses some for a while. */
  default boolean isBucket() {
    return false;
  }

  /** What an operator must change in the store, though it takes the backup. */
  default Optional<String> warning() {
    return Optional.empty();
  }
}
