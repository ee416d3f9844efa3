package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sqlite.program.Footprint;

/**
 * SQLite ignores a {@code PRAGMA foreign_keys = OFF} in a transaction, which a client's {@code
 * batch()} begins unseen. This refuses the later writes that could run a foreign key's action. The
 * {@code PRAGMA} itself passes, since Knex sends it for every change of a column.
 */
final class IgnoredKeysPragma {
  private boolean wantsKeysOff;

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    if (!runner.transaction().isOpen()) {
      wantsKeysOff = false;
    } else if (started.kind() == Kind.PRAGMA) {
      ForeignKeysPragma.turnsOn(started.statement().sql())
          .ifPresent(on -> wantsKeysOff = !on && runner.hasForeignKeys());
    } else if (wantsKeysOff
        && started.kind().changesRows()
        && runner.testPlanOfStarted(Footprint::hasForeignKeyAction)) {
      runner.dropUnstarted();
      throw SQLITE_CONSTRAINT.because(
          "this statement could change other rows through a foreign key's action, since PRAGMA"
              + " foreign_keys = OFF has no effect in a transaction or a batch. To have the keys"
              + " off, "
              + ForeignKeysPragma.REMEDY);
    }
  }
}
