package dev.flotilla.runtime;

/** What a {@link Failure} tells its caller to try next, beyond what its code says. */
public sealed interface Redirect {
  /** With {@code NOT_LEADER}: the node that is thought to lead. */
  record ToNode(String name) implements Redirect {}

  /** With {@code MOVED}: the shard that a branch's source must be copied to first. */
  record ToShard(int shard) implements Redirect {}

  /** With {@code MOVED}: where the database has gone, and its sequence number there. */
  record ToDatabase(int shard, long sequence) implements Redirect {}

  /** Advice that names no place. Nodes send the ordinal, so add to the end. */
  enum Advice implements Redirect {
    NONE,
    /** With {@code NOT_FOUND}: the database was deleted or moved, and the catalog knows which. */
    ASK_CATALOG,
    /** With {@code UNAVAILABLE}: the request reached its database, and must not go there again. */
    DO_NOT_RESEND,
    /** With {@code UNAVAILABLE}: a restore's content has moved. Its target is where it was. */
    FIND_CONTENT_AGAIN,
    /** With {@code BAD_REQUEST}: the message is well formed, so its connection may go on. */
    KEEP_CONNECTION,
    /**
     * With {@code UNAVAILABLE}: the shard has lost the database, and will never serve that route.
     */
    LOST,
    /** With {@code OUTCOME_UNKNOWN}: the node no longer leads, but has outlived the request. */
    LEADER_LIVES,
    /** With {@code NOT_LEADER}: the member has halted, so no election is worth waiting for. */
    HALTED
  }
}
