package dev.flotilla.raft.log;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.collect.Lists;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of one log. An entry is appended to the store's log, which is read only after a
 * restart, and stays in memory until every member has it. Most go no further. One that is needed
 * for long, as for a follower that is down, is spilled to the store's tables.
 *
 * <pre>
 * base | spilled ... | firstCached ... | firstUnwritten ... | last
 * </pre>
 */
public final class Entries {
  private static final long NONE = Long.MAX_VALUE;

  /** The memory that all logs of a node share. */
  public static final class Budget {
    private final long limitBytes;
    private long usedBytes;

    public Budget(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    public long usedBytes() {
      return usedBytes;
    }

    boolean isTight() {
      return usedBytes > limitBytes / 2;
    }

    private boolean isSpent() {
      return usedBytes > limitBytes;
    }
  }

  private final int shard;
  private final Store store;
  private final Budget budget;
  private final List<Entry> cache = new ArrayList<>();
  private long firstCached;
  private long firstUnwritten;

  /** The log's end has been cut, which the store's log must hear of even if nothing follows. */
  private boolean wasCut;

  /** The spilled entries from here on are void, and still to be deleted. */
  private long voidFrom = NONE;

  /** The tables may hold entries from here up to {@code firstCached}. */
  private long firstSpilled;

  private long lastSpilled;

  /** The tables have the entries after {@code base} and up to {@code lastSpilled}. */
  Entries(int shard, Store store, Budget budget, long base, long lastSpilled) {
    this.shard = shard;
    this.store = store;
    this.budget = budget;
    this.firstSpilled = base + 1;
    this.lastSpilled = lastSpilled;
    this.firstCached = lastSpilled + 1;
    this.firstUnwritten = firstCached;
  }

  long lastIndex() {
    return firstCached + cache.size() - 1;
  }

  boolean hasUnwritten() {
    return firstUnwritten <= lastIndex();
  }

  boolean isSpilled(long index) {
    return index < firstCached;
  }

  boolean isMemoryTight() {
    return budget.isTight();
  }

  Store.Room room() {
    return store.room();
  }

  /** It is so well before a host would refuse growth. */
  boolean isDiskTight() {
    Store.Room room = store.room();
    return room.freeBytes() < Math.min(room.capacityBytes() / 2, 8L << 30);
  }

  void add(Entry entry) {
    cache.add(entry);
    budget.usedBytes += entry.weight();
  }

  /** Adds an entry that the store's log has at {@code position}. */
  void recover(Entry entry, long position) {
    entry.position = position;
    add(entry);
    firstUnwritten++;
  }

  /**
   * Reads from {@code first} towards {@code last}, and stops once it has {@code maxBytes}. The list
   * is the caller's own.
   */
  List<Entry> read(long first, long last, int maxBytes) {
    List<Entry> read = new ArrayList<>();
    long bytes = 0;
    if (isSpilled(first)) {
      long until = Math.min(last + 1, firstCached);
      try (View.Scan scan =
          store.scan(Space.LOG, RaftKeys.entry(shard, first), RaftKeys.entry(shard, until))) {
        while (first + read.size() < until && bytes < maxBytes) {
          checkState(scan.next(), "the log of shard %s has a gap", shard);
          read.add(new Entry(unsafeWrap(scan.value())));
          bytes += read.getLast().weight();
        }
      }
    }
    while (first + read.size() <= last && bytes < maxBytes) {
      read.add(cache.get((int) (first + read.size() - firstCached)));
      bytes += read.getLast().weight();
    }
    return read;
  }

  /** Deletes the entries from {@code first} on. */
  void deleteFrom(long first) {
    if (first < firstCached) {
      voidFrom = Math.min(voidFrom, first);
      lastSpilled = Math.min(lastSpilled, first - 1);
    }
    uncache((int) Math.max(0, first - firstCached), cache.size());
    firstCached = Math.min(firstCached, first);
    firstUnwritten = Math.min(firstUnwritten, first);
    wasCut = true;
  }

  /** Deletes every entry. The next one added gets {@code nextIndex}. */
  void reset(long nextIndex) {
    uncache(0, cache.size());
    firstCached = nextIndex;
    firstUnwritten = nextIndex;
    firstSpilled = nextIndex;
    lastSpilled = nextIndex - 1;
    voidFrom = 0;
    wasCut = true;
  }

  /** Frees the entries up to {@code index}. */
  void release(long index) {
    if (index >= firstCached) {
      uncache(0, (int) (index + 1 - firstCached));
      firstCached = index + 1;
      firstUnwritten = Math.max(firstUnwritten, firstCached);
    }
  }

  /**
   * Logs what has changed, and returns whether anything had. The caller writes the batch before it
   * calls anything else here.
   */
  boolean writeTo(Batch batch) {
    if (voidFrom != NONE) {
      batch.deleteRange(Space.LOG, RaftKeys.entry(shard, voidFrom), RaftKeys.entry(shard, NONE));
      voidFrom = NONE;
    }
    if (!wasCut && !hasUnwritten()) {
      return false;
    }
    List<Entry> fresh = cache.subList((int) (firstUnwritten - firstCached), cache.size());
    long position =
        store.entryLog().append(shard, firstUnwritten, Lists.transform(fresh, each -> each.bytes));
    for (int i = 0; i < fresh.size(); i++) {
      fresh.get(i).position = position;
    }
    firstUnwritten = lastIndex() + 1;
    wasCut = false;
    return true;
  }

  /** Whether the oldest entry in memory is in the way, of the memory or of the log's files. */
  boolean shouldSpill() {
    return shouldSpill(0);
  }

  /** Spills about {@code maxBytes} of those that are in the way. All must have been written. */
  void spill(int maxBytes) {
    EntryLog log = store.entryLog();
    Batch batch = new Batch();
    int count = 0;
    for (long bytes = 0; bytes < maxBytes && shouldSpill(count); count++) {
      Entry entry = cache.get(count);
      batch.put(Space.LOG, RaftKeys.entry(shard, firstCached + count), entry.bytes.toByteArray());
      bytes += entry.weight();
    }
    log.stage(batch);
    if (count > 0) {
      lastSpilled = firstCached + count - 1;
      release(lastSpilled);
    }
  }

  /** Deletes the spilled entries up to {@code base}, in the batch that stores that base. */
  void deleteSpilled(long base, Batch batch) {
    if (firstSpilled <= Math.min(base, lastSpilled)) {
      batch.deleteRange(
          Space.LOG, RaftKeys.entry(shard, firstSpilled), RaftKeys.entry(shard, base + 1));
    }
    firstSpilled = Math.max(firstSpilled, base + 1);
  }

  boolean isBackedUp() {
    return store.entryLog().isBackedUp();
  }

  /** See {@link EntryLog.Owner#prepareCheckpoint}. */
  long oldestPosition() {
    return firstCached < firstUnwritten ? cache.getFirst().position : NONE;
  }

  private boolean shouldSpill(int offset) {
    return firstCached + offset < firstUnwritten
        && (budget.isSpent() || store.entryLog().isOld(cache.get(offset).position));
  }

  private void uncache(int from, int until) {
    List<Entry> dropped = cache.subList(from, until);
    for (Entry entry : dropped) {
      budget.usedBytes -= entry.weight();
    }
    dropped.clear();
  }
}
