package dev.flotilla.protocol;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.change.AwaitCommits;
import dev.flotilla.wire.change.NewCommits;

/** What a data shard's leader serves for those who follow a database's commits. */
public final class ChangeCalls {
  /**
   * The call changes nothing, so it can be resent freely. One with no known record is answered as
   * soon as a quorum has confirmed the leader.
   */
  public static final Method<AwaitCommits, NewCommits> AWAIT =
      new Method<>(380, "change.await", Lane.REQUEST, AwaitCommits.parser(), NewCommits.parser());

  private ChangeCalls() {}
}
