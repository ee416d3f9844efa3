package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.Ascii;
import dev.flotilla.hrana.JsonTape.Kind;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Typed reads of a JSON text's values, by their numbers on its {@link JsonTape}. Errors say where
 * the text went wrong.
 */
final class JsonInput implements AutoCloseable {
  static final int ROOT = 0;
  static final int ABSENT = -1;

  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_BYTES = 6;
  private static final int MAX_NUMBER_CHARS = 1_000;

  /** A field's name, or a string that a field may hold. */
  static final class Word {
    private final String text;
    private final byte[] bytes;

    Word(String text) {
      this.text = text;
      this.bytes = text.getBytes(US_ASCII);
    }
  }

  private final JsonTape tape = new JsonTape();
  private final CharBuffer digits = CharBuffer.allocate(MAX_NUMBER_CHARS);
  private final Buffer scratch = new Buffer();

  JsonInput open(Buffer json) {
    try {
      tape.parse(json);
    } catch (Failure malformed) {
      close();
      throw malformed;
    }
    return this;
  }

  @Override
  public void close() {
    tape.clear();
    scratch.clear();
  }

  /** The value of an object's last field of that name. A null counts as {@link #ABSENT}. */
  int field(int object, Word name) {
    expect(object, tape.kind(object) == Kind.OBJECT, "an object");
    int found = ABSENT;
    for (int key = object + 1, end = tape.after(object); key < end; key = tape.after(key + 1)) {
      if (is(key, name) && tape.kind(key + 1) != Kind.NULL) {
        found = key + 1;
      }
    }
    return found;
  }

  int required(int object, Word name) {
    int value = field(object, name);
    if (value == ABSENT) {
      throw invalid(object, "\"" + name.text + "\" is missing or null");
    }
    return value;
  }

  /** An array's first element. It is {@link #ABSENT} if the array is empty, or absent itself. */
  int first(int array) {
    if (array == ABSENT) {
      return ABSENT;
    }
    expect(array, tape.kind(array) == Kind.ARRAY, "an array");
    return array + 1 < tape.after(array) ? array + 1 : ABSENT;
  }

  /** An object's first name. Its value is the next number, and {@link #next} goes on from that. */
  int firstName(int object) {
    return object + 1 < tape.after(object) ? object + 1 : ABSENT;
  }

  int next(int array, int element) {
    int next = tape.after(element);
    return next < tape.after(array) ? next : ABSENT;
  }

  boolean is(int string, Word word) {
    int from = tape.from(string);
    int until = tape.until(string);
    if (tape.kind(string) == Kind.STRING) {
      return until - from == word.bytes.length
          && Arrays.equals(tape.text(), from, until, word.bytes, 0, word.bytes.length);
    }
    return string(string).equals(word.text);
  }

  Kind kind(int value) {
    return tape.kind(value);
  }

  /** Whether a number has neither a fraction nor an exponent. */
  boolean isWhole(int number) {
    return digits(number).chars().noneMatch(each -> each == '.' || each == 'e' || each == 'E');
  }

  boolean isNumber(int value) {
    return tape.kind(value) == Kind.NUMBER;
  }

  boolean bool(int value) {
    Kind kind = tape.kind(value);
    expect(value, kind == Kind.TRUE || kind == Kind.FALSE, "true or false");
    return kind == Kind.TRUE;
  }

  int int32(int value) {
    return (int) integer(value, Integer.MIN_VALUE, Integer.MAX_VALUE, "a 32-bit integer");
  }

  long uint32(int value) {
    return integer(value, 0, 0xffff_ffffL, "an unsigned 32-bit integer");
  }

  /** From a number or a string. */
  long int64(int value) {
    try {
      return Long.parseLong(digits(value), 0, digits.limit(), 10);
    } catch (NumberFormatException e) {
      throw invalid(value, quote(value) + " is not a 64-bit integer");
    }
  }

  /** From a number. */
  double real(int value) {
    return NumberInput.parseDouble(
        digits(value).array(), 0, digits.limit(), /* useFastParser= */ true);
  }

  String string(int value) {
    Buffer utf8 = utf8(value);
    return new String(utf8.array(), 0, utf8.size(), UTF_8);
  }

  /** A string's content, until the next read. */
  Buffer utf8(int value) {
    copyString(value, scratch.clear());
    return scratch;
  }

