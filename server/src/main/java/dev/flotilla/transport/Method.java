package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/**
 * A kind of message between nodes.
 *
 * @param number names the method on the wire; unique, and never reused
 * @param name names it in metrics and logs
 * @param isPatient see {@link #patient}
 */
public record Method<Q extends MessageLite, A extends MessageLite>(
    int number, String name, Lane lane, Parser<Q> request, Parser<A> answer, boolean isPatient) {
  public Method(int number, String name, Lane lane, Parser<Q> request, Parser<A> answer) {
    this(number, name, lane, request, answer, /* isPatient= */ false);
  }

  /** Lanes have connections of their own, so that large messages never delay urgent ones. */
  public enum Lane {
    /** Heartbeats and votes. Always small. */
    URGENT,
    /** Log entries and the catalog feed. */
    REPLICATION,
    /** Queries, look-ups and management calls. */
    REQUEST,
    /** Snapshots and scrubs. */
    BULK,
    /** Many nodes' calls, between a gateway and the sequencer. They wait a little for company. */
    TRUNK,
    /**
     * Small messages about a peer's requests. They go back on the connection that brought those, so
     * they arrive whenever the answers would, even if the peer cannot be dialled.
     */
    BACK,
    /**
     * Replies to log entries. They go back on the connection that brought those, so that TCP's own
     * acknowledgements need no packets.
     */
    RECEIPT;

    /** The peer's lane whose connection it goes back on, or null if it dials its own. */
    @Nullable Lane returnsOn() {
      return switch (this) {
        case BACK -> REQUEST;
        case RECEIPT -> REPLICATION;
        default -> null;
      };
    }

    /** The least time between two writes to the socket. */
    public long paceNanos() {
      return this == TRUNK ? 10_000_000 : 0;
    }
  }

  /** The same method, for a caller that sends it on another lane. */
  public Method<Q, A> on(Lane other) {
    return new Method<>(number, name, other, request, answer, isPatient);
  }

  /**
   * The same method, for a caller that could do nothing with an early failure. A patient call that
   * has been sent outlasts its peer's silence, for as long as the connection is kept.
   */
  public Method<Q, A> patient(boolean wanted) {
    return new Method<>(number, name, lane, request, answer, wanted);
  }
}
