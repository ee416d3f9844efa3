package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonInput.ABSENT;
import static dev.flotilla.hrana.JsonInput.ROOT;
import static dev.flotilla.hrana.JsonOutput.raw;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.hrana.JsonInput.Word;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.SocketWire.CursorPage;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.OptionalInt;

/** The JSON envelopes of Hrana over WebSocket. */
final class JsonMessages {
  private static final Word JWT = new Word("jwt");
  private static final Word REQUEST_ID = new Word("request_id");
  private static final Word REQUEST = new Word("request");
  private static final Word STREAM_ID = new Word("stream_id");
  private static final Word CURSOR_ID = new Word("cursor_id");
  private static final Word MAX_COUNT = new Word("max_count");

  private static final byte[] HELLO_OK = raw("{'type':'hello_ok'");
  private static final byte[] HELLO_ERROR = raw("{'type':'hello_error'");
  private static final byte[] RESPONSE_OK = raw("{'type':'response_ok','request_id':");
  private static final byte[] RESPONSE_ERROR = raw("{'type':'response_error','request_id':");
  private static final byte[] RESPONSE = raw(",'response':");
  private static final byte[] TYPE = raw("{'type':");
  private static final byte[] FETCHED = raw("{'type':'fetch_cursor','entries':[");
  private static final byte[] DONE = raw("],'done':");

  private JsonMessages() {}

  static ClientMessage read(JsonInput in, JsonRequests requests) {
    int type = in.required(ROOT, JsonRequests.TYPE);
    return switch (in.string(type)) {
      case "hello" -> {
        int token = in.field(ROOT, JWT);
        yield new ClientMessage.Hello(token == ABSENT ? "" : in.string(token));
      }
      case "request" -> request(in, requests);
      default -> throw in.unknownType(type);
    };
  }

  static void write(JsonOutput out, JsonResults results, ServerMessage message) {
    switch (message) {
      case ServerMessage.HelloOk _ -> out.put(HELLO_OK);
      case ServerMessage.HelloError(SqlError error) -> {
        out.put(HELLO_ERROR);
        results.errorField(at(error));
      }
      case ServerMessage.Failed(int id, SqlError error) -> failed(out, results, id, at(error));
      case ServerMessage.Done(int id, SocketOperation.Plain operation) ->
          succeeded(out, id).put(TYPE).string(type(operation)).put('}');
      case ServerMessage.Ran(int id, StreamRequest request, EncodedResult result) -> {
        WireReader outcome = result.open(new WireReader());
        if (outcome.next(StreamResult.OK_FIELD_NUMBER)) {
          succeeded(out, id);
          results.response(outcome, request.getBatch().getBatch().getStepsCount());
        } else {
          failed(out, results, id, outcome.require(StreamResult.ERROR_FIELD_NUMBER));
        }
      }
      case ServerMessage.Fetched(int id, Buffer entries, boolean done) -> {
        succeeded(out, id).put(FETCHED);
        WireReader page = new WireReader().open(entries);
        for (int index = 0; page.next(CursorPage.ENTRIES_FIELD_NUMBER); index++) {
          out.element(index);
          results.entry(page);
        }
        out.put(DONE).bool(done).put('}');
      }
    }
    out.put('}');
  }

  private static ClientMessage request(JsonInput in, JsonRequests requests) {
    int id = id(in, ROOT, REQUEST_ID);
    try {
      return new ClientMessage.Request(id, operation(in, requests, in.required(ROOT, REQUEST)));
    } catch (Failure failure) {
      if (failure.redirect() == Redirect.Advice.KEEP_CONNECTION) {
        return new ClientMessage.Unusable(id, failure, cursorOf(in, in.required(ROOT, REQUEST)));
      }
      throw failure;
    }
  }

  private static OptionalInt cursorOf(JsonInput in, int request) {
    return in.string(in.required(request, JsonRequests.TYPE)).equals("open_cursor")
        ? OptionalInt.of(id(in, request, CURSOR_ID))
        : OptionalInt.empty();
  }

  private static SocketOperation operation(JsonInput in, JsonRequests requests, int request) {
    int type = in.required(request, JsonRequests.TYPE);
    Buffer encoded = new Buffer();
    return switch (in.string(type)) {
      case "open_stream" -> new SocketOperation.OpenStream(id(in, request, STREAM_ID));
      case "close_stream" -> new SocketOperation.CloseStream(id(in, request, STREAM_ID));
      case "execute", "batch", "sequence", "describe", "get_autocommit" -> {
        requests.request(request, encoded);
        yield new SocketOperation.Run(id(in, request, STREAM_ID), decode(encoded));
      }
      case "open_cursor" -> {
        requests.batchOf(request, encoded);
        yield new SocketOperation.OpenCursor(
            id(in, request, STREAM_ID),
            id(in, request, CURSOR_ID),
            decode(encoded).getBatch().getBatch());
      }
      case "fetch_cursor" ->
          new SocketOperation.FetchCursor(
              id(in, request, CURSOR_ID), in.uint32(in.required(request, MAX_COUNT)));
      case "close_cursor" -> new SocketOperation.CloseCursor(id(in, request, CURSOR_ID));
      case "store_sql" ->
          new SocketOperation.StoreText(
              requests.sqlIdOf(request), in.string(in.required(request, JsonRequests.SQL)));
      case "close_sql" -> new SocketOperation.CloseText(requests.sqlIdOf(request));
      default -> throw in.unknownType(type);
    };
  }

  private static int id(JsonInput in, int object, Word name) {
    return in.int32(in.required(object, name));
  }

  private static StreamRequest decode(Buffer request) {
    try {
      return StreamRequest.parser().parseFrom(request.array(), 0, request.size());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a request was spelled wrongly", e);
    }
  }

  private static WireReader at(SqlError error) {
    Buffer result = Buffer.of(StreamResult.newBuilder().setError(error).build());
    return new WireReader().open(result).require(StreamResult.ERROR_FIELD_NUMBER);
  }

  private static JsonOutput succeeded(JsonOutput out, int id) {
    return out.put(RESPONSE_OK).integer(id).put(RESPONSE);
  }

  private static void failed(JsonOutput out, JsonResults results, int id, WireReader error) {
    out.put(RESPONSE_ERROR).integer(id);
    results.errorField(error);
  }

  private static String type(SocketOperation.Plain operation) {
    return switch (operation) {
      case SocketOperation.OpenStream _ -> "open_stream";
      case SocketOperation.CloseStream _ -> "close_stream";
      case SocketOperation.OpenCursor _ -> "open_cursor";
      case SocketOperation.CloseCursor _ -> "close_cursor";
      case SocketOperation.StoreText _ -> "store_sql";
      case SocketOperation.CloseText _ -> "close_sql";
    };
  }
}
