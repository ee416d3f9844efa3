package dev.flotilla.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * A store's notes that its {@link dev.flotilla.storage.log.SyncMark} showed it to lack writes that
 * the node had synced, of all shards or of some. The mark shows that at one start only, so a note
 * stays until its reader has stored what follows from it.
 *
 * <p>Each start's note has its own key, since the log that is replayed after it may clear an
 * earlier one.
 */
public final class KnownOld {
  /** Stands for the routing replica's catalog, wherever a shard may be named as outdated. */
  public static final int CATALOG = -3;

  private static final byte[] PREFIX = "known-old".getBytes(UTF_8);
  private static final byte[] CATALOG_PREFIX = "old-catalog".getBytes(UTF_8);
  private static final int EVERY_SHARD = -1;

  /** What a disk is old for if it lacks some of its own syncs. */
  public static final Set<Integer> EVERYTHING = Set.of(EVERY_SHARD, CATALOG);

  /** In a note of the catalog: the disk may be old, but no mark has shown that. */
  private static final int UNPROVEN = -2;

  private final Set<Integer> shards = new HashSet<>();
  private final Batch clearing = new Batch();

  private KnownOld() {}

  public static void note(Tables tables, long incarnation, Set<Integer> shards) {
    if (shards.isEmpty()) {
      return;
    }
    if (shards.contains(CATALOG)) {
      tables.write(provingCatalog(incarnation));
    }
    ByteBuffer value = ByteBuffer.allocate(shards.size() * Integer.BYTES);
    shards.forEach(value::putInt);
    tables.write(new Batch().put(Space.STORE, key(PREFIX, incarnation), value.array()));
    tables.flush();
  }

  /** A batch that notes that the routing replica's catalog is old. */
  public static Batch provingCatalog(long incarnation) {
    return notingCatalog(key(CATALOG_PREFIX, incarnation), EVERY_SHARD);
  }

  /** A batch that notes that the routing replica's catalog may be old. */
  public static Batch doubtingCatalog(long incarnation) {
    return notingCatalog(
        Bytes.concat(key(CATALOG_PREFIX, incarnation), Ints.toByteArray(UNPROVEN)), UNPROVEN);
  }

  private static Batch notingCatalog(byte[] key, int kind) {
    return new Batch().put(Space.STORE, key, Ints.toByteArray(kind));
  }

  private static byte[] key(byte[] prefix, long incarnation) {
    return Bytes.concat(prefix, Longs.toByteArray(incarnation));
  }

  public static KnownOld of(View store) {
    return read(store, PREFIX);
  }

  /** The routing replica has notes of its own, since it clears them in its own time. */
  public static KnownOld ofCatalog(View store) {
    return read(store, CATALOG_PREFIX);
  }

  private static KnownOld read(View store, byte[] prefix) {
    KnownOld notes = new KnownOld();
    try (View.Scan scan = store.scanPrefix(Space.STORE, prefix)) {
      while (scan.next()) {
        for (ByteBuffer value = ByteBuffer.wrap(scan.value()); value.hasRemaining(); ) {
          notes.shards.add(value.getInt());
        }
        notes.clearing.delete(Space.STORE, scan.key());
      }
    }
    return notes;
  }

  public boolean isEmpty() {
    return shards.isEmpty();
  }

  /** Whether a mark has shown the whole disk to be old. */
  public boolean isProven() {
    return shards.contains(EVERY_SHARD);
  }

  public boolean includes(int shard) {
    return shards.contains(EVERY_SHARD) || shards.contains(shard);
  }

  /** A batch that deletes these notes, for the reader to add to. */
  public Batch clearing() {
    return clearing;
  }
}
