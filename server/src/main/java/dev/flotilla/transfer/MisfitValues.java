package dev.flotilla.transfer;

import dev.flotilla.session.TableText;
import dev.flotilla.sqlite.ResultCode;
import dev.flotilla.sqlite.SqliteException;
import dev.flotilla.sqlite.Statement;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The columns that hold a NULL or a type that their definition forbids, as ALTER COLUMN left them
 * in release 0.2.0 and does in libSQL. An INSERT would convert or refuse such a value.
 */
final class MisfitValues {
  private static final Pattern FINDING =
      Pattern.compile("(NULL|TEXT|NUMERIC|non-\\w+) value in (.*)", Pattern.DOTALL);

  private final LocalDatabase database;

  /** Each is a table, a dot and a column. */
  private final Set<String> withNull = new HashSet<>();

  private final Set<String> withType = new HashSet<>();

  MisfitValues(LocalDatabase database) {
    this.database = database;
    database.connection().execute("PRAGMA ignore_check_constraints = ON");
    try (Statement check = database.prepare("PRAGMA quick_check(" + Integer.MAX_VALUE + ")")) {
      while (check.step() == Statement.Step.ROW) {
        var finding = FINDING.matcher(new String(check.getText(0), StandardCharsets.UTF_8));
        if (finding.matches()) {
          (finding.group(1).equals("NULL") ? withNull : withType).add(finding.group(2));
        }
      }
    } catch (SqliteException e) {
      // A generated column failed for some row. The dump does not need it.
      if (e.code() != ResultCode.ERROR || e.getCause() != null) {
        throw e;
      }
    }
  }

  /** A definition that takes the table's rows as they are, and stores them alike. */
  String definitionFor(String table, String sql) {
    if (withNull.isEmpty() && withType.isEmpty()) {
      return sql;
    }
    boolean isStrict =
        database.number("SELECT strict FROM temp.pragma_table_list(?) WHERE schema = 'main'", table)
            > 0;
    List<String> columns = database.column("SELECT name FROM temp.pragma_table_xinfo(?)", table);
    String loose = sql;
    for (int position = 0; position < columns.size(); position++) {
      String column = table + "." + columns.get(position);
      if (withNull.contains(column)) {
        loose = TableText.of(loose, position).nullable().sql();
      }
      if (withType.contains(column)) {
        loose = TableText.of(loose, position).withType(isStrict ? "ANY" : "BLOB").sql();
      }
    }
    return loose;
  }
}
