package dev.flotilla.raft.core;

import dev.flotilla.raft.log.HardState;
import dev.flotilla.wire.raft.LeaderAck;
import java.util.List;
import java.util.Map;

/**
 * A replica's part in confirming reads, as an immutable value for any thread.
 *
 * <p>A vote, a term, a life or a change of members takes effect outside the core only through a
 * write or a message. {@link Raft#writeTo} replaces this value before either leaves. So whoever
 * reads it hears what the core itself would have said just before its latest inputs.
 */
public sealed interface PublishedRole {

  /** What it can say in support of {@code node}. With nothing, the ack's term is 0. */
  default LeaderAck ackFor(String node) {
    return this instanceof Following(String leader, LeaderAck ack) && leader.equals(node)
        ? ack
        : LeaderAck.getDefaultInstance();
  }

  /** The replica has heard from the leader of its term. */
  record Following(String leader, LeaderAck ack) implements PublishedRole {
    /** In any other role but a leader's. */
    static final Following NOBODY = new Following("", LeaderAck.getDefaultInstance());
  }

  /** A follower to ask, and how far it is. */
  record Witness(String name, long roundTripNanos) {}

  /**
   * The replica leads.
   *
   * @param needed the ack that counts, of each follower that makes a quorum with the leader
   * @param nearest those of them that are worth asking, the best first
   */
  record Leading(
      long term, boolean isOwnQuorum, Map<String, LeaderAck> needed, List<Witness> nearest)
      implements PublishedRole {
    public long era() {
      return HardState.era(term);
    }

    /** Whether it shows, with no round, that no other member had been elected when it was given. */
    public boolean isConfirmedBy(String node, LeaderAck ack) {
      LeaderAck wanted = needed.get(node);
      return wanted != null && Confirmation.meets(ack, wanted);
    }
  }
}
