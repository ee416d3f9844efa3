package dev.flotilla.storage;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link Layer}'s changes, which are numbered from 1. They lie in a few large
 * arrays, which the collector need not copy. One thread adds, and any may read a change that it has
 * been told of.
 */
final class ChangeList {
  private static final int FIRST_CHUNK_BYTES = 512;

  /** With its header, such an array fills one of the collector's smallest regions. */
  private static final int CHUNK_BYTES = (1 << 20) - 64;

  // A change's fields.
  private static final int OLDER = 0;
  private static final int CHUNK = 1;
  private static final int START = 2;
  private static final int LENGTH = 3;
  private static final int FIELDS = 4;

  private static final int NO_VALUE = -1;

  private final List<byte[]> chunks = new CopyOnWriteArrayList<>();
  private volatile int[] fields = new int[16 * FIELDS];

  // The writer's.
  private int count;
  private int filledBytes;

  ChangeList() {
    chunks.add(new byte[FIRST_CHUNK_BYTES]);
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
      all[at + CHUNK] = chunks.size() - 1;
      all[at + START] = filledBytes;
      filledBytes += value.length;
    }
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
        : Arrays.copyOfRange(chunks.get(all[at + CHUNK]), start, start + all[at + LENGTH]);
  }

  private byte[] chunkWithRoom(int bytes) {
    int lastBytes = chunks.getLast().length;
    if (filledBytes + bytes > lastBytes) {
      chunks.add(new byte[Math.max(bytes, Math.clamp(8L * lastBytes, 0, CHUNK_BYTES))]);
      filledBytes = 0;
    }
    return chunks.getLast();
  }
}
