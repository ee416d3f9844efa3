package dev.flotilla.protocol;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StreamRequest;

/**
 * Knows the clients that leave it to the server to say if a transaction is open. For one thread.
 */
public final class AutocommitQuestion {
  private final WireReader pipeline = new WireReader();
  private final WireReader request = new WireReader();
  private final WireReader step = new WireReader();

  /**
   * Whether a pipeline ends by asking if a transaction is open: with {@code get_autocommit}, or
   * with a step whose whole condition is {@code is_autocommit}, as a cursor must.
   */
  public boolean ends(Buffer requests) {
    if (!enterLast(request, pipeline.open(requests)).next()) {
      return false;
    }
    if (request.field() != StreamRequest.BATCH_FIELD_NUMBER) {
      return request.field() == StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER;
    }
    return request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER)
        && enterLast(step, request.enter(request)).next(Step.CONDITION_FIELD_NUMBER)
        && step.enter(step).next(Condition.IS_AUTOCOMMIT_FIELD_NUMBER);
  }

  public static WireReader enterLast(WireReader element, WireReader list) {
    element.close();
    while (list.next()) {
      element.enter(list);
    }
    return element;
  }
}
