package dev.flotilla.host.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.flotilla.sql.pipeline.PushCodes;
import dev.flotilla.sql.text.TriggerText;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.sqlite.Statement;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One of the app's tables in a content that is pulled.
 *
 * @param key its primary key, which is empty if it has none
 * @param uniqueColumns those of each unique index that a plain comparison of them can use
 */
record ReplicaTable(
    String name,
    List<String> columns,
    List<KeyColumn> key,
    List<List<String>> uniqueColumns,
    boolean hasDeleteTrigger) {
  /** A name for the rowid has no collation. */
  record KeyColumn(String name, String collation) {}

  static List<ReplicaTable> allOf(Connection content, Predicate<String> isTheApps) {
    Set<String> watched = withDeleteTriggers(content);
    return rows(
            "SELECT name FROM temp.pragma_table_list WHERE schema = 'main' AND type = 'table'",
            content)
        .stream()
        .map(List::getFirst)
        .filter(isTheApps)
        .sorted()
        .map(name -> read(name, watched.contains(Ascii.toLowerCase(name)), content))
        .toList();
  }

  /** As SQL. */
  Optional<String> rowidKey() {
    return key.stream()
        .filter(it -> it.collation().isEmpty())
        .map(it -> Quote.name(it.name()))
        .findAny();
  }

  String keyColumns() {
    return key.stream().map(it -> Quote.name(it.name())).collect(joining(", "));
  }

  /** Two bytes for each column's name. */
  ByteString layout() {
    ByteBuffer tags = ByteBuffer.allocate(Character.BYTES * columns.size());
    columns.forEach(it -> tags.putChar(PushCodes.columnTag(it)));
    return ByteString.copyFrom(tags.array());
  }

  private static Set<String> withDeleteTriggers(Connection content) {
    Set<String> tables = new HashSet<>();
    try (Statement triggers =
        content.prepare(
            "SELECT lower(tbl_name), substr(sql, 1, 1000) FROM sqlite_schema WHERE type ="
                + " 'trigger'")) {
      while (triggers.step() == Statement.Step.ROW) {
        if (TriggerText.of(new String(triggers.getText(1), UTF_8)).event().equals("DELETE")) {
          tables.add(new String(triggers.getText(0), UTF_8));
        }
      }
    }
    return tables;
  }

  private static ReplicaTable read(String name, boolean hasDeleteTrigger, Connection content) {
    String info = " FROM temp.pragma_table_info(%s, 'main')".formatted(Quote.text(name));
    List<List<String>> key =
        rows(
            """
            SELECT c.name, c.coll
            FROM temp.pragma_index_list(%s, 'main') i, temp.pragma_index_xinfo(i.name, 'main') c
            WHERE i.origin = 'pk' AND c.key
            """
                .formatted(Quote.text(name)),
            content);
    return new ReplicaTable(
        name,
        rows("SELECT name" + info, content).stream().map(List::getFirst).toList(),
        (key.isEmpty() ? rows("SELECT name, ''" + info + " WHERE pk", content) : key)
            .stream().map(it -> new KeyColumn(it.getFirst(), it.getLast())).toList(),
        uniqueColumns(name, content),
        hasDeleteTrigger);
  }

  private static List<List<String>> uniqueColumns(String table, Connection content) {
    String query =
        """
        SELECT i.name, c.name
        FROM temp.pragma_index_list(%s, 'main') i, temp.pragma_index_info(i.name, 'main') c
        WHERE i.[unique] AND NOT i.partial AND NOT EXISTS (
          SELECT 1 FROM temp.pragma_index_xinfo(i.name, 'main')
          WHERE key AND (cid < 0 OR coll != 'BINARY' AND i.origin = 'c'))
        """
            .formatted(Quote.text(table));
    return List.copyOf(
        rows(query, content).stream()
            .collect(groupingBy(List::getFirst, TreeMap::new, mapping(List::getLast, toList())))
            .values());
  }

  private static List<List<String>> rows(String query, Connection content) {
    try (Statement statement = content.prepare(query)) {
      return statement.textRows();
    }
  }
}
