package dev.flotilla.pages;

import java.nio.ByteBuffer;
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

  /**
   * A run ends only at a gap as long as a run's header, so no record is longer than a single run.
   */
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[HEADER_BYTES + RUN_HEADER_BYTES + Page.BYTES]);

  private PageCodec() {}

  static byte[] image(int number, byte[] page) {
    return encode(IMAGE, number, ZEROS, page);
  }

  static byte[] delta(int number, byte[] before, byte[] after) {
    return encode(DELTA, number, before, after);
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

  private static byte[] encode(byte format, int number, byte[] before, byte[] after) {
    ByteBuffer record = ByteBuffer.wrap(SCRATCH.get());
    record.position(FORMAT_OFFSET).put(format).putInt(checksum(number, after));
    int end = 0;
    int skipped;
    while ((skipped = Arrays.mismatch(before, end, Page.BYTES, after, end, Page.BYTES)) >= 0) {
      int start = end + skipped;
      end = start + 1;
      for (int at = end; at < Page.BYTES && at - end < RUN_HEADER_BYTES; at++) {
        if (before[at] != after[at]) {
          end = at + 1;
        }
      }
      record.putChar((char) start).putChar((char) (end - start)).put(after, start, end - start);
    }
    record.putInt(0, crc(record.array(), FORMAT_OFFSET, record.position()));
    return Arrays.copyOf(record.array(), record.position());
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
