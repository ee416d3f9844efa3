package dev.flotilla.transport;

/**
 * The connections that one loop beside the node's has to other nodes, for queries and their
 * confirmations. Use it on that loop only.
 *
 * <p>It has them only to the peers that it needs often, and only while those are well. Its callers
 * take any other call to the node's {@link Network}, so none waits for a handshake here.
 */
public interface LoopNetwork {

  /** The network of the node's own loop. */
  LoopNetwork NONE =
      new LoopNetwork() {
        @Override
        public boolean isOpen(String node) {
          return false;
        }

        @Override
        public void call(String node, Call call) {
          throw new IllegalStateException("no connection is open");
        }

        @Override
        public boolean isAboutToSend(String node) {
          return false;
        }

        @Override
        public void serveFlat(Method<?, ?> method, Network.FlatHandler handler) {}
      };

  /** Whether a call to the node could leave now. Asking often in vain has a connection opened. */
  boolean isOpen(String node);

  /**
   * As {@link Network#call}, for a node that {@link #isOpen} has named in the same task. The call
   * arrives on any of that node's loops, and may pass those on other connections.
   */
  void call(String node, Call call);

  /** See {@link Network#isAboutToSend}. */
  boolean isAboutToSend(String node);

  /** Serves the calls that arrive on this loop. The node's loop must serve the method too. */
  void serveFlat(Method<?, ?> method, Network.FlatHandler handler);
}
