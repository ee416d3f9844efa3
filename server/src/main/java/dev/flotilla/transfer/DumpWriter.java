package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.pages.RemoteFile;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SqlSplitter;
import dev.flotilla.sql.schema.GeneratedColumns;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TableText;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A database as SQL in the form of the sqlite3 shell's {@code .dump}, a piece at a time. */
final class DumpWriter implements Closeable {
  static final String OPENING = "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n";
  static final String CLOSING = "COMMIT;\n";

  private static final int PIECE_CHARS = 256 << 10;

  /** Some SQL, then the rows of a table if one is named. */
  private record Part(String sql, @Nullable String table) {}

  private final LocalDatabase database;
  private final Queue<Part> parts = new ArrayDeque<>();

  /** By table, the positions of the stored columns whose values the dump spells out. */
  private final Map<String, List<Integer>> staleColumns = new HashMap<>();

  private @Nullable TableDump current;

  private DumpWriter(LocalDatabase database) {
    this.database = database;
  }

  /** The writer belongs to {@code scratch}. */
  static DumpWriter open(TransferSpace scratch, VfsFile file) throws IOException {
    try {
      DumpWriter writer =
          scratch.own(new DumpWriter(new LocalDatabase(scratch, file, file.size())));
      writer.database.connection().dropVirtualTableModules();
      writer.database.refuseForeignSchema("export the database as a file");
      Duplicates.refuseIn(
          writer.database, file instanceof RemoteFile remote && !remote.fitsInMemory());
      writer.database.restartClock();
      writer.plan();
      return writer;
    } catch (SqliteException e) {
      throw LocalDatabase.explain("the database cannot be dumped", e);
    }
  }

  private void plan() {
    add(OPENING);
    List<List<String>> tables =
        database.rows(
            """
            SELECT name, sql, rootpage FROM sqlite_schema WHERE type = 'table'
            ORDER BY name = 'sqlite_sequence', rowid
            """);
    MisfitValues misfits = new MisfitValues(database);
    // A row may have outlived its CHECK, such as one against the current time.
    boolean hasChecks = tables.stream().anyMatch(table -> hasCheck(table.get(1)));
    add(hasChecks ? "PRAGMA ignore_check_constraints=ON;\n" : "");
    boolean hasVirtualTables = false;
    StringBuilder forIndexes = new StringBuilder();
    StringBuilder trueDefinitions = new StringBuilder();
    for (List<String> table : tables) {
      if (table.get(2).equals("0")) {
        add(hasVirtualTables ? "" : "PRAGMA writable_schema=ON;\n");
        hasVirtualTables = true;
        planVirtualTable(table.get(0), table.get(1));
      } else {
        var loose = misfits.definitionsFor(table.get(0), table.get(1));
        String forRows = creatable(table.get(0), keepingStale(table.get(0), loose.forRows()));
        planTable(table.get(0), forRows);
        forIndexes.append(redefinition(table.get(0), forRows, loose.forIndexes()));
        trueDefinitions.append(redefinition(table.get(0), loose.forIndexes(), table.get(1)));
      }
    }
    planRedefinitions(forIndexes);
    add(hasChecks ? "PRAGMA ignore_check_constraints=OFF;\n" : "");
    // After the rows, so that no trigger fires for them.
    database
        .column(
            "SELECT sql FROM sqlite_schema WHERE type != 'table' AND sql NOTNULL ORDER BY rowid")
        .forEach(sql -> add(terminated(sql)));
    planRedefinitions(trueDefinitions);
    for (String pragma : List.of("user_version", "application_id")) {
      long value = database.number("PRAGMA " + pragma);
      add(value == 0 ? "" : "PRAGMA " + pragma + "=" + value + ";\n");
    }
    add(hasVirtualTables ? "PRAGMA writable_schema=OFF;\n" : "");
    add(CLOSING);
  }

  /**
   * SQLite loads a table with a collation of the app's, but does not create one. Another may stand
   * in only where nothing that an INSERT stores can rest on it.
   */
  private String creatable(String table, String definition) {
    String plain = TableText.withoutAppCollations(definition);
    String resting =
        """
        SELECT (SELECT count(*) FROM temp.pragma_table_xinfo(?1, 'main') WHERE hidden = 3)
          + (SELECT count(*) FROM temp.pragma_index_list(?1, 'main') i,
              temp.pragma_index_xinfo(i.name, 'main') x
            WHERE upper(x.coll) NOT IN ('BINARY', 'NOCASE', 'RTRIM') OR (i.origin != 'c'
              AND x.cid IN (SELECT cid FROM temp.pragma_table_xinfo(?1, 'main') WHERE hidden)))
        """;
    return plain.equals(definition) || database.number(resting, table) > 0 ? definition : plain;
  }

