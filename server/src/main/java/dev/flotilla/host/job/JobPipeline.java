package dev.flotilla.host.job;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.BatchRan;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.job.JobScript;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.TargetState;
import dev.flotilla.wire.shard.Answer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * A job's script as one pipeline, and what its answer means. Each step runs only if the one before
 * has succeeded, and the stream's close rolls back whatever has not been committed.
 */
final class JobPipeline {
  static final int MAX_ROW_BYTES = 256 << 10;
  private static final int MAX_MESSAGE_CHARS = 500;

  private static final int[] PATH_TO_BATCH = {
    Answer.RESULTS_FIELD_NUMBER,
    StreamResult.OK_FIELD_NUMBER,
    StreamResponse.BATCH_FIELD_NUMBER,
    BatchRan.RESULT_FIELD_NUMBER
  };

  // Without their schema, a table of the database's could take the place of these two pragmas.
  private static final String BROKEN_KEY =
      """
      SELECT format('FOREIGN KEY constraint failed: a row of %s has no parent in %s', "table", parent)
      AS problem FROM temp.pragma_foreign_key_check()\
      """;

  private static final String OTHER_VERSION =
      "SELECT 'user_version is ' || user_version AS problem FROM temp.pragma_user_version()"
          + " WHERE user_version != ";

  /** What it means if a check finds a problem. */
  private record Verdict(TargetState state, String code) {}

  private final StepList.Builder steps = StepList.newBuilder();

  /** By the step that fails on a problem. The step after it says what the problem is. */
  private final Map<Integer, Verdict> checks = new HashMap<>();

  private final boolean keepsRows;
  private final int lastOfScript;
  private final ByteString encoded;
  private int previous = -1;

  JobPipeline(JobTerms terms, JobScript script) {
    keepsRows = terms.getReadOnly();
    if (!terms.getReadOnly()) {
      // SQLite ignores this within a transaction.
      chain("PRAGMA foreign_keys = OFF", false);
      // A database that is to be skipped must not fail for want of its write lock.
      checkVersion(terms);
    }
    chain(terms.getReadOnly() ? "BEGIN" : "BEGIN IMMEDIATE", false);
    checkVersion(terms);
    for (int i = 0; i < script.getStatementsCount(); i++) {
      chain(script.getStatements(i), keepsRows && i == script.getStatementsCount() - 1);
    }
    lastOfScript = previous;
    if (!terms.getReadOnly()) {
      check(BROKEN_KEY, TargetState.FAILED, "SQLITE_CONSTRAINT_FOREIGNKEY");
    }
    chain(terms.getReadOnly() ? "ROLLBACK" : "COMMIT", false);
    PipelineRequest.Builder pipeline = PipelineRequest.newBuilder();
    pipeline.addRequestsBuilder().setBatch(RunBatch.newBuilder().setBatch(steps));
    if (!terms.getReadOnly()) {
      // No request may leave them off. It is no step, since its failure would not undo the commit.
      pipeline
          .addRequestsBuilder()
          .getExecuteBuilder()
          .setStmt(Stmt.newBuilder().setSql("PRAGMA foreign_keys = ON"));
    }
    pipeline.addRequestsBuilder().setClose(Nothing.getDefaultInstance());
    encoded = pipeline.build().toByteString();
  }

  Buffer requests() {
    return new Buffer().put(encoded);
  }

  /** The target in the state that an encoded {@link Answer} gives it. */
  JobTarget outcome(JobTarget target, Buffer answer) {
    if (answer.size() > MAX_ROW_BYTES && keepsRows) {
      return failed(
          target,
          "RESPONSE_TOO_LARGE",
          "a job keeps at most %s KiB of rows from one database".formatted(MAX_ROW_BYTES >> 10));
    }
    if (!keepsRows && hasNoError(answer)) {
      return target.toBuilder().setState(TargetState.DONE).build();
    }
    StreamResult result = Records.parse(Answer.parser(), answer.toByteString()).getResults(0);
    if (result.hasError()) {
      return failed(target, result.getError().getCode(), result.getError().getMessage());
    }
    BatchResult batch = result.getOk().getBatch().getResult();
    if (batch.getStepErrorsCount() > 0) {
      return explain(target, batch, Collections.min(batch.getStepErrorsMap().keySet()));
    }
    JobTarget.Builder done = target.toBuilder().setState(TargetState.DONE);
    if (keepsRows) {
      StmtResult last = batch.getStepResultsOrThrow(lastOfScript);
      done.setRows(
          StmtResult.newBuilder()
              .addAllCols(last.getColsList())
              .addAllRows(last.getRowsList())
              .build()
              .toByteString());
    }
    return done.build();
  }

  /** This check spares the loop the parsing of every step's result. */
  private static boolean hasNoError(Buffer answer) {
    WireReader at = new WireReader().open(answer);
    for (int field : PATH_TO_BATCH) {
      if (!at.next(field)) {
        return false;
      }
      at = new WireReader().enter(at);
    }
    return !at.next(BatchResult.STEP_ERRORS_FIELD_NUMBER);
  }

  private JobTarget explain(JobTarget target, BatchResult batch, int failedStep) {
    Verdict verdict = checks.get(failedStep);
    StmtResult found = batch.getStepResultsMap().get(failedStep + 1);
    if (verdict != null && found != null && found.getRowsCount() > 0) {
      String problem = found.getRows(0).getValues(0).getText().toStringUtf8();
      return ended(target, verdict.state, verdict.code, problem);
    }
    SqlError error = batch.getStepErrorsOrThrow(failedStep);
    return error.getCode().equals(SqlFailure.Code.DRY_RUN.name())
        ? target.toBuilder().setState(TargetState.DONE).build()
        : failed(target, error.getCode(), error.getMessage());
  }

  static JobTarget failed(JobTarget target, String code, String message) {
    return ended(target, TargetState.FAILED, code, message);
  }

  static JobTarget failed(JobTarget target, Failure failure) {
    return failed(target, failure.code().forClients().name(), failure.getMessage());
  }

  static JobTarget deleted(JobTarget target) {
    return ended(target, TargetState.SKIPPED, "NOT_FOUND", "the database has been deleted");
  }

  private static JobTarget ended(JobTarget target, TargetState state, String code, String message) {
    String shown = Ascii.truncate(message, MAX_MESSAGE_CHARS, "…");
    return target.toBuilder()
        .setState(state)
        .setError(SqlError.newBuilder().setCode(code).setMessage(shown))
        .build();
  }

  private void checkVersion(JobTerms terms) {
    if (terms.hasIfUserVersion()) {
      check(OTHER_VERSION + terms.getIfUserVersion(), TargetState.SKIPPED, "USER_VERSION");
    }
  }

  /** SQL can raise no error outside a trigger, so the check parses its finding as JSON. */
  private void check(String problems, TargetState state, String code) {
    chain("SELECT json(problem) FROM (" + problems + ")", false);
    checks.put(previous, new Verdict(state, code));
    steps
        .addStepsBuilder()
        .setCondition(Condition.newBuilder().setStepError(previous))
        .setStmt(Stmt.newBuilder().setSql(problems + " LIMIT 1").setWantRows(true));
  }

  private void chain(String sql, boolean wantsRows) {
    Step.Builder step = steps.addStepsBuilder();
    step.setStmt(Stmt.newBuilder().setSql(sql).setWantRows(wantsRows));
    if (previous >= 0) {
      step.setCondition(Condition.newBuilder().setStepOk(previous));
    }
    previous = steps.getStepsCount() - 1;
  }
}
