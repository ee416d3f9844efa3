package dev.flotilla.sql.pipeline;

import dev.flotilla.limits.Holdings;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.text.TextWork;

/**
 * What a pipeline's {@link TextWork} may take during one turn. The statements' pool bounds that,
 * but it lies on the heap, whose pool is told of it too.
 */
final class TurnBounds implements TextWork.Bounds {
  private static final int STEP_BYTES = 256 << 10;

  private final PipelineTerms terms;
  private final Allowance memory;
  private final Holdings heap;
  private long countedBytes;

  TurnBounds(PipelineTerms terms, Allowance memory, Holdings heap) {
    this.terms = terms;
    this.memory = memory;
    this.heap = heap;
  }

  @Override
  public void checkTime() {
    terms.checkProgress();
  }

  @Override
  public void reserve(long bytes) {
    try {
      memory.require(bytes);
    } catch (SqlFailure failure) {
      throw failure.during("working through the names and definitions that the statement needs");
    }
    if (bytes - countedBytes >= STEP_BYTES) {
      heap.add(terms.tenant(), bytes - countedBytes);
      countedBytes = bytes;
    }
  }

  void endTurn() {
    memory.trim();
    if (countedBytes > 0) {
      heap.add(terms.tenant(), -countedBytes);
      countedBytes = 0;
    }
  }
}
