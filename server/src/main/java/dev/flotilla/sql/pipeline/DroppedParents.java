package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.base.Ascii;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.LostPragma;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.sandbox.WrittenTables;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.SqlTokens;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rebuild of a table from changing its children. SQLite first deletes a dropped table's
 * rows, with their {@code ON DELETE} actions. A migration turns foreign keys off to prevent that,
 * but its {@code PRAGMA} does nothing in a transaction, or on another stream.
 *
 * <p>A {@code DROP} counts as a rebuild's if its transaction has had that {@code PRAGMA}, if rows
 * have followed a {@link LostPragma}, or if its table has a copy. It then does not commit, unless
 * the tables that it has changed are dropped too.
 */
final class DroppedParents {
  private final PipelineTerms terms;
  private boolean hasIgnoredPragma;

  /** Why the running DROP counts as a rebuild's, if it does. */
  private @Nullable String sign;

  private boolean isUndoing;
  private @Nullable WrittenTables writtenByDrop;

  /** The tables that a DROP has changed, in lower case, each with its refusal. */
  private final Map<String, String> changed = new LinkedHashMap<>();

  DroppedParents(PipelineTerms terms) {
    this.terms = terms;
  }

  void onStarted(Runner runner, Runnable startAgain) {
    Prepared started = runner.started();
    isUndoing = started.kind().rollsBack() && !started.isExplain();
    writtenByDrop = null;
    if (!runner.inTransaction()) {
      changed.clear();
      hasIgnoredPragma = false;
    } else if (started.kind() == Kind.PRAGMA) {
      hasIgnoredPragma |= !ForeignKeysPragma.turnsOn(started.statement().sql()).orElse(true);
    } else if (!changed.isEmpty() && !isUndoing && mayKeepChanges(started)) {
      SqlFailure failure = refuse();
      changed.clear();
      runner.dropUnstarted();
      runner.lose(failure);
      throw failure;
    }
    if (started.isExplain()) {
      return;
    }
    if (!terms.isReadOnly() && terms.tableRules() == null) {
      followPragma(runner, started);
    }
    if (started.kind() == Kind.DROP) {
      sign = signOfRebuild(runner, startAgain);
      writtenByDrop = runner.started().traits().writtenTables();
      runner.checkCommitOfStarted(() -> beforeOwnCommit(runner));
    }
  }

  private void followPragma(Runner runner, Prepared started) {
    LostPragma pragma = terms.lostPragma();
    Kind kind = started.kind();
    if (kind == Kind.PRAGMA && !runner.inTransaction()) {
      ForeignKeysPragma.turnsOn(started.statement().sql())
          .ifPresent(on -> {
            if (on) {
              pragma.forget();
            } else {
              pragma.onSent();
            }
          });
    } else if (pragma.wasSent()) {
      if (!runner.numbers().getForeignKeysOff()) {
        if (storesRows(started)) {
          pragma.onRowsStored();
        }
      } else if (started.writes() || kind == Kind.BEGIN) {
        // The setting has reached the work that it was meant for.
        pragma.forget();
      }
    }
  }

  private static boolean storesRows(Prepared statement) {
    return statement.kind() == Kind.INSERT
        || statement.kind() == Kind.UPDATE
        || (statement.traits().createsTableOrIndex()
            && SqlTokens.words(statement.statement().sql()).contains("select"));
  }

  private @Nullable String signOfRebuild(Runner runner, Runnable startAgain) {
    if (hasIgnoredPragma) {
      return "PRAGMA foreign_keys has no effect in a transaction";
    }
    if (terms.lostPragma().wasFollowedByRows()) {
      return "a PRAGMA foreign_keys = OFF on another stream has no effect on this one";
    }
    return findCopy(runner, startAgain).map(it -> it + " looks like its copy").orElse(null);
  }

  private Optional<String> findCopy(Runner runner, Runnable startAgain) {
    Set<String> written = runner.started().traits().writtenTables().names();
    // The refusal would tell a token for tables what other tables hold.
    if (written.size() < 2 || terms.tableRules() != null) {
      return Optional.empty();
    }
    terms.beforeLongWork();
    runner.dropUnstarted();
    Optional<String> copy =
        TableCopies.of(written.iterator().next(), written, new OwnStatements(runner, terms));
    startAgain.run();
    return copy;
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
      if (sign != null && runner.hasDropChanged(table)) {
        changed.putIfAbsent(Ascii.toLowerCase(table), explain(dropped, table, sign));
      }
    }
    changed.remove(dropped);
  }

  private void beforeOwnCommit(Runner runner) {
    noteDrop(runner);
    if (!changed.isEmpty()) {
      throw refuse();
    }
  }

  /** Whether it may commit the changed tables, or read or rename one. */
  private boolean mayKeepChanges(Prepared statement) {
    SqlTokens tokens = SqlTokens.ofStatement(statement.statement().sql());
    while (statement.kind() != Kind.DROP && !tokens.isAt("")) {
      // After one of these, SQLite takes a string for a name.
      boolean isAtName = tokens.isAtAny("FROM", "JOIN", "TABLE", "IN", ".");
      if (isAtName) {
        tokens.next();
      }
      if (!isAtName && (tokens.skip("REFERENCES") || tokens.isAtString())) {
        tokens.next();
      } else if (changed.containsKey(tokens.nextName())) {
        return true;
      }
    }
    return statement.kind().controlsTransaction();
  }

  private SqlFailure refuse() {
    terms.lostPragma().onDropRefused();
    return SQLITE_CONSTRAINT.because(changed.values().iterator().next());
  }

  private static String explain(String dropped, String table, String sign) {
    return ("dropping %1$s would change rows of %2$s through an ON DELETE action, and %3$s. To keep"
            + " them, send PRAGMA foreign_keys = OFF in the same script, before the BEGIN. To lose"
            + " them, first delete the rows of %1$s")
        .formatted(dropped, Ascii.toLowerCase(table), sign);
  }
}
