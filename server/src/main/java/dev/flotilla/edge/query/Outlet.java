package dev.flotilla.edge.query;

import dev.flotilla.protocol.QueryCall;
import dev.flotilla.transport.LoopNetwork;

/** The ways on from a loop beside the node's, for a pipeline that starts there. Use it there. */
public interface Outlet {
  QueryCall.Reader reader();

  LoopNetwork network();

  /** Has the pipeline go on with {@code task} on the node's loop, where it then ends. */
  void cross(Runnable task);
}
