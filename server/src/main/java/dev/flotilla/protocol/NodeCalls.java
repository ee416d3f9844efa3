package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.Suspect;

/** What every node serves. */
public final class NodeCalls {
  public static final Method<Empty, NodeStatus> STATUS =
      new Method<>(400, "node.status", Lane.REQUEST, Empty.parser(), NodeStatus.parser());

  /** Served by edges. */
  public static final Method<AuditQuery, AuditPage> AUDIT =
      new Method<>(410, "node.audit", Lane.REQUEST, AuditQuery.parser(), AuditPage.parser());

  /** Served by edges: keep these entries of the caller's, oldest first. It can be repeated. */
  public static final Method<AuditPage, Empty> AUDIT_COPY =
      new Method<>(411, "node.audit.copy", Lane.REQUEST, AuditPage.parser(), Empty.parser());

  /** One-way, to hosts: run no more of this database's SQL. */
  public static final Method<Suspect, Empty> QUARANTINE =
      new Method<>(420, "node.quarantine", Lane.REQUEST, Suspect.parser(), Empty.parser());

  /** Served by hosts: run the SQL of the database with this id again. It can be repeated. */
  public static final Method<Suspect, Empty> RELEASE =
      new Method<>(421, "node.release", Lane.REQUEST, Suspect.parser(), Empty.parser());

  private NodeCalls() {}
}
