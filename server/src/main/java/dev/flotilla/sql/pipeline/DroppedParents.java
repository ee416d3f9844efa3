package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.base.Ascii;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.sandbox.WrittenTables;
import dev.flotilla.sql.text.SqlTokens;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets no {@code DROP TABLE} change the rows of a table that stays. SQLite first deletes a dropped
 * table's rows, with their {@code ON DELETE} actions. A migration turns foreign keys off to prevent
 * that, but its {@code PRAGMA} does nothing in a transaction, or on another stream.
 *
 * <p>The changed tables must be dropped too, before any {@code SELECT} can copy what is left of
 * them: in the same transaction, or else in the same script or batch.
 */
final class DroppedParents {
  private final Supplier<Iterator<String>> restOfRequest;
  private boolean isUndoing;
  private @Nullable WrittenTables writtenByDrop;

  /** The tables that a DROP has changed, each with the table that was dropped, in lower case. */
  private final Map<String, String> changed = new LinkedHashMap<>();

  DroppedParents(Supplier<Iterator<String>> restOfRequest) {
    this.restOfRequest = restOfRequest;
  }

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    isUndoing = started.kind().rollsBack() && !started.isExplain();
    writtenByDrop = null;
    if (!runner.inTransaction()) {
      changed.clear();
    } else if (!changed.isEmpty() && !isUndoing && mayKeepChanges(started)) {
      SqlFailure failure = refusal();
      changed.clear();
      runner.dropUnstarted();
      runner.lose(failure);
      throw failure;
    }
    if (started.kind() == Kind.DROP && !started.isExplain()) {
      writtenByDrop = started.traits().writtenTables();
      runner.checkCommitOfStarted(() -> beforeOwnCommit(runner));
    }
  }

  void onFinished(Runner runner) {
    if (isUndoing) {
      // No savepoint can be younger than the changes.
      changed.clear();
    }
    noteDrop(runner);
  }

  private void noteDrop(Runner runner) {
    if (writtenByDrop == null) {
      return;
    }
    String dropped = Ascii.toLowerCase(writtenByDrop.names().stream().findFirst().orElse(""));
    for (String table : writtenByDrop.names()) {
      if (runner.hasDropChanged(table)) {
        changed.putIfAbsent(Ascii.toLowerCase(table), dropped);
      }
    }
    changed.remove(dropped);
  }

  private void beforeOwnCommit(Runner runner) {
    noteDrop(runner);
    if (!changed.isEmpty() && !dropsChangedTables(restOfRequest.get())) {
      throw refusal();
    }
  }

  private boolean dropsChangedTables(Iterator<String> texts) {
    while (!changed.isEmpty() && texts.hasNext()) {
      SqlTokens tokens = new SqlTokens(texts.next());
      while (!changed.isEmpty() && !tokens.isAt("")) {
        if (tokens.isAt("SELECT")) {
          return false;
        }
        if (Ascii.equalsIgnoreCase(tokens.next(), "DROP") && tokens.skip("TABLE")) {
          var _ = tokens.skip("IF", "EXISTS");
          String name = tokens.nextName();
          changed.remove(name.equals("main") && tokens.skip(".") ? tokens.nextName() : name);
        }
      }
    }
    return changed.isEmpty();
  }

  private static boolean mayKeepChanges(Prepared statement) {
    SqlTokens tokens = new SqlTokens(statement.statement().sql());
    while (!tokens.isAtAny("", "SELECT")) {
      tokens.next();
    }
    return tokens.isAt("SELECT") || statement.kind().controlsTransaction();
  }

  private SqlFailure refusal() {
    Map.Entry<String, String> first = changed.entrySet().iterator().next();
    return SQLITE_CONSTRAINT.because(
        ("dropping %1$s would change rows of %2$s through an ON DELETE action. To keep them, send"
                + " PRAGMA foreign_keys = OFF in the same script, before the BEGIN. To lose them,"
                + " first drop %2$s, or delete the rows of %1$s")
            .formatted(first.getValue(), first.getKey()));
  }
}
