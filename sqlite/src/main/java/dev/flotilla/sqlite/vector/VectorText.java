package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.SqlFunction.error;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.flotilla.sqlite.error.SqliteException;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;

/** A vector as text, such as {@code [1, -2, 0.5]}. White space is ignored, even in a number. */
final class VectorText {
  private static final int MAX_NUMBER_BYTES = 1024;
  private static final MathContext PRINTED_DIGITS = new MathContext(6);
  private static final int LEAST_PLAIN_EXPONENT = -4;
  private static final byte END = 0;

  private final MemorySegment utf8;
  private final byte[] number = new byte[MAX_NUMBER_BYTES];
  private long offset;
  private byte current;

  private VectorText(MemorySegment utf8) {
    this.utf8 = utf8;
    advance();
  }

  static double[] parse(MemorySegment utf8) {
    return new VectorText(utf8).readVector();
  }

  private double[] readVector() {
    if (!skip('[')) {
      throw error("vector: must start with '['");
    }
    ImmutableDoubleArray.Builder components = ImmutableDoubleArray.builder();
    for (int count = 0; count == 0 ? current != ']' : skip(','); count++) {
      components.add(readNumber(count));
      if (count == Shape.MAX_DIMENSIONS) {
        throw error("vector: max size exceeded " + Shape.MAX_DIMENSIONS);
      }
    }
    advance();
    if (current != END) {
      throw error("vector: non-space symbols after closing ']' are forbidden");
    }
    return components.build().toArray();
  }

  /** Stops at the comma or the bracket that follows the number. */
  private double readNumber(int position) {
    int length = 0;
    // The parser would also take Java's own forms, such as NaN, 1f and 0x1p3.
    boolean hasOtherLetters = false;
    for (; current != ',' && current != ']'; advance()) {
      if (current == END) {
        throw error("vector: must end with ']'");
      }
      if (length == MAX_NUMBER_BYTES) {
        throw error(
            "vector: float string length exceeded %s characters: '%s'"
                .formatted(MAX_NUMBER_BYTES, new String(number, UTF_8)));
      }
      hasOtherLetters |= (current < '+' || current > '9') && current != 'e' && current != 'E';
      number[length++] = current;
    }
    if (hasOtherLetters) {
      throw invalidNumber(position, length);
    }
    try {
      return JavaDoubleParser.parseDouble(number, 0, length);
    } catch (NumberFormatException _) {
      throw invalidNumber(position, length);
    }
  }

  private SqliteException invalidNumber(int position, int length) {
    return error(
        "vector: invalid float at position %s: '%s'"
            .formatted(position, new String(number, 0, length, UTF_8)));
  }

  private boolean skip(char sign) {
    boolean isThere = current == sign;
    if (isThere) {
      advance();
    }
    return isThere;
  }

  private void advance() {
    do {
      current = offset < utf8.byteSize() ? utf8.get(JAVA_BYTE, offset++) : END;
    } while (current == ' ' || (current >= '\t' && current <= '\r'));
  }

  static String print(double[] components) {
    return Arrays.stream(components).mapToObj(VectorText::print).collect(joining(",", "[", "]"));
  }

  /** As SQLite's {@code %g} does. Java's would keep trailing zeros. */
  private static String print(double component) {
    if (!Double.isFinite(component)) {
      return Double.toString(component).replace("Infinity", "Inf");
    }
    BigDecimal rounded = new BigDecimal(component, PRINTED_DIGITS).stripTrailingZeros();
    int exponent = rounded.precision() - rounded.scale() - 1;
    if (exponent >= LEAST_PLAIN_EXPONENT && exponent < PRINTED_DIGITS.getPrecision()) {
      return rounded.toPlainString();
    }
    return rounded.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }
}
