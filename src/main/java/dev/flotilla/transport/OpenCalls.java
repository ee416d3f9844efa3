package dev.flotilla.transport;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that have been sent to one node and not answered, by tag. A periodic sweep finds the
 * overdue ones, which is far cheaper than a timer for each.
 */
final class OpenCalls {
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private final String node;
  private long lastTag;

  OpenCalls(String node) {
    this.node = node;
  }

  long add(Call<?> call) {
    calls.put(++lastTag, call);
    return lastTag;
  }

  /** Null if the call has been given up. */
  @Nullable Call<?> get(long tag) {
    return calls.get(tag);
  }

  void remove(long tag) {
    calls.remove(tag);
  }

  int size() {
    return calls.size();
  }

  void failOverdue(long nowNanos) {
    fail(call -> call.isOverdue(nowNanos), "the time ran out");
  }

  void failAll(String reason) {
    fail(_ -> true, reason);
  }

  private void fail(Predicate<Call<?>> chosen, String reason) {
    // Callbacks may make new calls, so the map is settled before any of them runs.
    List<Call<?>> failed = new ArrayList<>();
    calls.values().removeIf(call -> chosen.test(call) && failed.add(call));
    for (Call<?> call : failed) {
      Failure failure = Code.OUTCOME_UNKNOWN.because("no answer from node " + node + ": " + reason);
      call.result().completeExceptionally(failure);
    }
  }
}
