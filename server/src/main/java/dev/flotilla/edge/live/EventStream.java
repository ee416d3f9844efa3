package dev.flotilla.edge.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Pieces;
import java.util.concurrent.CompletableFuture;

/** A listener's commits as server-sent events. Use it on the node's loop only. */
public abstract class EventStream implements Pieces {
  public static final String CONTENT_TYPE = "text/event-stream";

  /** This field has a browser come back in a second, where it would wait for three or more. */
  static final String RETRY = "retry: 1000\n";

  static final String KEEP_ALIVE = ": keep-alive\n";

  final CommitListener listener;
  private boolean ended;

  EventStream(CommitListener listener) {
    this.listener = listener;
  }

  /** The last event of a stream, which has the fields of an HTTP error. */
  public static byte[] errorEvent(Failure failure) {
    ObjectNode error =
        ApiJson.object()
            .put("message", failure.getMessage())
            .put("code", failure.code().forClients().name());
    return (RETRY + event("error", error) + "\n").getBytes(UTF_8);
  }

  /** What the stream starts with, at once. */
  public abstract byte[] opening();

  /** The events for some commits. It is empty if none of them is of interest. */
  abstract String eventsFor(CommitListener.Heard heard);

  abstract String keepAlive();

  @Override
  public boolean hasNext() {
    return !ended;
  }

  @Override
  public CompletableFuture<byte[]> next() {
    CompletableFuture<byte[]> piece = new CompletableFuture<>();
    fill(piece);
    return piece;
  }

  @Override
  public void close() {
    listener.close();
  }

  /** The lines of an event, without the empty one that ends it. JSON has no line break in it. */
  static String event(String name, Object data) {
    return "event: " + name + "\ndata: " + new String(ApiJson.bytes(data), UTF_8) + "\n";
  }

  private void fill(CompletableFuture<byte[]> piece) {
    listener
        .news()
        .thenCompose(_ -> listener.checkToken())
        .thenApply(_ -> takePiece())
        .whenComplete((bytes, bug) -> {
          if (bug != null) {
            piece.completeExceptionally(bug);
          } else if (bytes.length == 0) {
            fill(piece);
          } else {
            piece.complete(bytes);
          }
        });
  }

  private byte[] takePiece() {
    Failure failure = listener.failure();
    if (failure != null) {
      ended = true;
      return errorEvent(failure);
    }
    return (listener.hasNews() ? eventsFor(listener.take()) : keepAlive()).getBytes(UTF_8);
  }
}
