package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Utf8;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Checks a JSON text against RFC 8259, and notes where each value lies. Values are numbered in the
 * order in which they begin, and an object's names count as values. Nothing is decoded, and nothing
 * is allocated for a text like the last one.
 */
final class JsonTape {
  enum Kind {
    OBJECT,
    ARRAY,
    STRING,
    /** A string with a backslash in it. */
    ESCAPED_STRING,
    NUMBER,
    TRUE,
    FALSE,
    NULL
  }

  static final String ESCAPES = "\"\\/bfnrt";

  private static final Kind[] KINDS = Kind.values();
  private static final int KIND_BITS = 3;
  private static final int INTS_PER_VALUE = 3;
  private static final int FIRST_INTS = 64 * INTS_PER_VALUE;
  private static final int KEPT_INTS = Buffer.KEPT_BYTES / Integer.BYTES;
  private static final int MAX_NUMBER_BYTES = 1_000;

  private static final byte[] NONE = {};
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);
  private static final byte[] NULL = "null".getBytes(US_ASCII);

  /** For each value: its first byte, its end, and the number after its last part with its kind. */
  private int[] tape = new int[FIRST_INTS];

  private int values;
  private byte[] text = NONE;
  private int position;
  private int end;

  /** The whole text becomes value 0. */
  void parse(Buffer json) {
    text = json.array();
    end = json.size();
    values = 0;
    position = 0;
    skip(BYTE_ORDER_MARK);
    if (!skipSpace()) {
      throw Code.BAD_REQUEST.because("the request is empty; expected a JSON object");
    }
    value(1);
    if (skipSpace()) {
      throw Code.BAD_REQUEST.because("the request goes on after its JSON object");
    }
  }

  /** Lets go of the text, and of a tape that has grown large. */
  void clear() {
    text = NONE;
    if (tape.length > KEPT_INTS) {
      tape = new int[FIRST_INTS];
    }
  }

  byte[] text() {
    return text;
  }

  Kind kind(int value) {
    return KINDS[tape[value * INTS_PER_VALUE + 2] & ((1 << KIND_BITS) - 1)];
  }

  /** Where a number or a string starts in the text. A string's quotes are left out. */
  int from(int value) {
    return tape[value * INTS_PER_VALUE];
  }

  int until(int value) {
    return tape[value * INTS_PER_VALUE + 1];
  }

  /** The first value that is neither this one nor a part of it. */
  int after(int value) {
    return tape[value * INTS_PER_VALUE + 2] >>> KIND_BITS;
  }

  @SuppressWarnings("EnumOrdinal") // It never leaves the tape.
  private void value(int depth) {
    int first = peek();
    int slot = values++ * INTS_PER_VALUE;
    if (slot == tape.length) {
      tape = Arrays.copyOf(tape, 2 * slot);
    }
    int quote = first == '"' ? 1 : 0;
    int from = position + quote;
    Kind kind =
        switch (first) {
          case '{' -> container(Kind.OBJECT, '}', depth);
          case '[' -> container(Kind.ARRAY, ']', depth);
          case '"' -> string();
          case 't' -> literal(TRUE, Kind.TRUE);
          case 'f' -> literal(FALSE, Kind.FALSE);
          case 'n' -> literal(NULL, Kind.NULL);
          default -> number();
        };
    tape[slot] = from;
    tape[slot + 1] = position - quote;
    tape[slot + 2] = values << KIND_BITS | kind.ordinal();
  }

  private Kind container(Kind kind, char close, int depth) {
    if (depth > Encoding.MAX_DEPTH) {
      throw Code.BAD_REQUEST.because("the request's nesting depth exceeds " + Encoding.MAX_DEPTH);
    }
    position++;
    if (take(close)) {
      return kind;
    }
    do {
      if (kind == Kind.OBJECT) {
        check(peek() == '"', "expected a name in double quotes");
        value(depth + 1);
        check(take(':'), "expected a colon");
      }
      value(depth + 1);
    } while (take(','));
    check(take(close), "expected a comma or a closing bracket");
    return kind;
  }

  private Kind string() {
    Kind kind = Kind.STRING;
    int from = ++position;
    int bits = 0;
    while (true) {
      int at = position;
      for (byte next; at < end && (next = text[at]) != '"' && next != '\\'; at++) {
        if ((next & 0xe0) == 0) {
          position = at;
          throw invalid("a control character in a string must be escaped");
        }
        bits |= next;
      }
      position = at;
      if (next() == '"') {
        check(bits >= 0 || Utf8.isWellFormed(text, from, at - from), "Invalid UTF-8 in a string");
        return kind;
      }
      kind = Kind.ESCAPED_STRING;
      escape();
    }
  }

  private void escape() {
    int letter = next();
    check(letter == 'u' || ESCAPES.indexOf(letter) >= 0, "a string has a bad escape");
    for (int digits = letter == 'u' ? 4 : 0; digits > 0; digits--) {
      check(HexFormat.isHexDigit(next()), "a string has a bad escape");
    }
  }

  private Kind number() {
    int from = position;
    skip('-');
    check(skip('0') || skipDigits(), "expected a value");
    check(!skip('.') || skipDigits(), "expected a digit");
    if (skip('e') || skip('E')) {
      var _ = skip('+') || skip('-');
      check(skipDigits(), "expected a digit");
    }
    check(position - from <= MAX_NUMBER_BYTES, "a number is too long");
    return Kind.NUMBER;
  }

  private Kind literal(byte[] spelling, Kind kind) {
    check(skip(spelling), "expected a value");
    return kind;
  }

  /** The next byte that is not white space. */
  private int peek() {
    check(skipSpace(), "");
    return text[position];
  }

  private boolean take(char wanted) {
    return peek() == wanted && skip(wanted);
  }

  private int next() {
    check(position < end, "");
    return text[position++];
  }

  /** False at the end of the text. */
  private boolean skipSpace() {
    for (; position < end; position++) {
      byte next = text[position];
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return true;
      }
    }
    return false;
  }

  private boolean skipDigits() {
    int from = position;
    while (position < end && text[position] >= '0' && text[position] <= '9') {
      position++;
    }
    return position > from;
  }

  private boolean skip(char wanted) {
    boolean found = position < end && text[position] == wanted;
    position += found ? 1 : 0;
    return found;
  }

  private boolean skip(byte[] wanted) {
    int until = Math.min(end, position + wanted.length);
    boolean found = Arrays.equals(text, position, until, wanted, 0, wanted.length);
    position += found ? wanted.length : 0;
    return found;
  }

  private void check(boolean holds, String problem) {
    if (!holds) {
      throw invalid(problem);
    }
  }

  private Failure invalid(String problem) {
    return Code.BAD_REQUEST.because(
        "the request is not valid JSON: "
            + (position >= end ? "it ends too early" : problem + ", at byte " + position));
  }
}