  /**
   * An INSERT would compute a stored column otherwise than an older SQLite did. The table's other
   * stored columns may rest on that one, so they are spelled out too. So are all of a UTF-16
   * database, whose texts have other bytes and another order where the dump is loaded.
   */
  private String keepingStale(String table, String definition) {
    GeneratedColumns generated = new GeneratedColumns(database.upkeep(), table, definition);
    List<Integer> stored = generated.stored();
    if (stored.isEmpty() || (isUtf8() && !generated.hasStale(stored))) {
      return definition;
    }
    staleColumns.put(table, stored);
    return TableText.withOrdinary(definition, stored);
  }

  private boolean isUtf8() {
    return database.column("PRAGMA encoding").contains("UTF-8");
  }

  private static String redefinition(String table, String from, String to) {
    return from.equals(to)
        ? ""
        : "UPDATE sqlite_schema SET sql=%s WHERE type='table' AND name=%s;\n"
            .formatted(literal(to), literal(table));
  }

  private void planRedefinitions(StringBuilder updates) {
    if (!updates.isEmpty()) {
      add("PRAGMA writable_schema=ON;\n" + updates + "PRAGMA writable_schema=RESET;\n");
    }
  }

  private static boolean hasCheck(String definition) {
    SqlTokens tokens = new SqlTokens(definition);
    while (!tokens.isAt("CHECK") && !tokens.isAt("")) {
      tokens.next();
    }
    return tokens.isAt("CHECK");
  }

  private static String literal(String text) {
    return SqlText.text(text.getBytes(UTF_8));
  }

  /** The table's data is in ordinary tables, which CREATE VIRTUAL TABLE would make anew. */
  private void planVirtualTable(String name, String sql) {
    add(
        "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table',%s,%<s,0,%s);\n"
            .formatted(literal(name), literal(sql)));
  }

  private void planTable(String name, String sql) {
    if (name.equals("sqlite_sequence")) {
      // The table outlives the last AUTOINCREMENT column, and then the dump does not create it.
      if (database.number("SELECT count(*) FROM sqlite_sequence") > 0) {
        parts.add(new Part("DELETE FROM sqlite_sequence;\n", name));
      }
    } else if (name.equals("sqlite_stat1")) {
      parts.add(new Part("ANALYZE sqlite_schema;\n", name));
    } else if (!name.startsWith("sqlite_")) {
      parts.add(new Part(terminated(sql), name));
    }
  }

  /** SQLite keeps a comment that ended the statement, even one that was never closed. */
  private static String terminated(String sql) {
    return Stream.of(";", "\n;", "*/;")
            .map(ending -> sql + ending)
            .filter(whole -> SqlSplitter.lengthOfFirst(whole) == whole.length())
            .map(DumpText::vouchedFor)
            .findFirst()
            .orElseThrow(() ->
                Code.BAD_REQUEST.because(
                    "the database cannot be dumped, as a definition in its schema is not one"
                        + " statement; export it as a file"))
        + "\n";
  }

  private void add(String sql) {
    parts.add(new Part(sql, null));
  }

  boolean hasNext() {
    return !parts.isEmpty();
  }

  byte[] next() {
    // The time between pieces is the client's.
    database.restartClock();
    StringBuilder out = new StringBuilder();
    try {
      while (out.length() < PIECE_CHARS && hasNext()) {
        if (current == null) {
          Part part = parts.remove();
          out.append(part.sql());
          String table = part.table();
          current =
              table == null
                  ? null
                  : new TableDump(database, table, staleColumns.getOrDefault(table, List.of()));
        } else if (!current.appendRow(out)) {
          current.close();
          current = null;
        }
      }
    } catch (SqliteException e) {
      throw LocalDatabase.explain("the database cannot be dumped", e);
    }
    return out.toString().getBytes(UTF_8);
  }

  @Override
  public void close() {
    if (current != null) {
      current.close();
    }
    database.close();
  }
}
