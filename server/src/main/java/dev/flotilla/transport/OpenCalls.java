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

  OpenCalls(String node) {
    this.node = node;
  }

  long add(Call call) {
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
    if (calls.size() > 0) {
      fail(call -> nowNanos - call.deadlineNanos() >= 0, "the time ran out");
    }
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
