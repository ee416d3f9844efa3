package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Rebuilds;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.NamedTables;
import java.util.Optional;

/**
 * Some clients give each statement of a migration a stream of its own, so that its {@code PRAGMA
 * foreign_keys = off} reaches none of the others. The migration then copies a table and drops it,
 * which would take the table's children with it. That {@code DROP} is refused.
 */
final class StrandedPragma {
  private StrandedPragma() {}

  static void checkStarted(Runner runner, PipelineTerms terms, Runnable startAgain) {
    Kind kind = runner.started().kind();
    if (kind == Kind.PRAGMA && !runner.inTransaction()) {
      ForeignKeysPragma.turnsOn(runner.started().statement().sql())
          .ifPresent(on -> terms.rebuilds().expect(!on));
    } else if ((kind == Kind.INSERT || kind == Kind.DEFINE || kind == Kind.DROP)
        && terms.rebuilds().areExpected()) {
      Rebuilds rebuilds = terms.rebuilds();
      String sql = runner.started().statement().sql();
      if (runner.numbers().getForeignKeysOff()) {
        // The setting has reached the work that it was meant for.
        rebuilds.expect(false);
      } else if (kind == Kind.DROP) {
        NamedTables.droppedBy(sql)
            .filter(rebuilds::wasCopied)
            .ifPresent(table -> {
              runner.dropUnstarted();
              refuseIfParent(table, new OwnStatements(runner, terms));
              startAgain.run();
            });
      } else {
        NamedTables.viewCreatedBy(sql)
            .ifPresentOrElse(
                view -> NamedTables.forEachSource(sql, source -> rebuilds.onShown(view, source)),
                () -> NamedTables.forEachSource(sql, rebuilds::onCopied));
      }
    }
  }

  private static void refuseIfParent(String table, OwnStatements sql) {
    Optional<String> child = DeleteActions.childWithRows(table, sql);
    if (child.isPresent()) {
      throw SQLITE_CONSTRAINT.because(
          "dropping %s would run the ON DELETE action of %s, since PRAGMA foreign_keys = OFF was sent on another stream; send the migration as one script, or PRAGMA foreign_keys = ON to allow this"
              .formatted(table, child.get()));
    }
  }
}
