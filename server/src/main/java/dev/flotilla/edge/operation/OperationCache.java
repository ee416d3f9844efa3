package dev.flotilla.edge.operation;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.runtime.BytesCache;
import dev.flotilla.runtime.Caches;
import org.jspecify.annotations.Nullable;

/** The operations that an edge has read. Each is only a hint, which a call checks. Thread-safe. */
public final class OperationCache {
  private static final int BYTES = 16 << 20;

  /** About what an operation takes beside its text, and for each byte of that. */
  private static final int BASE_BYTES = 2 << 10;

  private static final int TIMES_TEXT = 16;

  private static final int CALLEES = 1 << 13;
  private static final int CALLEE_BYTES = 2 << 10;

  public static final long MAX_BYTES = BYTES + (long) CALLEES * CALLEE_BYTES;

  /** By the URL and the token that have been checked for them. */
  public final BytesCache<Callee> callees =
      new BytesCache<>(CALLEES, CALLEE_BYTES, it -> it.access().heapBytes());

  private record Key(String databaseId, String name) {}

  private final Cache<Key, PreparedOperation> operations =
      Caches.<Key, PreparedOperation>weighed(
              BYTES, (_, it) -> BASE_BYTES + TIMES_TEXT * it.stored.steps().getText().size())
          .build();

  @Nullable PreparedOperation get(String databaseId, String name) {
    return operations.getIfPresent(new Key(databaseId, name));
  }

  void put(String databaseId, PreparedOperation operation) {
    operations.put(new Key(databaseId, operation.stored.name()), operation);
  }

  public void clear() {
    callees.clear();
    operations.invalidateAll();
  }

  void remove(String databaseId, String name) {
    operations.invalidate(new Key(databaseId, name));
  }
}
