package dev.flotilla.sql.pipeline;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One step of a {@link Push}, as far as it has a form that the client writes. Names are in lower
 * case.
 *
 * @param columns those that it inserts or sets
 * @param key the columns by which it finds its row
 */
record PushedChange(
    Kind kind, String table, List<String> columns, List<String> key, List<Value> arguments) {
  enum Kind {
    BEGIN,
    INSERT,
    UPDATE,
    DELETE,
    ADD_COLUMN,
    DROP_TABLE,
    DROP_COLUMN,
    /** Of an index, a view or a trigger. */
    DROP,
    QUERY,
    COMMIT,
    OTHER
  }

  record Rowid(int tableTag, long id) {}

  static final PushedChange NONE = of(Kind.OTHER, "");

  static PushedChange in(WireReader step) {
    return of(statementIn(step));
  }

  static Stmt statementIn(WireReader step) {
    return step.next(Step.STMT_FIELD_NUMBER)
        ? Records.parse(
            Stmt.parser(),
            UnsafeByteOperations.unsafeWrap(step.array(), step.from(), step.until() - step.from()))
        : Stmt.getDefaultInstance();
  }

  static PushedChange of(Stmt statement) {
    List<Value> arguments = statement.getArgsList();
    SqlTokens tokens = new SqlTokens(statement.getSql());
    return switch (Ascii.toUpperCase(tokens.next())) {
      case "BEGIN" -> of(Kind.BEGIN, "");
      case "COMMIT" -> of(Kind.COMMIT, "");
      case "SELECT" -> of(Kind.QUERY, "");
      case "ALTER" -> alteration(tokens);
      case "DROP" ->
          tokens.skip("TABLE") ? of(Kind.DROP_TABLE, tokens.nextName()) : of(Kind.DROP, "");
      case "INSERT" ->
          new PushedChange(
              Kind.INSERT,
              nameAfter("INTO", tokens),
              listedColumns(tokens),
              overwrittenKey(tokens),
              arguments);
      case "DELETE" ->
          new PushedChange(
              Kind.DELETE, nameAfter("FROM", tokens), List.of(), keyIn(tokens), arguments);
      case "UPDATE" ->
          SetClause.in(statement.getSql()).stream()
              .findFirst()
              .map(set ->
                  new PushedChange(
                      Kind.UPDATE,
                      set.table(),
                      List.copyOf(set.columns()),
                      keyIn(tokens),
                      arguments))
              .orElse(NONE);
      default -> NONE;
    };
  }

  boolean changesRow() {
    return kind == Kind.INSERT || kind == Kind.UPDATE || kind == Kind.DELETE;
  }

  /** The client looks for the row of such an update under its new key. */
  boolean setsKey() {
    return kind == Kind.UPDATE && !Collections.disjoint(columns, key);
  }

  /** An app that saves a whole row sets its key too, but not that alone. */
  boolean setsOnlyKey() {
    return setsKey() && key.containsAll(columns);
  }

  /** The client lists no columns for a table that it has since dropped or renamed. */
  boolean lacksColumns() {
    return kind == Kind.INSERT
        ? columns.equals(List.of(")"))
        : columns.equals(List.of("where")) && findsByRowid();
  }

  boolean findsByRowid() {
    return key.equals(List.of("rowid"));
  }

  /** The values by which it finds its row. */
  Map<String, Value> keyValues() {
    return kind == Kind.INSERT
        ? inserted(Set.copyOf(key))
        : valuesOf(key, Math.max(0, arguments.size() - key.size()));
  }

  /** The values that an insert gives to these columns. */
  Map<String, Value> inserted(Set<String> names) {
    return Maps.filterKeys(valuesOf(columns, 0), names::contains);
  }

  /** It is empty if the insert does not name that column. */
  Value inserted(String column) {
    return valuesOf(columns, 0).getOrDefault(column, Value.getDefaultInstance());
  }

  /** See {@link PushCodes#NOTES}. */
  boolean isNote() {
    return table.equals(PushCodes.NOTES);
  }

  /** The row that it changes or notes, if that has one integer as its key. */
  Optional<Rowid> rowid() {
    Value id = key.size() == 1 ? keyValues().get(key.getFirst()) : null;
    if (id == null || !id.hasInteger()) {
      return Optional.empty();
    }
    int tag = isNote() ? notedTag() : PushCodes.nameTag(table);
    return Optional.of(new Rowid(tag, id.getInteger()));
  }

  /** A pull stores a note in its table, whose column makes text of the tag. */
  boolean isReplayedNote() {
    return !arguments.isEmpty() && arguments.getLast().hasText();
  }

  private int notedTag() {
    Value tag = arguments.getLast();
    return isReplayedNote()
        ? requireNonNullElse(Ints.tryParse(tag.getText().toStringUtf8()), -1)
        : (int) tag.getInteger();
  }

  boolean isNoteOf(int tag) {
    return isNote() && newRowid().filter(it -> it.tableTag() == tag).isPresent();
  }

  Optional<Rowid> newRowid() {
    return rowid().filter(_ -> kind == Kind.INSERT);
  }

  private Map<String, Value> valuesOf(List<String> names, int first) {
    Map<String, Value> values = new HashMap<>();
    for (int at = 0; at < Math.min(names.size(), arguments.size() - first); at++) {
      values.put(names.get(at), arguments.get(first + at));
    }
    return values;
  }

  private static PushedChange of(Kind kind, String table) {
    return new PushedChange(kind, table, List.of(), List.of(), List.of());
  }

  private static PushedChange alteration(SqlTokens tokens) {
    String name = nameAfter("TABLE", tokens);
    String table = tokens.skip(".") ? tokens.nextName() : name;
    Kind kind = tokens.skip("DROP") ? Kind.DROP_COLUMN : Kind.ADD_COLUMN;
    if (kind == Kind.ADD_COLUMN && !tokens.skip("ADD")) {
      return NONE;
    }
    var _ = tokens.skip("COLUMN");
    return new PushedChange(kind, table, List.of(tokens.nextName()), List.of(), List.of());
  }

  private static String nameAfter(String word, SqlTokens tokens) {
    skipPast(word, tokens);
    return tokens.nextName();
  }

  private static void skipPast(String word, SqlTokens tokens) {
    while (!tokens.isAt("") && !tokens.skip(word)) {
      tokens.next();
    }
  }

  private static List<String> listedColumns(SqlTokens tokens) {
    List<String> names = new ArrayList<>();
    while (tokens.skip(names.isEmpty() ? "(" : ",")) {
      names.add(tokens.nextName());
    }
    return names;
  }

  /** The client's own upsert sets every column, the key too. One that an app wrote need not. */
  private static List<String> overwrittenKey(SqlTokens tokens) {
    skipPast("CONFLICT", tokens);
    List<String> key = listedColumns(tokens);
    Set<String> later = new HashSet<>();
    while (!tokens.isAt("")) {
      later.add(tokens.nextName());
    }
    return later.containsAll(key) ? key : List.of();
  }

  private static List<String> keyIn(SqlTokens tokens) {
    List<String> names = new ArrayList<>();
    for (String name = nameAfter("WHERE", tokens);
        tokens.skip("=", "?");
        name = nameAfter("AND", tokens)) {
      names.add(name);
    }
    return names;
  }
}
