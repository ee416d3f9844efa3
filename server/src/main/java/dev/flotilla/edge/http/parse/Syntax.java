package dev.flotilla.edge.http.parse;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** HTTP's classes of characters (RFC 9110, 5.5 and 5.6). Each scan stops at {@code until}. */
final class Syntax {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int DELETE = 0x7f;
  private static final boolean[] TOKEN = new boolean[256];

  static {
    for (char each = '!'; each < DELETE; each++) {
      TOKEN[each] = "\"(),/:;<=>?@[\\]{}".indexOf(each) < 0;
    }
  }

  private Syntax() {}

  static Failure malformed(String reason) {
    return Code.BAD_REQUEST.because("the request is not valid HTTP: " + reason);
  }

  static boolean isToken(byte value) {
    return TOKEN[value & 0xff];
  }

  static boolean isBlank(byte value) {
    return value == ' ' || value == '\t';
  }

  /** Whether a field's value may hold it. */
  static boolean isText(byte value) {
    return ((value & 0xff) >= ' ' && value != DELETE) || value == '\t';
  }

  static int endOfToken(byte[] bytes, int from, int until) {
    int at = from;
    while (at < until && isToken(bytes[at])) {
      at++;
    }
    return at;
  }

  /** The first space or control character. */
  static int endOfWord(byte[] bytes, int from, int until) {
    return firstControl(bytes, from, until, ' ' + 1);
  }

  static int endOfText(byte[] bytes, int from, int until) {
    int at = firstControl(bytes, from, until, ' ');
    while (at < until && bytes[at] == '\t') {
      at = firstControl(bytes, at + 1, until, ' ');
    }
    return at;
  }

  /** Compares with lower-case letters, digits, dashes and spaces, in text that has no controls. */
  static boolean equalsIgnoreCase(byte[] bytes, int from, int until, String lowerCase) {
    if (until - from != lowerCase.length()) {
      return false;
    }
    for (int at = from; at < until; at++) {
      if ((bytes[at] | 0x20) != lowerCase.charAt(at - from)) {
        return false;
      }
    }
    return true;
  }

  /** The first byte that is below {@code least} or is DEL. It tests eight at a time. */
  private static int firstControl(byte[] bytes, int from, int until, int least) {
    int at = from;
    for (; at <= until - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long found = below(word, least) | below(word ^ (EACH_BYTE * DELETE), 1);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < until && (bytes[at] & 0xff) >= least && bytes[at] != DELETE) {
      at++;
    }
    return at;
  }

  /** Its lowest set bit lies in the first byte that is below {@code least}. */
  private static long below(long word, int least) {
    return (word - EACH_BYTE * least) & ~word & (EACH_BYTE << 7);
  }
}
