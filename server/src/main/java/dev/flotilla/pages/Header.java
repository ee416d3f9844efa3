package dev.flotilla.pages;

import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The fields that matter here of the header with which SQLite begins page 1. */
public final class Header {
  /** SQLite keeps its page cache between transactions while the 16 bytes from here are the same. */
  public static final int CHANGE_COUNTER = 24;

  private static final int RESERVED_BYTES = 20;
  private static final int PAGE_COUNT = 28;
  private static final int FREE_PAGES = 36;
  private static final int SCHEMA_COOKIE = 40;
  private static final int SCHEMA_FORMAT = 44;
  private static final int LAST_ROOT_PAGE = 52;
  private static final int TEXT_ENCODING = 56;
  private static final int USER_VERSION = 60;
  private static final int APPLICATION_ID = 68;
  private static final int LAST_WRITER = 92;
  private static final int WRITER_VERSION = 96;
  public static final int END = 100;

  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private Header() {}

  /** What each page holds of the database. An imported file may reserve the rest. */
  public static int usableBytes(byte[] page) {
    return Page.BYTES - Byte.toUnsignedInt(page[RESERVED_BYTES]);
  }

  public static int freePages(byte[] page) {
    return ByteBuffer.wrap(page).getInt(FREE_PAGES);
  }

  public static int writerVersion(byte[] page) {
    return ByteBuffer.wrap(page).getInt(WRITER_VERSION);
  }

  public static void setWriterVersion(byte[] page, int version) {
    ByteBuffer.wrap(page).putInt(WRITER_VERSION, version);
  }

  public static void setSchemaCookie(byte[] page, int cookie) {
    ByteBuffer.wrap(page).putInt(SCHEMA_COOKIE, cookie);
  }

  public static int textEncoding(byte[] page) {
    return ByteBuffer.wrap(page).getInt(TEXT_ENCODING);
  }

  /** The same in place, for a page at an offset. */
  public static void addToCounters(MemorySegment memory, long page, long amount) {
    memory.set(INT, page + CHANGE_COUNTER, memory.get(INT, page + CHANGE_COUNTER) + (int) amount);
    memory.set(INT, page + LAST_WRITER, memory.get(INT, page + LAST_WRITER) + (int) amount);
  }

  /** All of the header but what changes with the data. It changes with the schema. */
  public static ByteString settings(byte[] page) {
    return ByteString.copyFrom(page, 0, CHANGE_COUNTER)
        .concat(ByteString.copyFrom(page, SCHEMA_COOKIE, LAST_WRITER - SCHEMA_COOKIE));
  }

  /** The part of the {@link #settings} that says how the file is laid out. */
  public static ByteString format(byte[] page) {
    byte[] format = Arrays.copyOf(page, APPLICATION_ID);
    Arrays.fill(format, CHANGE_COUNTER, SCHEMA_FORMAT, (byte) 0);
    ByteBuffer fields = ByteBuffer.wrap(format).putInt(USER_VERSION, 0);
    // It is zero unless the file has auto_vacuum.
    fields.putInt(LAST_ROOT_PAGE, Integer.signum(fields.getInt(LAST_ROOT_PAGE)));
    return ByteString.copyFrom(format);
  }

  /** Whether two headers have the same {@link #settings}. */
  public static boolean sameSettings(byte[] a, byte[] b) {
    return same(a, b, 0, CHANGE_COUNTER) && same(a, b, SCHEMA_COOKIE, LAST_WRITER);
  }

  /** Whether this is the page that merely locking an empty database creates. */
  public static boolean isBlank(byte[] page) {
    return same(page, new byte[LAST_WRITER], SCHEMA_COOKIE, LAST_WRITER);
  }

  /** Whether two versions of the page differ only in what every commit stamps on it. */
  public static boolean sameContent(byte[] a, byte[] b) {
    return same(a, b, 0, CHANGE_COUNTER)
        && same(a, b, PAGE_COUNT, LAST_WRITER)
        && same(a, b, END, Page.BYTES);
  }

  private static boolean same(byte[] a, byte[] b, int from, int to) {
    return Arrays.equals(a, from, to, b, from, to);
  }
}
