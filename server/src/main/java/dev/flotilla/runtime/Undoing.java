package dev.flotilla.runtime;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Set;

/**
 * Which threads are rolling SQL back. That looks at no clock and can take seconds, but it ends, so
 * it must not be taken for a statement that has run away.
 */
public final class Undoing {
  private static final Set<Thread> SEEN =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private Undoing() {}

  /** The calling thread has made a step of it. */
  public static void note() {
    SEEN.add(Thread.currentThread());
  }

  /** Whether a thread has made one since this was last asked. */
  public static boolean takeNote(Thread thread) {
    return SEEN.remove(thread);
  }
}
