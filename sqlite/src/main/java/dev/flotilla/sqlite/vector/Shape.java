package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.SqlFunction.error;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A vector's type and length, which all the vectors of one index share. */
public record Shape(VectorType type, int dimensions) {
  static final int MAX_DIMENSIONS = 65_536;

  private static final Pattern COLUMN_TYPE =
      Pattern.compile("\\s*+(\\w++)\\s*+\\(([^)]*+)\\)\\s*+");

  /**
   * How the option that holds an index's shape starts. To libSQL the option sets {@code search_l}
   * to its default, since libSQL reads no further than the digits. So a definition that is copied
   * from our schema means the same there.
   */
  private static final String OPTION = "search_l=200 for ";

  /** The shape that a column's declared type stands for, such as {@code F32_BLOB(3)}. */
  public static Shape ofColumn(String declared) {
    Matcher parts = COLUMN_TYPE.matcher(declared);
    String name = parts.matches() ? Ascii.toUpperCase(parts.group(1)) : "";
    VectorType type =
        Arrays.stream(VectorType.values())
            .filter(it -> name.equals(it.name()) || name.equals(it.columnType))
            .findFirst()
            .orElseThrow(() -> badColumn("unexpected vector column type", declared));
    String digits = parts.group(2).strip();
    if (!CharMatcher.inRange('0', '9').matchesAllOf(digits)) {
      throw badColumn("non digit symbol in vector column parameter", declared);
    }
    Integer dimensions = Ints.tryParse(digits);
    if (dimensions == null || dimensions > MAX_DIMENSIONS) {
      throw badColumn("max vector dimension exceeded", declared);
    }
    if (dimensions == 0) {
      throw badColumn("vector column must have non-zero dimension for index", declared);
    }
    return new Shape(type, dimensions);
  }

  private static SqliteException badColumn(String problem, String declared) {
    return error("vector index: " + problem + ": " + declared);
  }

  /** Empty unless the option was made by {@link #toOption}. */
  public static Optional<Shape> ofOption(String option) {
    return option.startsWith(OPTION)
        ? Optional.of(ofColumn(option.substring(OPTION.length())))
        : Optional.empty();
  }

  /** The first option of {@code libsql_vector_idx}, with which that function checks each vector. */
  public String toOption() {
    return OPTION + type.columnType + "(" + dimensions + ")";
  }

  /** The bytes of such a vector's blob, without those at its end that tell its type and length. */
  public int dataBytes() {
    return switch (type) {
      case FLOAT32 -> dimensions * Float.BYTES;
      case FLOAT64 -> dimensions * Double.BYTES;
      case FLOAT1BIT -> Math.ceilDiv(dimensions, Byte.SIZE);
      case FLOAT8 -> (Math.ceilDiv(dimensions, Float.BYTES) + 2) * Float.BYTES;
      case FLOAT16, FLOATB16 -> dimensions * Short.BYTES;
    };
  }

  /** Fails an index's {@code operation}, an insert or a search, for a vector of another shape. */
  public void require(Shape given, String operation) {
    if (given.dimensions != dimensions) {
      throw error(
          "vector index(%s): dimensions are different: %s != %s"
              .formatted(operation, given.dimensions, dimensions));
    }
    if (given.type != type) {
      throw error(
          "vector index(%s): vector type differs from column type: %s != %s"
              .formatted(operation, given.type.code(), type.code()));
    }
  }
}
