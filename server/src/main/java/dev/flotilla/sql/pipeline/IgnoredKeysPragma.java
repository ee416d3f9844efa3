package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sqlite.program.Footprint;

/**
 * Refuses the writes that could run a foreign key's action after a {@code PRAGMA foreign_keys =
 * OFF} that had no effect, until the stream asks for the keys again.
 *
 * <p>SQLite ignores it in a transaction, which a client's {@code batch()} begins unseen. That
 * {@code PRAGMA} itself passes, since Knex sends it for every change of a column. And if {@link
 * KeysRule} has refused it, a driver may drop the error, or have queued the next statement already.
 */
final class IgnoredKeysPragma {
  private boolean wasIgnored;
  private boolean wasRefused;

  void onRefused() {
    wasRefused = true;
  }

  /** Only this session knows of that, so its stream cannot be packed. */
  boolean wasRefused() {
    return wasRefused;
  }

  void onStreamEnded() {
    wasRefused = false;
  }

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    boolean inTransaction = runner.transaction().isOpen();
    wasIgnored &= inTransaction;
    if (started.kind() == Kind.PRAGMA && (inTransaction || wasRefused)) {
      ForeignKeysPragma.turnsOn(started.statement().sql())
          .ifPresent(on -> {
            wasIgnored = !on && inTransaction && runner.hasForeignKeys();
            wasRefused &= !on;
          });
    } else if ((wasIgnored || wasRefused)
        && started.kind().changesRows()
        && runner.testPlanOfStarted(Footprint::hasForeignKeyAction)) {
      runner.dropUnstarted();
      throw SQLITE_CONSTRAINT.because(
          "this statement could change other rows through a foreign key's action, since PRAGMA"
              + " foreign_keys = OFF "
              + (wasIgnored
                  ? "has no effect in a transaction or a batch"
                  : "was refused, and no PRAGMA foreign_keys = ON has followed")
              + ". To have the keys off, "
              + ForeignKeysPragma.REMEDY);
    }
  }
}
