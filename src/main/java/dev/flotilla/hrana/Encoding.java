package dev.flotilla.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.CursorRequest;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;

/** One way to spell Hrana. Readers throw a {@code BAD_REQUEST} failure that names the cause. */
public interface Encoding {
  /** How deep a request may nest. It is below what nodes accept from each other. */
  int MAX_DEPTH = 64;

  String contentType();

  /** Whether a WebSocket carries it in text frames rather than binary ones. */
  boolean isText();

  PipelineRequest readPipeline(ByteString body);

  CursorRequest readCursor(ByteString body);

  /**
   * Spells the {@code results} of {@code requests}. An empty baton says that the stream is over.
   */
  void writePipeline(
      OutputStream body, String baton, List<StreamRequest> requests, List<StreamResult> results);

  void writeCursor(OutputStream body, String baton, Iterator<CursorEntry> entries);

  ClientMessage readMessage(ByteString frame);

  byte[] writeMessage(ServerMessage message);
}
