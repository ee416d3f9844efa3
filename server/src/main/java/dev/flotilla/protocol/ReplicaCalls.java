package dev.flotilla.protocol;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Members;
import dev.flotilla.wire.raft.Overridden;
import dev.flotilla.wire.raft.OverrideSafety;

/** What the placer and the operator can ask of a shard's Raft group. */
public final class ReplicaCalls {
  /**
   * Tells the leader which members the shard should have, and is answered at once. The group gets
   * there by itself, through learners and across failovers. Repeat the call until it has settled.
   */
  public static final Method<ChangeMembers, Members> CHANGE_MEMBERS =
      new Method<>(
          500, "replica.change_members", Lane.REQUEST, ChangeMembers.parser(), Members.parser());

  /**
   * Lets a leaderless shard go on from the best copy within reach. Whatever only the absent members
   * hold is lost, even if it was acknowledged. Send it to all members at once. One that has a
   * leader does nothing.
   */
  public static final OrderMethod<OverrideSafety, Overridden> OVERRIDE =
      new OrderMethod<>(501, "replica.override", OverrideSafety.parser(), Overridden.parser());

  /** What a member would answer to an override. It changes nothing. */
  public static final Method<OverrideSafety, Overridden> DESCRIBE_COPY =
      new Method<>(
          510, "replica.describe_copy", Lane.REQUEST, OverrideSafety.parser(), Overridden.parser());

  private ReplicaCalls() {}
}
