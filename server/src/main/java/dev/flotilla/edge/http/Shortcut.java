package dev.flotilla.edge.http;

import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;

/**
 * Answers a small request that has arrived whole, with no {@link RequestHead}, handler or future
 * made for it.
 */
public interface Shortcut {
  /** The connection's end of such a request. Call one {@code send}, once, now or later. */
  interface Responder extends Service.Client {
    /** Makes the request's head into an object, for what is rare enough to afford that. */
    RequestHead request();

    /** See {@link RequestHead#chargeTo}. */
    void chargeTo(Tenant tenant);

    /**
     * Sends a 200, and is done with both buffers when it returns.
     *
     * @param fields whole lines of headers, but for the body's length
     */
    void send(Buffer fields, Buffer body);

    void send(Response response);

    void send(Failure failure);
  }

  /**
   * {@code head} and {@code body} are used again once it returns. A failure that it throws is the
   * answer.
   */
  void serve(Head head, Buffer body, Responder responder);
}
