package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.Suspect;

/** What every node serves. */
public final class NodeCalls {
  public static final Method<Empty, NodeStatus> STATUS =
      new Method<>(400, "node.status", Lane.REQUEST, Empty.parser(), NodeStatus.parser());

  /** Among what a status lists as stuck. Edges know it by its text. */
  public static final String REHEARSING =
      "it has just started, and is rehearsing or taking its shards back";

  /** One-way, to hosts: run no more of this database's SQL. */
  public static final Method<Suspect, Empty> QUARANTINE =
      new Method<>(420, "node.quarantine", Lane.REQUEST, Suspect.parser(), Empty.parser());

  /** Served by hosts: run the SQL of the database with this id again. It can be repeated. */
  public static final Method<Suspect, Empty> RELEASE =
      new Method<>(421, "node.release", Lane.REQUEST, Suspect.parser(), Empty.parser());

  private NodeCalls() {}
}
