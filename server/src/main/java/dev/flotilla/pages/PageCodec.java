package dev.flotilla.pages;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A page record: the bytes in which a page differs from its previous version (a delta) or from a
 * page of zeros (an image).
 *
 * <pre>
 * 0  u32  CRC-32C of the rest of the record, so that a copy can be checked on its own
 * 4  u8   format: 1 for an image, 2 for a delta
 * 5  u32  CRC-32C of the whole page that results, XOR the page's number
 * 9  runs of: u16 offset, u16 length, the bytes
 * </pre>
 */
final class PageCodec {
  private static final byte IMAGE = 1;
  private static final byte DELTA = 2;
  private static final int FORMAT_OFFSET = 4;
  private static final int PAGE_CRC_OFFSET = 5;
  private static final int HEADER_BYTES = 9;
  private static final int RUN_HEADER_BYTES = 2 * Short.BYTES;
  private static final byte[] ZEROS = new byte[Page.BYTES];

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final long LOW_BITS = 0x7f7f_7f7f_7f7f_7f7fL;

  /** A run ends only at a gap as long as a run's header, so no record is longer than one run. */
  static final int MAX_BYTES = HEADER_BYTES + RUN_HEADER_BYTES + Page.BYTES;

  private PageCodec() {}

  static byte[] image(int number, byte[] page) {
    byte[] record = new byte[MAX_BYTES];
    return Arrays.copyOf(record, image(number, page, record, 0));
  }

  /** Writes a record at an offset with room for {@link #MAX_BYTES}, and gives its length. */
  static int image(int number, byte[] page, byte[] into, int offset) {
    return encode(IMAGE, number, ZEROS, page, into, offset);
  }

  static int delta(int number, byte[] before, byte[] after, byte[] into, int offset) {
    return encode(DELTA, number, before, after, into, offset);
  }

  static boolean isImage(byte[] record) {
    return record.length >= HEADER_BYTES && record[FORMAT_OFFSET] == IMAGE;
  }

  static boolean isIntact(byte[] record) {
    return record.length >= HEADER_BYTES
        && ByteBuffer.wrap(record).getInt() == crc(record, FORMAT_OFFSET, record.length);
  }

  /** Lays a record's runs over {@code page}. False if the record is malformed. */
  static boolean apply(byte[] record, byte[] page) {
    if (record.length < HEADER_BYTES) {
      return false;
    }
    ByteBuffer runs = ByteBuffer.wrap(record).position(HEADER_BYTES);
    while (runs.remaining() >= RUN_HEADER_BYTES) {
      int offset = runs.getChar();
      int length = runs.getChar();
      if (length > runs.remaining() || offset + length > page.length) {
        return false;
      }
      runs.get(page, offset, length);
    }
    return !runs.hasRemaining();
  }

  /** Whether {@code page} is the one that the record was made from. */
  static boolean describes(byte[] record, int number, byte[] page) {
    return ByteBuffer.wrap(record).getInt(PAGE_CRC_OFFSET) == checksum(number, page);
  }

  private static int encode(
      byte format, int number, byte[] before, byte[] after, byte[] into, int offset) {
    into[offset + FORMAT_OFFSET] = format;
    INT.set(into, offset + PAGE_CRC_OFFSET, checksum(number, after));
    int at = offset + HEADER_BYTES;
    int end = 0;
    int skipped;
    while ((skipped = Arrays.mismatch(before, end, Page.BYTES, after, end, Page.BYTES)) >= 0) {
      int start = end + skipped;
      end = endOfRun(before, after, start);
      INT.set(into, at, (start << Short.SIZE) | (end - start));
      System.arraycopy(after, start, into, at + RUN_HEADER_BYTES, end - start);
      at += RUN_HEADER_BYTES + end - start;
    }
    INT.set(into, offset, crc(into, offset + FORMAT_OFFSET, at));
    return at - offset;
  }

  /** Where the first four equal bytes after {@code start} begin, found a word at a time. */
  private static int endOfRun(byte[] before, byte[] after, int start) {
    int at = start;
    while (at <= Page.BYTES - Long.BYTES) {
      long differs = (long) WORD.get(before, at) ^ (long) WORD.get(after, at);
      // The top bit of each byte that is equal.
      long equal = ~(((differs & LOW_BITS) + LOW_BITS) | differs | LOW_BITS);
      if (equal == 0) {
        at += Long.BYTES;
        continue;
      }
      long gaps = equal & (equal >>> 8) & (equal >>> 16) & (equal >>> 24);
      if (gaps != 0) {
        return at + Long.numberOfTrailingZeros(gaps) / Byte.SIZE;
      }
      // A gap may begin in the word's last three bytes.
      at += Long.BYTES - (RUN_HEADER_BYTES - 1);
    }
    int end = at;
    for (; at < Page.BYTES && at - end < RUN_HEADER_BYTES; at++) {
      if (before[at] != after[at]) {
        end = at + 1;
      }
    }
    return end;
  }

  private static int checksum(int number, byte[] page) {
    return crc(page, 0, page.length) ^ number;
  }

  private static int crc(byte[] bytes, int from, int until) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, until - from);
    return (int) crc.getValue();
  }
}
