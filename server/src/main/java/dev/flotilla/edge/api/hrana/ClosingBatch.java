package dev.flotilla.edge.api.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.Autocommit;
import dev.flotilla.wire.hrana.BatchRan;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import org.jspecify.annotations.Nullable;

/** How libSQL sends statements outside a transaction: a batch, get_autocommit and close. */
final class ClosingBatch {
  private static final String PRAGMA = "PRAGMA";
  private static final int MAX_PRAGMA_BYTES = 64;
  private static final int REQUESTS_BEFORE_CLOSE = 2;
  private static final int MAP_VALUE = 2;

  private final Buffer requests;
  private @Nullable Boolean turnsKeysOn;
  private boolean hasOnlyPragmas = true;

  private ClosingBatch(Buffer requests, WireReader steps) {
    this.requests = requests;
    while (steps.next()) {
      String sql = shortTextOf(new WireReader().enter(steps));
      // The client writes each PRAGMA anew, with no comment.
      if (sql.regionMatches(/* ignoreCase= */ true, 0, PRAGMA, 0, PRAGMA.length())) {
        turnsKeysOn = ForeignKeysPragma.turnsOn(sql).orElse(turnsKeysOn);
      } else {
        hasOnlyPragmas = false;
      }
    }
  }

  /** Null for any other pipeline. */
  static @Nullable ClosingBatch of(Buffer requests) {
    WireReader all = new WireReader().open(requests);
    WireReader batch = new WireReader();
    return all.next()
            && enter(
                batch.enter(all), StreamRequest.BATCH_FIELD_NUMBER, RunBatch.BATCH_FIELD_NUMBER)
            && isNext(all, StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER)
            && isNext(all, StreamRequest.CLOSE_FIELD_NUMBER)
            && !all.next()
        ? new ClosingBatch(requests, batch)
        : null;
  }

  /** What its last {@code PRAGMA foreign_keys} asks for, or null. That may fail, or be ignored. */
  @Nullable Boolean turnsKeysOn() {
    return turnsKeysOn;
  }

  boolean hasOnlyPragmas() {
    return hasOnlyPragmas;
  }

  Buffer withoutClose() {
    return beforeClose(requests, PipelineRequest.REQUESTS_FIELD_NUMBER);
  }

  /** Whether every statement has succeeded, and the close then rolls some of them back. */
  static boolean losesTransaction(Buffer answer) {
    WireReader all = new WireReader().open(answer);
    WireReader one = new WireReader();
    int ok = StreamResult.OK_FIELD_NUMBER;
    return errorIn(answer) == null
        && all.next(Answer.RESULTS_FIELD_NUMBER)
        && all.next(Answer.RESULTS_FIELD_NUMBER)
        && enter(one.enter(all), ok, StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER)
        && one.number(Autocommit.IS_AUTOCOMMIT_FIELD_NUMBER) == 0;
  }

  /** The error of the batch or of its first failed step, or null. */
  static @Nullable SqlError errorIn(Buffer answer) {
    WireReader at = new WireReader().open(answer);
    if (!enter(at, Answer.RESULTS_FIELD_NUMBER)) {
      return null;
    }
    boolean hasError =
        at.next(StreamResult.ERROR_FIELD_NUMBER)
            || (enter(
                    at.rewind(),
                    StreamResult.OK_FIELD_NUMBER,
                    StreamRequest.BATCH_FIELD_NUMBER,
                    BatchRan.RESULT_FIELD_NUMBER,
                    BatchResult.STEP_ERRORS_FIELD_NUMBER)
                && at.next(MAP_VALUE));
    return hasError
        ? Records.parse(
            SqlError.parser(), ByteString.copyFrom(at.array(), at.from(), at.until() - at.from()))
        : null;
  }

  /** The answer with a result for its close, and with another baton, which may be empty. */
  static Buffer closedWith(Buffer answer, @Nullable SqlError error, String baton) {
    StreamResult.Builder result = StreamResult.newBuilder();
    if (error == null) {
      result.getOkBuilder().getCloseBuilder();
    } else {
      result.setError(error);
    }
    Buffer closed = beforeClose(answer, Answer.RESULTS_FIELD_NUMBER);
    WireWriter.message(closed, Answer.RESULTS_FIELD_NUMBER, result.build());
    if (!baton.isEmpty()) {
      WireWriter.string(closed, Answer.BATON_FIELD_NUMBER, baton);
    }
    return closed;
  }

  private static Buffer beforeClose(Buffer message, int field) {
    Buffer start = new Buffer();
    WireReader all = new WireReader().open(message);
    for (int count = 0; count < REQUESTS_BEFORE_CLOSE && all.next(field); count++) {
      WireWriter.bytes(start, field, all.array(), all.from(), all.until());
    }
    return start;
  }

  private static String shortTextOf(WireReader step) {
    return enter(step, Step.STMT_FIELD_NUMBER)
            && step.next(Stmt.SQL_FIELD_NUMBER)
            && step.until() - step.from() <= MAX_PRAGMA_BYTES
        ? step.string()
        : "";
  }

  private static boolean isNext(WireReader requests, int type) {
    return requests.next() && new WireReader().enter(requests).next(type);
  }

  private static boolean enter(WireReader message, int... path) {
    for (int field : path) {
      if (!message.next(field)) {
        return false;
      }
      message.enter(message);
    }
    return true;
  }
}
