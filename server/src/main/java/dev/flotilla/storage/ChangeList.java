package dev.flotilla.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link Layer}'s changes, which are numbered from 1. They lie in a few large
 * arrays, which cost the collector little. One thread adds, and any may read a change that it has
 * been told of.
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
  private static final int FIELDS = 4;

  private static final int NO_VALUE = -1;

  private volatile byte[][] chunks = new byte[USUAL_CHUNKS][];
  private volatile int[] fields = new int[16 * FIELDS];

  // The writer's.
  private int count;
  private int lastChunk;
  private int filledBytes;

  ChangeList() {
    chunks[0] = new byte[FIRST_CHUNK_BYTES];
  }

  /** Gives the new change's number. {@code older} is the last change of the same key. */
  int add(byte @Nullable [] value, int older) {
    int at = ++count * FIELDS;
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, 2 * at);
    }
    int[] all = fields;
    all[at + OLDER] = older;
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

  int last() {
    return count;
  }

  /** The change of the same key before this one. */
  int older(int change) {
    return fields[change * FIELDS + OLDER];
  }

  /** Null for a deletion. The caller may keep the array. */
  byte @Nullable [] value(int change) {
    int[] all = fields;
    int at = change * FIELDS;
    int start = all[at + START];
    return all[at + LENGTH] == NO_VALUE
        ? null
        : Arrays.copyOfRange(chunks[all[at + CHUNK]], start, start + all[at + LENGTH]);
  }

  /** Lets go of its memory. Any later use fails. */
  void discard() {
    fields = new int[0];
    Arrays.fill(chunks, null);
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
