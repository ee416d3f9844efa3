package dev.flotilla.hrana;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.List;

/**
 * Roughly the heap that decoded requests take beyond their texts and blobs. It can be twenty times
 * their size on the wire, so the size of a body is no bound on it.
 */
public final class Footprint {
  /** A request, step, argument or condition is two or three small objects. */
  private static final long PART_BYTES = 100;

  /** Requests and steps together. Each has a result, and loops handle all of those in one task. */
  private static final int MAX_STATEMENTS = 100_000;

  private Footprint() {}

  /** Throws {@code TOO_LARGE} if they hold too many statements. */
  public static long of(List<StreamRequest> requests) {
    long parts = 0;
    long statements = 0;
    for (StreamRequest request : requests) {
      statements += Math.max(1, request.getBatch().getBatch().getStepsCount());
      if (statements > MAX_STATEMENTS) {
        throw Code.TOO_LARGE.because(
            "the request has more than the limit of " + MAX_STATEMENTS + " statements");
      }
      parts += parts(request.getExecute().getStmt());
      for (Step step : request.getBatch().getBatch().getStepsList()) {
        parts += parts(step.getStmt()) + parts(step.getCondition());
      }
    }
    return parts * PART_BYTES;
  }

  private static long parts(Stmt statement) {
    return 1L + statement.getArgsCount() + statement.getNamedArgsCount();
  }

  private static long parts(Condition condition) {
    return switch (condition.getCondCase()) {
      case NOT -> 1 + parts(condition.getNot());
      case AND -> 1 + parts(condition.getAnd());
      case OR -> 1 + parts(condition.getOr());
      case STEP_OK, STEP_ERROR, IS_AUTOCOMMIT -> 1;
      case COND_NOT_SET -> 0;
    };
  }

  private static long parts(Conditions conditions) {
    return conditions.getCondsList().stream().mapToLong(Footprint::parts).sum();
  }
}
