package dev.flotilla.hrana;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import java.io.IOException;
import java.util.List;

/** The JSON envelopes of Hrana over WebSocket. */
final class JsonMessages {
  private JsonMessages() {}

  static ClientMessage read(JsonInput in) throws IOException {
    String type = null;
    String token = "";
    Integer id = null;
    Operation operation = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "type" -> type = in.string();
        case "jwt" -> token = in.string();
        case "request_id" -> id = in.int32();
        case "request" -> operation = new JsonRequest(in).toOperation();
        default -> in.skip();
      }
    }
    type = in.required(type, "type");
    return switch (type) {
      case "hello" -> new ClientMessage.Hello(token);
      case "request" ->
          new ClientMessage.Request(
              in.required(id, "request_id"), in.required(operation, "request"));
      default -> throw in.unknownType(type);
    };
  }

  static void write(JsonGenerator out, JsonResults json, ServerMessage message) throws IOException {
    switch (message) {
      case ServerMessage.HelloOk _ -> json.begin("hello_ok");
      case ServerMessage.HelloError(SqlError error) -> {
        json.begin("hello_error");
        json.errorField(error);
      }
      case ServerMessage.Failed(int id, SqlError error) -> {
        json.begin("response_error");
        out.writeNumberField("request_id", id);
        json.errorField(error);
      }
      case ServerMessage.Done(int id, Operation.Plain operation) -> {
        beginSuccess(out, json, id);
        json.begin(type(operation));
        out.writeEndObject();
      }
      case ServerMessage.Ran(int id, StreamRequest request, StreamResponse response) -> {
        beginSuccess(out, json, id);
        json.response(request, response);
      }
      case ServerMessage.Fetched(int id, List<CursorEntry> entries, boolean done) -> {
        beginSuccess(out, json, id);
        json.begin("fetch_cursor");
        out.writeArrayFieldStart("entries");
        for (CursorEntry entry : entries) {
          json.entry(entry);
        }
        out.writeEndArray();
        out.writeBooleanField("done", done);
        out.writeEndObject();
      }
    }
    out.writeEndObject();
  }

  private static void beginSuccess(JsonGenerator out, JsonResults json, int id) throws IOException {
    json.begin("response_ok");
    out.writeNumberField("request_id", id);
    out.writeFieldName("response");
  }

  private static String type(Operation.Plain operation) {
    return switch (operation) {
      case Operation.OpenStream _ -> "open_stream";
      case Operation.CloseStream _ -> "close_stream";
      case Operation.OpenCursor _ -> "open_cursor";
      case Operation.CloseCursor _ -> "close_cursor";
      case Operation.StoreText _ -> "store_sql";
      case Operation.CloseText _ -> "close_sql";
    };
  }
}
