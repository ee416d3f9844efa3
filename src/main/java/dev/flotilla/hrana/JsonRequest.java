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

  JsonRequest(JsonInput in) throws IOException {
    this.in = in;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "type" -> type = in.string();
        case "stmt" -> statement = JsonStatements.statement(in);
        case "batch" -> batch = JsonStatements.batch(in);
        case "sql" -> sql = in.string();
        case "sql_id" -> sqlId = in.int32();
        default -> in.skip();
      }
    }
  }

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
