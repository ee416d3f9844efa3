package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.status.NodeStatus;

/** What every node serves. */
public final class NodeCalls {
  public static final Method<Empty, NodeStatus> STATUS =
      new Method<>(400, "node.status", Lane.REQUEST, Empty.parser(), NodeStatus.parser());

  private NodeCalls() {}
}
