package dev.flotilla.object.cache;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.pages.Page;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Cached pages in native memory, one record after another. A b-tree's page fills from both ends,
 * and a small database's are mostly the zeros between. A record leaves that gap out.
 */
final class PageSlab {
  /** Records start at multiples of this, which is a line of the processor's cache. */
  static final int LINE_BYTES = 64;

  static final int MAX_RECORD_BYTES = Page.BYTES + LINE_BYTES;

  /** This bounds the heap that the index of a cache of empty pages takes. */
  private static final int MIN_RECORD_BYTES = 2 * LINE_BYTES;

  // A record's fields.
  private static final int OWNER = 0;
  private static final int VERSION = 8;
  private static final int NUMBER = 16;
  private static final int RECORD_BYTES = 20;
  private static final int GAP_START = 22;
  private static final int GAP_END = 24;
  private static final int CHAIN_COST = 26;
  private static final int INHERITED = 28;
  private static final int BODY = 32;

  private static final byte[] ZEROS = new byte[Page.BYTES];
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** A page's first long run of zeros. */
  record Gap(int start, int end) {
    static Gap of(byte[] page) {
      for (int line = 0; line < Page.BYTES; line += LINE_BYTES) {
        if ((long) WORD.get(page, line) != 0) {
          continue;
        }
        int zeros = Arrays.mismatch(page, line, Page.BYTES, ZEROS, line, Page.BYTES);
        if (zeros < 0 || zeros >= 2 * LINE_BYTES) {
          int start = line;
          while (start > 0 && page[start - 1] == 0) {
            start--;
          }
          return new Gap(start, zeros < 0 ? Page.BYTES : line + zeros);
        }
      }
      return new Gap(0, 0);
    }

    int recordBytes() {
      int lines = Math.ceilDiv(BODY + Page.BYTES - (end - start), LINE_BYTES);
      return Math.max(MIN_RECORD_BYTES, lines * LINE_BYTES);
    }
  }

  private final MemorySegment memory;
  private int end;

  PageSlab(MemorySegment memory) {
    this.memory = memory;
  }

  /** Where the next record goes. */
  int end() {
    return end;
  }

  boolean hasRoomFor(int recordBytes) {
    return end + recordBytes <= memory.byteSize();
  }

  /** Makes a record, which is then to be {@linkplain #write written}. */
  int append(long owner, int number, int recordBytes) {
    int at = end;
    memory.set(JAVA_LONG, at + OWNER, owner);
    memory.set(JAVA_INT, at + NUMBER, number);
    memory.set(JAVA_CHAR, at + RECORD_BYTES, (char) recordBytes);
    end += recordBytes;
    return at;
  }

  /** Starts again from the front. The old records can be read until they are overwritten. */
  void rewind() {
    end = 0;
  }

  /** Appends a record from before the last {@link #rewind}. Take them in their order. */
  int keep(int from) {
    int at = end;
    end += recordBytes(from);
    if (at != from) {
      MemorySegment.copy(memory, from, memory, at, end - at);
    }
    return at;
  }

  /** The record must be large enough. */
  void write(int at, Page page, Gap gap) {
    memory.set(JAVA_LONG, at + VERSION, page.version());
    memory.set(JAVA_CHAR, at + GAP_START, (char) gap.start);
    memory.set(JAVA_CHAR, at + GAP_END, (char) gap.end);
    memory.set(JAVA_CHAR, at + CHAIN_COST, (char) Math.min(page.chainCost(), Character.MAX_VALUE));
    memory.set(JAVA_BOOLEAN, at + INHERITED, page.inherited());
    MemorySegment.copy(page.bytes(), 0, memory, JAVA_BYTE, at + BODY, gap.start);
    MemorySegment.copy(
        page.bytes(), gap.end, memory, JAVA_BYTE, at + BODY + gap.start, Page.BYTES - gap.end);
  }

  void copy(int at, MemorySegment into, long offset) {
    int gapStart = memory.get(JAVA_CHAR, at + GAP_START);
    int gapEnd = memory.get(JAVA_CHAR, at + GAP_END);
    MemorySegment.copy(memory, at + BODY, into, offset, gapStart);
    MemorySegment.copy(ZEROS, 0, into, JAVA_BYTE, offset + gapStart, gapEnd - gapStart);
    MemorySegment.copy(memory, at + BODY + gapStart, into, offset + gapEnd, Page.BYTES - gapEnd);
  }

  Page page(int at, byte[] into) {
    copy(at, MemorySegment.ofArray(into), 0);
    return new Page(
        version(at),
        into,
        memory.get(JAVA_CHAR, at + CHAIN_COST),
        memory.get(JAVA_BOOLEAN, at + INHERITED));
  }

  long owner(int at) {
    return memory.get(JAVA_LONG, at + OWNER);
  }

  int number(int at) {
    return memory.get(JAVA_INT, at + NUMBER);
  }

  long version(int at) {
    return memory.get(JAVA_LONG, at + VERSION);
  }

  int recordBytes(int at) {
    return memory.get(JAVA_CHAR, at + RECORD_BYTES);
  }
}
