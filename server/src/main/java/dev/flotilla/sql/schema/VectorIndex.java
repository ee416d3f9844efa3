package dev.flotilla.sql.schema;

import static dev.flotilla.sqlite.SqlFunction.error;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sql.text.VectorIndexText;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.DeclaredColumn;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.vector.IndexOptions;
import dev.flotilla.sqlite.vector.Metric;
import dev.flotilla.sqlite.vector.Shape;
import dev.flotilla.sqlite.vector.SketchFilter;
import dev.flotilla.sqlite.vector.VectorFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * An index on {@code libsql_vector_idx(column)}, in the schema that a connection has loaded.
 *
 * <p>To SQLite it is an index on an expression, which refuses a vector of the wrong shape and gives
 * a small sketch of any other. A function cannot tell which column it is called for, so the stored
 * definition passes it the shape as an option.
 */
public record VectorIndex(Connection connection, VectorIndexText text) {
  /** Empty unless the statement, which SQLite has accepted, creates such an index. */
  public static Optional<VectorIndex> of(Connection connection, String sql) {
    return VectorIndexText.parse(sql, "").map(text -> new VectorIndex(connection, text));
  }

  /** The same for a definition from the table of a schema, {@code main} or {@code temp}. */
  public static Optional<VectorIndex> stored(Connection connection, String schema, String sql) {
    return VectorIndexText.parse(sql, schema).map(text -> new VectorIndex(connection, text));
  }

  /** The vector indexes of the main database. */
  public static List<VectorIndex> allOf(Connection connection) {
    List<VectorIndex> all = new ArrayList<>();
    TextTally tally = new TextTally();
    try (Statement rows =
        connection.prepare(
            "SELECT sql FROM main.sqlite_schema WHERE type = 'index' AND sql LIKE '%%%s%%'"
                .formatted(VectorFunctions.INDEX_MARKER))) {
      while (rows.step() == Statement.Step.ROW) {
        stored(connection, "main", tally.add(new String(rows.getText(0), UTF_8)))
            .ifPresent(all::add);
      }
    }
    return all;
  }

  /** The definition to store, with the shape of the column. Throws where libSQL would refuse it. */
  public String checkedDefinition() {
    Shape shape = shapeOfColumn();
    var _ = IndexOptions.check(text.options(), shape);
    var _ = key();
    return text.withShape(shape);
  }

  /** Drops it and creates it again, as the schema's last entry. It keeps any shape that it has. */
  public void makeAnew() {
    String definition = text.shape().map(text::withShape).orElseGet(this::checkedDefinition);
    connection.execute("DROP INDEX " + Quote.name(text.name()));
    connection.execute(definition);
  }

  /** As in libSQL, it stays what it was when the index was made, even if the column is altered. */
  public Shape shape() {
    return text.shape().orElseGet(this::shapeOfColumn);
  }

  public Metric metric() {
    return IndexOptions.check(text.options(), shape());
  }

  /** The column of vectors, as SQL. */
  public String vector() {
    return Quote.name(text.column());
  }

  /** The {@code FROM} and {@code WHERE} clauses that give the rows that are in the index. */
  public String rows() {
    return "FROM %s WHERE %s NOTNULL AND (%s)".formatted(table(), vector(), text.condition());
  }

  /** The same for the rows that pass a {@link SketchFilter}, which sees each entry once. */
  public String rowsThatMayBeNear() {
    String options =
        text.options().stream().map(it -> ", " + Quote.text(it)).collect(Collectors.joining());
    String entry = "%s(%s%s)".formatted(VectorFunctions.INDEX_MARKER, vector(), options);
    return "FROM %s INDEXED BY %s WHERE %s(%s) AND %s NOTNULL AND (%s)"
        .formatted(
            table(), Quote.name(text.name()), SketchFilter.NAME, entry, vector(), text.condition());
  }

  /** What a search gives for a row, as SQL: its rowid, or else its primary key. */
  public String key() {
    List<String> key = RowKey.of(connection, text.schema(), text.table());
    if (key.size() != 1) {
      throw error("vector index: unsupported for tables without ROWID and composite primary key");
    }
    return key.getFirst();
  }

  private Shape shapeOfColumn() {
    return Shape.ofColumn(find(text.column()).orElseThrow(VectorIndexText::notAColumn).type());
  }

  private Optional<DeclaredColumn> find(String column) {
    return DeclaredColumn.find(connection, text.schema(), text.table(), column);
  }

  private String table() {
    String schema = text.schema().isEmpty() ? "" : Quote.name(text.schema()) + ".";
    return schema + Quote.name(text.table());
  }
}
