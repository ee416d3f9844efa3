package dev.flotilla.sql.connection;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.flotilla.sql.sandbox.Guard;
import dev.flotilla.sql.sandbox.Traits;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.JoinsByName;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.program.Footprint;

/**
 * Adds to a connection's {@link Traits} the reads that SQLite's authorizer does not report: those
 * of a table whose only columns in use are joined by {@code USING} or {@code NATURAL}, and in some
 * versions of a table that {@code INSERT … SELECT *} copies whole. It takes them from the
 * statement's {@link Footprint}, and spares that cost where no read can be missing.
 */
final class UnreportedReads {
  /** The virtual tables that {@link Traits} has to know by name. */
  private static final ImmutableList<String> NAMED =
      ImmutableList.of("pragma_data_version", "pragma_integrity_check", "pragma_quick_check");

  private final Guard guard;
  private final Freshness freshness;

  /** Whether a view or a trigger that this connection has made may join by name. */
  private boolean definedJoinByName;

  UnreportedReads(Guard guard, Freshness freshness) {
    this.guard = guard;
    this.freshness = freshness;
  }

  /** Call it once the statement has compiled, and before {@link Guard#endCompiling}. */
  void addTo(Traits traits, Statement statement) {
    if (traits.kind().controlsTransaction() || statement.isExplain()) {
      return;
    }
    String sql = Ascii.toUpperCase(statement.sql());
    boolean joinsByName = JoinsByName.mayBeIn(sql);
    definedJoinByName |= joinsByName && traits.kind() == Kind.DEFINE;
    if ((joinsByName || schemaMayJoinByName() || mayReadWithNoReport(traits, sql))
        && !SqlTokens.ofStatement(sql).isAt("PRAGMA")) {
      // What SQLite compiles from here on is not the tenant's statement.
      var _ = guard.beginCompiling(/* applySettings= */ false, freshness.schema());
      add(traits, Footprint.of(statement));
    }
  }

  private boolean schemaMayJoinByName() {
    return definedJoinByName || freshness.schema().mayJoinByName() || freshness.hasStrayed();
  }

  /** A copy reads only an ordinary table, and one reported read says as much. */
  private static boolean mayReadWithNoReport(Traits traits, String sql) {
    return !traits.readsTable()
        && (traits.writesThroughTriggers() || (sql.contains("SELECT") && sql.contains("FROM")));
  }

  private static void add(Traits traits, Footprint footprint) {
    if (footprint.readsAnything()) {
      traits.readTable();
    }
    if (footprint.opensVirtualTable()) {
      traits.useVirtualTable();
      NAMED.stream()
          .filter(footprint::opensVirtualTable)
          .forEach(table -> traits.observe(Action.READ, table, "", ""));
    }
  }
}
