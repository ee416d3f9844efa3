package dev.flotilla.storage;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stored values that log entries change in memory, and that a checkpoint writes back. A value stays
 * while it is changed. The others leave, oldest first, once there are too many.
 */
public final class WriteBackCache<K, V extends WriteBackCache.Value> {
  /** One record. */
  public abstract static class Value {
    boolean changed;

    /** Writes bytes that depend only on the value, since replicas checkpoint at different times. */
    public abstract void store(Batch batch);
  }

  private final Function<K, @Nullable V> loader;
  private final IntSupplier capacity;
  private final SequencedMap<K, V> values = new LinkedHashMap<>();
  private final Queue<V> changed = new ArrayDeque<>();

  public WriteBackCache(Function<K, @Nullable V> loader, IntSupplier capacity) {
    this.loader = loader;
    this.capacity = capacity;
  }

  public @Nullable V get(K key) {
    V value = values.get(key);
    if (value == null) {
      value = loader.apply(key);
      if (value != null) {
        put(key, value);
      }
    }
    return value;
  }

  /** Without loading it. */
  public @Nullable V peek(K key) {
    return values.get(key);
  }

  /** Replaces a value with one that the caller stores, or marks as changed. */
  public void put(K key, V value) {
    remove(key);
    // Two for each that comes, so that the cache shrinks again after a burst of changes.
    for (int i = 0; i < 2 && values.size() > capacity.getAsInt(); i++) {
      Map.Entry<K, V> oldest = values.pollFirstEntry();
      if (oldest.getValue().changed) {
        values.put(oldest.getKey(), oldest.getValue());
      }
    }
    values.put(key, value);
  }

  public void remove(K key) {
    V removed = values.remove(key);
    if (removed != null) {
      removed.changed = false;
    }
  }

  public void removeIf(Predicate<K> unwanted) {
    values.keySet().stream().filter(unwanted).toList().forEach(this::remove);
  }

  /** Call it before any other value is fetched, or this one may have left. */
  public void markChanged(V value) {
    if (!value.changed) {
      value.changed = true;
      changed.add(value);
    }
  }

  /** The values that the store does not have as they are. */
  public Stream<V> changed() {
    return changed.stream().filter(value -> value.changed);
  }

  /** Writes back up to {@code limit} changed values, and says whether there are more. */
  public boolean store(int limit, Batch batch) {
    for (int left = limit; left > 0 && !changed.isEmpty(); left--) {
      V value = changed.remove();
      if (value.changed) {
        value.changed = false;
        value.store(batch);
      }
    }
    return !changed.isEmpty();
  }
}
