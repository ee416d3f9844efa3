package dev.flotilla.object.version;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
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
public record Commit(
    Version version, List<CommitEntry> parts, boolean grows, List<WriteKey> keys, CommitTime time) {
  public Commit at(CommitTime settled) {
    return new Commit(version, parts, grows, keys, settled);
  }

  /**
   * Gives its version and its last entry their final time. That is later than it was if its own
   * time, or an earlier commit's, was settled after it was made.
   */
  public ByteString date(ByteString lastEntry) {
    Version previous = requireNonNull(version.changes).previous();
    long millis = Math.max(time.latestMillis(), previous.revision.getTimeMillis());
    if (millis <= version.revision.getTimeMillis()) {
      return lastEntry;
    }
    version.revision = version.revision.toBuilder().setTimeMillis(millis).build();
    return new CommitEntry(lastEntry).commandAt(millis, time.earliestMillis());
  }

  /** Roughly what it keeps of the heap until it is stored: its pages, and its entries. */
  public long heapBytes() {
    long bytes = version.heapBytes();
    for (int i = 0; i < parts.size(); i++) {
      bytes += parts.get(i).size();
    }
    return bytes;
  }

  /** False for the host's own upkeep, which only happens to run in a client's request. */
  public boolean isTenants() {
    return parts.getLast().isTenants();
  }
}
