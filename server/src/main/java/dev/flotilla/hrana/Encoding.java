package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;

/**
 * One way to spell Hrana. Hosts know only one, which is protobuf: they take {@code requests}, an
 * encoded {@code PipelineRequest} with no baton, and give an encoded {@code Answer}.
 *
 * <p>Thread-safe. Readers throw a {@code BAD_REQUEST} or {@code TOO_LARGE} failure that names the
 * cause.
 */
public interface Encoding {
  /** How deep a request may nest. It is below what nodes accept from each other. */
  int MAX_DEPTH = 64;

  String contentType();

  /** Whether a WebSocket carries it in text frames rather than binary ones. */
  boolean isText();

  /** Fills the empty {@code requests}, and gives the baton, which is empty for a new stream. */
  String readPipeline(Buffer body, Buffer requests);

  /** Like {@link #readPipeline}, for a cursor, which is one batch. */
  String readCursor(Buffer body, Buffer requests);

  void writePipeline(Buffer requests, Buffer answer, Output out);

  void writeCursor(Buffer answer, Output out);

  ClientMessage readMessage(Buffer frame);

  Buffer writeMessage(ServerMessage message);
}
