package dev.flotilla.edge.http;

import dev.flotilla.runtime.Loop;
import java.util.function.Supplier;

/** Lets the protocol that has taken a connection over leave a busy loop. */
public interface LoopMover {
  /** Goes on with the connection on another loop. It is dropped if the connection closes first. */
  interface Successor {
    Occupant take(Loop loop, LoopMover mover);
  }

  /**
   * The connection has been answered and holds nothing. If it is to move, {@code leave} runs at
   * once, and must take the protocol's handlers out of the channel.
   */
  void offer(Supplier<Successor> leave);
}
