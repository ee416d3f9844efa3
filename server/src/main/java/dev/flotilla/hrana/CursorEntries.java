package dev.flotilla.hrana;

import static dev.flotilla.runtime.WireWriter.begin;
import static dev.flotilla.runtime.WireWriter.copy;
import static dev.flotilla.runtime.WireWriter.end;
import static dev.flotilla.runtime.WireWriter.number;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.BatchRan;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.SocketWire.CursorPage;
import dev.flotilla.wire.hrana.StepBegin;
import dev.flotilla.wire.hrana.StepEnd;
import dev.flotilla.wire.hrana.StepError;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.StreamResult;

/**
 * Tells a batch's result entry by entry, which is all that a cursor is. No row may leave before the
 * batch's writes are durable, so the batch runs whole, and within the limit on one answer.
 */
public final class CursorEntries {
  private final WireReader outcome = new WireReader();
  private final Steps results = new Steps();
  private final Steps errors = new Steps();
  private final WireReader statement = new WireReader();

  private boolean tellsRowid = true;
  private boolean failureIsUntold;
  private boolean inStatement;

  public CursorEntries(EncodedResult result) {
    result.open(outcome).next();
    failureIsUntold = outcome.field() == StreamResult.ERROR_FIELD_NUMBER;
    if (!failureIsUntold) {
      outcome.enter(outcome).require(StreamResponse.BATCH_FIELD_NUMBER);
      outcome.enter(outcome).require(BatchRan.RESULT_FIELD_NUMBER);
      results.open(outcome, BatchResult.STEP_RESULTS_FIELD_NUMBER);
      errors.open(outcome, BatchResult.STEP_ERRORS_FIELD_NUMBER);
    }
  }

  /** Leaves the last rowid, which is optional, out of each step's end. */
  CursorEntries withoutRowids() {
    tellsRowid = false;
    return this;
  }

  public boolean hasNext() {
    return failureIsUntold
        || inStatement
        || Math.min(results.step(), errors.step()) != Steps.NO_MORE;
  }

  /** Adds the next entry to an encoded {@link CursorPage}. */
  public void addNext(Buffer page) {
    int entry = begin(page, CursorPage.ENTRIES_FIELD_NUMBER);
    if (failureIsUntold) {
      failureIsUntold = false;
      copy(page, CursorEntry.ERROR_FIELD_NUMBER, outcome);
    } else if (!inStatement) {
      beginStep(page);
    } else if (statement.next(StmtResult.ROWS_FIELD_NUMBER)) {
      copy(page, CursorEntry.ROW_FIELD_NUMBER, statement);
    } else {
      endStep(page);
    }
    end(page, entry);
  }

  private void beginStep(Buffer out) {
    if (errors.step() < results.step()) {
      int start = begin(out, CursorEntry.STEP_ERROR_FIELD_NUMBER);
      number(out, StepError.STEP_FIELD_NUMBER, errors.step());
      copy(out, StepError.ERROR_FIELD_NUMBER, errors.take());
      end(out, start);
      return;
    }
    int start = begin(out, CursorEntry.STEP_BEGIN_FIELD_NUMBER);
    number(out, StepBegin.STEP_FIELD_NUMBER, results.step());
    for (statement.enter(results.take()); statement.next(StmtResult.COLS_FIELD_NUMBER); ) {
      copy(out, StepBegin.COLS_FIELD_NUMBER, statement);
    }
    end(out, start);
    statement.rewind();
    inStatement = true;
  }

  private void endStep(Buffer out) {
    int start = begin(out, CursorEntry.STEP_END_FIELD_NUMBER);
    long affected = statement.number(StmtResult.AFFECTED_ROW_COUNT_FIELD_NUMBER);
    number(out, StepEnd.AFFECTED_ROW_COUNT_FIELD_NUMBER, affected);
    if (tellsRowid && statement.rewind().next(StmtResult.LAST_INSERT_ROWID_FIELD_NUMBER)) {
      number(out, StepEnd.LAST_INSERT_ROWID_FIELD_NUMBER, statement.number());
    }
    end(out, start);
    inStatement = false;
  }
}
