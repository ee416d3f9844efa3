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
    String table = started.traits().definedTable();
    if (table == null) {
      return null;
    }
    String text = started.statement().sql();
    SqlTokens tokens = SqlTokens.ofStatement(text);
    if (tokens.skip("ALTER")) {
      return SqlTokens.words(text).contains("add") ? stops -> stops.afterAlter(table, text) : null;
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
