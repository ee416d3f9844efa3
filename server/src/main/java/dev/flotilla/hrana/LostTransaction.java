package dev.flotilla.hrana;

import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.regex.Pattern;

/**
 * Answers a pipeline in a transaction that no host will go on with. Its statements fail, but for a
 * {@code ROLLBACK} by itself, which ends the transaction, and a {@code close}. A refusal outside a
 * transaction is answered as if that had just ended.
 *
 * <p>A {@code COMMIT} by itself fails and ends the transaction, since Go's {@code database/sql}
 * sends nothing after it. Other clients do send a {@code ROLLBACK}, whose error would hide the
 * first, so that still succeeds.
 */
public final class LostTransaction {
  private static final int MAX_END_BYTES = 1_024;
  private static final Pattern ROLLBACK = alone("ROLLBACK");
  private static final Pattern COMMIT = alone("(?:COMMIT|END)");

  private SqlError error;
  private String baton;
  private boolean ended;
  private boolean closed;

  private LostTransaction(SqlError error, String baton) {
    this.error = error;
    this.baton = baton;
    this.ended = BatonFlags.in(baton).isInAutocommit();
  }

  private static Pattern alone(String verb) {
    return Pattern.compile(
        ("_*+" + verb + "(?:_++TRANSACTION)?(?:_|;)*+")
            .replace("_", "(?:\\s|--[^\\n]*+|/\\*.*?\\*/)"),
        Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  /**
   * An encoded {@link Answer}, which has {@code baton} unless the client has ended its transaction.
   */
  public static Buffer answer(Buffer requests, SqlError error, String baton) {
    LostTransaction lost = new LostTransaction(error, baton);
    Buffer answer = new Buffer();
    WireReader all = new WireReader().open(requests);
    for (WireReader one = new WireReader(); all.next(PipelineRequest.REQUESTS_FIELD_NUMBER); ) {
      WireWriter.message(answer, Answer.RESULTS_FIELD_NUMBER, lost.respond(one.enter(all)));
    }
    String next = lost.ended ? BatonFlags.afterRollback(baton) : lost.baton;
    if (!lost.closed && !next.isEmpty()) {
      WireWriter.string(answer, Answer.BATON_FIELD_NUMBER, next);
    }
    return answer;
  }

  /** Whether its first statement is a {@code ROLLBACK} by itself. */
  public static boolean beginsWithRollback(Buffer requests) {
    LostTransaction lost = afterFirstOf(requests);
    return lost.ended && !lost.closed;
  }

  /** Whether its first statement is a {@code COMMIT} by itself. */
  public static boolean beginsWithCommit(Buffer requests) {
    return BatonFlags.isAfterFailedCommit(afterFirstOf(requests).baton);
  }

  private static LostTransaction afterFirstOf(Buffer requests) {
    LostTransaction lost = new LostTransaction(SqlError.getDefaultInstance(), BatonFlags.lost(""));
    WireReader all = new WireReader().open(requests);
    if (all.next(PipelineRequest.REQUESTS_FIELD_NUMBER)) {
      var _ = lost.respond(new WireReader().enter(all));
    }
    return lost;
  }

  private StreamResult respond(WireReader request) {
    StreamResult.Builder result = StreamResult.newBuilder();
    switch (request.next() ? request.field() : 0) {
      case StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER ->
          result
              .getOkBuilder()
              .getGetAutocommitBuilder()
              .setIsAutocommit(ended || BatonFlags.isAfterFailedCommit(baton));
      case StreamRequest.CLOSE_FIELD_NUMBER -> {
        ended = true;
        closed = true;
        result.getOkBuilder().getCloseBuilder();
      }
      case StreamRequest.SEQUENCE_FIELD_NUMBER -> {
        if (rollsBack(request, SqlText.SQL_FIELD_NUMBER)) {
          result.getOkBuilder().getSequenceBuilder();
        }
      }
      case StreamRequest.EXECUTE_FIELD_NUMBER -> {
        if (request.enter(request).next(Execute.STMT_FIELD_NUMBER)
            && rollsBack(request, Stmt.SQL_FIELD_NUMBER)) {
          result.getOkBuilder().getExecuteBuilder().getResultBuilder();
        }
      }
      case StreamRequest.BATCH_FIELD_NUMBER -> {
        if (request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER)
            && firstStepRollsBack(request.enter(request))) {
          result.getOkBuilder().getBatchBuilder().setResult(onlyFirstRan(request));
        }
      }
      case StreamRequest.DESCRIBE_FIELD_NUMBER -> {
        if (ROLLBACK.matcher(shortText(request, SqlText.SQL_FIELD_NUMBER)).matches()) {
          result.getOkBuilder().getDescribeBuilder().getResultBuilder();
        }
      }
      default -> {}
    }
    return (result.hasOk() ? result : result.setError(nextError())).build();
  }

  private boolean firstStepRollsBack(WireReader steps) {
    WireReader step = new WireReader();
    return steps.next(StepList.STEPS_FIELD_NUMBER)
        && step.enter(steps).next()
        && step.field() == Step.STMT_FIELD_NUMBER
        && rollsBack(step, Stmt.SQL_FIELD_NUMBER);
  }

  /** A later step fails. Were it skipped, its condition would seem to have been false. */
  private BatchResult onlyFirstRan(WireReader laterSteps) {
    BatchResult.Builder result =
        BatchResult.newBuilder().putStepResults(0, StmtResult.getDefaultInstance());
    for (int step = 1; laterSteps.next(StepList.STEPS_FIELD_NUMBER); step++) {
      result.putStepErrors(step, nextError());
    }
    return result.build();
  }

  private boolean rollsBack(WireReader at, int textField) {
    String sql = shortText(at, textField);
    if (COMMIT.matcher(sql).matches()) {
      baton = BatonFlags.afterFailedCommit(baton);
    }
    boolean rollsBack = ROLLBACK.matcher(sql).matches();
    ended |= rollsBack;
    return rollsBack;
  }

  private static String shortText(WireReader at, int textField) {
    return at.enter(at).next(textField) && at.until() - at.from() <= MAX_END_BYTES
        ? at.string()
        : "";
  }

  /** Only the first has the whole message, so that the answer is about as small as the request. */
  private SqlError nextError() {
    SqlError next = error;
    error = error.toBuilder().setMessage("see above").build();
    return next;
  }
}
