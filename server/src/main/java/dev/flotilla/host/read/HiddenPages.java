package dev.flotilla.host.read;

import java.util.Set;

/**
 * The pages that announced commits change. Those commits may or may not have happened, and a read
 * that needs none of the pages has the same answer either way.
 */
record HiddenPages(boolean areAll, Set<Integer> numbers) {
  static final HiddenPages NONE = new HiddenPages(false, Set.of());

  /** Every read needs page 1. Unless all are hidden, only the sizes in its header are changing. */
  boolean hides(int number) {
    return number != 1 && !numbers.isEmpty() && numbers.contains(number);
  }

  boolean hidesSizes() {
    return numbers.contains(1);
  }
}
