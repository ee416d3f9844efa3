package dev.flotilla.sql.pipeline;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.IndexText;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What makes a new row of a table stand for a deleted one. A {@code REPLACE} deletes the rows that
 * have its values in a unique index, and a row that gets another rowid keeps its other columns.
 */
final class RowIdentities {
  private record Part(int term, String collation) {}

  private record Identity(String index, List<Part> parts) {}

  private final PushedTable table;
  private final OwnStatements sql;
  private final TextTally tally;
  private final List<String> terms = new ArrayList<>();
  private final List<Identity> identities = new ArrayList<>();

  RowIdentities(
      PushedTable table,
      List<String> uniqueIndexes,
      boolean keepsRowids,
      OwnStatements sql,
      TextTally tally) {
    this.tally = tally;
    this.table = table;
    this.sql = sql;
    uniqueIndexes.forEach(this::addIndex);
    if (table.hasRowidAsKey()) {
      addColumns("its rowid", table.key());
    }
    if (table.hasRowidAsKey() && !keepsRowids) {
      addColumns(
          "the rest", table.columns().stream().filter(it -> !table.key().contains(it)).toList());
    }
  }

  /** Those of the change's row, as it is now. */
  List<HashCode> of(PushedChange change) {
    Map<String, Value> key =
        change.kind() == PushedChange.Kind.INSERT
            ? change.inserted(Set.copyOf(table.key()))
            : change.keyValues();
    if (key.isEmpty() || terms.isEmpty()) {
      return List.of();
    }
    String query =
        "SELECT %s FROM main.%s WHERE %s"
            .formatted(
                String.join(", ", terms),
                Quote.name(table.name()),
                key.keySet().stream().map(it -> Quote.name(it) + " = ?").collect(joining(" AND ")));
    return sql.rows(query, List.copyOf(key.values())).stream()
        .flatMap(row -> identities.stream().filter(it -> isIn(row, it)).map(it -> hash(row, it)))
        .toList();
  }

  private void addColumns(String name, List<String> columns) {
    identities.add(
        new Identity(name, columns.stream().map(it -> part(Quote.name(it), "")).toList()));
  }

  private void addIndex(String index) {
    IndexText text =
        IndexText.of(
            sql.definitions().stream()
                .filter(it -> it.isIndex() && Ascii.equalsIgnoreCase(it.name(), index))
                .map(Definition::sql)
                .collect(joining()));
    String from =
        " FROM temp.pragma_index_xinfo(%s, 'main') WHERE key".formatted(Quote.text(index));
    List<String> collations = sql.column("SELECT upper(coll)" + from);
    List<String> indexed =
        text.terms().isEmpty()
            ? sql.column("SELECT name" + from).stream().map(Quote::name).toList()
            : text.terms();
    // Other rows conflict with none, so they get only NULLs.
    String conflicts =
        indexed.stream()
            .collect(joining(") NOTNULL AND (", "(", ") NOTNULL AND (" + text.condition() + ")"));
    List<Part> parts = new ArrayList<>();
    for (int at = 0; at < indexed.size(); at++) {
      parts.add(
          part(
              "CASE WHEN %s THEN %s END".formatted(conflicts, indexed.get(at)),
              collations.get(at)));
    }
    identities.add(new Identity(index, parts));
  }

  private Part part(String term, String collation) {
    terms.add(tally.add(term));
    return new Part(terms.size() - 1, collation);
  }

  private static boolean isIn(Row row, Identity identity) {
    return !identity.parts().stream().allMatch(it -> row.getValues(it.term()).hasNull());
  }

  private HashCode hash(Row row, Identity identity) {
    Row.Builder values =
        Row.newBuilder().addValues(text(table.name())).addValues(text(identity.index()));
    identity
        .parts()
        .forEach(it -> values.addValues(plainest(row.getValues(it.term()), it.collation())));
    return Hashing.murmur3_128().hashBytes(values.build().toByteArray());
  }

  /** One value for all those that SQLite takes to be equal. */
  private static Value plainest(Value value, String collation) {
    if (value.hasFloat() && value.getFloat() == (double) (long) value.getFloat()) {
      return Value.newBuilder().setInteger((long) value.getFloat()).build();
    }
    return switch (value.hasText() ? collation : "") {
      case "NOCASE" -> text(Ascii.toLowerCase(value.getText().toStringUtf8()));
      case "RTRIM" -> text(CharMatcher.is(' ').trimTrailingFrom(value.getText().toStringUtf8()));
      default -> value;
    };
  }

  private static Value text(String text) {
    return Value.newBuilder().setText(ByteString.copyFromUtf8(text)).build();
  }
}
