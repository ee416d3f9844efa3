package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.resource.StoredSql;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pipeline from leaving foreign keys off on a stream that its program may not go on with.
 * The program's next statements would run with the keys on, and cascade. That is so if the pipeline
 * closes its stream, and always over HTTP, where drivers close and open streams unseen.
 *
 * <p>A dump may close its stream so, if its database has no tables whose rows could be lost.
 */
final class KeysRule {
  private static final String ANY_TABLE =
      "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'"
          + " LIMIT 1";

  private final SqlSession session;
  private final StoredSql storedSql;
  private final PipelineTerms terms;
  private boolean cameWithStoredSql;
  private boolean hasChecked;
  private boolean applies;

  /** Why the setting would not last, if the pipeline is refused. */
  private @Nullable String reason;

  KeysRule(SqlSession session, StoredSql storedSql, PipelineTerms terms) {
    this.session = session;
    this.storedSql = storedSql;
    this.terms = terms;
  }

  void start() {
    cameWithStoredSql = storedSql.bytes() > 0;
    hasChecked = false;
    applies = false;
    reason = null;
  }

  /** Call it before each request that runs SQL. It refuses all of them or none. */
  void check(Buffer requests) {
    if (!hasChecked) {
      // A reader has nothing to lose, and a token for tables is refused the PRAGMA itself.
      applies =
          !terms.isReadOnly()
              && terms.tableRules() == null
              && !terms.beginsWithKeysOff()
              && session.hasForeignKeys();
      if (applies && (cameWithStoredSql || KeysLeftOff.mayBeIn(requests))) {
        reason = reasonToRefuse(requests);
      }
      hasChecked = true;
    }
    if (reason != null) {
      throw SQLITE_CONSTRAINT.because(
          "nothing was run: PRAGMA foreign_keys = OFF %s, %s"
              .formatted(reason, KeysLeftOff.CONSEQUENCE));
    }
  }

  /** Whether a pipeline that passed has left the keys off after all, as a failed script does. */
  boolean mustEndStream() {
    return applies && terms.mayCloseUnseen() && !session.hasForeignKeys();
  }

  private @Nullable String reasonToRefuse(Buffer requests) {
    boolean closes = Pipeline.hasClose(requests);
    if (!closes && !terms.mayCloseUnseen()) {
      return null;
    }
    KeysLeftOff keys = KeysLeftOff.by(requests, storedSql.texts(), session.inTransaction());
    if (!closes) {
      return keys.areOff() ? "cannot outlast a request over HTTP" : null;
    }
    return keys.areWantedOff() && !(keys.endsWithCommit() && hasNoTables())
        ? "would end with this request's stream"
        : null;
  }

  private boolean hasNoTables() {
    terms.beforeLongWork();
    return !session.inTransaction()
        && new OwnStatements(session.runner(), terms).column(ANY_TABLE).isEmpty();
  }
}
