package dev.flotilla.client;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What became of one request.
 *
 * @param status the HTTP status, or {@link #NOT_SENT}, {@link #LOST} or {@link #MALFORMED}
 * @param body present exactly when the status is 2xx
 * @param code an error's code, such as {@code NOT_FOUND}; otherwise empty
 * @param message an error's text; otherwise empty
 */
public record Reply<T>(
    int status, HttpHeaders headers, @Nullable T body, String code, String message) {

  /** No byte of the request left this process. */
  public static final int NOT_SENT = 0;

  /** The request was sent, and then the connection broke or the time ran out. */
  public static final int LOST = -1;

  /** The server reported success, with a body that the API does not allow. */
  public static final int MALFORMED = -2;

  /** Thrown by {@link #value} when a request has failed. */
  public static final class FailedException extends RuntimeException {
    private final transient Reply<?> reply;

    private FailedException(Reply<?> reply) {
      super(reply.message());
      this.reply = reply;
    }

    public Reply<?> reply() {
      return reply;
    }
  }

  static <T> Reply<T> notSent(String message) {
    return new Reply<>(NOT_SENT, EmptyHttpHeaders.INSTANCE, null, "NOT_SENT", message);
  }

  static <T> Reply<T> lost(String message) {
    return new Reply<>(LOST, EmptyHttpHeaders.INSTANCE, null, "LOST", message);
  }

  public boolean ok() {
    return body != null;
  }

  /** The request failed, and nothing of it was or will be applied. */
  public boolean refused() {
    return status == NOT_SENT || status == 503 || (status >= 400 && status < 500);
  }

  /** The request failed, but it may have been applied, or may be yet. */
  public boolean unknown() {
    return !ok() && !refused();
  }

  /** The body, or a {@link FailedException}. */
  public T value() {
    if (body == null) {
      throw new FailedException(this);
    }
    return body;
  }

  /** The id of the object that answered, or empty. */
  public String databaseId() {
    return headers.get("Flotilla-Database-Id", "");
  }

  /** This reply with its body decoded, or {@link #MALFORMED} if {@code decoder} throws. */
  public <U> Reply<U> map(Function<T, U> decoder) {
    try {
      return new Reply<>(status, headers, body == null ? null : decoder.apply(body), code, message);
    } catch (RuntimeException e) {
      return new Reply<>(MALFORMED, headers, null, "MALFORMED", "unexpected answer: " + e);
    }
  }
}
