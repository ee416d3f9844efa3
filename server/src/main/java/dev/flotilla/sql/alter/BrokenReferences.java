package dev.flotilla.sql.alter;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.text.Quote;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How many rows break each foreign key from and to a table. Some may, since they were written with
 * {@code foreign_keys} off, so a change is to blame only for more.
 */
record BrokenReferences(Map<String, Long> counts) {

  static BrokenReferences around(SchemaEditor sql, String table) {
    Map<String, Long> counts = new LinkedHashMap<>();
    TextTally tally = new TextTally();
    String related =
        """
        SELECT DISTINCT s.name FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') f
        WHERE s.type = 'table' AND %s COLLATE NOCASE IN (s.name, f."table")
          AND (SELECT foreign_keys FROM temp.pragma_foreign_keys)
        """
            .formatted(Quote.text(table));
    for (String child : sql.column(related)) {
      for (String found : brokenIn(sql, child)) {
        String[] countAndKey = found.split(" ", 2);
        counts.put(tally.add(countAndKey[1]), Long.valueOf(countAndKey[0]));
      }
    }
    return new BrokenReferences(counts);
  }

  private static List<String> brokenIn(SchemaEditor sql, String child) {
    String broken =
        """
        SELECT count(*) || ' ' || "table" || ' to ' || lower(parent)
        FROM temp.pragma_foreign_key_check(%s, 'main') GROUP BY lower(parent)
        """
            .formatted(Quote.text(child));
    try {
      return sql.column(broken);
    } catch (SqlFailure failure) {
      if (failure.isKeyMismatch()) {
        return List.of();
      }
      throw failure;
    }
  }

  void refuseMoreThan(BrokenReferences before) {
    counts.forEach((key, count) -> {
      if (count > before.counts.getOrDefault(key, 0L)) {
        throw SQLITE_CONSTRAINT.because("FOREIGN KEY constraint failed: from " + key);
      }
    });
  }
}
