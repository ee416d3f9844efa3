package dev.flotilla.node;

import dev.flotilla.runtime.Libc;
import dev.flotilla.runtime.Loop;
import java.io.IOException;
import java.time.Duration;

/**
 * Lets the loop go before the store's sync thread where they share a core. That thread wakes up to
 * four times for one sync, and would take the core each time. The price is a longer commit on a
 * full core. The figures are in journal/fewer-packets.md.
 */
final class LoopFirst {
  /** It bounds each of the sync thread's waits. */
  private static final Duration LOOPS_TURN = Duration.ofMillis(1);

  private LoopFirst() {}

  /** The store must be open. */
  static void arrange(Loop loop) throws IOException {
    NamedThreads.ids("sync"::equals).forEach(id -> new CoreTurns(id).neverInterrupt());
    loop.execute(() -> new CoreTurns(Libc.threadId()).shortenTo(LOOPS_TURN));
  }
}
