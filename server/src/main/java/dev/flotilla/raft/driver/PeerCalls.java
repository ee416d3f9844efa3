package dev.flotilla.raft.driver;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.LeaderAckRequest;
import dev.flotilla.wire.raft.LeaderAcks;
import dev.flotilla.wire.raft.ScrubPoint;
import dev.flotilla.wire.raft.SnapshotChunk;
import dev.flotilla.wire.raft.SnapshotReply;
import dev.flotilla.wire.raft.StateHash;

/** What the members of a group send each other. */
public final class PeerCalls {
  /** Heartbeats, votes and probes. One way. */
  public static final Method<Envelope, Empty> URGENT =
      new Method<>(510, "raft.urgent", Lane.URGENT, Envelope.parser(), Empty.parser());

  /** Appends. One way. */
  public static final Method<Envelope, Empty> REPLICATE =
      new Method<>(511, "raft.replicate", Lane.REPLICATION, Envelope.parser(), Empty.parser());

  /** Like {@link #REPLICATE}, for the replies. */
  static final Method<Envelope, Empty> REPLICATED = REPLICATE.on(Lane.RECEIPT);

  public static final Method<SnapshotChunk, SnapshotReply> SNAPSHOT =
      new Method<>(512, "raft.snapshot", Lane.BULK, SnapshotChunk.parser(), SnapshotReply.parser());

  /** {@code NOT_FOUND} if the replica will never have that hash. */
  public static final Method<ScrubPoint, StateHash> HASH =
      new Method<>(513, "raft.hash", Lane.BULK, ScrubPoint.parser(), StateHash.parser());

  /** The replica's hash at that point was the odd one out. */
  public static final Method<ScrubPoint, Empty> DIVERGED =
      new Method<>(514, "raft.diverged", Lane.BULK, ScrubPoint.parser(), Empty.parser());

  /** The replica's hash at that point was right, so its copy stands on its own from then on. */
  public static final Method<ScrubPoint, Empty> VERIFIED =
      new Method<>(515, "raft.verified", Lane.BULK, ScrubPoint.parser(), Empty.parser());

  /** The call shares its connection with forwarded queries, and so often a packet too. */
  public static final Method<LeaderAckRequest, LeaderAcks> LEADER_ACK =
      new Method<>(
          516, "raft.leader.ack", Lane.REQUEST, LeaderAckRequest.parser(), LeaderAcks.parser());

  private PeerCalls() {}
}
