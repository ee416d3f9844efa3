package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StreamRequest;

/** Counts the statements of encoded requests. */
final class Statements {
  /** Requests and steps together. Each has a result, even once the answer is over its limit. */
  private static final int MAX = 100_000;

  private Statements() {}

  /** Throws {@code TOO_LARGE} if a pipeline has too many. */
  static void checkCount(Buffer requests) {
    if (requests.size() <= MAX) {
      return;
    }
    long count = 0;
    WireReader request = new WireReader();
    WireReader pipeline = new WireReader().open(requests);
    while (pipeline.next(PipelineRequest.REQUESTS_FIELD_NUMBER)) {
      count += Math.max(1, stepsIn(request.enter(pipeline)));
    }
    checkCount(count);
  }

  static void checkCount(long statements) {
    if (statements > MAX) {
      throw Code.TOO_LARGE.because("the request has more than the limit of " + MAX + " statements");
    }
  }

  /** The steps of the {@link StreamRequest} that {@code request} has just opened. It is used up. */
  static int stepsIn(WireReader request) {
    return request.next(StreamRequest.BATCH_FIELD_NUMBER)
            && request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER)
        ? request.enter(request).count(StepList.STEPS_FIELD_NUMBER)
        : 0;
  }
}
