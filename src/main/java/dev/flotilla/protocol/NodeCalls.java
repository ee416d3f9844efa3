package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.status.NodeStatus;

/** What every node serves. */
public final class NodeCalls {
  public static final Method<Empty, NodeStatus> STATUS =
      new Method<>(400, "node.status", Lane.REQUEST, Empty.parser(), NodeStatus.parser());

  /** Served by edges. */
  public static final Method<AuditQuery, AuditPage> AUDIT =
      new Method<>(410, "node.audit", Lane.REQUEST, AuditQuery.parser(), AuditPage.parser());

  private NodeCalls() {}
}
