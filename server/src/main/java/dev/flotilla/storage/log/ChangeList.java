package dev.flotilla.storage.log;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.log.LogRecovery.CorruptLog;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link Layer}'s changes, which are numbered from 1. They lie in a few large
 * arrays, which cost the collector little. One thread adds, and any may read a change that it has
 * been told of.
 *
 * <p>Each has a checksum of its key and value, since a snapshot or a checkpoint would otherwise
 * pass on a bit that flips here.
 */
final class ChangeList {
  private static final int FIRST_CHUNK_BYTES = 512;
  private static final int USUAL_CHUNKS = 32;

  /** With their headers, four such arrays fill one of the collector's regions. */
  private static final int CHUNK_BYTES = (1 << 20) - 64;

  // A change's fields.
  private static final int OLDER = 0;
  private static final int CHUNK = 1;
  private static final int START = 2;
  private static final int LENGTH = 3;
  private static final int CHECKSUM = 4;
  private static final int FIELDS = 5;

  private static final int NO_VALUE = -1;
  private static final int RANGE = -2;

  private final UnaryOperator<RuntimeException> onDamage;
  private volatile byte[][] chunks = new byte[USUAL_CHUNKS][];
  private volatile int[] fields = new int[16 * FIELDS];

  // The writer's.
  private int count;
  private int lastChunk;
  private int filledBytes;

  ChangeList(UnaryOperator<RuntimeException> onDamage) {
    this.onDamage = onDamage;
    chunks[0] = new byte[FIRST_CHUNK_BYTES];
  }

  /** Gives the new change's number. {@code older} is the last change of the same key. */
  int add(byte[] key, byte @Nullable [] value, int older) {
    int at = append(older, checksum(key, value));
    int[] all = fields;
    all[at + LENGTH] = value == null ? NO_VALUE : value.length;
    if (value != null) {
      byte[] chunk = chunkWithRoom(value.length);
      System.arraycopy(value, 0, chunk, filledBytes, value.length);
      all[at + CHUNK] = lastChunk;
      all[at + START] = filledBytes;
      filledBytes += value.length;
    }
    return count;
  }

  int addRange(Batch.DeleteRange range) {
    int at = append(SortedKeys.NONE, checksum(range.from(), range.until()));
    int[] all = fields;
    all[at + LENGTH] = RANGE;
    return count;
  }

  int last() {
    return count;
  }

  /** The change of the same key before this one. */
  int older(int change) {
    return fields[change * FIELDS + OLDER];
  }

  /** Null for a deletion. The caller may keep the array. */
  byte @Nullable [] value(int change, byte[] key) {
    int[] all = fields;
    int at = change * FIELDS;
    int length = all[at + LENGTH];
    if (length == RANGE) {
      return null;
    }
    int start = all[at + START];
    byte[] value =
        length == NO_VALUE
            ? null
            : Arrays.copyOfRange(chunks[all[at + CHUNK]], start, start + length);
    check(change, key, value);
    return value;
  }

  /** Throws unless these are the bytes that the change was added with. */
  void check(int change, byte[] key, byte @Nullable [] rest) {
    if (fields[change * FIELDS + CHECKSUM] != checksum(key, rest)) {
      throw onDamage.apply(new CorruptLog("a recent change fails its checksum in memory"));
    }
  }

  /** Lets go of its memory. Any later use fails. */
  void discard() {
    fields = new int[0];
    Arrays.fill(chunks, null);
  }

  /** Gives the place of the new change's fields. */
  private int append(int older, int checksum) {
    int at = ++count * FIELDS;
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, 2 * at);
    }
    int[] all = fields;
    all[at + OLDER] = older;
    all[at + CHECKSUM] = checksum;
    return at;
  }

  private static int checksum(byte[] key, byte @Nullable [] rest) {
    CRC32C sum = new CRC32C();
    sum.update(key);
    if (rest != null) {
      sum.update(rest);
    }
    return (int) sum.getValue();
  }

  private byte[] chunkWithRoom(int bytes) {
    int lastBytes = chunks[lastChunk].length;
    if (filledBytes + bytes > lastBytes) {
      if (++lastChunk == chunks.length) {
        chunks = Arrays.copyOf(chunks, 2 * lastChunk);
      }
      chunks[lastChunk] = new byte[Math.max(bytes, Math.clamp(8L * lastBytes, 0, CHUNK_BYTES))];
      filledBytes = 0;
    }
    return chunks[lastChunk];
  }
}
