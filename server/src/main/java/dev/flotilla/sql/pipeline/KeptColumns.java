package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.BLOCKED;

import com.google.common.base.Ascii;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.schema.TableColumns;
import dev.flotilla.sql.text.SqlTokens;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps each column in its place while a database accepts pushes. A replica of {@code
 * @tursodatabase/sync} notes its unsent changes by position, so its next pull would lose them, or
 * put them in other columns.
 */
final class KeptColumns {
  private final PipelineTerms terms;

  /** The columns of each table whose name the open transaction has freed, all in lower case. */
  private final Map<String, List<String>> former = new LinkedHashMap<>();

  KeptColumns(PipelineTerms terms) {
    this.terms = terms;
  }

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    Kind kind = started.kind();
    if (!runner.transaction().isOpen()) {
      former.clear();
    }
    if (kind == Kind.COMMIT || kind == Kind.RELEASE) {
      if (!former.isEmpty()) {
        checkRebuilds(runner);
      }
    } else if ((kind == Kind.DEFINE || kind == Kind.DROP)
        && started.traits().editsMainSchema()
        && terms.acceptsPushes()) {
      onDefinition(runner, SqlTokens.ofStatement(started.statement().sql()));
    }
  }

  private void onDefinition(Runner runner, SqlTokens tokens) {
    boolean drops = tokens.skip("DROP", "TABLE");
    if (!drops && !tokens.skip("ALTER", "TABLE")) {
      return;
    }
    var _ = tokens.skip("IF", "EXISTS");
    String name = tokens.nextName();
    String table = tokens.skip(".") ? tokens.nextName() : name;
    if (drops || tokens.skip("RENAME", "TO")) {
      columnsOf(table, runner).ifPresent(columns -> former.putIfAbsent(table, columns));
    } else if (tokens.skip("DROP") && !tokens.isAt("CONSTRAINT")) {
      runner.dropUnstarted();
      throw refusal(table);
    }
  }

  private void checkRebuilds(Runner runner) {
    for (Map.Entry<String, List<String>> table : former.entrySet()) {
      List<String> now = columnsOf(table.getKey(), runner).orElse(table.getValue());
      if (Collections.indexOfSubList(now, table.getValue()) != 0) {
        SqlFailure failure = refusal(table.getKey());
        runner.dropUnstarted();
        runner.transaction().lose(failure);
        throw failure;
      }
    }
  }

  private static Optional<List<String>> columnsOf(String table, Runner runner) {
    return runner.upkeep().definitions().stream()
        .filter(it -> it.isOrdinaryTable() && Ascii.equalsIgnoreCase(it.name(), table))
        .findAny()
        .map(it ->
            new TableColumns(table, it.sql()).names().stream().map(Ascii::toLowerCase).toList());
  }

  private static SqlFailure refusal(String table) {
    return BLOCKED.because(
        ("no column of %s may be dropped or moved while this database accepts pushes, since"
                + " replicas would lose their unsent changes. Leave the column unused. Or have"
                + " every replica push and stop writing until it has pulled, and turn accept_pushes"
                + " off for this change")
            .formatted(table));
  }
}
