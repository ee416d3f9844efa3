package dev.flotilla.hrana;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.CursorRequest;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;

/** Hrana as JSON, streamed straight to and from the model with no tree between. */
public final class JsonEncoding implements Encoding {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().build().setRootValueSeparator("");

  private interface Text {
    void write(JsonGenerator out, JsonResults json) throws IOException;
  }

  @Override
  public String contentType() {
    return "application/json";
  }

  @Override
  public boolean isText() {
    return true;
  }

  @Override
  public PipelineRequest readPipeline(ByteString body) {
    return JsonInput.parse(body, JsonEncoding::pipeline);
  }

  @Override
  public CursorRequest readCursor(ByteString body) {
    return JsonInput.parse(body, JsonEncoding::cursor);
  }

  @Override
  public void writePipeline(
      OutputStream body, String baton, List<StreamRequest> requests, List<StreamResult> results) {
    write(
        body,
        (out, json) -> {
          beginBody(out, baton);
          out.writeArrayFieldStart("results");
          for (int i = 0; i < results.size(); i++) {
            StreamResult result = results.get(i);
            if (result.hasOk()) {
              json.begin("ok");
              out.writeFieldName("response");
              json.response(requests.get(i), result.getOk());
            } else {
              json.begin("error");
              json.errorField(result.getError());
            }
            out.writeEndObject();
          }
          out.writeEndArray();
          out.writeEndObject();
        });
  }

  @Override
  public void writeCursor(OutputStream body, String baton, Iterator<CursorEntry> entries) {
    write(
        body,
        (out, json) -> {
          beginBody(out, baton);
          out.writeEndObject();
          out.writeRaw('\n');
          while (entries.hasNext()) {
            json.entry(entries.next());
            out.writeRaw('\n');
          }
        });
  }

  @Override
  public ClientMessage readMessage(ByteString frame) {
    return JsonInput.parse(frame, JsonMessages::read);
  }

  @Override
  public byte[] writeMessage(ServerMessage message) {
    // It grows without copying what it has.
    ByteString.Output frame = ByteString.newOutput();
    write(frame, (out, json) -> JsonMessages.write(out, json, message));
    return frame.toByteString().toByteArray();
  }

  private static PipelineRequest pipeline(JsonInput in) throws IOException {
    PipelineRequest.Builder pipeline = PipelineRequest.newBuilder();
    List<StreamRequest> requests = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "baton" -> pipeline.setBaton(in.string());
        case "requests" -> requests = in.array(each -> new JsonRequest(each).toStreamRequest());
        default -> in.skip();
      }
    }
    return pipeline.addAllRequests(in.required(requests, "requests")).build();
  }

  private static CursorRequest cursor(JsonInput in) throws IOException {
    CursorRequest.Builder cursor = CursorRequest.newBuilder();
    StepList batch = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "baton" -> cursor.setBaton(in.string());
        case "batch" -> batch = JsonStatements.batch(in);
        default -> in.skip();
      }
    }
    return cursor.setBatch(in.required(batch, "batch")).build();
  }

  private static void beginBody(JsonGenerator out, String baton) throws IOException {
    out.writeStartObject();
    out.writeStringField("baton", baton.isEmpty() ? null : baton);
    out.writeNullField("base_url");
  }

  private static void write(OutputStream bytes, Text text) {
    try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
      text.write(out, new JsonResults(out));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
