package dev.flotilla.sql.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.RowKey;
import dev.flotilla.sql.schema.VectorIndex;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Statement.Step;
import dev.flotilla.sqlite.TableFunction;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.vector.SketchFilter;
import dev.flotilla.sqlite.vector.VectorBlob;
import dev.flotilla.sqlite.vector.VectorFunctions;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code vector_top_k(index, vector, k)}. It is a query of the index's table, on the
 * caller's connection. So it is exact, sees the caller's transaction, and has the caller's limits
 * on time and memory. Where it can, a quicker {@link PageSearch} stands in for that query, once the
 * query has been found to be allowed.
 */
final class VectorSearch implements TableFunction.Rows {
  /** In rows. It is so high that SQLite searches once, and then joins the other tables. */
  private static final double COST = 100_000;

  static final TableFunction FUNCTION =
      new TableFunction(
          "vector_top_k", List.of("id"), List.of("idx", "vector", "k"), COST, VectorSearch::start);

  private static final int INDEX = 0;
  private static final int VECTOR = 1;
  private static final int COUNT = 2;

  private record Name(String schema, String index) {}

  private final Connection connection;
  private final String key;
  private final Statement nearest;
  private final @Nullable SketchFilter filter;
  private long position = -1;

  private VectorSearch(VectorIndex index, long count, @Nullable SketchFilter filter) {
    String rows = filter == null ? index.rows() : index.rowsThatMayBeNear();
    this.connection = index.connection();
    this.key = index.key();
    this.filter = filter;
    this.nearest =
        connection.prepare(
            "SELECT %s %s ORDER BY %s NULLS LAST, 1 LIMIT %s"
                .formatted(key, rows, distance(index), count));
  }

  private static TableFunction.Rows start(Connection connection, FunctionArguments arguments) {
    if (arguments.count() <= COUNT) {
      throw error("got " + arguments.count() + " parameters, expected 3");
    }
    VectorBlob vector = VectorFunctions.argument(arguments, VECTOR);
    long count = count(arguments);
    Name name = name(arguments);
    // While it is open, the connection keeps its read lock.
    try (Statement definition =
        connection.prepare(
            "SELECT sql, rootpage FROM %s.sqlite_schema WHERE type = 'index' AND name = ? COLLATE NOCASE"
                .formatted(name.schema()))) {
      definition.bindText(1, UTF_8.encode(name.index()));
      String sql = definition.step() == Step.ROW ? new String(definition.getText(0), UTF_8) : "";
      VectorIndex index =
          VectorIndex.stored(connection, name.schema(), sql)
              .orElseThrow(() -> error("failed to parse vector index parameters"));
      index.shape().require(vector.shape(), "search");
      VectorSearch search =
          SketchFilter.of(vector, index.metric(), count)
              .flatMap(filter -> withFilter(index, count, filter))
              .orElseGet(() -> new VectorSearch(index, count, null));
      search.bindAndCheck(arguments);
      if (search.filter == null || !search.mayReadPages(index)) {
        return search;
      }
      search.close();
      try (Statement distance =
          connection.prepare(
              "SELECT %s %s AND %s = ?".formatted(distance(index), index.rows(), search.key))) {
        arguments.bind(VECTOR, distance, 1);
        return new PageSearch(
            connection.functionWork(), (int) definition.getLong(1), search.filter, distance);
      }
    }
  }

  private static String distance(VectorIndex index) {
    return "%s(%s, ?)".formatted(index.metric().function(), index.vector());
  }

  /** A search that fails here is closed. */
  private void bindAndCheck(FunctionArguments arguments) {
    try {
      arguments.bind(VECTOR, nearest, 1);
      connection.functionWork().checkPlan(nearest);
    } catch (SqlFailure refusal) {
      close();
      // Any other exception would interrupt the caller, and so end its transaction.
      throw refusal.isAboutRights()
          ? SqlFunction.refusal(refusal.getMessage())
          : error(refusal.getMessage());
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** A transaction's writes may be in SQLite's cache alone, and temporary tables are elsewhere. */
  private boolean mayReadPages(VectorIndex index) {
    return !connection.isWriting()
        && index.text().schema().equals("main")
        && index.text().shape().isPresent()
        && RowKey.isRowid(key);
  }

  /** Empty if SQLite cannot tell that a partial index serves its own condition. */
  private static Optional<VectorSearch> withFilter(
      VectorIndex index, long count, SketchFilter filter) {
    try {
      return Optional.of(new VectorSearch(index, count, filter));
    } catch (SqliteException e) {
      if (!e.getMessage().equals("no query solution")) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** JavaScript's clients send every number as a float. */
  private static long count(FunctionArguments arguments) {
    Statement.Type type = arguments.type(COUNT);
    if (type != Statement.Type.INTEGER && type != Statement.Type.FLOAT) {
      throw badCount("an integer, but unexpected type of value");
    }
    if (arguments.getDouble(COUNT) % 1 != 0) {
      throw badCount("an integer, but float value");
    }
    if (arguments.getLong(COUNT) < 0) {
      throw badCount("a non-negative integer, but negative value");
    }
    return arguments.getLong(COUNT);
  }

  private static Name name(FunctionArguments arguments) {
    if (arguments.type(INDEX) != Statement.Type.TEXT) {
      throw error("first parameter (index) must be a string");
    }
    String name = arguments.getText(INDEX);
    int dot = name.indexOf('.');
    String schema = dot < 0 ? "main" : name.substring(0, dot);
    if (!List.of("main", "temp").contains(Ascii.toLowerCase(schema))) {
      throw error("unknown schema '" + schema + "'");
    }
    return new Name(Ascii.toLowerCase(schema), name.substring(dot + 1));
  }

  private static SqliteException badCount(String wanted) {
    return error("third parameter (k) must be " + wanted + " were provided");
  }

  private static SqliteException error(String problem) {
    return SqlFunction.error("vector index(search): " + problem);
  }

  @Override
  public boolean next() {
    boolean found = filter == null ? step() : filter.during(this::step);
    if (++position == 0) {
      // The first step has visited every row. The others only take rows from the sorter.
      connection.functionWork().addRowsVisited(nearest.takeRowsVisited());
    }
    return found;
  }

  private boolean step() {
    return nearest.step() == Step.ROW;
  }

  @Override
  public void column(int column, FunctionResult result) {
    if (column == 0) {
      result.setFrom(nearest, 0);
    }
  }

  @Override
  public long rowid() {
    return nearest.type(0) == Statement.Type.INTEGER ? nearest.getLong(0) : position;
  }

  @Override
  public void close() {
    nearest.close();
  }
}
