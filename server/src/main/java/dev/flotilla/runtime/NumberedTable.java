package dev.flotilla.runtime;

import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A map whose keys are counted up, and which allocates only to grow. */
public final class NumberedTable<V> {
  /** The map probes in line, so neighbouring keys would make each removal walk over all of them. */
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  private final LongObjectHashMap<V> values = new LongObjectHashMap<>();

  public void put(long number, V value) {
    values.put(number * SCATTER, value);
  }

  public @Nullable V get(long number) {
    return values.get(number * SCATTER);
  }

  public @Nullable V remove(long number) {
    return values.remove(number * SCATTER);
  }

  public int size() {
    return values.size();
  }

  public void forEach(Consumer<V> action) {
    values.values().forEach(action);
  }

  /** Gives what it has removed, in an order that depends only on the calls made so far. */
  public List<V> removeAll(Predicate<V> chosen) {
    // The map's iterator cannot remove.
    List<Long> keys = values.keySet().stream().filter(key -> chosen.test(values.get(key))).toList();
    return keys.stream().map(values::remove).toList();
  }
}
