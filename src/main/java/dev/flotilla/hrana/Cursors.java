package dev.flotilla.hrana;

import com.google.common.collect.Iterators;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.StepBegin;
import dev.flotilla.wire.hrana.StepEnd;
import dev.flotilla.wire.hrana.StepError;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.Collections;
import java.util.Iterator;
import java.util.stream.IntStream;

/**
 * A cursor is a batch whose result is told entry by entry. No row may leave before the batch's
 * writes are durable, so the batch runs whole, and within the limit on one answer.
 */
public final class Cursors {
  private Cursors() {}

  public static StreamRequest request(StepList batch) {
    return StreamRequest.newBuilder().setBatch(RunBatch.newBuilder().setBatch(batch)).build();
  }

  /** The entries that tell the {@code result} of {@code batch}, made as they are asked for. */
  public static Iterator<CursorEntry> entries(StepList batch, StreamResult result) {
    if (result.hasError()) {
      return only(CursorEntry.newBuilder().setError(result.getError()));
    }
    BatchResult steps = result.getOk().getBatch().getResult();
    return Iterators.concat(
        IntStream.range(0, batch.getStepsCount()).mapToObj(step -> step(steps, step)).iterator());
  }

  private static Iterator<CursorEntry> step(BatchResult batch, int step) {
    if (batch.containsStepErrors(step)) {
      return only(
          CursorEntry.newBuilder()
              .setStepError(
                  StepError.newBuilder().setStep(step).setError(batch.getStepErrorsOrThrow(step))));
    }
    if (!batch.containsStepResults(step)) {
      return Collections.emptyIterator();
    }
    StmtResult result = batch.getStepResultsOrThrow(step);
    StepBegin.Builder begin = StepBegin.newBuilder().setStep(step).addAllCols(result.getColsList());
    StepEnd.Builder end = StepEnd.newBuilder().setAffectedRowCount(result.getAffectedRowCount());
    if (result.hasLastInsertRowid()) {
      end.setLastInsertRowid(result.getLastInsertRowid());
    }
    return Iterators.concat(
        only(CursorEntry.newBuilder().setStepBegin(begin)),
        Iterators.transform(
            ResultRows.of(result).iterator(), row -> CursorEntry.newBuilder().setRow(row).build()),
        only(CursorEntry.newBuilder().setStepEnd(end)));
  }

  private static Iterator<CursorEntry> only(CursorEntry.Builder entry) {
    return Iterators.singletonIterator(entry.build());
  }
}
