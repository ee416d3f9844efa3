package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A kind of message between nodes.
 *
 * @param number names the method on the wire; unique, and never reused
 * @param name names it in metrics and logs
 */
public record Method<Q extends MessageLite, A extends MessageLite>(
    int number, String name, Lane lane, Parser<Q> request, Parser<A> answer) {

  /** Each lane has its own connection, so that large messages never delay urgent ones. */
  public enum Lane {
    /** Heartbeats and votes. Always small. */
    URGENT,
    /** Log entries and the catalog feed. */
    REPLICATION,
    /** Queries, look-ups and management calls. */
    REQUEST,
    /** Snapshots and scrubs. */
    BULK
  }
}
