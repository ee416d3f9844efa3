package dev.flotilla.consensus;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of one log: all of them in the store, and the newest in memory too. Changes gather
 * here until {@link #writeTo} adds them to a batch.
 */
final class Entries {
  /** What an entry costs beyond its bytes, so that bounds in bytes also bound counts. */
  private static final int OVERHEAD_BYTES = 128;

  /** The memory that all logs of a node share. */
  static final class Budget {
    private final long limitBytes;
    private long usedBytes;

    Budget(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    long usedBytes() {
      return usedBytes;
    }
  }

  private record Range(long from, long until) {}

  private final int shard;
  private final View disk;
  private final Budget budget;
  private final List<Range> deletions = new ArrayList<>();

  /** The entries from {@code firstCached} on. They include all that are not written yet. */
  private final List<LogEntry> cache = new ArrayList<>();

  private long firstCached;
  private long firstUnwritten;

  Entries(int shard, View disk, Budget budget, long lastIndex) {
    this.shard = shard;
    this.disk = disk;
    this.budget = budget;
    this.firstCached = lastIndex + 1;
    this.firstUnwritten = lastIndex + 1;
  }

  static int weight(LogEntry entry) {
    return entry.getSerializedSize() + OVERHEAD_BYTES;
  }

  long lastIndex() {
    return firstCached + cache.size() - 1;
  }

  void add(LogEntry entry) {
    cache.add(entry);
    budget.usedBytes += weight(entry);
  }

  /** Reads from {@code first} towards {@code last}, and stops once it has {@code maxBytes}. */
  List<LogEntry> read(long first, long last, int maxBytes) {
    List<LogEntry> read = new ArrayList<>();
    long bytes = 0;
    if (first < firstCached) {
      long until = Math.min(last + 1, firstCached);
      try (View.Scan scan =
          disk.scan(Space.LOG, Keys.entry(shard, first), Keys.entry(shard, until))) {
        while (first + read.size() < until && bytes < maxBytes) {
          checkState(scan.next(), "the log of shard %s has a gap", shard);
          read.add(Records.parse(LogEntry.parser(), scan.value()));
          bytes += weight(read.getLast());
        }
      }
    }
    while (first + read.size() <= last && bytes < maxBytes) {
      read.add(cache.get((int) (first + read.size() - firstCached)));
      bytes += weight(read.getLast());
    }
    return read;
  }

  /** Deletes the entries from {@code first} on. The next one added gets {@code nextIndex}. */
  void deleteSuffix(long first, long nextIndex) {
    if (first < firstUnwritten) {
      deletions.add(new Range(first, firstUnwritten));
    }
    uncache((int) Math.max(0, first - firstCached), cache.size());
    firstCached = nextIndex - cache.size();
    firstUnwritten = cache.isEmpty() ? nextIndex : Math.min(firstUnwritten, nextIndex);
  }

  /** Deletes the entries from {@code first} to {@code last}, the oldest that the log has. */
  void deletePrefix(long first, long last) {
    deletions.add(new Range(first, last + 1));
    firstUnwritten = Math.max(firstUnwritten, last + 1);
    release(last);
  }

  /** Frees the written entries up to {@code index}, or all of them if memory is short. */
  void release(long index) {
    long until =
        budget.usedBytes > budget.limitBytes ? firstUnwritten : Math.min(index + 1, firstUnwritten);
    if (until > firstCached) {
      uncache(0, (int) (until - firstCached));
      firstCached = until;
    }
  }

  /** The caller writes the batch before it calls anything else here. */
  void writeTo(Batch batch) {
    for (Range range : deletions) {
      batch.deleteRange(Space.LOG, Keys.entry(shard, range.from), Keys.entry(shard, range.until));
    }
    deletions.clear();
    for (; firstUnwritten <= lastIndex(); firstUnwritten++) {
      LogEntry entry = cache.get((int) (firstUnwritten - firstCached));
      batch.put(Space.LOG, Keys.entry(shard, firstUnwritten), entry.toByteArray());
    }
  }

  private void uncache(int from, int until) {
    List<LogEntry> dropped = cache.subList(from, until);
    for (LogEntry entry : dropped) {
      budget.usedBytes -= weight(entry);
    }
    dropped.clear();
  }
}
