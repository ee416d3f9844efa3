package dev.flotilla.sqlite.ffi;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Native memory by address. Pointers are {@code long}s here, so that a call allocates nothing. */
public final class Memory {
  public static final long NULL = 0;
  public static final int WORD_BYTES = Long.BYTES;

  /** The destructor that tells SQLite to make its own copy of a value. */
  public static final long TRANSIENT = -1;

  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private Memory() {}

  public static long getLong(long address) {
    return ALL.get(JAVA_LONG, address);
  }

  public static void putLong(long address, long value) {
    ALL.set(JAVA_LONG, address, value);
  }

  public static int getInt(long address) {
    return ALL.get(JAVA_INT_UNALIGNED, address);
  }

  public static void putInt(long address, int value) {
    ALL.set(JAVA_INT, address, value);
  }

  public static byte getByte(long address) {
    return ALL.get(JAVA_BYTE, address);
  }

  public static byte[] getBytes(long address, int length) {
    byte[] bytes = new byte[length];
    MemorySegment.copy(ALL, JAVA_BYTE, address, bytes, 0, length);
    return bytes;
  }

  public static void getBytes(long address, byte[] into, int at, int length) {
    MemorySegment.copy(ALL, JAVA_BYTE, address, into, at, length);
  }

  public static void putBytes(long address, byte[] bytes, int from, int until) {
    MemorySegment.copy(bytes, from, ALL, JAVA_BYTE, address, until - from);
  }

  public static @Nullable String getStringOrNull(long address) {
    return address == NULL ? null : ALL.getString(address);
  }

  /** The C string at an address, where a null pointer is the empty string. */
  public static String getString(long address) {
    return address == NULL ? "" : ALL.getString(address);
  }

  public static MemorySegment slice(long address, long length) {
    return ALL.asSlice(address, length);
  }

  /** A C string that lasts as long as the process. */
  public static long constant(String text) {
    return Arena.global().allocateFrom(text).address();
  }

  /** An array or struct of 64-bit fields that lasts as long as the process. */
  public static long constant(long... words) {
    return Arena.global().allocateFrom(JAVA_LONG, words).address();
  }
}
