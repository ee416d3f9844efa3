package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.CursorRequest;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.PipelineResponse;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SocketWire;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Answer;

/**
 * Hrana 3 as protobuf. The library reads a request and writes it again, since a host expects each
 * field once and no unknown ones. Results go out as the host wrote them.
 */
public final class ProtobufEncoding implements Encoding {
  @Override
  public String contentType() {
    return "application/x-protobuf";
  }

  @Override
  public boolean isText() {
    return false;
  }

  @Override
  public String readPipeline(Buffer body, Buffer requests) {
    PipelineRequest pipeline =
        ProtobufShape.parse(body, PipelineRequest.getDescriptor(), PipelineRequest.parser());
    pipeline.getRequestsList().forEach(request -> add(requests, request));
    Statements.checkCount(requests);
    return pipeline.getBaton();
  }

  @Override
  public String readCursor(Buffer body, Buffer requests) {
    CursorRequest cursor =
        ProtobufShape.parse(body, CursorRequest.getDescriptor(), CursorRequest.parser());
    RunBatch.Builder batch = RunBatch.newBuilder().setBatch(cursor.getBatch());
    add(requests, StreamRequest.newBuilder().setBatch(batch).build());
    Statements.checkCount(requests);
    return cursor.getBaton();
  }

  @Override
  public void writePipeline(Buffer requests, Buffer answer, Output out) {
    for (WireReader at = new WireReader().open(answer); at.next(); ) {
      int field =
          at.field() == Answer.BATON_FIELD_NUMBER
              ? PipelineResponse.BATON_FIELD_NUMBER
              : PipelineResponse.RESULTS_FIELD_NUMBER;
      WireWriter.header(out.buffer, field, at.until() - at.from());
      out.put(at.array(), at.from(), at.until());
    }
  }

  @Override
  public void writeCursor(Buffer answer, Output out) {
    int start = WireWriter.beginDelimited(out.buffer);
    String baton = EncodedResult.batonIn(answer);
    out.buffer.put(PipelineResponse.newBuilder().setBaton(baton).build().toByteArray());
    WireWriter.end(out.buffer, start);
    // @libsql/hrana-client reads that signed number as an unsigned one, and so would double it.
    CursorEntries entries =
        new CursorEntries(EncodedResult.allIn(answer).getFirst()).withoutRowids();
    for (Buffer page = new Buffer(); entries.hasNext(); page.truncate(0)) {
      entries.addNext(page);
      // Without its tag of one byte, a field is its length and its message.
      out.put(page.array(), 1, page.size());
    }
  }

  @Override
  public ClientMessage readMessage(Buffer frame) {
    return ProtobufMessages.read(
        ProtobufShape.parse(
            frame, SocketWire.FromClient.getDescriptor(), SocketWire.FromClient.parser()));
  }

  @Override
  public Buffer writeMessage(ServerMessage message) {
    return ProtobufMessages.write(message);
  }

  private static void add(Buffer requests, StreamRequest request) {
    WireWriter.message(requests, PipelineRequest.REQUESTS_FIELD_NUMBER, request);
  }
}
