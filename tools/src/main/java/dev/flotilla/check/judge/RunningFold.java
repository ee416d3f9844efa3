package dev.flotilla.check.judge;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;

/** Numbers that became known at different times, folded: their sum or their maximum so far. */
final class RunningFold {
  private final NavigableMap<Long, Long> folded = new TreeMap<>();
  private final LongBinaryOperator fold;
  private boolean sealed;

  private RunningFold(LongBinaryOperator fold) {
    this.fold = fold;
  }

  static RunningFold sum() {
    return new RunningFold(Long::sum);
  }

  static RunningFold maximum() {
    return new RunningFold(Math::max);
  }

  /** Takes numbers in any order, until the first call of {@link #before}. */
  void add(long time, long number) {
    if (sealed) {
      throw new IllegalStateException("the tally has been read");
    }
    folded.merge(time, number, fold::applyAsLong);
  }

  /** The fold of the numbers from before {@code time}, or 0 if there are none. */
  long before(long time) {
    if (!sealed) {
      sealed = true;
      long running = 0;
      for (Map.Entry<Long, Long> entry : folded.entrySet()) {
        running = fold.applyAsLong(running, entry.getValue());
        entry.setValue(running);
      }
    }
    Map.Entry<Long, Long> last = folded.lowerEntry(time);
    return last == null ? 0 : last.getValue();
  }
}
