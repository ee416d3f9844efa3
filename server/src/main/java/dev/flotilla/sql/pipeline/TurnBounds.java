package dev.flotilla.sql.pipeline;

import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.text.TextWork;

/** What a pipeline's {@link TextWork} may take during one turn. */
record TurnBounds(PipelineTerms terms, Allowance memory) implements TextWork.Bounds {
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
  }
}
