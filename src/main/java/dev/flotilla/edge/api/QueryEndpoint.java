package dev.flotilla.edge.api;

import dev.flotilla.edge.Access;
import dev.flotilla.hrana.Encoding;
import dev.flotilla.hrana.Output;
import dev.flotilla.runtime.Buffer;

/** What the URL and the token of a query come to: a pipeline or a cursor, of one database. */
record QueryEndpoint(Access access, Encoding encoding, boolean isCursor) {
  /** Fills the empty {@code requests}, and gives the baton. */
  String read(Buffer body, Buffer requests) {
    return isCursor ? encoding.readCursor(body, requests) : encoding.readPipeline(body, requests);
  }

  void write(Buffer requests, Buffer answer, Output out) {
    if (isCursor) {
      encoding.writeCursor(answer, out);
    } else {
      encoding.writePipeline(requests, answer, out);
    }
  }
}
