package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonInput.ROOT;
import static dev.flotilla.hrana.JsonOutput.raw;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.Optional;

/** Version 1 of Hrana over HTTP: one statement or one batch, on a stream of its own. */
public enum VersionOne implements BodyFormat {
  EXECUTE,
  BATCH;

  static final StreamRequest CLOSE =
      StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()).build();

  private static final byte[] RESULT = raw("{'result':");

  @Override
  public String contentType() {
    return "application/json";
  }

  @Override
  public String read(Buffer body, Buffer requests) {
    try (JsonInput in = new JsonInput().open(body)) {
      int start = WireWriter.begin(requests, PipelineRequest.REQUESTS_FIELD_NUMBER);
      if (this == EXECUTE) {
        new JsonRequests(in).executeOf(ROOT, requests);
      } else {
        new JsonRequests(in).batchOf(ROOT, requests);
      }
      WireWriter.end(requests, start);
    }
    Statements.checkCount(requests);
    WireWriter.message(requests, PipelineRequest.REQUESTS_FIELD_NUMBER, CLOSE);
    return "";
  }

  @Override
  public Optional<SqlError> errorIn(Buffer answer) {
    return EncodedResult.allIn(answer).getFirst().error();
  }

  @Override
  public void write(Buffer requests, Buffer answer, Output output) {
    JsonOutput out = new JsonOutput();
    out.open(output);
    out.put(RESULT);
    WireReader result = firstResult(answer);
    if (this == EXECUTE) {
      new JsonResults(out).statement(result);
    } else {
      new JsonResults(out).batch(result, stepsIn(requests));
    }
    out.put('}');
  }

  /** A reader that stands at the {@code StmtResult} or {@code BatchResult} of the first request. */
  static WireReader firstResult(Buffer answer) {
    WireReader at = EncodedResult.allIn(answer).getFirst().open(new WireReader());
    at.enter(at.require(StreamResult.OK_FIELD_NUMBER)).next();
    at.enter(at).next();
    return at;
  }

  static int stepsIn(Buffer requests) {
    WireReader at = new WireReader().open(requests);
    return Statements.stepsIn(at.enter(at.require(PipelineRequest.REQUESTS_FIELD_NUMBER)));
  }
}
