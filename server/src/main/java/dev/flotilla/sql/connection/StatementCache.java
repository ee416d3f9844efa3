package dev.flotilla.sql.connection;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sql.schema.BlobSearch;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.program.TextRanges.Range;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connection's most recently used statements, by the bytes of their text. It owns them. */
final class StatementCache {
  private static final int MAX_STATEMENTS = 64;
  private static final int MAX_BYTES = 256 << 10;
  private static final int MAX_STATEMENT_BYTES = MAX_BYTES / 4;

  /** Past this many, a text has to come twice. Most that have their values in them never do. */
  private static final int KEPT_ON_TRUST = 8;

  private static final int[] NONE = {};

  // The most recently used come first.
  private int[] hashes = new int[KEPT_ON_TRUST];
  private @Nullable Prepared[] statements = new Prepared[KEPT_ON_TRUST];
  private int count;

  private final Map<Range, BlobSearch> blobSearches = new HashMap<>();
  private int[] seenOnce = NONE;
  private long bytes;

  @Nullable Prepared get(StatementRequest request, int hash) {
    for (int index = 0; index < count; index++) {
      if (hashes[index] == hash) {
        Prepared prepared = requireNonNull(statements[index]);
        if (request.hasText(prepared.text())) {
          // Not at once, so that the few statements of a request do not keep changing places.
          if (index >= KEPT_ON_TRUST) {
            putFirst(index, hash, prepared);
          }
          return prepared;
        }
      }
    }
    return null;
  }

  /** Whether a text that has missed is worth keeping. */
  boolean wants(int hash) {
    if (count < KEPT_ON_TRUST) {
      return true;
    }
    if (seenOnce.length == 0) {
      seenOnce = new int[2 * MAX_STATEMENTS];
    }
    int slot = Math.floorMod(hash, seenOnce.length);
    boolean seen = seenOnce[slot] == hash;
    seenOnce[slot] = hash;
    return seen;
  }

  /** Keeps a new statement, unless it is too large. No other statement may be in use. */
  void offer(StatementRequest request, int hash, Prepared prepared) {
    int size = prepared.statement().memoryBytes() + request.textBytes();
    if (size > MAX_STATEMENT_BYTES) {
      return;
    }
    while (count >= MAX_STATEMENTS || bytes + size > MAX_BYTES) {
      evictOldest();
    }
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * count);
      statements = Arrays.copyOf(statements, 2 * count);
    }
    prepared.markCached(request.copyText(), size);
    putFirst(count++, hash, prepared);
    bytes += size;
  }

  private void putFirst(int vacated, int hash, Prepared prepared) {
    System.arraycopy(hashes, 0, hashes, 1, vacated);
    System.arraycopy(statements, 0, statements, 1, vacated);
    hashes[0] = hash;
    statements[0] = prepared;
  }

  /** A query of our own, which is good for as long as the tenant's statements are. */
  BlobSearch blobSearch(Connection connection, Range range) {
    if (blobSearches.size() > MAX_STATEMENTS) {
      closeBlobSearches();
    }
    return blobSearches.computeIfAbsent(range, _ -> new BlobSearch(connection, range));
  }

  private void closeBlobSearches() {
    blobSearches.values().forEach(BlobSearch::close);
    blobSearches.clear();
  }

  void clear() {
    closeBlobSearches();
    while (count > 0) {
      evictOldest();
    }
  }

  private void evictOldest() {
    Prepared oldest = requireNonNull(statements[--count]);
    statements[count] = null;
    bytes -= oldest.cachedBytes();
    oldest.statement().close();
  }

  /** A guess at the heap that the texts and columns take. SQLite's share is counted apart. */
  long heapBytes() {
    return bytes / 4;
  }
}
