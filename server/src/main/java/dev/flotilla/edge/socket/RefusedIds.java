package dev.flotilla.edge.socket;

import dev.flotilla.hrana.HeapEstimate;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams or cursors whose opening failed. Their ids stay in use until they are closed. */
final class RefusedIds {
  private static final int REFUSAL_BYTES = 160;

  private final Belongings belongings;
  private final int maxCount;
  private final Map<Integer, Failure> reasons = new HashMap<>();

  RefusedIds(Belongings belongings, int maxCount) {
    this.belongings = belongings;
    this.maxCount = maxCount;
  }

  /** Gives the reason back. Throws if there are too many. */
  Failure add(int id, Failure reason) {
    if (reasons.size() >= maxCount) {
      throw Code.OVERLOADED.because("too many streams or cursors were refused, and never closed");
    }
    var _ = remove(id);
    reasons.put(id, reason);
    belongings.add(bytesOf(reason));
    return reason;
  }

  @Nullable Failure reasonFor(int id) {
    return reasons.get(id);
  }

  /** False if the id was not refused. */
  boolean remove(int id) {
    Failure reason = reasons.remove(id);
    if (reason != null) {
      belongings.remove(bytesOf(reason));
    }
    return reason != null;
  }

  int size() {
    return reasons.size();
  }

  boolean isEmpty() {
    return reasons.isEmpty();
  }

  void clear() {
    List.copyOf(reasons.keySet()).forEach(this::remove);
  }

  private static long bytesOf(Failure reason) {
    return REFUSAL_BYTES + HeapEstimate.of(reason.getMessage());
  }
}
