package dev.flotilla.sql.connection;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.flotilla.sql.schema.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's idle connections. Opening one, parsing a schema and compiling a statement cost fifty
 * times a point read, and an account's databases often have the very same schema. No two accounts
 * ever share a connection. Thread-safe.
 *
 * <p>When the pool is nearly full, a schema that has no connection takes another of its account,
 * which saves opening one and closing one. Unless that schema has missed lately, it is only a
 * <em>visitor</em>: it displaces no other, and is dropped as its stream ends, while its memory is
 * still in the processor's cache. The connection is then a spare for the next miss.
 *
 * <p>A warm request locks only its bucket. The pool's own lock is for misses, and for connections
 * that come, go or change their size.
 */
public final class ConnectionPool {
  private static final int MAX_IDLE_IN_BUCKET = 32;

  /** A connection is counted again once its size has changed by this much. */
  private static final int RECOUNT_BYTES = 8 << 10;

  /** The search for the least recently used connection looks at this many. */
  private static final int SAMPLE = 8;

  /** A schema stays if its last two misses are this many times closer than another's last use. */
  private static final int ADMISSION_MARGIN = 4;

  private static final long NEVER = Long.MIN_VALUE / 2 / ADMISSION_MARGIN;

  /** The connections that have loaded one schema, or that will before their next statement. */
  static final class Bucket {
    final Schema schema;
    private final Family family;

    /** The most recently used is last. */
    private final ArrayDeque<Entry> idle = new ArrayDeque<>(1);

    /** The pool's lock guards it. */
    private long lastMiss = NEVER;

    /** How many databases have had the schema. A lost update only costs a miss. */
    int users;

    private Bucket(Family family, Schema schema) {
      this.family = family;
      this.schema = schema;
    }

    /** Where its family keeps the connections that have no schema. */
    Bucket spares() {
      return family.spares;
    }

    private synchronized @Nullable Entry poll() {
      return idle.pollLast();
    }

    private synchronized boolean offer(Entry entry) {
      return idle.size() < MAX_IDLE_IN_BUCKET && idle.add(entry);
    }

    private synchronized boolean remove(Entry entry) {
      return idle.remove(entry);
    }
  }

  /** The connections that may take over one another's schemas. The pool's lock guards it. */
  private static final class Family {
    final Deque<Entry> members = new ArrayDeque<>(1);
    final Bucket spares = new Bucket(this, Schema.UNKNOWN);
  }

  /**
   * A connection, with the pool's notes on it. Others read those with no lock, and only as hints.
   */
  public abstract static class Entry {
    private final Family family;

    /** Null while a stream has the connection. */
    private @Nullable Bucket bucket;

    private long countedBytes;
    private long usedAtMiss;

    /** For the stream that has the connection. */
    boolean hasVisitor;

    Entry(Bucket first) {
      this.family = first.family;
    }

    public abstract long memoryBytes();

    abstract void close();
  }

  /** SQLite keeps a file's format, such as its encoding, even when it drops the schema. */
  private record FamilyKey(long account, ByteString format) {}

  private record BucketKey(long account, HashCode schema) {}

  private final long ownBytes;
  private volatile long limitBytes;

  // Each lasts while a database or a connection refers to it.
  private final Map<FamilyKey, Family> families = new MapMaker().weakValues().makeMap();
  private final Map<BucketKey, Bucket> buckets = new MapMaker().weakValues().makeMap();

  /**
   * The connections that have been idle and are still open, in the order in which eviction visits
   * them.
   */
  private final Deque<Entry> members = new ArrayDeque<>();

  private final AtomicLong misses = new AtomicLong();
  private final AtomicLong opens = new AtomicLong();
  private volatile long bytes;

  public ConnectionPool(long limitBytes) {
    this.ownBytes = limitBytes;
    this.limitBytes = limitBytes;
  }

  /** Sets the memory that it may hold beyond its own. Closing what is over that can take long. */
  public void borrow(long borrowedBytes) {
    shrinkTo(ownBytes + borrowedBytes); // First, or the next stream to end would have to do it.
    limitBytes = ownBytes + borrowedBytes;
  }

  /** A schema that is not plain gets a bucket of its own. */
  Bucket bucket(long account, ByteString format, Schema schema) {
    Family family = families.computeIfAbsent(new FamilyKey(account, format), _ -> new Family());
    HashCode hash = schema.hash();
    return hash == null
        ? new Bucket(family, schema)
        : buckets.computeIfAbsent(new BucketKey(account, hash), _ -> new Bucket(family, schema));
  }

  @Nullable Entry take(Bucket bucket) {
    Entry entry = bucket.poll();
    if (entry != null) {
      entry.bucket = null;
    }
    return entry;
  }

