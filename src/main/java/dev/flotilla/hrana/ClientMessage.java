package dev.flotilla.hrana;

/** What a client says over a WebSocket. The client chooses every id. */
public sealed interface ClientMessage {
  /** Presents a token, or replaces the last. */
  record Hello(String token) implements ClientMessage {}

  /** Gets exactly one response, which has the same id. */
  record Request(int id, Operation operation) implements ClientMessage {}
}
