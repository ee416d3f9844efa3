package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.runtime.Failure;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the server serves. It is called on the loop, and its futures complete there. */
public interface Service {
  /**
   * Decides from a request's head how it will be answered. Throwing a failure refuses the request
   * before any of its body is kept.
   */
  Handler accept(RequestHead request);

  /**
   * The quick way to answer a small request, if there is one. With null the request goes to {@link
   * #accept}, which also gives the reason for any refusal. It throws no failure.
   */
  default @Nullable Shortcut shortcut(Head head, Shortcut.Responder responder) {
    return null;
  }

  /**
   * For a request whose refusal depends on how its body starts. With null, a failure is an HTTP
   * error and is sent at once. It throws no failure.
   */
  default @Nullable Refuser refuser(RequestHead request) {
    return null;
  }

  /** Whoever waits for a request's answer. Any thread may ask, also once that has been sent. */
  interface Client {
    /** False once it has hung up, so that its work may be dropped. */
    boolean isAwaited();

    HangUpCheck hangUpCheck();

    /**
     * When its request reached this machine, if that is known. Ask it on its own loop, as the
     * request is read. That takes a system call.
     */
    OptionalLong arrivedNanos();
  }

  /** Spells a failure. */
  interface Refuser {
    /** {@code start} is the whole of a short body, unless its client has stopped sending. */
    Response refuse(ByteString start, Failure failure);
  }

  /** What the server and the service both draw on. */
  Budget budget();

  /**
   * Takes a request's body as it arrives, and then answers. Exactly one of {@link #end} and {@link
   * #abort} is called. A failure, thrown or in a future, becomes the answer.
   */
  interface Sink {
    /** Hears the body's length first, if the client has declared it. */
    default void expect(long lengthBytes) {}

    /** Nothing more is read until the future completes. */
    default CompletableFuture<?> write(ByteString piece) {
      return completedFuture(null);
    }

    CompletableFuture<Response> end();

    /** The body will not arrive whole. A write may still be running. */
    default void abort() {}
  }

  /** Answers one request. */
  record Handler(long maxBodyBytes, Sink sink) {
    /** For answers that need no body. A small one is ignored. */
    public static Handler of(Response response) {
      return new Handler(Budget.SMALL_BYTES, () -> completedFuture(response));
    }

    /**
     * For answers that take the whole body, which is held in memory until they are ready. Of a
     * large one, {@code respond} must copy what it keeps for longer. A body that can only be small
     * needs no intake.
     */
    public static Handler whole(
        Budget budget,
        int maxBodyBytes,
        @Nullable Intake intake,
        Function<ByteString, CompletableFuture<Response>> respond) {
      return new Handler(
          maxBodyBytes, new WholeBody(budget, intake, (body, _) -> respond.apply(body)));
    }

    /** The same, for answers that run their second argument once they are done with the body. */
    public static Handler decoded(
        Budget budget,
        int maxBodyBytes,
        Intake intake,
        BiFunction<ByteString, Runnable, CompletableFuture<Response>> respond) {
      return new Handler(maxBodyBytes, new WholeBody(budget, intake, respond));
    }
  }
}
