package dev.flotilla.hrana;

import com.google.common.base.CharMatcher;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.List;

/**
 * Roughly the heap that a decoded request takes beyond its texts and blobs. It can be twenty times
 * its size on the wire, so the size of a frame is no bound on it.
 */
public final class HeapEstimate {
  /** A request, step, argument or condition is two or three small objects. */
  private static final long PART_BYTES = 100;

  private static final CharMatcher LATIN_1 = CharMatcher.inRange('\0', (char) 0xff);

  private HeapEstimate() {}

  /** Throws {@code TOO_LARGE} if it holds too many statements. */
  public static long of(StreamRequest request) {
    List<Step> steps = request.getBatch().getBatch().getStepsList();
    Statements.checkCount(steps.size());
    long parts = parts(request.getExecute().getStmt());
    for (Step step : steps) {
      parts += parts(step.getStmt()) + parts(step.getCondition());
    }
    return parts * PART_BYTES;
  }

  /** A text's letters. One that is beyond Latin-1 makes each take two bytes. */
  public static long of(String text) {
    return LATIN_1.matchesAllOf(text) ? text.length() : 2L * text.length();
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
    return conditions.getCondsList().stream().mapToLong(HeapEstimate::parts).sum();
  }
}
