package dev.flotilla.host.copy;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SqlSplitter;
import dev.flotilla.sql.sandbox.StoredOperations;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.text.Quote;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Makes a file that has another's schema and stored operations, and no other rows. It starts from
 * nothing, so no byte of a row, a statistic or a counter can stay in it. It blocks, on a thread for
 * SQL.
 */
final class SchemaCopy {
  private static final List<String> SETTINGS =
      List.of("encoding", "auto_vacuum", "application_id", "user_version");

  /**
   * A virtual table may read the columns of a table or a view, and makes its own shadows. A user's
   * table can be named like a shadow, and is made if it is still missing.
   */
  private static final String DEFINITIONS =
      """
      SELECT s.name, s.sql, t.type IS 'shadow', s.type FROM main.sqlite_schema s
      LEFT JOIN temp.pragma_table_list t ON s.type = 'table' AND t.schema = 'main' AND t.name = s.name
      WHERE s.sql NOTNULL AND s.name NOT LIKE 'sqlite\\_%' ESCAPE '\\'
      ORDER BY CASE coalesce(t.type, s.type)
        WHEN 'table' THEN 1 WHEN 'view' THEN 2 WHEN 'virtual' THEN 3 WHEN 'shadow' THEN 4 ELSE 5
      END, s.rowid
      """;

  private final Connection from;
  private final Connection to;

  private SchemaCopy(Connection from, Connection to) {
    this.from = from;
    this.to = to;
  }

  /** Gives the new file's pages, end to end. The source has at least one. */
  static ByteString of(
      Sqlite library, RemoteFile source, BooleanSupplier isOverdue, ScratchMemory memory) {
    ScratchBounds bounds = new ScratchBounds("the schema", isOverdue, memory);
    RemoteFile file = new RemoteFile(0, (_, _) -> new byte[0]);
    try (Connection from = library.open(bounds.of(source));
        Connection to = library.open(bounds.of(file))) {
      new SchemaCopy(from, to).run();
    } catch (SqliteException e) {
      throw e.getCause() != null
          ? Failure.of(e.getCause())
          : Code.BAD_REQUEST.because("the source's schema cannot be copied: " + e.getMessage());
    }
    // Its definitions are as due for an upgrade as they were.
    Header.setWriterVersion(file.page(1), Header.writerVersion(source.page(1)));
    return ByteString.copyFrom(
        IntStream.rangeClosed(1, (int) (file.size() / Page.BYTES))
            .mapToObj(number -> ByteString.copyFrom(file.page(number)))
            .toList());
  }

  private void run() {
    for (String setting : SETTINGS) {
      String value = rows(from, "PRAGMA " + setting).getFirst().getFirst();
      to.execute("PRAGMA " + setting + " = " + Quote.text(value));
    }
    to.execute("BEGIN");
    for (List<String> definition : rows(from, DEFINITIONS)) {
      String name = definition.get(0);
      String sql = firstStatement(definition.get(1));
      if (definition.get(2).equals("0")) {
        to.execute(sql);
        if (Ascii.equalsIgnoreCase(name, StoredOperations.TABLE)) {
          copyOperations(name, definition.get(3));
        }
      } else if (!has(name)) {
        to.executeUnchecked(sql);
      } else if (name.endsWith("_config")) {
        copyRows(name, "k != 'version'"); // A full-text table's settings.
      }
    }
    to.execute("COMMIT");
  }

  /** Call it before there are triggers. A view's rows may be any table's, and so stay behind. */
  private void copyOperations(String name, String type) {
    if (type.equals("table")) {
      copyRows(name, "true");
    } else if (type.equals("view")) {
      throw Code.BAD_REQUEST.because(
          "the source's stored operations cannot be copied, since "
              + name
              + " is a view and not a table");
    }
  }

  /** SQLite loads only the first statement of a definition, and so nothing after it runs here. */
  private static String firstStatement(String definition) {
    int length = SqlSplitter.lengthOfFirst(definition);
    return length > 0 ? definition.substring(0, length) : definition;
  }

  private boolean has(String table) {
    String query = "SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = ";
    return !rows(to, query + Quote.text(table)).isEmpty();
  }

  private void copyRows(String table, String condition) {
    String name = Quote.name(table);
    String values =
        rows(from, "SELECT name FROM temp.pragma_table_info(" + Quote.text(table) + ", 'main')")
            .stream()
            .map(column -> "quote(" + Quote.name(column.getFirst()) + ")")
            .collect(joining(", "));
    for (List<String> row :
        rows(from, "SELECT %s FROM %s WHERE %s".formatted(values, name, condition))) {
      to.updateUnchecked("INSERT INTO " + name + " VALUES (" + String.join(", ", row) + ")");
    }
  }

  private static List<List<String>> rows(Connection connection, String query) {
    try (Statement statement = connection.prepare(query)) {
      return statement.textRows();
    }
  }
}
