package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_AUTH;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.resource.SqlFailure;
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
  private final SqlSession session;
  private final StoredSql storedSql;
  private final PipelineTerms terms;
  private final IgnoredKeysPragma ignoredPragma;
  private boolean cameWithStoredSql;
  private boolean hasChecked;
  private boolean applies;

  private @Nullable SqlFailure refusal;

  KeysRule(
      SqlSession session,
      StoredSql storedSql,
      PipelineTerms terms,
      IgnoredKeysPragma ignoredPragma) {
    this.session = session;
    this.storedSql = storedSql;
    this.terms = terms;
    this.ignoredPragma = ignoredPragma;
  }

  void start() {
    cameWithStoredSql = storedSql.bytes() > 0;
    hasChecked = false;
    applies = false;
    refusal = null;
  }

  /** Call it before each request that runs SQL. It refuses all of them or none. */
  void check(Buffer requests) {
    if (!hasChecked) {
      // A reader has nothing to lose.
      applies = !terms.isReadOnly() && !terms.beginsWithKeysOff() && session.hasForeignKeys();
      if (applies && (cameWithStoredSql || KeysLeftOff.mayBeIn(requests))) {
        refusal = refusalOf(requests);
      }
      hasChecked = true;
    }
    if (refusal != null) {
      // A stream that cannot be packed needs its connection.
      var _ = session.runner();
      ignoredPragma.onRefused();
      throw refusal;
    }
  }

  /** Whether a pipeline that passed has left the keys off after all, as a failed script does. */
  boolean mustEndStream() {
    return applies && terms.mayCloseUnseen() && !session.hasForeignKeys();
  }

  private @Nullable SqlFailure refusalOf(Buffer requests) {
    boolean closes = Pipeline.hasClose(requests);
    if (!closes && !terms.mayCloseUnseen() && terms.tableRules() == null) {
      return null;
    }
    KeysLeftOff keys = KeysLeftOff.by(requests, storedSql.texts(), session.inTransaction());
    if (terms.tableRules() != null) {
      // The other steps of a migration do not wait for the PRAGMA's outcome.
      return keys.wereAskedOff()
          ? SQLITE_AUTH.because(
              "nothing was run: a token for tables cannot turn foreign_keys off; use one for the"
                  + " whole database")
          : null;
    }
    if (!closes) {
      return keys.areOff() ? lost("cannot outlast a request over HTTP") : null;
    }
    return keys.areWantedOff() && !(keys.endsWithCommit() && hasNoTables())
        ? lost("would end with this request's stream")
        : null;
  }

  private static SqlFailure lost(String reason) {
    return SQLITE_CONSTRAINT.because(
        "nothing was run: PRAGMA foreign_keys = OFF %s, %s"
            .formatted(reason, KeysLeftOff.CONSEQUENCE));
  }

  private boolean hasNoTables() {
    terms.beforeLongWork();
    return !session.inTransaction()
        && new OwnStatements(session.runner(), terms).column(KeysLeftOff.ANY_TABLE).isEmpty();
  }
}
