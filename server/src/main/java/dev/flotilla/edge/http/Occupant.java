package dev.flotilla.edge.http;

import dev.flotilla.runtime.Failure;
import io.netty.util.AttributeKey;

/**
 * A client's connection, as it looks to a server that is short of connections or memory, or stops.
 */
public interface Occupant {
  /** A channel has it from before it reads the bytes that came with its client's FIN. */
  AttributeKey<Boolean> HAS_SENT_FIN = AttributeKey.valueOf("hasSentFin");

  /** How long the server has been waiting for the client, or 0 if it is the other way round. */
  long stalledNanos(long nowNanos);

  /** Whether bytes of the {@link Budget} are held until the client gets on with it. */
  boolean holdsMemory();

  /** Whether its tenant is barred for want of memory, and dismissing it would free some. */
  boolean isBarred();

  /** Whether the server's exit would now cost the client an answer. */
  boolean isBusy();

  /** The server is stopping, and says so again and again. */
  void onStopping(StopPhase phase);

  /** Closes the connection, and gives the reason if the client could be expecting one. */
  void dismiss(Failure reason);
}
