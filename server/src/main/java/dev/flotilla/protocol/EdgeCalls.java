package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;

/** What an edge serves to hosts. */
public final class EdgeCalls {
  /** Asks which of the attempts have clients that are still waiting for an answer. */
  public static final Method<Attempts, Attempts> AWAITED =
      new Method<>(450, "edge.awaited", Lane.BACK, Attempts.parser(), Attempts.parser());

  /** One-way: these attempts have kept a worker for long. */
  public static final Method<Attempts, Empty> HEAVY =
      new Method<>(451, "edge.heavy", Lane.BACK, Attempts.parser(), Empty.parser());

  /** Fails with {@code NOT_FOUND} if the process of the edge that made this attempt is gone. */
  public static final Method<Attempt, Empty> RUNS =
      new Method<>(452, "edge.runs", Lane.REQUEST, Attempt.parser(), Empty.parser());

  /** Fails unless the client of this restore is still waiting for it. */
  public static final Method<Requester, Empty> RESTORE_AWAITED =
      new Method<>(459, "edge.restore_awaited", Lane.REQUEST, Requester.parser(), Empty.parser());

  private EdgeCalls() {}
}
