package dev.flotilla.edge.live;

import com.google.common.collect.Iterators;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/**
 * Wakes listeners a few at a time, with the databases taking turns. Each event is a write to a
 * socket, so a large audience woken at once would keep queries and other databases' events waiting.
 */
final class FanOut {
  /** About half a millisecond of writes. */
  private static final int LISTENERS_IN_TURN = 32;

  private record Audience(Iterator<CommitListener> rest, Runnable onDone) {}

  private final Loop loop;
  private final Queue<Audience> waiting = new ArrayDeque<>();

  FanOut(Loop loop) {
    this.loop = loop;
  }

  void wake(List<CommitListener> listeners, Runnable onDone) {
    Audience audience = new Audience(listeners.iterator(), onDone);
    if (takeTurn(audience)) {
      if (waiting.isEmpty()) {
        scheduleTurn();
      }
      waiting.add(audience);
    }
  }

  /** Unlike a plain task, a timer lets the loop read its sockets first. */
  private void scheduleTurn() {
    loop.schedule(
        Duration.ZERO,
        () -> {
          Audience audience = waiting.remove();
          if (takeTurn(audience)) {
            waiting.add(audience);
          }
          if (!waiting.isEmpty()) {
            scheduleTurn();
          }
        });
  }

  /** True if some are left. */
  private boolean takeTurn(Audience audience) {
    Iterators.limit(audience.rest(), LISTENERS_IN_TURN)
        .forEachRemaining(CommitListener::wakeIfBehind);
    if (!audience.rest().hasNext()) {
      loop.execute(audience.onDone());
    }
    return audience.rest().hasNext();
  }
}
