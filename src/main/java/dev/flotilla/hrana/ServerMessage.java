package dev.flotilla.hrana;

import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import java.util.List;

/** What the server says over a WebSocket. Each id is that of the request that is answered. */
public sealed interface ServerMessage {
  record HelloOk() implements ServerMessage {}

  record HelloError(SqlError error) implements ServerMessage {}

  record Done(int id, Operation.Plain operation) implements ServerMessage {}

  record Ran(int id, StreamRequest request, StreamResponse response) implements ServerMessage {}

  record Fetched(int id, List<CursorEntry> entries, boolean done) implements ServerMessage {}

  record Failed(int id, SqlError error) implements ServerMessage {}

  /** Roughly how much there is to encode. */
  default int sizeBytes() {
    return switch (this) {
      case Ran ran -> ran.response().getSerializedSize();
      case Fetched page -> page.entries().stream().mapToInt(CursorEntry::getSerializedSize).sum();
      case HelloOk _, HelloError _, Done _, Failed _ -> 0;
    };
  }
}
