package dev.flotilla.session;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A connection's most recently used statements, by their text. It owns them. */
final class StatementCache {
  private static final int MAX_STATEMENTS = 64;
  private static final int MAX_BYTES = 256 << 10;
  private static final int MAX_STATEMENT_BYTES = MAX_BYTES / 4;

  private final LinkedHashMap<String, Prepared> statements =
      new LinkedHashMap<>(4, 0.75f, /* accessOrder= */ true);
  private long bytes;

  @Nullable Prepared get(String sql) {
    return statements.get(sql);
  }

  /** Keeps a new statement, unless it is too large. No other statement may be in use. */
  void offer(String sql, Prepared prepared) {
    int size = prepared.statement().memoryBytes() + sql.length();
    if (size > MAX_STATEMENT_BYTES) {
      return;
    }
    while (statements.size() >= MAX_STATEMENTS || bytes + size > MAX_BYTES) {
      evictOldest();
    }
    prepared.markCached(size);
    statements.put(sql, prepared);
    bytes += size;
  }

  void clear() {
    while (!statements.isEmpty()) {
      evictOldest();
    }
  }

  private void evictOldest() {
    Prepared oldest = statements.pollFirstEntry().getValue();
    bytes -= oldest.cachedBytes();
    oldest.statement().close();
  }

  /** A guess at the heap that the texts and column lists take. SQLite's share is counted apart. */
  long heapBytes() {
    return bytes / 4;
  }
}
