package dev.flotilla.sql.connection;

import dev.flotilla.sql.sandbox.Guard;
import dev.flotilla.sql.sandbox.Needs;
import dev.flotilla.sql.sandbox.Survey;
import dev.flotilla.sql.sandbox.TableNames;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.wire.shard.TableRules;
import org.jspecify.annotations.Nullable;

/** Holds a connection's statements to the rules of a token for tables, each time that they run. */
final class RightsCheck {
  private final Connection connection;
  private final Sandbox sandbox;
  private final Freshness freshness;
  private final Definitions definitions;
  private final KeptText kept;

  /** The names hold for one generation, as the cached statements do. */
  private @Nullable TableNames names;

  private long generation;

  RightsCheck(
      Connection connection, Sandbox sandbox, Freshness freshness, Definitions definitions) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.freshness = freshness;
    this.definitions = definitions;
    this.kept = definitions.newKept();
  }

  /** Throws {@code SQLITE_AUTH} unless the rules allow it. Call it within the sandbox's walls. */
  Needs check(Prepared prepared, TableRules rules) {
    // No PRAGMA of such a token turns them off, but a baton that it has made up can.
    if (prepared.writes() && !connection.history().foreignKeys()) {
      throw Needs.refuse("a token for tables cannot write with foreign_keys off");
    }
    Needs needs = prepared.needs();
    if (needs == null) {
      needs = survey(prepared.statement().sql());
      prepared.setNeeds(needs);
    }
    needs.check(rules);
    return needs;
  }

  private Needs survey(String sql) {
    if (sql.length() > Compiler.MAX_BRIEF_BYTES) {
      sandbox.beforeLongWork();
    }
    TableNames current = names();
    Guard guard = sandbox.guard();
    var _ = guard.beginCompiling(/* applySettings= */ false, freshness.schema());
    try {
      Needs needs = Survey.of(sql, connection, guard, current);
      sandbox.checkSchemaIsAsSeen();
      return needs;
    } finally {
      guard.endCompiling();
    }
  }

  private TableNames names() {
    if (names == null || generation != freshness.generation()) {
      names = null;
      kept.clear();
      definitions.refresh(/* needsMain= */ true);
      TableNames read = new TableNames(definitions.main());
      sandbox.checkSchemaIsAsSeen();
      kept.add(read.heapBytes());
      names = read;
      generation = freshness.generation();
    }
    return names;
  }
}
