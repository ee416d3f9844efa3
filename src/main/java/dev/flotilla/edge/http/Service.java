package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What the server serves. It is called on the loop. */
public interface Service {
  /**
   * Decides from a request's head how it will be answered. Throwing a failure refuses the request
   * before any of its body is kept.
   */
  Handler accept(Request request);

  /** What the server and the service both draw on. */
  Budget budget();

  /**
   * Answers one request.
   *
   * @param respond takes the whole body, and may throw a failure
   */
  record Handler(int maxBodyBytes, Function<ByteString, CompletableFuture<Response>> respond) {
    /** For answers that need no body. A small one is ignored. */
    public static Handler of(Response response) {
      return new Handler(Budget.SMALL_BYTES, _ -> completedFuture(response));
    }
  }
}