  /** For a bucket that has none: another connection of its family, or else a new one. */
  Entry takeOther(Bucket bucket, Supplier<Entry> open) {
    boolean isVisitor = onMiss(bucket);
    Entry entry = take(bucket.spares());
    if (entry == null) {
      entry = takeStale(bucket.family);
    }
    if (entry == null) {
      entry = takeNew(open);
    }
    entry.hasVisitor = isVisitor;
    return entry;
  }

  Entry takeNew(Supplier<Entry> open) {
    opens.incrementAndGet();
    return open.get();
  }

  /** Whether the schema is to be a visitor. */
  private synchronized boolean onMiss(Bucket bucket) {
    long miss = misses.incrementAndGet();
    long sinceLast = miss - bucket.lastMiss;
    bucket.lastMiss = miss;
    // The pool's size wavers, and each dip would admit a schema that has not earned its place.
    if (!isNearlyFull()) {
      return false;
    }
    members.addLast(members.removeFirst());
    return sinceLast * ADMISSION_MARGIN > idleMissesOfAny();
  }

  /** Null if a new connection had better replace one of another account, which is far staler. */
  private synchronized @Nullable Entry takeStale(Family family) {
    return isFull() ? takeOldest(family.members, misses.get() - idleMissesOfAny() / 2 + 1) : null;
  }

  boolean isNearlyFull() {
    return bytes > limitBytes / 4 * 3;
  }

  private boolean isFull() {
    return !members.isEmpty() && bytes + 2 * bytes / members.size() > limitBytes;
  }

  /** The age of the connection that eviction visits next, which stands for all of them. */
  private long idleMissesOfAny() {
    Entry any = members.getFirst();
    return any.bucket == null ? 0 : misses.get() - any.usedAtMiss;
  }

  void give(Entry entry, Bucket bucket) {
    entry.bucket = bucket;
    entry.usedAtMiss = misses.get();
    long size = entry.memoryBytes();
    if (entry.countedBytes == 0 || Math.abs(size - entry.countedBytes) >= RECOUNT_BYTES) {
      count(entry, size);
    }
    if (!bucket.family.equals(entry.family) || !bucket.offer(entry)) {
      close(entry);
    }
    shrinkTo(limitBytes);
  }

  /**
   * A database with this schema has been deleted. If no other has had it, its connection becomes a
   * spare. It would otherwise push a live one out, and the next new schema would have to open one.
   */
  void onUserDeleted(Bucket bucket) {
    Entry entry = bucket.users == 1 ? take(bucket) : null;
    if (entry != null) {
      give(entry, bucket.spares());
    }
  }

  private void shrinkTo(long maxBytes) {
    for (Entry victim; bytes > maxBytes && (victim = evict()) != null; ) {
      close(victim);
    }
  }

  /** For a connection that is in no bucket. */
  void close(Entry entry) {
    uncount(entry);
    entry.close();
  }

  /** Whether idle connections may keep more than a few cached pages. */
  boolean hasRoom() {
    return bytes < ownBytes / 2;
  }

  public long bytes() {
    return bytes;
  }

  /** How many streams have found no idle connection for their schema. */
  public long misses() {
    return misses.get();
  }

  /** How many of those have opened one. */
  public long opens() {
    return opens.get();
  }

  private synchronized void count(Entry entry, long size) {
    if (entry.countedBytes == 0) {
      members.add(entry);
      entry.family.members.add(entry);
    }
    bytes += size - entry.countedBytes;
    entry.countedBytes = size;
  }

  private synchronized void uncount(Entry entry) {
    if (entry.countedBytes > 0) {
      members.removeLastOccurrence(entry);
      entry.family.members.remove(entry);
      bytes -= entry.countedBytes;
    }
  }

  private synchronized @Nullable Entry evict() {
    Entry victim = null;
    for (int seen = 0; victim == null && seen < members.size(); seen += SAMPLE) {
      victim = takeOldest(members, Long.MAX_VALUE);
    }
    return victim;
  }

  /** Takes the least recently used of the next few, if it has been idle since before a miss. */
  private static @Nullable Entry takeOldest(Deque<Entry> ring, long beforeMiss) {
    Entry oldest = null;
    long oldestMiss = beforeMiss;
    for (int left = Math.min(SAMPLE, ring.size()); left > 0; left--) {
      Entry entry = ring.removeFirst();
      ring.addLast(entry);
      if (entry.bucket != null && entry.usedAtMiss < oldestMiss) {
        oldest = entry;
        oldestMiss = entry.usedAtMiss;
      }
    }
    return oldest != null && takeIfIdle(oldest) ? oldest : null;
  }

  private static boolean takeIfIdle(Entry entry) {
    Bucket bucket = entry.bucket;
    boolean taken = bucket != null && bucket.remove(entry);
    if (taken) {
      entry.bucket = null;
    }
    return taken;
  }

  public synchronized void closeIdle() {
    List.copyOf(members).stream().filter(ConnectionPool::takeIfIdle).forEach(this::close);
  }
}
