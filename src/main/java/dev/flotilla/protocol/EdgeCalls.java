package dev.flotilla.protocol;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.shard.Attempts;

/** What an edge serves to hosts. */
public final class EdgeCalls {
  /** Those of the attempts whose clients are still waiting for an answer. */
  public static final Method<Attempts, Attempts> AWAITED =
      new Method<>(450, "edge.awaited", Lane.REQUEST, Attempts.parser(), Attempts.parser());

  private EdgeCalls() {}
}
