package dev.flotilla.storage.log;

import static dev.flotilla.storage.log.SortedKeys.NONE;
import static java.util.Arrays.compareUnsigned;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes between two checkpoints, in memory. Each has a sequence number, and a reader ignores
 * those after its own, so one thread can write while any read. Within the layer, a change is known
 * by its place in the {@link ChangeList}.
 */
final class Layer {
  /** What a change costs beyond its bytes, in arrays that may be half empty. */
  private static final int OVERHEAD_BYTES = 112;

  /** A deleted range's weight bounds how many lie in the layers that wait for the tables. */
  private static final int TOMBSTONE_BYTES = 21 << 10;

  /** Every read checks the deleted ranges one by one, so this many bring on a checkpoint. */
  private static final int MANY_TOMBSTONES = 144;

  record Tombstone(int change, Batch.DeleteRange range) {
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

  private final long sequenceBefore;
  private final ChangeList changes;
  private final SortedKeys[] spaces =
      Stream.of(Space.values()).map(_ -> new SortedKeys()).toArray(SortedKeys[]::new);

  /** The changes that put a key which the tables lack. It is read only once the layer is frozen. */
  private final BitSet births = new BitSet();

  /** The first is the overlay. */
  private final AtomicInteger holders = new AtomicInteger(1);

  private volatile ImmutableList<Tombstone> tombstones = ImmutableList.of();
  private long bytes;

  Layer(long sequenceBefore, UnaryOperator<RuntimeException> onDamage) {
    this.changes = new ChangeList(onDamage);
    this.sequenceBefore = sequenceBefore;
  }

  /** The memory that it takes. For the writer. */
  long bytes() {
    return bytes;
  }

  boolean isFull(long maxBytes) {
    return bytes >= maxBytes || tombstones.size() >= MANY_TOMBSTONES;
  }

  /** Each key's number is its newest change. */
  SortedKeys keys(Space space) {
    return spaces[space.code()];
  }

  /** The deleted ranges, oldest first. */
  List<Tombstone> tombstones() {
    return tombstones;
  }

  /** It takes the next sequence number. */
  void add(Batch.Change change) {
    switch (change) {
      case Batch.Put put -> add(put.space(), put.key(), put.value());
      case Batch.Delete delete -> add(delete.space(), delete.key(), null);
      case Batch.DeleteRange range -> {
        bytes += TOMBSTONE_BYTES;
        tombstones =
            ImmutableList.<Tombstone>builder()
                .addAll(tombstones)
                .add(new Tombstone(changes.addRange(range), range))
                .build();
      }
    }
  }

  /** See {@link Batch#putNew}. */
  void addNew(Batch.Put put) {
    add(put);
    // After a delete in this same layer, the tables may still have the key.
    births.set(changes.last(), changes.older(changes.last()) == NONE);
  }

  boolean isVisible(int change, long sequence) {
    return change <= sequence - sequenceBefore;
  }

  /**
   * The change that decides a key at {@code sequence}, or {@link SortedKeys#NONE}.
   *
   * @param newest the key's number in {@link #keys}
   */
  int resolve(Space space, byte[] key, int newest, long sequence) {
    int change = newest;
    while (change != NONE && !isVisible(change, sequence)) {
      change = changes.older(change);
    }
    List<Tombstone> ranges = tombstones;
    for (int i = ranges.size() - 1; i >= 0 && ranges.get(i).change > change; i--) {
      Tombstone tombstone = ranges.get(i);
      if (isVisible(tombstone.change, sequence) && tombstone.covers(space, key)) {
        return tombstone.change;
      }
    }
    return change;
  }

  /** Whether any of its changes puts or deletes the key. */
  boolean changes(Space space, byte[] key) {
    return resolve(space, key, keys(space).get(key), Long.MAX_VALUE) != NONE;
  }

  /** A copy of the value that a change put, or null if it deleted the key. */
  byte @Nullable [] value(int change, byte[] key) {
    return changes.value(change, key);
  }

  /**
   * The layer's net effect, in order of keys and with one change for each. Each is made when it is
   * asked for, so that a collection finds few of them alive.
   */
  Iterable<Batch.Change> netChanges() {
    return Iterables.concat(
        Lists.transform(tombstones, this::checkedRange),
        FluentIterable.from(Space.values()).transformAndConcat(this::netChanges));
  }

  private Batch.DeleteRange checkedRange(Tombstone tombstone) {
    changes.check(tombstone.change, tombstone.range.from(), tombstone.range.until());
    return tombstone.range;
  }

  private Iterable<Batch.Change> netChanges(Space space) {
    SortedKeys keys = keys(space);
    return () ->
        IntStream.iterate(keys.ceiling(new byte[0]), node -> node != NONE, keys::next)
            .mapToObj(node -> netChange(space, keys.key(node), keys.number(node)))
            .filter(Optional::isPresent)
            .map(Optional::orElseThrow)
            .iterator();
  }

  /** Empty if a range that was deleted later covers the key, or if it has come and gone here. */
  private Optional<Batch.Change> netChange(Space space, byte[] key, int change) {
    byte[] value = value(change, key); // First, since a flip may have put the key in such a range.
    if (resolve(space, key, change, Long.MAX_VALUE) != change) {
      return Optional.empty();
    }
    if (value != null) {
      return Optional.of(new Batch.Put(space, key, value));
    }
    return births.get(changes.older(change))
        ? Optional.empty()
        : Optional.of(new Batch.Delete(space, key));
  }

  /** False if it has been emptied. Otherwise it stays whole until the matching {@link #release}. */
  boolean tryHold() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /**
   * The last holder empties it. A layer is often promoted, and would then keep its large arrays
   * until the collector next marks the old generation.
   */
  void release() {
    if (holders.decrementAndGet() == 0) {
      changes.discard();
      Stream.of(spaces).forEach(SortedKeys::discard);
    }
  }

  private void add(Space space, byte[] key, byte @Nullable [] value) {
    bytes += OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
    keys(space).update(key, older -> changes.add(key, value, older));
  }
}
