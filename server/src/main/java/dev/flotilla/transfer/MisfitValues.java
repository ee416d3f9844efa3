package dev.flotilla.transfer;

import dev.flotilla.sql.schema.GeneratedColumns;
import dev.flotilla.sql.text.TableText;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The columns that hold a NULL or a type that their definition forbids, as ALTER COLUMN left them
 * in release 0.2.0 and does in libSQL. An INSERT would convert or refuse such a value. It would
 * also fail over a virtual column that cannot be computed for its row.
 */
final class MisfitValues {
  private static final Pattern FINDING =
      Pattern.compile("(NULL|TEXT|NUMERIC|non-\\w+) value in (.*)", Pattern.DOTALL);

  /**
   * What a table is defined as while a dump loads.
   *
   * @param forRows takes the table's rows as they are, and stores them alike
   * @param forIndexes computes every column as the true definition does
   */
  record Definitions(String forRows, String forIndexes) {}

  private final LocalDatabase database;

  /** For the tables with a virtual column that fails. */
  private final Map<String, Definitions> loosened = new HashMap<>();

  /** Each is a table, a dot and a column. */
  private final Set<String> withNull = new HashSet<>();

  private final Set<String> withType = new HashSet<>();

  /**
   * The search changes definitions in {@code database}, since a column that fails would end the
   * check.
   */
  MisfitValues(LocalDatabase database) {
    this.database = database;
    for (String table : database.tables()) {
      if (!database.upkeep().failingColumns(table).isEmpty()) {
        loosen(table);
      }
    }
    database.connection().execute("PRAGMA ignore_check_constraints = ON");
    TextTally tally = new TextTally();
    try (Statement check = database.prepare("PRAGMA quick_check(" + Integer.MAX_VALUE + ")")) {
      while (check.step() == Statement.Step.ROW) {
        var finding = FINDING.matcher(new String(check.getText(0), StandardCharsets.UTF_8));
        if (finding.matches()
            && (finding.group(1).equals("NULL") ? withNull : withType).add(finding.group(2))) {
          tally.add(finding.group(2));
        }
      }
    } catch (SqliteException e) {
      // A generated column needs a function of the app's, or still fails. The dump does not need
      // it.
      if (!LocalDatabase.isAboutData(e)) {
        throw e;
      }
    }
  }

  private void loosen(String table) {
    GeneratedColumns generated = new GeneratedColumns(database.upkeep(), table);
    String sql = generated.definition();
    String lax = generated.isStrict() ? generated.withoutStrict(sql) : sql;
    generated.define(lax);
    String loose = generated.withoutFailing(lax);
    generated.define(loose);
    loosened.put(table, new Definitions(loose, lax));
  }

  Definitions definitionsFor(String table, String sql) {
    Definitions known = loosened.getOrDefault(table, new Definitions(sql, sql));
    if (withNull.isEmpty() && withType.isEmpty()) {
      return known;
    }
    GeneratedColumns generated = new GeneratedColumns(database.upkeep(), table);
    boolean isStrict = generated.isStrict();
    List<String> columns = database.column("SELECT name FROM temp.pragma_table_xinfo(?)", table);
    String loose = known.forRows();
    // As ANY, a generated column would no longer convert what it computes.
    List<Integer> keepTheirType = isStrict ? generated.positions("hidden") : List.of();
    if (keepTheirType.stream().anyMatch(at -> withType.contains(table + "." + columns.get(at)))) {
      loose = generated.withoutStrict(loose);
      isStrict = false;
    }
    for (int position = 0; position < columns.size(); position++) {
      String column = table + "." + columns.get(position);
      if (withNull.contains(column)) {
        loose = TableText.of(loose, position).nullable().sql();
      }
      if (withType.contains(column) && !keepTheirType.contains(position)) {
        loose = TableText.of(loose, position).withType(isStrict ? "ANY" : "BLOB").sql();
      }
    }
    return new Definitions(loose, known.forIndexes());
  }
}
