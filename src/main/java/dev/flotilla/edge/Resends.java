package dev.flotilla.edge;

import com.google.common.base.Ascii;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides whether the answer to a resent pipeline may stand in for the attempt that was lost.
 *
 * <p>The object refuses a resend as soon as a statement would write, but it can judge only those
 * that it runs. {@code CREATE TABLE t} fails to compile once the lost attempt has made {@code t},
 * and a step that is skipped now may have run then. So every statement must have run and succeeded.
 */
final class Resends {
  private Resends() {}

  static boolean provesHarmless(List<StreamRequest> requests, Answer answer) {
    for (int i = 0; i < requests.size(); i++) {
      StreamResult result = answer.getResults(i);
      if (result.hasError()
          || !ranEveryStep(
              requests.get(i).getBatch().getBatch(), result.getOk().getBatch().getResult())) {
        return false;
      }
    }
    return true;
  }

  /** Clients end a batch with a {@code ROLLBACK} that is skipped when all went well. */
  private static boolean ranEveryStep(StepList batch, BatchResult result) {
    return IntStream.range(0, batch.getStepsCount())
        .allMatch(step ->
            result.containsStepResults(step)
                || Ascii.equalsIgnoreCase(batch.getSteps(step).getStmt().getSql(), "ROLLBACK"));
  }
}
