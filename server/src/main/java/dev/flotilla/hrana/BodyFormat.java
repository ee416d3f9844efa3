package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.hrana.SqlError;
import java.util.Optional;

/** How one URL over HTTP spells its request and its answer. See {@link Encoding}. */
public interface BodyFormat {
  String contentType();

  /** Fills the empty {@code requests}, and gives the baton. */
  String read(Buffer body, Buffer requests);

  /** The error that must be sent as an HTTP error, because the body has no place for it. */
  default Optional<SqlError> errorIn(Buffer answer) {
    return Optional.empty();
  }

  void write(Buffer requests, Buffer answer, Output out);

  /** A pipeline of Hrana 2 or 3. */
  record Pipeline(Encoding encoding) implements BodyFormat {
    @Override
    public String contentType() {
      return encoding.contentType();
    }

    @Override
    public String read(Buffer body, Buffer requests) {
      return encoding.readPipeline(body, requests);
    }

    @Override
    public void write(Buffer requests, Buffer answer, Output out) {
      encoding.writePipeline(requests, answer, out);
    }
  }

  /** A cursor of Hrana 3. */
  record Cursor(Encoding encoding) implements BodyFormat {
    @Override
    public String contentType() {
      return encoding.contentType();
    }

    @Override
    public String read(Buffer body, Buffer requests) {
      return encoding.readCursor(body, requests);
    }

    @Override
    public void write(Buffer requests, Buffer answer, Output out) {
      encoding.writeCursor(answer, out);
    }
  }
}
