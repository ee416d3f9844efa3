package dev.flotilla.sql.connection;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import dev.flotilla.sql.schema.Schema;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's idle connections. Opening one, parsing a schema and compiling a statement cost fifty
 * times a point read, and an account's databases often have the very same schema. No two accounts
 * ever share a connection. Thread-safe.
 *
 * <p>A warm request locks only its bucket. The pool's own lock is for connections that come, go or
 * change their size, and past its bound it evicts by the clock rule.
 */
public final class ConnectionPool {
  private static final int MAX_IDLE_IN_BUCKET = 32;

  /** A connection is counted again once its size has changed by this much. */
  private static final int RECOUNT_BYTES = 16 << 10;

  /** The connections that have loaded one schema, or that will when they first need one. */
  static final class Bucket {
    final Schema schema;

    /** The most recently used is last. */
    private final ArrayDeque<Runner> idle = new ArrayDeque<>(1);

    private Bucket(Schema schema) {
      this.schema = schema;
    }

    private synchronized @Nullable Runner poll() {
      return idle.pollLast();
    }

    private synchronized boolean offer(Runner runner) {
      return idle.size() < MAX_IDLE_IN_BUCKET && idle.add(runner);
    }

    private synchronized boolean remove(Runner runner) {
      return idle.remove(runner);
    }
  }

  /** The pool's notes on one connection. Eviction reads them with no lock, and only as hints. */
  static final class Entry {
    private @Nullable Bucket bucket;
    private long countedBytes;
    private boolean usedLately;
  }

  private record Key(long account, HashCode schema) {}

  private final long limitBytes;

  /** A bucket lasts while a database or a connection refers to it. */
  private final Map<Key, Bucket> buckets = new MapMaker().weakValues().makeMap();

  /** Those that have been idle and are still open, in the order in which eviction visits them. */
  private final SequencedMap<Runner, Entry> members = new LinkedHashMap<>();

  private volatile long bytes;

  public ConnectionPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A schema that is not plain gets a bucket of its own. */
  Bucket bucket(long account, Schema schema) {
    HashCode hash = schema.hash();
    return hash == null
        ? new Bucket(schema)
        : buckets.computeIfAbsent(new Key(account, hash), _ -> new Bucket(schema));
  }

  @Nullable Runner take(Bucket bucket) {
    return bucket.poll();
  }

  void give(Runner runner, Bucket bucket) {
    Entry entry = runner.poolEntry();
    entry.bucket = bucket;
    entry.usedLately = true;
    long size = runner.memoryBytes();
    if (entry.countedBytes == 0 || Math.abs(size - entry.countedBytes) >= RECOUNT_BYTES) {
      count(runner, size);
    }
    if (!bucket.offer(runner)) {
      close(runner);
    }
    for (Runner victim; bytes > limitBytes && (victim = evict()) != null; ) {
      close(victim);
    }
  }

  /** For a connection that is in no bucket. */
  void close(Runner runner) {
    synchronized (this) {
      members.remove(runner);
      bytes -= runner.poolEntry().countedBytes;
    }
    runner.close();
  }

  /** Whether idle connections may keep more than a few cached pages. */
  boolean hasRoom() {
    return bytes < limitBytes / 2;
  }

  public long bytes() {
    return bytes;
  }

  private synchronized void count(Runner runner, long size) {
    Entry entry = runner.poolEntry();
    members.put(runner, entry);
    bytes += size - entry.countedBytes;
    entry.countedBytes = size;
  }

  private synchronized @Nullable Runner evict() {
    for (int left = 2 * members.size(); left > 0; left--) {
      Runner runner = members.firstEntry().getKey();
      Entry entry = runner.poolEntry();
      members.putLast(runner, entry);
      if (!entry.usedLately && takeIfIdle(runner)) {
        return runner;
      }
      entry.usedLately = false;
    }
    return null;
  }

  private static boolean takeIfIdle(Runner runner) {
    Bucket bucket = runner.poolEntry().bucket;
    return bucket != null && bucket.remove(runner);
  }

  public synchronized void closeIdle() {
    List.copyOf(members.keySet()).stream().filter(ConnectionPool::takeIfIdle).forEach(this::close);
  }
}
