package dev.flotilla.storage;

import static java.util.Arrays.compareUnsigned;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes between two checkpoints, in memory. Each has a sequence number, and a reader ignores
 * those after its own, so one thread can write while any read.
 */
final class Layer {
  /** What a change costs beyond its bytes. */
  private static final int OVERHEAD_BYTES = 112;

  /** A key's value from one sequence number on. It has none if it was deleted. */
  static final class Version {
    final long sequence;
    final byte @Nullable [] value;
    private @Nullable Version older;

    Version(long sequence, byte @Nullable [] value) {
      this.sequence = sequence;
      this.value = value;
    }

    private static Version chain(Version older, Version newer) {
      newer.older = older;
      return newer;
    }
  }

  record Tombstone(long sequence, Batch.DeleteRange range) {
    boolean covers(Space space, byte[] key) {
      return range.space() == space
          && compareUnsigned(range.from(), key) <= 0
          && compareUnsigned(key, range.until()) < 0;
    }

    boolean overlaps(Space space, byte[] from, byte[] until) {
      return range.space() == space
          && compareUnsigned(range.from(), until) < 0
          && compareUnsigned(from, range.until()) < 0;
    }
  }

  private final List<NavigableMap<byte[], Version>> spaces = new ArrayList<>();
  private volatile ImmutableList<Tombstone> tombstones = ImmutableList.of();
  private long bytes;

  Layer() {
    for (Space _ : Space.values()) {
      spaces.add(new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
    }
  }

  /** The memory that it takes. For the writer. */
  long bytes() {
    return bytes;
  }

  /** Each key's newest version. */
  NavigableMap<byte[], Version> keys(Space space) {
    return spaces.get(space.code());
  }

  /** The deleted ranges, oldest first. */
  List<Tombstone> tombstones() {
    return tombstones;
  }

  void add(long sequence, Batch.Change change) {
    switch (change) {
      case Batch.Put put -> add(put.space(), put.key(), new Version(sequence, put.value()));
      case Batch.Delete delete -> add(delete.space(), delete.key(), new Version(sequence, null));
      case Batch.DeleteRange range -> {
        // Every read checks them one by one, so many of them bring on a checkpoint.
        bytes += 192L * OVERHEAD_BYTES;
        tombstones =
            ImmutableList.<Tombstone>builder()
                .addAll(tombstones)
                .add(new Tombstone(sequence, range))
                .build();
      }
    }
  }

  /**
   * What the layer says of a key at {@code sequence}, or null if nothing.
   *
   * @param newest the key's entry in {@link #keys}, if it has one
   */
  @Nullable Version resolve(Space space, byte[] key, @Nullable Version newest, long sequence) {
    Version version = newest;
    while (version != null && version.sequence > sequence) {
      version = version.older;
    }
    List<Tombstone> ranges = tombstones;
    for (int i = ranges.size() - 1; i >= 0; i--) {
      Tombstone tombstone = ranges.get(i);
      if (version != null && tombstone.sequence < version.sequence) {
        break;
      }
      if (tombstone.sequence <= sequence && tombstone.covers(space, key)) {
        return new Version(tombstone.sequence, null);
      }
    }
    return version;
  }

  /** The layer's net effect, in order of keys and with one change for each. */
  Batch coalesce() {
    Batch batch = new Batch();
    tombstones.forEach(tombstone -> batch.changes().add(tombstone.range));
    for (Space space : Space.values()) {
      keys(space)
          .forEach((key, newest) -> {
            if (resolve(space, key, newest, Long.MAX_VALUE) != newest) {
              return;
            }
            if (newest.value == null) {
              batch.delete(space, key);
            } else {
              batch.put(space, key, newest.value);
            }
          });
    }
    return batch;
  }

  private void add(Space space, byte[] key, Version version) {
    bytes += OVERHEAD_BYTES + key.length + (version.value == null ? 0 : version.value.length);
    keys(space).merge(key, version, Version::chain);
  }
}
