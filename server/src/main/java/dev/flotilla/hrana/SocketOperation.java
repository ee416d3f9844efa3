package dev.flotilla.hrana;

import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StreamRequest;

/** What a request over a WebSocket asks for. */
public sealed interface SocketOperation {
  /** An operation whose success has nothing to tell. */
  sealed interface Plain extends SocketOperation {}

  record OpenStream(int stream) implements Plain {}

  record CloseStream(int stream) implements Plain {}

  /** An execute, batch, sequence, describe or get_autocommit. */
  record Run(int stream, StreamRequest request) implements SocketOperation {}

  record OpenCursor(int stream, int cursor, StepList batch) implements Plain {}

  record FetchCursor(int cursor, long maxCount) implements SocketOperation {}

  record CloseCursor(int cursor) implements Plain {}

  /** The text serves all of the connection's streams. */
  record StoreText(int id, String sql) implements Plain {}

  record CloseText(int id) implements Plain {}
}
