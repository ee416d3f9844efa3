package dev.flotilla.sql.pipeline;

import com.google.common.base.Ascii;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TriggerText;
import dev.flotilla.sqlite.Quote;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A table that a {@link Push} writes, as it is defined at that step. Names are in lower case.
 *
 * @param key the columns of its primary key
 * @param hasIntegerKey whether that is one column of type INTEGER, for which the client sends its
 *     rowid
 * @param keyIndex empty if the key is a name for the rowid
 * @param watchedColumns those that its triggers name in an {@code UPDATE OF}
 */
record PushedTable(
    String name,
    List<String> columns,
    List<String> key,
    boolean hasIntegerKey,
    Optional<String> keyIndex,
    List<Definition> triggers,
    Set<String> watchedColumns) {
  static PushedTable read(String name, OwnStatements sql) {
    List<String> key = names("table_info", name, "pk", sql);
    List<Definition> triggers =
        sql.definitions().stream()
            .filter(it -> it.type().equals("trigger") && Ascii.equalsIgnoreCase(it.table(), name))
            .toList();
    return new PushedTable(
        name,
        names("table_info", name, "TRUE", sql),
        key,
        key.size() == 1 && names("table_info", name, "type = 'INTEGER'", sql).containsAll(key),
        names("index_list", name, "origin = 'pk'", sql).stream().findAny(),
        triggers,
        watchedBy(triggers));
  }

  boolean hasRowidAsKey() {
    return hasIntegerKey && keyIndex.isEmpty();
  }

  List<String> uniqueIndexes(OwnStatements sql) {
    return names("index_list", name, "[unique]", sql);
  }

  private static Set<String> watchedBy(List<Definition> triggers) {
    Set<String> columns = new HashSet<>();
    for (Definition trigger : triggers) {
      SqlTokens head = new SqlTokens(TriggerText.of(trigger.sql()).head());
      for (String before = "OF"; head.skip(before); before = ",") {
        columns.add(head.nextName());
      }
    }
    return columns;
  }

  private static List<String> names(
      String pragma, String table, String condition, OwnStatements sql) {
    return sql.column(
        "SELECT lower(name) FROM temp.pragma_%s(%s, 'main') WHERE %s"
            .formatted(pragma, Quote.text(table), condition));
  }
}
