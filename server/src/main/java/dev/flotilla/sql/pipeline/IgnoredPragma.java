package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.NamedTables;
import dev.flotilla.sql.text.SqlTokens;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * SQLite ignores {@code PRAGMA foreign_keys = off} in a transaction. Migrations say it there all
 * the same, which is harmless where foreign keys start off. Here their {@code DROP TABLE} would
 * take the table's children with it, so such a transaction is rolled back, unless its next
 * statements drop those tables too.
 */
final class IgnoredPragma {
  private final PipelineTerms terms;
  private boolean wasIgnored;
  private boolean isUndoing;
  private String dropping = "";
  private long changesBefore;
  private ImmutableSet<String> reached = ImmutableSet.of();

  /** The tables that a DROP may have changed, each with the table that was dropped. */
  private final Map<String, String> harmed = new LinkedHashMap<>();

  IgnoredPragma(PipelineTerms terms) {
    this.terms = terms;
  }

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    dropping = "";
    if (!runner.inTransaction()) {
      wasIgnored = false;
      harmed.clear();
    } else if (started.kind() == Kind.PRAGMA) {
      ForeignKeysPragma.turnsOn(started.statement().sql()).ifPresent(on -> wasIgnored |= !on);
    } else if (wasIgnored && started.kind() == Kind.DROP) {
      dropping = NamedTables.droppedBy(started.statement().sql()).orElse("");
      changesBefore = runner.numbers().getTotalChanges();
      reached = ImmutableSet.copyOf(started.traits().writtenTables().names());
    } else if (!harmed.isEmpty() && !started.kind().rollsBack() && !takesNoRows(started)) {
      Map.Entry<String, String> first = harmed.entrySet().iterator().next();
      SqlFailure failure =
          SQLITE_CONSTRAINT.because(
              "dropping %s would change rows of %s through an ON DELETE action, since PRAGMA foreign_keys has no effect in a transaction; send it before the BEGIN"
                  .formatted(first.getValue(), first.getKey()));
      harmed.clear();
      runner.dropUnstarted();
      runner.lose(failure);
      throw failure;
    }
    isUndoing = started.kind().rollsBack() && !started.isExplain();
  }

  void onFinished(Runner runner) {
    if (isUndoing) {
      // No savepoint can be younger than the harm.
      harmed.clear();
    }
    if (dropping.isEmpty()) {
      return;
    }
    String parent = dropping;
    dropping = "";
    OwnStatements sql = new OwnStatements(runner, terms);
    try {
      // A DROP first deletes the table's rows, and counts them as its own changes.
      if (runner.numbers().getTotalChanges() - changesBefore > runner.numbers().getChanges()
          && DeleteActions.childOf(parent, sql).isPresent()) {
        reached.forEach(table -> harmed.putIfAbsent(table, parent));
      }
      if (!harmed.isEmpty()) {
        harmed
            .keySet()
            .retainAll(
                ImmutableSet.copyOf(
                    sql.column("SELECT name FROM main.sqlite_schema WHERE type = 'table'")));
      }
    } catch (SqlFailure failure) {
      runner.lose(failure);
      throw failure;
    }
  }

  private static boolean takesNoRows(Prepared statement) {
    String sql = statement.statement().sql();
    return SqlTokens.ofStatement(sql).isAtAny("CREATE", "DROP", "PRAGMA")
        && !SqlTokens.words(sql).contains("select");
  }
}
