package dev.flotilla.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.List;

/** Lets tests say in messages what the query path carries as bytes. */
public final class Typed {
  private Typed() {}

  public static Buffer encode(List<StreamRequest> requests) {
    return Buffer.of(PipelineRequest.newBuilder().addAllRequests(requests).build());
  }

  public static Answer answer(Buffer encoded) {
    return Records.parse(Answer.parser(), encoded.toByteString());
  }

  static Buffer answerOf(String baton, StreamResult result) {
    return Buffer.of(Answer.newBuilder().setBaton(baton).addResults(result).build());
  }

  static PipelineRequest read(Encoding encoding, ByteString body) {
    Buffer requests = new Buffer();
    String baton = encoding.readPipeline(Buffer.wrap(body.toByteArray()), requests);
    return Records.parse(PipelineRequest.parser(), requests.toByteString()).toBuilder()
        .setBaton(baton)
        .build();
  }

  static ByteString write(Encoding encoding, StreamRequest request, StreamResult result) {
    Buffer body = new Buffer();
    encoding.writePipeline(encode(List.of(request)), answerOf("", result), new Output(body));
    return body.toByteString();
  }
}
