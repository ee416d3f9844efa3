package dev.flotilla.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Arrays.compareUnsigned;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A scan of the tables, and of the layers over them as they were at one sequence number. */
final class MergedScan implements View.Scan {
  /** A place in one layer. */
  private final class Cursor {
    final Layer layer;
    Iterator<Map.Entry<byte[], Layer.Version>> rest =
        List.<Map.Entry<byte[], Layer.Version>>of().iterator();
    Map.@Nullable Entry<byte[], Layer.Version> entry;

    Cursor(Layer layer) {
      this.layer = layer;
    }

    void seek(byte[] target) {
      rest = layer.keys(space).tailMap(target, true).entrySet().iterator();
      advance();
    }

    void advance() {
      entry = rest.hasNext() ? rest.next() : null;
    }

    Layer.@Nullable Version versionOf(byte[] wanted) {
      return entry != null && Arrays.equals(entry.getKey(), wanted) ? entry.getValue() : null;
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

  /** Most ranges have no recent changes, and are scanned as if there were no layers. */
  static View.Scan of(
      List<Layer> layers, long sequence, View.Scan base, Space space, byte[] from, byte[] until) {
    for (int i = 0; i < layers.size(); i++) {
      if (touches(layers.get(i), space, from, until)) {
        return new MergedScan(layers.subList(i, layers.size()), sequence, base, space, from, until);
      }
    }
    return base;
  }

  private static boolean touches(Layer layer, Space space, byte[] from, byte[] until) {
    byte[] first = layer.keys(space).ceilingKey(from);
    if (first != null && compareUnsigned(first, until) < 0) {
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
    base.close();
  }

  private boolean findVisible() {
    for (key = leastKey(); key != null; key = leastKey()) {
      Layer.Version version = resolve(key);
      value = version == null ? null : version.value;
      if (version == null ? Arrays.equals(key, baseKey) : value != null) {
        return true;
      }
      skip(key);
    }
    return false;
  }

  private byte @Nullable [] leastKey() {
    byte[] least = baseKey;
    for (Cursor cursor : cursors) {
      if (cursor.entry != null
          && compareUnsigned(cursor.entry.getKey(), least == null ? until : least) < 0) {
        least = cursor.entry.getKey();
      }
    }
    return least;
  }

  private Layer.@Nullable Version resolve(byte[] wanted) {
    for (Cursor cursor : cursors) {
      Layer.Version version =
          cursor.layer.resolve(space, wanted, cursor.versionOf(wanted), sequence);
      if (version != null) {
        return version;
      }
    }
    return null;
  }

  private void skip(byte[] passed) {
    for (Cursor cursor : cursors) {
      if (cursor.versionOf(passed) != null) {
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
        if (tombstone.sequence() <= sequence && tombstone.covers(space, inside)) {
          return tombstone.range().until();
        }
      }
    }
    return null;
  }
}
