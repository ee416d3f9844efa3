package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.SqlTokens;

/**
 * SQLite ignores {@code PRAGMA foreign_keys = off} in a transaction. Migrations say it there all
 * the same, which is harmless where foreign keys start off. Here their {@code DROP TABLE} would
 * take the table's children with it, so such a transaction is rolled back.
 */
final class IgnoredPragma {
  private final PipelineTerms terms;
  private boolean wasIgnored;
  private String dropping = "";
  private long changesBefore;

  IgnoredPragma(PipelineTerms terms) {
    this.terms = terms;
  }

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    dropping = "";
    if (!runner.inTransaction()) {
      wasIgnored = false;
    } else if (started.kind() == Kind.PRAGMA) {
      ForeignKeysPragma.turnsOn(started.statement().sql()).ifPresent(on -> wasIgnored |= !on);
    } else if (wasIgnored && started.kind() == Kind.DROP) {
      dropping = tableIn(SqlTokens.ofStatement(started.statement().sql()));
      changesBefore = runner.numbers().getTotalChanges();
    }
  }

  void onFinished(Runner runner) {
    // A DROP first deletes the table's rows, and counts them as its own changes.
    if (dropping.isEmpty()
        || runner.numbers().getTotalChanges() - changesBefore <= runner.numbers().getChanges()) {
      return;
    }
    String parent = dropping;
    dropping = "";
    try {
      DeleteActions.childOf(parent, new OwnStatements(runner, terms))
          .ifPresent(child -> {
            throw SQLITE_CONSTRAINT.because(
                ("dropping %s would run the ON DELETE action of %s, since PRAGMA foreign_keys has"
                        + " no effect in a transaction; send it before the BEGIN")
                    .formatted(parent, child));
          });
    } catch (SqlFailure failure) {
      runner.lose(failure);
      throw failure;
    }
  }

  private static String tableIn(SqlTokens tokens) {
    if (!tokens.skip("DROP", "TABLE")) {
      return "";
    }
    var _ = tokens.skip("IF", "EXISTS");
    String name = tokens.nextName();
    return tokens.skip(".") ? tokens.nextName() : name;
  }
}
