package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.PROTOCOL_ERROR;

import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far a batch has come, and which of its steps are to run. */
final class BatchProgress {
  private final List<Step> steps;
  private final BatchResult.Builder result = BatchResult.newBuilder();
  private int position;

  /** Refuses the whole batch if a condition makes no sense. */
  BatchProgress(List<Step> steps) {
    this.steps = steps;
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).hasCondition()) {
        validate(steps.get(index).getCondition(), index);
      }
    }
  }

  private static void validate(Condition condition, int step) {
    switch (condition.getCondCase()) {
      case STEP_OK -> requireEarlier(condition.getStepOk(), step);
      case STEP_ERROR -> requireEarlier(condition.getStepError(), step);
      case NOT -> validate(condition.getNot(), step);
      case AND -> condition.getAnd().getCondsList().forEach(part -> validate(part, step));
      case OR -> condition.getOr().getCondsList().forEach(part -> validate(part, step));
      case IS_AUTOCOMMIT -> {}
      case COND_NOT_SET -> throw PROTOCOL_ERROR.because("step " + step + " has an empty condition");
    }
  }

  private static void requireEarlier(int other, int step) {
    if (Integer.compareUnsigned(other, step) >= 0) {
      throw PROTOCOL_ERROR.because(
          "the condition of step %d refers to step %s, which does not come before it"
              .formatted(step, Integer.toUnsignedString(other)));
    }
  }

  /** The statement to run now, after skipping those whose conditions fail. Null at the end. */
  @Nullable Stmt current(boolean autocommit) {
    for (; position < steps.size(); position++) {
      Step step = steps.get(position);
      if (!step.hasCondition() || holds(step.getCondition(), autocommit)) {
        return step.getStmt();
      }
    }
    return null;
  }

  private boolean holds(Condition condition, boolean autocommit) {
    return switch (condition.getCondCase()) {
      case STEP_OK -> result.containsStepResults(condition.getStepOk());
      case STEP_ERROR -> result.containsStepErrors(condition.getStepError());
      case NOT -> !holds(condition.getNot(), autocommit);
      case AND -> condition.getAnd().getCondsList().stream().allMatch(c -> holds(c, autocommit));
      case OR -> condition.getOr().getCondsList().stream().anyMatch(c -> holds(c, autocommit));
      case IS_AUTOCOMMIT -> autocommit;
      case COND_NOT_SET -> false;
    };
  }

  void succeeded(StmtResult stepResult) {
    result.putStepResults(position++, stepResult);
  }

  void failed(SqlError error) {
    result.putStepErrors(position++, error);
  }

  BatchResult result() {
    return result.build();
  }
}
