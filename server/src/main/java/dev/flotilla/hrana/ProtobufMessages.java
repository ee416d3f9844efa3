package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SocketWire.Ask;
import dev.flotilla.wire.hrana.SocketWire.CursorPage;
import dev.flotilla.wire.hrana.SocketWire.FromClient;
import dev.flotilla.wire.hrana.SocketWire.FromServer;
import dev.flotilla.wire.hrana.SocketWire.NewCursor;
import dev.flotilla.wire.hrana.SocketWire.Refusal;
import dev.flotilla.wire.hrana.SocketWire.Rejection;
import dev.flotilla.wire.hrana.SocketWire.StreamText;
import dev.flotilla.wire.hrana.SocketWire.Success;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.StreamResult;

/** The protobuf envelopes of Hrana over WebSocket. */
final class ProtobufMessages {
  private static final Nothing NOTHING = Nothing.getDefaultInstance();

  private ProtobufMessages() {}

  static ClientMessage read(FromClient message) {
    return message.hasHello()
        ? new ClientMessage.Hello(message.getHello().getJwt())
        : new ClientMessage.Request(
            message.getRequest().getRequestId(), operation(message.getRequest()));
  }

  static Buffer write(ServerMessage message) {
    FromServer.Builder out = FromServer.newBuilder();
    return switch (message) {
      case ServerMessage.HelloOk _ -> Buffer.of(out.setHelloOk(NOTHING).build());
      case ServerMessage.HelloError(SqlError error) ->
          Buffer.of(out.setHelloError(Rejection.newBuilder().setError(error)).build());
      case ServerMessage.Failed(int id, SqlError error) ->
          Buffer.of(
              out.setResponseError(Refusal.newBuilder().setRequestId(id).setError(error)).build());
      case ServerMessage.Done(int id, SocketOperation.Plain operation) ->
          Buffer.of(out.setResponseOk(done(operation).setRequestId(id)).build());
      case ServerMessage.Ran ran -> ran(ran.id(), ran.result());
      case ServerMessage.Fetched(int id, Buffer entries, boolean done) ->
          fetched(id, entries, done);
    };
  }

  private static SocketOperation operation(Ask ask) {
    StreamRequest.Builder request = StreamRequest.newBuilder();
    return switch (ask.getKindCase()) {
      case OPEN_STREAM -> new SocketOperation.OpenStream(ask.getOpenStream().getId());
      case CLOSE_STREAM -> new SocketOperation.CloseStream(ask.getCloseStream().getId());
      case EXECUTE ->
          run(
              ask.getExecute().getStreamId(),
              request.setExecute(Execute.newBuilder().setStmt(ask.getExecute().getStmt())));
      case BATCH ->
          run(
              ask.getBatch().getStreamId(),
              request.setBatch(RunBatch.newBuilder().setBatch(ask.getBatch().getBatch())));
      case SEQUENCE ->
          run(ask.getSequence().getStreamId(), request.setSequence(text(ask.getSequence())));
      case DESCRIBE ->
          run(ask.getDescribe().getStreamId(), request.setDescribe(text(ask.getDescribe())));
      case GET_AUTOCOMMIT -> run(ask.getGetAutocommit().getId(), request.setGetAutocommit(NOTHING));
      case OPEN_CURSOR -> {
        NewCursor cursor = ask.getOpenCursor();
        yield new SocketOperation.OpenCursor(
            cursor.getStreamId(), cursor.getCursorId(), cursor.getBatch());
      }
      case FETCH_CURSOR ->
          new SocketOperation.FetchCursor(
              ask.getFetchCursor().getCursorId(),
              Integer.toUnsignedLong(ask.getFetchCursor().getMaxCount()));
      case CLOSE_CURSOR -> new SocketOperation.CloseCursor(ask.getCloseCursor().getId());
      case STORE_SQL ->
          new SocketOperation.StoreText(ask.getStoreSql().getSqlId(), ask.getStoreSql().getSql());
      case CLOSE_SQL -> new SocketOperation.CloseText(ask.getCloseSql().getId());
      case KIND_NOT_SET -> throw new IllegalStateException("the shape was not checked");
    };
  }

