package dev.flotilla.hrana;

import dev.flotilla.wire.hrana.CloseSql;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The fields of one JSON request, gathered first because its type may come last. */
final class JsonRequest {
  private final JsonInput in;
  private @Nullable String type;
  private @Nullable Stmt statement;
  private @Nullable StepList batch;
  private @Nullable String sql;
  private @Nullable Integer sqlId;
  private @Nullable Integer streamId;
  private @Nullable Integer cursorId;
  private @Nullable Integer maxCount;

  JsonRequest(JsonInput in) throws IOException {
    this.in = in;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "type" -> type = in.string();
        case "stmt" -> statement = JsonStatements.statement(in);
        case "batch" -> batch = JsonStatements.batch(in);
        case "sql" -> sql = in.string();
        case "sql_id" -> sqlId = in.int32();
        case "stream_id" -> streamId = in.int32();
        case "cursor_id" -> cursorId = in.int32();
        case "max_count" -> maxCount = in.uint32();
        default -> in.skip();
      }
    }
  }

  /** Its meaning over a WebSocket. Call it at once, so that errors point at the request. */
  Operation toOperation() {
    return switch (type()) {
      case "open_stream" -> new Operation.OpenStream(stream());
      case "close_stream" -> new Operation.CloseStream(stream());
      case "execute", "batch", "sequence", "describe", "get_autocommit" ->
          new Operation.Run(stream(), toStreamRequest());
      case "open_cursor" ->
          new Operation.OpenCursor(stream(), cursor(), in.required(batch, "batch"));
      case "fetch_cursor" ->
          new Operation.FetchCursor(
              cursor(), Integer.toUnsignedLong(in.required(maxCount, "max_count")));
      case "close_cursor" -> new Operation.CloseCursor(cursor());
      case "store_sql" ->
          new Operation.StoreText(in.required(sqlId, "sql_id"), in.required(sql, "sql"));
      case "close_sql" -> new Operation.CloseText(in.required(sqlId, "sql_id"));
      default -> throw in.unknownType(type());
    };
  }

  /** Its meaning in a pipeline. */
  StreamRequest toStreamRequest() {
    StreamRequest.Builder request = StreamRequest.newBuilder();
    switch (type()) {
      case "close" -> request.setClose(Nothing.getDefaultInstance());
      case "execute" ->
          request.setExecute(Execute.newBuilder().setStmt(in.required(statement, "stmt")));
      case "batch" -> request.setBatch(RunBatch.newBuilder().setBatch(in.required(batch, "batch")));
      case "sequence" -> request.setSequence(sqlText());
      case "describe" -> request.setDescribe(sqlText());
      case "store_sql" ->
          request.setStoreSql(
              StoreSql.newBuilder()
                  .setSqlId(in.required(sqlId, "sql_id"))
                  .setSql(in.required(sql, "sql")));
      case "close_sql" ->
          request.setCloseSql(CloseSql.newBuilder().setSqlId(in.required(sqlId, "sql_id")));
      case "get_autocommit" -> request.setGetAutocommit(Nothing.getDefaultInstance());
      default -> throw in.unknownType(type());
    }
    return request.build();
  }

  private String type() {
    return in.required(type, "type");
  }

  private int stream() {
    return in.required(streamId, "stream_id");
  }

  private int cursor() {
    return in.required(cursorId, "cursor_id");
  }

  private SqlText.Builder sqlText() {
    SqlText.Builder text = SqlText.newBuilder();
    if (sql != null) {
      text.setSql(sql);
    }
    if (sqlId != null) {
      text.setSqlId(sqlId);
    }
    return text;
  }
}
