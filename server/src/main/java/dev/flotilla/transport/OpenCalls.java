package dev.flotilla.transport;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.NumberedTable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  /** Null if the call has been given up. */
  @Nullable Call get(long tag) {
    return calls.get(tag);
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
