package dev.flotilla.hrana;

import dev.flotilla.wire.hrana.CursorEntry;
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
import java.util.List;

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

  static FromServer write(ServerMessage message) {
    FromServer.Builder out = FromServer.newBuilder();
    switch (message) {
      case ServerMessage.HelloOk _ -> out.setHelloOk(NOTHING);
      case ServerMessage.HelloError(SqlError error) ->
          out.setHelloError(Rejection.newBuilder().setError(error));
      case ServerMessage.Failed(int id, SqlError error) ->
          out.setResponseError(Refusal.newBuilder().setRequestId(id).setError(error));
      case ServerMessage.Done(int id, Operation.Plain operation) ->
          out.setResponseOk(done(operation).setRequestId(id));
      case ServerMessage.Ran ran ->
          out.setResponseOk(ran(ValidText.in(ran.response())).setRequestId(ran.id()));
      case ServerMessage.Fetched(int id, List<CursorEntry> entries, boolean done) -> {
        CursorPage.Builder page = CursorPage.newBuilder().setDone(done);
        entries.forEach(entry -> page.addEntries(ValidText.in(entry)));
        out.setResponseOk(Success.newBuilder().setRequestId(id).setFetchCursor(page));
      }
    }
    return out.build();
  }

  private static Operation operation(Ask ask) {
    StreamRequest.Builder request = StreamRequest.newBuilder();
    return switch (ask.getKindCase()) {
      case OPEN_STREAM -> new Operation.OpenStream(ask.getOpenStream().getId());
      case CLOSE_STREAM -> new Operation.CloseStream(ask.getCloseStream().getId());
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
        yield new Operation.OpenCursor(
            cursor.getStreamId(), cursor.getCursorId(), cursor.getBatch());
      }
      case FETCH_CURSOR ->
          new Operation.FetchCursor(
              ask.getFetchCursor().getCursorId(),
              Integer.toUnsignedLong(ask.getFetchCursor().getMaxCount()));
      case CLOSE_CURSOR -> new Operation.CloseCursor(ask.getCloseCursor().getId());
      case STORE_SQL ->
          new Operation.StoreText(ask.getStoreSql().getSqlId(), ask.getStoreSql().getSql());
      case CLOSE_SQL -> new Operation.CloseText(ask.getCloseSql().getId());
      case KIND_NOT_SET -> throw new IllegalStateException("the shape was not checked");
    };
  }

  private static Operation run(int stream, StreamRequest.Builder request) {
    return new Operation.Run(stream, request.build());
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

  private static Success.Builder done(Operation.Plain operation) {
    Success.Builder success = Success.newBuilder();
    return switch (operation) {
      case Operation.OpenStream _ -> success.setOpenStream(NOTHING);
      case Operation.CloseStream _ -> success.setCloseStream(NOTHING);
      case Operation.OpenCursor _ -> success.setOpenCursor(NOTHING);
      case Operation.CloseCursor _ -> success.setCloseCursor(NOTHING);
      case Operation.StoreText _ -> success.setStoreSql(NOTHING);
      case Operation.CloseText _ -> success.setCloseSql(NOTHING);
    };
  }

  private static Success.Builder ran(StreamResponse response) {
    Success.Builder success = Success.newBuilder();
    return switch (response.getResponseCase()) {
      case EXECUTE -> success.setExecute(response.getExecute());
      case BATCH -> success.setBatch(response.getBatch());
      case SEQUENCE -> success.setSequence(NOTHING);
      case DESCRIBE -> success.setDescribe(response.getDescribe());
      case GET_AUTOCOMMIT -> success.setGetAutocommit(response.getGetAutocommit());
      case CLOSE, STORE_SQL, CLOSE_SQL, RESPONSE_NOT_SET ->
          throw new IllegalStateException("no operation gives " + response.getResponseCase());
    };
  }
}
