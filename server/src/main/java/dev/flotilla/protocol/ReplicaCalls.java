package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.raft.Appointment;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.CopyQuery;
import dev.flotilla.wire.raft.Fence;
import dev.flotilla.wire.raft.Members;
import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.raft.ObservedCommitList;
import dev.flotilla.wire.raft.ObservedCommitsQuery;

/** What the sequencer and the edges can ask of a shard's Raft group. */
public final class ReplicaCalls {
  /**
   * A witness asks a leader about an entry that it saw committed. The leader answers with a later
   * observed commit if it has come through that entry, or is in a later era. Otherwise the call
   * fails, and the shard halts unless that leader had been deposed.
   */
  public static final Method<ObservedCommit, ObservedCommit> CHECK_OBSERVED_COMMIT =
      new Method<>(
          540,
          "replica.check_sighting",
          Lane.REQUEST,
          ObservedCommit.parser(),
          ObservedCommit.parser());

  /** A host that has started asks a witness what it has seen of some shards. */
  public static final Method<ObservedCommitsQuery, ObservedCommitList> RECALL_OBSERVED_COMMITS =
      new Method<>(
          541,
          "witness.recall",
          Lane.REQUEST,
          ObservedCommitsQuery.parser(),
          ObservedCommitList.parser());

  /**
   * Tells the leader which members the shard should have, and is answered at once. The group gets
   * there by itself, through learners and across failovers. Repeat the call until it has settled.
   */
  public static final Method<ChangeMembers, Members> CHANGE_MEMBERS =
      new Method<>(
          500, "replica.change_members", Lane.REQUEST, ChangeMembers.parser(), Members.parser());

  /** Asks what a node has of a shard. It changes nothing. */
  public static final Method<CopyQuery, Copy> DESCRIBE_COPY =
      new Method<>(502, "replica.describe_copy", Lane.REQUEST, CopyQuery.parser(), Copy.parser());

  /**
   * Has a node leave the shard's earlier eras for good. It describes its copy once that is on disk.
   * It trusts its disk no more and no less than before.
   */
  public static final Method<Fence, Copy> FENCE =
      new Method<>(503, "replica.fence", Lane.REQUEST, Fence.parser(), Copy.parser());

  /**
   * Tells a fenced node whose copy the shard goes on from, and is answered once that is on disk.
   * {@code CONFLICT} if the node has had another disk or a later era since it was fenced.
   */
  public static final Method<Appointment, Empty> APPOINT =
      new Method<>(504, "replica.appoint", Lane.REQUEST, Appointment.parser(), Empty.parser());

  private ReplicaCalls() {}
}