  private static SocketOperation run(int stream, StreamRequest.Builder request) {
    return new SocketOperation.Run(stream, request.build());
  }

  private static SqlText.Builder text(StreamText from) {
    SqlText.Builder text = SqlText.newBuilder();
    if (from.hasSql()) {
      text.setSql(from.getSql());
    }
    if (from.hasSqlId()) {
      text.setSqlId(from.getSqlId());
    }
    return text;
  }

  private static Success.Builder done(SocketOperation.Plain operation) {
    Success.Builder success = Success.newBuilder();
    return switch (operation) {
      case SocketOperation.OpenStream _ -> success.setOpenStream(NOTHING);
      case SocketOperation.CloseStream _ -> success.setCloseStream(NOTHING);
      case SocketOperation.OpenCursor _ -> success.setOpenCursor(NOTHING);
      case SocketOperation.CloseCursor _ -> success.setCloseCursor(NOTHING);
      case SocketOperation.StoreText _ -> success.setStoreSql(NOTHING);
      case SocketOperation.CloseText _ -> success.setCloseSql(NOTHING);
    };
  }

  private static Buffer ran(int id, EncodedResult result) {
    Buffer out = new Buffer();
    WireReader outcome = result.open(new WireReader());
    if (outcome.next(StreamResult.OK_FIELD_NUMBER)) {
      outcome.enter(outcome).next();
      int start = WireWriter.begin(out, FromServer.RESPONSE_OK_FIELD_NUMBER);
      WireWriter.number(out, Success.REQUEST_ID_FIELD_NUMBER, id);
      WireWriter.copy(out, successField(outcome.field()), outcome);
      WireWriter.end(out, start);
    } else {
      outcome.require(StreamResult.ERROR_FIELD_NUMBER);
      int start = WireWriter.begin(out, FromServer.RESPONSE_ERROR_FIELD_NUMBER);
      WireWriter.number(out, Refusal.REQUEST_ID_FIELD_NUMBER, id);
      WireWriter.copy(out, Refusal.ERROR_FIELD_NUMBER, outcome);
      WireWriter.end(out, start);
    }
    return out;
  }

  private static Buffer fetched(int id, Buffer entries, boolean done) {
    Buffer out = new Buffer();
    int success = WireWriter.begin(out, FromServer.RESPONSE_OK_FIELD_NUMBER);
    WireWriter.number(out, Success.REQUEST_ID_FIELD_NUMBER, id);
    int page = WireWriter.begin(out, Success.FETCH_CURSOR_FIELD_NUMBER);
    out.put(entries.array(), 0, entries.size());
    WireWriter.number(out, CursorPage.DONE_FIELD_NUMBER, done ? 1 : 0);
    WireWriter.end(out, page);
    WireWriter.end(out, success);
    return out;
  }

  private static int successField(int responseField) {
    return switch (responseField) {
      case StreamResponse.EXECUTE_FIELD_NUMBER -> Success.EXECUTE_FIELD_NUMBER;
      case StreamResponse.BATCH_FIELD_NUMBER -> Success.BATCH_FIELD_NUMBER;
      case StreamResponse.SEQUENCE_FIELD_NUMBER -> Success.SEQUENCE_FIELD_NUMBER;
      case StreamResponse.DESCRIBE_FIELD_NUMBER -> Success.DESCRIBE_FIELD_NUMBER;
      case StreamResponse.GET_AUTOCOMMIT_FIELD_NUMBER -> Success.GET_AUTOCOMMIT_FIELD_NUMBER;
      default -> throw new IllegalStateException("no operation gives response " + responseField);
    };
  }
}
