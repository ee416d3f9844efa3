package dev.flotilla.hrana;

import dev.flotilla.runtime.Failure;
import java.util.OptionalInt;

/** What a client says over a WebSocket. The client chooses every id. */
public sealed interface ClientMessage {
  /** Presents a token, or replaces the last. */
  record Hello(String token) implements ClientMessage {}

  /** Gets exactly one response, which has the same id. */
  record Request(int id, SocketOperation operation) implements ClientMessage {}

  /**
   * A request whose text cannot be stored, such as half an emoji. It fails alone, with the cursor
   * that it would have opened.
   */
  record Unusable(int id, Failure reason, OptionalInt cursor) implements ClientMessage {}
}
