package dev.flotilla.job;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SqlSplitter;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.wire.job.JobScript;

/** Splits a job's SQL into statements. */
public final class JobScripts {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private JobScripts() {}

  /** Throws {@code BAD_REQUEST} if it has none, or one that would end the job's transaction. */
  public static JobScript parse(String sql) {
    SqlSplitter splitter = new SqlSplitter();
    JobScript script =
        JobScript.newBuilder()
            .addAllStatements(
                splitter.feed(sql.startsWith(BYTE_ORDER_MARK) ? sql.substring(1) : sql))
            .addAllStatements(splitter.finish())
            .build();
    if (script.getStatementsCount() == 0) {
      throw Code.BAD_REQUEST.because("\"sql\" has no statement");
    }
    for (String statement : script.getStatementsList()) {
      if (controlsTransaction(SqlTokens.ofStatement(statement))) {
        throw Code.BAD_REQUEST.because(
            "a job's script runs as one transaction, so leave out its BEGIN, COMMIT and ROLLBACK");
      }
    }
    return script;
  }

  private static boolean controlsTransaction(SqlTokens tokens) {
    if (!tokens.skip("ROLLBACK")) {
      return tokens.isAtAny("BEGIN", "COMMIT", "END");
    }
    var _ = tokens.skip("TRANSACTION");
    return !tokens.isAt("TO");
  }
}
