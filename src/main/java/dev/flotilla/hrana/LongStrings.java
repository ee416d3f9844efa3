package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the long strings of a JSON text straight from its bytes. The parser would take five times
 * their size, partly in small pieces that a collection has to copy. It still passes over them, and
 * so refuses control characters.
 */
final class LongStrings {
  static final int MIN_BYTES = 64 << 10;

  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_BYTES = 6;

  private final ByteString text;

  /** The offset of each one's closing quote, by that of its opening quote. */
  private final Map<Long, Integer> ends;

  private LongStrings(ByteString text, Map<Long, Integer> ends) {
    this.text = text;
    this.ends = ends;
  }

  /** Null if there are none. */
  static @Nullable LongStrings in(ByteString text) {
    if (text.size() < MIN_BYTES) {
      return null;
    }
    Map<Long, Integer> ends = new HashMap<>();
    int offset = 0;
    int start = -1;
    boolean escaped = false;
    for (ByteBuffer block : text.asReadOnlyByteBufferList()) {
      for (int i = block.position(); i < block.limit(); i++, offset++) {
        byte next = block.get(i);
        if (escaped || next == '\\') {
          escaped = !escaped;
        } else if (next == '"') {
          if (start >= 0 && offset - start >= MIN_BYTES) {
            ends.put((long) start, offset);
          }
          start = start < 0 ? offset : -1;
        }
      }
    }
    return ends.isEmpty() ? null : new LongStrings(text, ends);
  }

  /** The content, as UTF-8, of the string that opens at {@code offset}, or null if it is short. */
  @Nullable ByteBuffer at(long offset) {
    Integer end = ends.get(offset);
    if (end == null) {
      return null;
    }
    byte[] bytes = text.substring((int) offset + 1, end).toByteArray();
    int length = unescape(bytes);
    if (!Utf8.isWellFormed(bytes, 0, length)) {
      throw invalid("is not UTF-8");
    }
    return ByteBuffer.wrap(bytes, 0, length);
  }

  /** Works in place, since an escape is longer than what it stands for. Gives the new length. */
  private static int unescape(byte[] bytes) {
    int length = 0;
    for (int from = 0; from < bytes.length; ) {
      if (bytes[from] != '\\') {
        bytes[length++] = bytes[from++];
      } else if (ESCAPES.indexOf(bytes[from + 1]) >= 0) {
        bytes[length++] = (byte) ESCAPED.charAt(ESCAPES.indexOf(bytes[from + 1]));
        from += 2;
      } else {
        int codePoint = codePointAt(bytes, from);
        from += UNICODE_ESCAPE_BYTES * Character.charCount(codePoint);
        for (byte part : Character.toString(codePoint).getBytes(UTF_8)) {
          bytes[length++] = part;
        }
      }
    }
    return length;
  }

  private static int codePointAt(byte[] bytes, int escape) {
    char first = charAt(bytes, escape);
    if (!Character.isSurrogate(first)) {
      return first;
    }
    int next = escape + UNICODE_ESCAPE_BYTES;
    char second = isUnicodeEscape(bytes, next) ? charAt(bytes, next) : 0;
    if (!Character.isSurrogatePair(first, second)) {
      throw invalid("has an unpaired surrogate, which UTF-8 cannot hold");
    }
    return Character.toCodePoint(first, second);
  }

  private static boolean isUnicodeEscape(byte[] bytes, int at) {
    return at + UNICODE_ESCAPE_BYTES <= bytes.length && bytes[at] == '\\' && bytes[at + 1] == 'u';
  }

  private static char charAt(byte[] bytes, int escape) {
    int value = 0;
    for (int i = escape + 2; i < escape + UNICODE_ESCAPE_BYTES; i++) {
      if (!isUnicodeEscape(bytes, escape) || !HexFormat.isHexDigit(bytes[i])) {
        throw invalid("has a bad escape");
      }
      value = value << 4 | HexFormat.fromHexDigit(bytes[i]);
    }
    return (char) value;
  }

  private static Failure invalid(String problem) {
    return Code.BAD_REQUEST.because("the request is not valid JSON: a string " + problem);
  }
}
