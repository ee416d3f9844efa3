package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;

/** What the server says over a WebSocket. Each id is that of the request that is answered. */
public sealed interface ServerMessage {
  record HelloOk() implements ServerMessage {}

  record HelloError(SqlError error) implements ServerMessage {}

  record Done(int id, SocketOperation.Plain operation) implements ServerMessage {}

  record Ran(int id, StreamRequest request, EncodedResult result) implements ServerMessage {}

  /** {@code entries} is an encoded {@code CursorPage} that has nothing else. */
  record Fetched(int id, Buffer entries, boolean done) implements ServerMessage {}

  record Failed(int id, SqlError error) implements ServerMessage {}

  /** Roughly how much there is to encode. */
  default int sizeBytes() {
    return switch (this) {
      case Ran ran -> ran.result().sizeBytes();
      case Fetched page -> page.entries().size();
      case HelloOk _, HelloError _, Done _, Failed _ -> 0;
    };
  }
}
