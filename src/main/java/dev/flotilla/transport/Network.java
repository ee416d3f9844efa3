package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import java.util.concurrent.CompletableFuture;

/**
 * Authenticated messages between nodes, by node name. Use it on the loop only.
 *
 * <p>A message arrives at most once, perhaps late. Messages on one lane to one node that do arrive
 * usually keep their order, but need not across a reconnection. A node can send to itself. No
 * handler runs, and no future completes, inside the call that sent the message.
 */
public interface Network extends Caller {
  /** Serves one method. It may throw a failure, or complete its future with one. */
  interface Handler<Q, A> {
    CompletableFuture<A> handle(String from, Q request);
  }

  /** Takes one method's one-way messages. */
  interface Listener<Q> {
    void receive(String from, Q message);
  }

  /** Sends without an answer. The message is dropped if the peer is down or far behind. */
  <Q extends MessageLite> void send(String node, Method<Q, ?> method, Q message);

  <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Handler<Q, A> handler);

  <Q extends MessageLite> void listen(Method<Q, ?> method, Listener<Q> listener);
}