  /** Like {@link #utf8}, with no copy unless it has escapes. */
  ByteBuffer view(int value) {
    if (tape.kind(value) == Kind.STRING) {
      return ByteBuffer.wrap(tape.text(), tape.from(value), tape.until(value) - tape.from(value));
    }
    Buffer utf8 = utf8(value);
    return ByteBuffer.wrap(utf8.array(), 0, utf8.size());
  }

  /** Adds a string's content to {@code out}, as UTF-8. */
  void copyString(int value, Buffer out) {
    Kind kind = tape.kind(value);
    expect(value, kind == Kind.STRING || kind == Kind.ESCAPED_STRING, "a string");
    byte[] text = tape.text();
    int from = tape.from(value);
    int until = tape.until(value);
    for (int at = kind == Kind.STRING ? until : from; at < until; ) {
      if (text[at] == '\\') {
        out.put(text, from, at);
        at = unescape(value, at, out);
        from = at;
      } else {
        at++;
      }
    }
    out.put(text, from, until);
  }

  Failure unknownType(int type) {
    return invalid(type, "unknown type " + quote(type));
  }

  Failure invalid(int value, String problem) {
    return Code.BAD_REQUEST.because(
        "invalid request" + (value == ROOT ? "" : " at " + pathTo(value)) + ": " + problem);
  }

  /** Gives the end of the escape. */
  private int unescape(int value, int escape, Buffer out) {
    byte[] text = tape.text();
    if (text[escape + 1] != 'u') {
      out.put(ESCAPED.charAt(JsonTape.ESCAPES.indexOf(text[escape + 1])));
      return escape + 2;
    }
    int end = escape + UNICODE_ESCAPE_BYTES;
    char first = charAt(escape);
    int codePoint = first;
    if (Character.isSurrogate(first)) {
      boolean goesOn = text[end] == '\\' && text[end + 1] == 'u';
      if (!goesOn || !Character.isSurrogatePair(first, charAt(end))) {
        Failure invalid =
            invalid(value, "the string has an unpaired surrogate, which UTF-8 cannot hold");
        throw invalid.code().because(invalid.getMessage(), Redirect.Advice.KEEP_CONNECTION);
      }
      codePoint = Character.toCodePoint(first, charAt(end));
      end += UNICODE_ESCAPE_BYTES;
    }
    out.put(Character.toString(codePoint).getBytes(UTF_8));
    return end;
  }

  private char charAt(int escape) {
    int value = 0;
    for (int at = escape + 2; at < escape + UNICODE_ESCAPE_BYTES; at++) {
      value = value << 4 | HexFormat.fromHexDigit(tape.text()[at]);
    }
    return (char) value;
  }

  private long integer(int value, long least, long most, String expected) {
    expect(value, isNumber(value), expected);
    long integer = int64(value);
    expect(value, least <= integer && integer <= most, expected);
    return integer;
  }

  /** Empty if there are too many to be a number. */
  private CharBuffer digits(int value) {
    Buffer spelled = spelling(value);
    digits.clear();
    for (int at = 0; at < spelled.size() && spelled.size() <= MAX_NUMBER_CHARS; at++) {
      digits.put((char) (spelled.array()[at] & 0xff));
    }
    return digits.flip();
  }

  private Buffer spelling(int value) {
    return isNumber(value)
        ? scratch.clear().put(tape.text(), tape.from(value), tape.until(value))
        : utf8(value);
  }

  private String quote(int value) {
    return '"' + shown(value) + '"';
  }

  /** As it was spelled, since what is wrong may be an escape. */
  private String shown(int value) {
    int length = Math.min(tape.until(value) - tape.from(value), MAX_NUMBER_CHARS);
    return Ascii.truncate(new String(tape.text(), tape.from(value), length, UTF_8), 40, "...");
  }

  private void expect(int value, boolean found, String expected) {
    if (!found) {
      throw invalid(value, "expected " + expected);
    }
  }

  private String pathTo(int value) {
    StringBuilder path = new StringBuilder();
    for (int outer = ROOT; outer != value; ) {
      int index = 0;
      int name = ABSENT;
      int part = outer + 1;
      for (; tape.after(part) <= value; part = tape.after(part)) {
        name = part;
        index++;
      }
      boolean isField = tape.kind(outer) == Kind.OBJECT && index % 2 == 1;
      path.append('/').append(isField ? shown(name) : Integer.toString(index));
      outer = part;
    }
    return path.toString();
  }
}
