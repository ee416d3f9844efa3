package dev.flotilla.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache whose keys are bytes. A look-up neither allocates, locks nor writes. A key has
 * only a few places, so keys that were made to collide can evict each other and do no more.
 * Thread-safe: a race can lose an entry, but never give another key's.
 */
public final class BytesCache<V> {
  private static final int WAYS = 8;
  private static final int MAX_KEY_BYTES = 1 << 10;

  private record Entry<V>(byte[] key, V value, int bytes) {}

  /** The hashes spare a look-up the entries that cannot match. */
  private final int[] hashes;

  private final AtomicReferenceArray<@Nullable Entry<V>> entries;
  private final int setBytes;
  private final ToIntFunction<V> valueBytes;
  private int evictions;

  /**
   * Makes a cache of at most {@code capacity} entries, and of {@code capacity * entryBytes} bytes.
   *
   * @param capacity a power of two
   * @param entryBytes for a key and its value. A heavier entry takes the room of several.
   */
  public BytesCache(int capacity, int entryBytes, ToIntFunction<V> valueBytes) {
    this.setBytes = WAYS * entryBytes;
    this.valueBytes = valueBytes;
    this.hashes = new int[capacity];
    this.entries = new AtomicReferenceArray<>(capacity);
  }

  public @Nullable V get(Buffer key) {
    int hash = hash(key);
    int first = firstPlace(hash);
    for (int at = first; at < first + WAYS; at++) {
      Entry<V> entry = hashes[at] == hash ? entries.get(at) : null;
      if (entry != null
          && Arrays.equals(entry.key, 0, entry.key.length, key.array(), 0, key.size())) {
        return entry.value;
      }
    }
    return null;
  }

  public void put(Buffer key, V value) {
    int bytes = key.size() + valueBytes.applyAsInt(value);
    if (key.size() > MAX_KEY_BYTES || bytes > setBytes) {
      return;
    }
    int hash = hash(key);
    int first = firstPlace(hash);
    int at = first;
    while (at < first + WAYS && hashes[at] != hash && entries.get(at) != null) {
      at++;
    }
    at = at < first + WAYS ? at : first + Math.floorMod(evictions++, WAYS);
    entries.set(at, new Entry<>(Arrays.copyOf(key.array(), key.size()), value, bytes));
    hashes[at] = hash;
    keepWithinBytes(first, at);
  }

  /** The entry at {@code newest} stays. */
  private void keepWithinBytes(int first, int newest) {
    int bytes = 0;
    for (int i = 0; i < WAYS; i++) {
      int at = first + (newest + i) % WAYS;
      Entry<V> entry = entries.get(at);
      if (entry != null && bytes + entry.bytes > setBytes) {
        entries.set(at, null);
      } else if (entry != null) {
        bytes += entry.bytes;
      }
    }
  }

  /** Removes the unwanted values whose keys have this {@link #hash}. */
  public void remove(int hash, Predicate<V> unwanted) {
    int first = firstPlace(hash);
    for (int at = first; at < first + WAYS; at++) {
      Entry<V> entry = hashes[at] == hash ? entries.get(at) : null;
      if (entry != null && unwanted.test(entry.value)) {
        entries.set(at, null);
      }
    }
  }

  public void clear() {
    for (int at = 0; at < entries.length(); at++) {
      entries.set(at, null);
    }
  }

  private int firstPlace(int hash) {
    return hash & (hashes.length - WAYS);
  }

  public static int hash(Buffer key) {
    CRC32C hash = new CRC32C();
    hash.update(key.array(), 0, key.size());
    return (int) hash.getValue();
  }
}
