package dev.flotilla.host.sync;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.flotilla.sql.pipeline.PushCodes;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.sqlite.Statement;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One of the app's tables in a content that is pulled.
 *
 * @param key its primary key, which is empty if it has none
 */
record ReplicaTable(String name, List<String> columns, List<KeyColumn> key) {
  /** A name for the rowid has no collation. */
  record KeyColumn(String name, String collation) {}

  static List<ReplicaTable> allOf(Connection content, Predicate<String> isTheApps) {
    return rows(
            "SELECT name FROM temp.pragma_table_list WHERE schema = 'main' AND type = 'table'",
            content)
        .stream()
        .map(List::getFirst)
        .filter(isTheApps)
        .sorted()
        .map(name -> read(name, content))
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
    columns.forEach(it -> tags.putChar((char) PushCodes.nameTag(it)));
    return ByteString.copyFrom(tags.array());
  }

  /** A column that only has another name counts as the same. */
  boolean hasMovedColumnsSince(ByteString earlierLayout) {
    String before = earlierLayout.asReadOnlyByteBuffer().asCharBuffer().toString();
    String now = layout().asReadOnlyByteBuffer().asCharBuffer().toString();
    return now.length() < before.length()
        || IntStream.range(0, before.length())
            .anyMatch(
                at -> now.charAt(at) != before.charAt(at) && now.indexOf(before.charAt(at)) >= 0);
  }

  private static ReplicaTable read(String name, Connection content) {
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
            .stream().map(it -> new KeyColumn(it.getFirst(), it.getLast())).toList());
  }

  private static List<List<String>> rows(String query, Connection content) {
    try (Statement statement = content.prepare(query)) {
      return statement.textRows();
    }
  }
}
