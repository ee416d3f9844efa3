package dev.flotilla.object;

import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.move.StreamState;
import org.jspecify.annotations.Nullable;

/** One client's connection to a database, which may last for many requests. */
final class Stream {
  static final long NO_SNAPSHOT = Long.MAX_VALUE;

  final DatabaseObject object;

  /** The loop's, while the stream is idle: the baton that resumes it, and what it holds. */
  String baton = "";

  long idleBytes;
  boolean inTransaction;
  Loop.@Nullable Timer expiry;

  /** The engine's, from the stream's first request. */
  @Nullable Connection connection;

  /** What it brought from another shard, until it has a connection here. */
  @Nullable StreamState carried;

  /** The version that it is reading, whose history must not expire. The engine writes it. */
  volatile long snapshotVersion = NO_SNAPSHOT;

  Stream(DatabaseObject object) {
    this.object = object;
  }
}
