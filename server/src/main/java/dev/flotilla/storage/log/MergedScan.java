package dev.flotilla.storage.log;

import static com.google.common.base.Preconditions.checkState;
import static dev.flotilla.storage.log.SortedKeys.NONE;
import static java.util.Arrays.compareUnsigned;

import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scan of the tables, and of the layers over them as they were at one sequence number. */
final class MergedScan implements View.Scan {
  /** A place in one layer. */
  private final class Cursor {
    final Layer layer;
    final SortedKeys keys;
    int node;

    /** Null at the end. */
    byte @Nullable [] key;

    Cursor(Layer layer) {
      this.layer = layer;
      this.keys = layer.keys(space);
    }

    void seek(byte[] target) {
      moveTo(keys.ceiling(target));
    }

    void advance() {
      moveTo(keys.next(node));
    }

    private void moveTo(int next) {
      node = next;
      key = next == NONE ? null : keys.key(next);
    }

    boolean isAt(byte[] wanted) {
      return Arrays.equals(key, wanted);
    }

    int resolve(byte[] wanted) {
      return layer.resolve(space, wanted, isAt(wanted) ? keys.number(node) : NONE, sequence);
    }
  }

  private final List<Cursor> cursors = new ArrayList<>();
  private final long sequence;
  private final View.Scan base;
  private final Space space;
  private final byte[] from;
  private final byte[] until;
  private boolean started;
  private byte @Nullable [] baseKey;
  private byte @Nullable [] key;

  /** Null if the current key's value is the tables'. */
  private byte @Nullable [] value;

  private MergedScan(
      List<Layer> layers, long sequence, View.Scan base, Space space, byte[] from, byte[] until) {
    this.sequence = sequence;
    this.base = base;
    this.space = space;
    this.from = from;
    this.until = until;
    layers.forEach(layer -> cursors.add(new Cursor(layer)));
  }

  /**
   * The scan takes over a hold on the layers. Most ranges have no recent changes, and are scanned
   * as if there were no layers.
   */
  static View.Scan of(
      List<Layer> layers, long sequence, View.Scan base, Space space, byte[] from, byte[] until) {
    for (int i = 0; i < layers.size(); i++) {
      if (touches(layers.get(i), space, from, until)) {
        return new MergedScan(layers.subList(i, layers.size()), sequence, base, space, from, until);
      }
      layers.get(i).release();
    }
    return base;
  }

  private static boolean touches(Layer layer, Space space, byte[] from, byte[] until) {
    int first = layer.keys(space).ceiling(from);
    if (first != NONE && layer.keys(space).compare(first, until) < 0) {
      return true;
    }
    for (Layer.Tombstone tombstone : layer.tombstones()) {
      if (tombstone.overlaps(space, from, until)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean next() {
    if (!started) {
      return seek(from);
    }
    if (key == null) {
      return false;
    }
    skip(key);
    return findVisible();
  }

  @Override
  public boolean seek(byte[] target) {
    started = true;
    cursors.forEach(cursor -> cursor.seek(target));
    onBaseMoved(base.seek(target));
    return findVisible();
  }

  @Override
  public byte[] key() {
    checkState(key != null, "the scan is not at a key");
    return key.clone();
  }

  @Override
  public byte[] value() {
    checkState(key != null, "the scan is not at a key");
    return value == null ? base.value() : value.clone();
  }

  @Override
  public void close() {
    key = null;
    cursors.forEach(cursor -> cursor.layer.release());
    cursors.clear();
    base.close();
  }

  private boolean findVisible() {
    for (key = leastKey(); key != null; key = leastKey()) {
      if (resolve(key)) {
        return true;
      }
      skip(key);
    }
    return false;
  }

  private byte @Nullable [] leastKey() {
    byte[] least = baseKey;
    for (Cursor cursor : cursors) {
      if (cursor.key != null && compareUnsigned(cursor.key, least == null ? until : least) < 0) {
        least = cursor.key;
      }
    }
    return least;
  }

  /** Sets {@link #value}, and says whether the key exists. */
  private boolean resolve(byte[] wanted) {
    for (Cursor cursor : cursors) {
      int change = cursor.resolve(wanted);
      if (change != NONE) {
        value = cursor.layer.value(change, wanted);
        return value != null;
      }
    }
    value = null;
    return Arrays.equals(wanted, baseKey);
  }

  private void skip(byte[] passed) {
    for (Cursor cursor : cursors) {
      if (cursor.isAt(passed)) {
        cursor.advance();
      }
    }
    if (Arrays.equals(passed, baseKey)) {
      onBaseMoved(base.next());
    }
  }

  /** A deleted range may hold a whole shard, so the tables' keys in it are passed in one step. */
  private void onBaseMoved(boolean found) {
    baseKey = found ? base.key() : null;
    while (baseKey != null) {
      byte[] end = endOfDeletedRange(baseKey);
      if (end == null) {
        return;
      }
      baseKey = compareUnsigned(end, until) < 0 && base.seek(end) ? base.key() : null;
    }
  }

  private byte @Nullable [] endOfDeletedRange(byte[] inside) {
    for (Cursor cursor : cursors) {
      for (Layer.Tombstone tombstone : cursor.layer.tombstones()) {
        if (cursor.layer.isVisible(tombstone.change(), sequence)
            && tombstone.covers(space, inside)) {
          return tombstone.range().until();
        }
      }
    }
    return null;
  }
}
