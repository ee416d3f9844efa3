package dev.flotilla.usage;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.storage.WriteBackCache;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A ledger shard's records of one kind. Reports replace the same ones many times between two
 * checkpoints, so they change in memory. A new record is also stored at once, so a scan of the
 * store finds every key, and has the latest values after {@link #store}.
 */
public final class CachedRecords<K, T extends MessageLite> {
  private final class Cached extends WriteBackCache.Value {
    final byte[] key;
    T record;

    Cached(byte[] key, T record) {
      this.key = key;
      this.record = record;
    }

    @Override
    public void store(Batch batch) {
      batch.put(Space.STATE, key, record.toByteArray());
    }
  }

  private final View store;
  private final Function<K, byte[]> keys;
  private final Parser<T> parser;
  private final WriteBackCache<K, Cached> cache;

  public CachedRecords(View store, Function<K, byte[]> keys, Parser<T> parser, int capacity) {
    this.store = store;
    this.keys = keys;
    this.parser = parser;
    this.cache = new WriteBackCache<>(this::load, () -> capacity);
  }

  public @Nullable T get(K id) {
    Cached cached = cache.get(id);
    return cached == null ? null : cached.record;
  }

  public void put(K id, T record, Batch batch) {
    Cached cached = cache.get(id);
    if (cached == null) {
      cached = new Cached(keys.apply(id), record);
      cache.put(id, cached);
      cached.store(batch);
    }
    // Being marked keeps even a new record here, while the store does not show the batch yet.
    cached.record = record;
    cache.markChanged(cached);
  }

  public void delete(K id, Batch batch) {
    cache.remove(id);
    batch.delete(Space.STATE, keys.apply(id));
  }

  /** {@code hasPrefix} must pick the very records whose keys have the prefix. */
  void deleteAll(byte[] prefix, Predicate<K> hasPrefix, Batch batch) {
    cache.removeIf(hasPrefix);
    Records.deleteAll(store, Space.STATE, prefix, batch);
  }

  /** See {@link WriteBackCache#store}. */
  public boolean store(int limit, Batch batch) {
    return cache.store(limit, batch);
  }

  private @Nullable Cached load(K id) {
    byte[] key = keys.apply(id);
    T record = Records.get(store, Space.STATE, key, parser);
    return record == null ? null : new Cached(key, record);
  }
}
