package dev.flotilla.transport;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.NumberedTable;
import dev.flotilla.wire.transport.Failed;
import java.io.IOException;
import java.util.function.Predicate;

/**
 * The calls that have been sent to one node and not answered, by tag. A periodic sweep finds the
 * overdue ones, which is far cheaper than a timer for each.
 */
final class OpenCalls {
  private final NumberedTable<Call> calls = new NumberedTable<>();
  private final String node;
  private long lastTag;

  /** No call is due before this, so most sweeps look at none. */
  private long firstDeadlineNanos;

  OpenCalls(String node) {
    this.node = node;
  }

  long add(Call call) {
    if (calls.size() == 0) {
      firstDeadlineNanos = call.deadlineNanos();
    }
    noteDeadline(call);
    calls.put(++lastTag, call);
    return lastTag;
  }

  void onFrame(byte kind, long tag, Buffer body) throws IOException {
    Call call = calls.get(tag);
    if (call == null) {
      return; // The answer came too late.
    }
    switch (kind) {
      case FrameSocket.ANSWER -> call.onAnswer(body);
      case FrameSocket.FAILED ->
          call.onFailure(Failures.decode(Messages.parse(Failed.parser(), body)));
      default -> throw new IOException("it sent a frame of unknown kind " + kind);
    }
    calls.remove(tag);
  }

  void remove(long tag) {
    calls.remove(tag);
  }

  int size() {
    return calls.size();
  }

  void failOverdue(long nowNanos) {
    if (calls.size() > 0 && nowNanos - firstDeadlineNanos >= 0) {
      fail(call -> nowNanos - call.deadlineNanos() >= 0, "the time ran out");
      firstDeadlineNanos = nowNanos + Long.MAX_VALUE / 2;
      calls.forEach(this::noteDeadline);
    }
  }

  private void noteDeadline(Call call) {
    firstDeadlineNanos += Math.min(0, call.deadlineNanos() - firstDeadlineNanos);
  }

  void failImpatient(String reason) {
    fail(call -> !call.method().isPatient(), reason);
  }

  void failAll(String reason) {
    fail(_ -> true, reason);
  }

  private void fail(Predicate<Call> chosen, String reason) {
    for (Call call : calls.removeAll(chosen)) {
      call.onFailure(Code.OUTCOME_UNKNOWN.because("no answer from node " + node + ": " + reason));
    }
  }
}
