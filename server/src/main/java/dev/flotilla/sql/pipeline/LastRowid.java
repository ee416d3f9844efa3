package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;

import dev.flotilla.protocol.AutocommitQuestion;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.SqlTokens;

/**
 * {@code @tursodatabase/serverless} turns to a new stream after an HTTP error or a broken
 * connection, and does not tell its app. Nothing shows that a new stream stands for an old one, so
 * that client is refused {@code last_insert_rowid()} until its stream has inserted a row.
 */
final class LastRowid {
  private LastRowid() {}

  /**
   * For a statement that calls the function, if only in a trigger, which has its own last rowid.
   */
  static void checkStarted(Runner runner, Buffer requests) {
    Prepared started = runner.started();
    if (runner.numbers().getLastInsertRowid() == 0
        && started.kind() != Kind.DEFINE
        && new AutocommitQuestion().ends(requests)
        && callsBeforeInserting(started.statement().sql())) {
      runner.dropUnstarted();
      throw SQLITE_ERROR.because(
          "last_insert_rowid() is not known: this connection has inserted no row since it was"
              + " opened, or since a request failed; use the result's lastInsertRowid");
    }
  }

  private static boolean callsBeforeInserting(String sql) {
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAtAny("", "RETURNING"); ) {
      if (tokens.nextName().equals("last_insert_rowid") && tokens.isAt("(")) {
        return true;
      }
    }
    return false;
  }
}
