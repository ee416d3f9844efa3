package dev.flotilla.edge.api.hrana;

import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.BytesCache;
import org.jspecify.annotations.Nullable;

/** The pairs of a URL and a token that an edge has checked. Thread-safe. */
public final class KnownEndpoints {
  private static final int CAPACITY = 1 << 17;

  /** What an entry with a usual token is weighed as. It takes about 800 bytes. */
  private static final int ENTRY_BYTES = 1 << 10;

  public static final long MAX_BYTES = (long) CAPACITY * ENTRY_BYTES;

  private final BytesCache<QueryEndpoint> cache =
      new BytesCache<>(CAPACITY, ENTRY_BYTES, it -> it.access().heapBytes());

  /** By the hash of a database's name, that of its latest key. It is only a hint. */
  private final int[] keyHashes = new int[CAPACITY];

  @Nullable QueryEndpoint get(Buffer key) {
    return cache.get(key);
  }

  void put(Buffer key, QueryEndpoint endpoint) {
    keyHashes[placeOf(endpoint.access().name())] = BytesCache.hash(key);
    cache.put(key, endpoint);
  }

  /** Only frees room. Deleted databases would otherwise fill the cache, and push live ones out. */
  public void onGone(DatabaseName name) {
    cache.remove(keyHashes[placeOf(name)], endpoint -> endpoint.access().name().equals(name));
  }

  public void clear() {
    cache.clear();
  }

  private static int placeOf(DatabaseName name) {
    return name.hashCode() & (CAPACITY - 1);
  }
}
