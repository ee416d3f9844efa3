package dev.flotilla.host.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.flotilla.sql.pipeline.PushCodes;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TriggerText;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.sqlite.Statement;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One of the app's tables in a content that is pulled.
 *
 * @param key its primary key, which is empty if it has none
 */
record ReplicaTable(
    String name,
    List<String> columns,
    List<KeyColumn> key,
    boolean hasDeleteTrigger,
    boolean isNamedByDeleteTrigger) {
  /** A name for the rowid has no collation. */
  record KeyColumn(String name, String collation) {}

  /** The tables that deletes concern, in lower case. */
  private record Deletes(Set<String> watched, Set<String> named) {}

  static List<ReplicaTable> allOf(Connection content, Predicate<String> isTheApps) {
    Deletes deletes = deletesIn(content);
    return rows(
            "SELECT name FROM temp.pragma_table_list WHERE schema = 'main' AND type = 'table'",
            content)
        .stream()
        .map(List::getFirst)
        .filter(isTheApps)
        .sorted()
        .map(name -> read(name, deletes, content))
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

  private static Deletes deletesIn(Connection content) {
    Deletes deletes = new Deletes(new HashSet<>(), new HashSet<>());
    try (Statement triggers =
        content.prepare(
            "SELECT lower(tbl_name), substr(sql, 1, 1000) FROM sqlite_schema WHERE type ="
                + " 'trigger'")) {
      while (triggers.step() == Statement.Step.ROW) {
        TriggerText text = TriggerText.of(new String(triggers.getText(1), UTF_8));
        if (text.event().equals("DELETE")) {
          deletes.watched().add(new String(triggers.getText(0), UTF_8));
          text.statements().forEach(it -> deletes.named().addAll(SqlTokens.words(it)));
        }
      }
    }
    return deletes;
  }

  private static ReplicaTable read(String name, Deletes deletes, Connection content) {
    String lowerName = Ascii.toLowerCase(name);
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
        deletes.watched().contains(lowerName),
        deletes.named().contains(lowerName));
  }

  private static List<List<String>> rows(String query, Connection content) {
    try (Statement statement = content.prepare(query)) {
      return statement.textRows();
    }
  }
}
