package dev.flotilla.storage.log;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Keys in order, each with a number. One thread writes while any read.
 *
 * <p>It is a skip list within one array, so a step of a search touches one line of the processor's
 * cache, and the collector has nothing to follow. A <em>node</em> is the index of a word that holds
 * its key's length and its number. The key follows that word, and the links go before it, the
 * lowest level last.
 */
final class SortedKeys {
  /** No node, and no number. */
  static final int NONE = 0;

  private static final int LEVELS = 12;
  private static final int HEAD = LEVELS;

  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle KEY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  /** A reader that has an outgrown array sees the list as it was at some time during its call. */
  private volatile long[] words = new long[4 * LEVELS];

  // The writer's.
  /** On each level, the last node that is not past the place of the last update. */
  private final int[] predecessors = IntStream.generate(() -> HEAD).limit(LEVELS).toArray();

  private int end = HEAD + 1;
  private long random = 1;

  /** Replaces a key's number, which is at first {@link #NONE}, with a positive one. */
  void update(byte[] key, IntUnaryOperator replacement) {
    long[] list = words;
    int node = link(list, predecessors[0], 0);
    if (!isNextTo(list, predecessors[0], node, key)) {
      node = search(list, key, /* notesPath= */ true);
    }
    boolean isNew = node == NONE || compare(list, node, key) != 0;
    int number = replacement.applyAsInt(isNew ? NONE : (int) list[node]);
    long header = ((long) key.length << Integer.SIZE) | number;
    if (isNew) {
      insert(header, key);
    } else {
      WORD.setRelease(list, node, header);
    }
  }

  /** A key's number. */
  int get(byte[] key) {
    int node = ceiling(key);
    return node != NONE && compare(node, key) == 0 ? number(node) : NONE;
  }

  /** The first node at or after a key. */
  int ceiling(byte[] key) {
    return search(words, key, /* notesPath= */ false);
  }

  int next(int node) {
    return link(words, node, 0);
  }

  int number(int node) {
    return (int) (long) WORD.getAcquire(words, node);
  }

  byte[] key(int node) {
    long[] list = words;
    byte[] key = new byte[keyLength(list, node)];
    for (int at = 0; at < key.length; at++) {
      key[at] = (byte) (list[node + 1 + at / Long.BYTES] >>> shiftOf(at));
    }
    return key;
  }

  /** Compares a node's key with another. */
  int compare(int node, byte[] key) {
    return compare(words, node, key);
  }

  /** Lets go of its memory. Any later use fails. */
  void discard() {
    words = new long[0];
  }

  /** Keys that come in order need no search. */
  private static boolean isNextTo(long[] list, int previous, int next, byte[] key) {
    return (previous == HEAD || compare(list, previous, key) < 0)
        && (next == NONE || compare(list, next, key) >= 0);
  }

  private int search(long[] list, byte[] key, boolean notesPath) {
    int node = HEAD;
    int notBefore = NONE;
    for (int level = LEVELS - 1; level >= 0; level--) {
      int next = link(list, node, level);
      while (next != notBefore && compare(list, next, key) < 0) {
        node = next;
        next = link(list, node, level);
      }
      notBefore = next;
      if (notesPath) {
        predecessors[level] = node;
      }
    }
    return notBefore;
  }

  /** The lowest link comes first, so a reader that finds a node at one level finds it below too. */
  private void insert(long header, byte[] key) {
    random = random * 0x5851f42d4c957f2dL + 1;
    int levels = Math.min(LEVELS, 1 + Long.numberOfLeadingZeros(random) / 2);
    int node = end + levels;
    end = node + 1 + Math.ceilDiv(key.length, Long.BYTES);
    if (end > words.length) {
      words = Arrays.copyOf(words, 2 * end);
    }
    long[] list = words;
    list[node] = header;
    for (int at = 0; at < key.length; at += Long.BYTES) {
      list[node + 1 + at / Long.BYTES] = wordAt(key, at);
    }
    for (int level = 0; level < levels; level++) {
      int link = predecessors[level] - 1 - level;
      list[node - 1 - level] = list[link];
      WORD.setRelease(list, link, (long) node);
      predecessors[level] = node;
    }
  }

  private static int link(long[] list, int node, int level) {
    return (int) (long) WORD.getAcquire(list, node - 1 - level);
  }

  private static int keyLength(long[] list, int node) {
    return (int) (list[node] >>> Integer.SIZE);
  }

  private static int compare(long[] list, int node, byte[] key) {
    int length = keyLength(list, node);
    for (int at = 0; at < Math.min(length, key.length); at += Long.BYTES) {
      int order = Long.compareUnsigned(list[node + 1 + at / Long.BYTES], wordAt(key, at));
      if (order != 0) {
        return order;
      }
    }
    return length - key.length;
  }

  /** Eight bytes of a key, with zeros past its end. */
  private static long wordAt(byte[] key, int from) {
    if (from + Long.BYTES <= key.length) {
      return (long) KEY_WORD.get(key, from);
    }
    long word = 0;
    for (int at = from; at < key.length; at++) {
      word |= Byte.toUnsignedLong(key[at]) << shiftOf(at);
    }
    return word;
  }

  private static int shiftOf(int offset) {
    return Long.SIZE - Byte.SIZE * (1 + offset % Long.BYTES);
  }
}
