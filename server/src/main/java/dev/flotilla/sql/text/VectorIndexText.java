package dev.flotilla.sql.text;

import static dev.flotilla.sql.text.SqlTokens.unquote;
import static dev.flotilla.sqlite.SqlFunction.error;
import static dev.flotilla.sqlite.vector.VectorFunctions.INDEX_MARKER;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.vector.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The parts of {@code CREATE INDEX i ON t (libsql_vector_idx(column, 'option', ...)) WHERE ...}.
 * Names and options are unquoted.
 *
 * @param schema empty if the table may be in either
 * @param condition that of a partial index, or else {@code 1}
 * @param beforeShape the statement up to the end of the column's name
 * @param afterShape the rest of it, without the option that holds the shape
 */
public record VectorIndexText(
    String schema,
    String name,
    String table,
    String column,
    List<String> options,
    String condition,
    String beforeShape,
    String afterShape) {

  /**
   * Reads a statement that SQLite has accepted. Empty unless it is such a definition.
   *
   * @param defaultSchema holds unless the statement names one
   */
  public static Optional<VectorIndexText> parse(String sql, String defaultSchema) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    boolean creates = tokens.skip("CREATE");
    boolean isUnique = tokens.skip("UNIQUE");
    if (!creates || !tokens.skip("INDEX")) {
      return Optional.empty();
    }
    String schema = defaultSchema;
    String name = "";
    while (!tokens.skip("ON") && !tokens.isAt("")) {
      schema = tokens.skip(".") ? name : schema;
      name = unquote(tokens.next());
    }
    String table = unquote(tokens.next());
    if (!skipToArguments(tokens)) {
      return Optional.empty();
    }
    if (isUnique) {
      throw error("vector index: it cannot be UNIQUE");
    }
    String column = unquote(tokens.next());
    int shapeStart = tokens.previousEnd();
    int shapeEnd = shapeStart;
    if (!isAtEndOfArgument(tokens)) {
      throw notAColumn();
    }
    List<String> options = new ArrayList<>();
    while (tokens.skip(",")) {
      options.add(readOption(tokens));
      if (options.size() == 1 && Shape.ofOption(options.getFirst()).isPresent()) {
        shapeEnd = tokens.previousEnd();
      }
    }
    return Optional.of(
        new VectorIndexText(
            schema,
            name,
            table,
            column,
            options,
            readCondition(tokens, sql),
            sql.substring(0, shapeStart),
            sql.substring(shapeEnd)));
  }

  /** Starts at the list of what is indexed. False if none of that is a call of the marker. */
  private static boolean skipToArguments(SqlTokens tokens) {
    for (boolean isFirst = true; tokens.skip(isFirst ? "(" : ","); isFirst = false) {
      int brackets = skipAll(tokens, "(");
      if (Ascii.equalsIgnoreCase(unquote(tokens.next()), INDEX_MARKER) && tokens.skip("(")) {
        if (!isFirst) {
          throw notAlone();
        }
        return true;
      }
      tokens.skipItem();
      for (; brackets > 0 && !tokens.isAt(""); tokens.skipItem()) {
        brackets -= tokens.next().equals(")") ? 1 : 0;
      }
    }
    return false;
  }

  private static String readOption(SqlTokens tokens) {
    String option = tokens.next();
    if (!(option.startsWith("'") || option.startsWith("\"")) || !isAtEndOfArgument(tokens)) {
      throw error("vector index: all arguments after first must be strings");
    }
    return unquote(option);
  }

  /** Starts at the end of the marker's arguments. */
  private static String readCondition(SqlTokens tokens, String sql) {
    while (tokens.isAt(")") || tokens.isAt("ASC") || tokens.isAt("DESC")) {
      tokens.next();
    }
    if (tokens.isAt("") || tokens.isAt(";")) {
      return "1";
    }
    if (tokens.isAt("COLLATE")) {
      throw error("vector index: collation in expression is forbidden");
    }
    if (!tokens.skip("WHERE")) {
      throw notAlone();
    }
    int start = tokens.start();
    tokens.skipItem();
    return sql.substring(start, tokens.previousEnd());
  }

  private static int skipAll(SqlTokens tokens, String sign) {
    int count = 0;
    while (tokens.skip(sign)) {
      count++;
    }
    return count;
  }

  private static boolean isAtEndOfArgument(SqlTokens tokens) {
    return tokens.isAt(",") || tokens.isAt(")");
  }

  public static SqliteException notAColumn() {
    return error("vector index: " + INDEX_MARKER + " first argument must be a column token");
  }

  private static SqliteException notAlone() {
    return error(
        "vector index: must contain exactly one column wrapped into the %s function"
            .formatted(INDEX_MARKER));
  }

  /** Empty for a definition as apps and libSQL write it. */
  public Optional<Shape> shape() {
    return options.stream().findFirst().flatMap(Shape::ofOption);
  }

  public String withShape(Shape shape) {
    return beforeShape + ", " + Quote.text(shape.toOption()) + afterShape;
  }
}
