package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Authenticated messages between nodes, by node name. Use it on the loop only.
 *
 * <p>A message arrives at most once, perhaps late. Messages on one lane to one node that do arrive
 * usually keep their order, but need not across a reconnection. A node can send to itself. No
 * handler runs, and no future completes, inside the call that sent the message.
 */
public interface Network extends Caller {
  /** The account of a message that is not a tenant's query or its answer. */
  long NOBODY = 0;

  /** Serves one method. It may throw a failure, or complete its future with one. */
  interface Handler<Q, A> {
    CompletableFuture<A> handle(String from, Q request);
  }

  /** Serves one method whose messages stay encoded. */
  interface FlatHandler {
    /**
     * Ends the call exactly once, now or later, by its tag. The request's buffer is used again once
     * this returns, unless its bytes are {@link Buffer#take}n. Throws if it is malformed.
     */
    void handle(String from, Buffer request, Replies replies, long tag) throws IOException;
  }

  /** The way back to a caller. */
  interface Replies {
    void answer(long tag, MessageLite answer);

    /** This method may {@link Buffer#take} the answer, which waits in its tenant's share. */
    void answer(long tag, long account, String database, Buffer answer);

    void fail(long tag, Failure failure);
  }

  /** Takes one method's one-way messages. */
  interface Listener<Q> {
    void receive(String from, Q message);
  }

  /** Calls another node. Whether that serves the method flat makes no difference. */
  void call(String node, Call call);

  /** Whether a small packet leaves on that lane in this turn, which a message could share. */
  boolean isAboutToSend(String node, Method.Lane lane);

  /** The connections of another of this node's loops. Ask once for each. */
  LoopNetwork openOn(Loop other);

  /** Only other nodes can call it. */
  void serveFlat(Method<?, ?> method, FlatHandler handler);

  /** Sends without an answer. The message is dropped if the peer is down or far behind. */
  <Q extends MessageLite> void send(String node, Method<Q, ?> method, Q message);

  <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Handler<Q, A> handler);

  <Q extends MessageLite> void listen(Method<Q, ?> method, Listener<Q> listener);

  /**
   * Whether a connection to the node is open, and its kernel is not known to have fallen silent. A
   * slow or paused process keeps its connections, though calls to it fail.
   */
  boolean isConnected(String node);

  /** Opens a lane before it is needed, unless the node is down. */
  void connect(String node, Method.Lane lane);

  /** Sends a node the requests and answers that would otherwise leave at the end of this turn. */
  void flush(String node);

  /**
   * Names each node that this one had reached, once its connections have ended and its port refuses
   * new ones. Its process has then very likely died. But a firewall can look the same, so no safety
   * argument may rest on it.
   */
  void onPeerGone(Consumer<String> listener);
}
