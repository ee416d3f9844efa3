package dev.flotilla.sql.pipeline;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One step of a {@link Push}, as far as it has a form that the client writes. Names are in lower
 * case.
 *
 * @param columns those that it inserts, sets or drops
 * @param key the columns by which it finds its row
 */
record PushedChange(
    Kind kind, String table, List<String> columns, List<String> key, List<Value> arguments) {
  enum Kind {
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

  static final PushedChange NONE = of(Kind.OTHER, "");

  static PushedChange in(WireReader step) {
    return of(statementIn(step));
  }

  private static Stmt statementIn(WireReader step) {
    return step.next(Step.STMT_FIELD_NUMBER)
        ? Records.parse(
            Stmt.parser(),
            UnsafeByteOperations.unsafeWrap(step.array(), step.from(), step.until() - step.from()))
        : Stmt.getDefaultInstance();
  }

  private static PushedChange of(Stmt statement) {
    List<Value> arguments = statement.getArgsList();
    SqlTokens tokens = new SqlTokens(statement.getSql());
    return switch (Ascii.toUpperCase(tokens.next())) {
      case "COMMIT" -> of(Kind.COMMIT, "");
      case "SELECT" -> of(Kind.QUERY, "");
      case "ALTER" -> alteration(tokens);
      case "DROP" ->
          tokens.skip("TABLE") ? of(Kind.DROP_TABLE, tokens.nextName()) : of(Kind.DROP, "");
      case "INSERT" -> insertion(tokens, arguments);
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

  /** The client lists no columns for a table that it has since dropped or renamed. */
  boolean lacksColumns() {
    return kind == Kind.INSERT
        ? columns.equals(List.of(")"))
        : columns.equals(List.of("where")) && key.equals(List.of("rowid"));
  }

  /** The values by which it finds its row, unless they do not tell that row from all others. */
  Optional<Map<String, Value>> keyValues() {
    Map<String, Value> values =
        kind == Kind.INSERT
            ? Maps.filterKeys(valuesOf(columns, 0), key::contains)
            : valuesOf(key, Math.max(0, arguments.size() - key.size()));
    boolean isWhole =
        !key.isEmpty()
            && values.size() == key.size()
            && values.values().stream().noneMatch(Value::hasNull);
    return isWhole ? Optional.of(values) : Optional.empty();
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
    if (tokens.skip("DROP")) {
      var _ = tokens.skip("COLUMN");
      return new PushedChange(
          Kind.DROP_COLUMN, table, List.of(tokens.nextName()), List.of(), List.of());
    }
    return tokens.skip("ADD") ? of(Kind.ADD_COLUMN, table) : NONE;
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

  /**
   * The client's own upsert sets every column in order, the key too. One that an app wrote need
   * not. Version 0.4.4 names the columns only there.
   */
  private static PushedChange insertion(SqlTokens tokens, List<Value> arguments) {
    String table = nameAfter("INTO", tokens);
    List<String> columns = listedColumns(tokens);
    skipPast("CONFLICT", tokens);
    List<String> key = listedColumns(tokens);
    List<String> set = new ArrayList<>();
    while (!tokens.isAt("")) {
      if (tokens.nextName().equals("excluded") && tokens.skip(".")) {
        set.add(tokens.nextName());
      }
    }
    return new PushedChange(
        Kind.INSERT,
        table,
        columns.isEmpty() && set.size() == arguments.size() ? set : columns,
        set.containsAll(key) ? key : List.of(),
        arguments);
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
