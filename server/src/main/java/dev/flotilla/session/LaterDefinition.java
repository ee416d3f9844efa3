package dev.flotilla.session;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement that may make something rest on a stored column. That may hold what an older SQLite
 * computed, and then needs {@link WriteStops} from this moment.
 *
 * @param start has the runner start the tenant's statement again
 */
record LaterDefinition(Runnable start, Consumer<LaterStops> followUp) implements CompoundStatement {
  /** Takes the place of the statement that the runner has just started, if that is one. */
  static @Nullable LaterDefinition inPlaceOfStarted(Runner runner, Runnable start) {
    Prepared started = runner.startedBesideStoredColumns();
    Consumer<LaterStops> followUp = started == null ? null : followUpOf(started);
    if (followUp == null) {
      return null;
    }
    runner.dropStatement();
    return new LaterDefinition(start, followUp);
  }

  private static @Nullable Consumer<LaterStops> followUpOf(Prepared started) {
    String index = started.traits().newIndex();
    if (index != null) {
      return stops -> stops.afterIndex(index);
    }
    String text = started.statement().sql();
    String view = started.traits().newView();
    if (!view.isEmpty() && SqlTokens.ofStatement(text).skip("CREATE", "VIEW")) {
      return stops -> stops.afterView(view);
    }
    String table = started.traits().definedTable();
    if (table == null) {
      return null;
    }
    SqlTokens tokens = SqlTokens.ofStatement(text);
    if (tokens.skip("ALTER", "TABLE")) {
      return followUpOfAlter(table, text, tokens);
    }
    if (started.traits().kind() == Traits.Kind.DROP) {
      // Dropping one of ours is how its owner mends a table.
      return tokens.skip("DROP", "TRIGGER")
              && !started.traits().droppedTrigger().startsWith("flotilla: ")
          ? stops -> stops.protectVirtualTablesOver(table)
          : null;
    }
    tokens.next();
    if (tokens.isAt("VIRTUAL")) {
      return stops -> stops.afterVirtualTable(table);
    }
    if (tokens.isAt("TRIGGER")) {
      return StoredValueCopies.isOnUpdate(text) ? stops -> stops.afterTrigger(table, text) : null;
    }
    return SqlTokens.words(text).contains("stored") ? LaterStops::protectCopies : null;
  }

  /** The tokens are at the table's name. */
  private static @Nullable Consumer<LaterStops> followUpOfAlter(
      String table, String text, SqlTokens tokens) {
    do {
      tokens.next();
    } while (tokens.skip("."));
    if (tokens.skip("RENAME")) {
      String renamed = tokens.skip("TO") ? SqlTokens.unquote(tokens.next()) : table;
      return stops -> stops.protectVirtualTablesOver(renamed);
    }
    return tokens.isAt("ADD") ? stops -> stops.afterAlter(table, text) : null;
  }

  @Override
  public boolean runParts(Runner runner, OwnStatements sql) {
    start.run();
    if (!runner.advance()) {
      runner.dropStatement();
      return false;
    }
    followUp.accept(new LaterStops(sql.upkeep()));
    return true;
  }
}
