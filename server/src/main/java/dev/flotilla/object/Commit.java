package dev.flotilla.object;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.wire.shard.WriteKey;
import java.util.List;

/**
 * A transaction that SQLite has committed: the version that it makes, and its log entries. Those of
 * its {@link Version#spill} come before {@code parts}.
 *
 * @param grows whether a database that may not grow would have refused it
 * @param keys the idempotency keys that it is the first to store
 * @param time if it is provisional, the version and the entries have its earliest for now
 */
record Commit(
    Version version, List<CommitEntry> parts, boolean grows, List<WriteKey> keys, CommitTime time) {
  Commit at(CommitTime settled) {
    return new Commit(version, parts, grows, keys, settled);
  }

  /** False for the host's own upkeep, which only happens to run in a client's request. */
  boolean isTenants() {
    return parts.getLast().isTenants();
  }
}
