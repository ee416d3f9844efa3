package dev.flotilla.sql;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.Value;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Short ways to write Hrana requests, and to read their rows. */
public final class Requests {
  public static final Nothing NOTHING = Nothing.getDefaultInstance();
  public static final StreamRequest CLOSE = StreamRequest.newBuilder().setClose(NOTHING).build();

  private Requests() {}

  public static Stmt.Builder stmt(String sql, Object... args) {
    Stmt.Builder stmt = Stmt.newBuilder().setSql(sql);
    for (Object arg : args) {
      stmt.addArgs(value(arg));
    }
    return stmt;
  }

  public static Value value(Object value) {
    Value.Builder builder = Value.newBuilder();
    switch (value) {
      case null -> builder.setNull(NOTHING);
      case Double real -> builder.setFloat(real);
      case Number integer -> builder.setInteger(integer.longValue());
      case byte[] blob -> builder.setBlob(ByteString.copyFrom(blob));
      default -> builder.setText(ByteString.copyFromUtf8((String) value));
    }
    return builder.build();
  }

  public static StreamRequest execute(String sql, Object... args) {
    return execute(stmt(sql, args));
  }

  public static StreamRequest execute(Stmt.Builder stmt) {
    return StreamRequest.newBuilder().setExecute(Execute.newBuilder().setStmt(stmt)).build();
  }

  public static StreamRequest sequence(String sql) {
    return StreamRequest.newBuilder().setSequence(SqlText.newBuilder().setSql(sql)).build();
  }

  public static StreamRequest describe(String sql) {
    return StreamRequest.newBuilder().setDescribe(SqlText.newBuilder().setSql(sql)).build();
  }

  public static StreamRequest store(int id, String sql) {
    return StreamRequest.newBuilder()
        .setStoreSql(StoreSql.newBuilder().setSqlId(id).setSql(sql))
        .build();
  }

  public static StreamRequest batch(Step... steps) {
    return StreamRequest.newBuilder()
        .setBatch(RunBatch.newBuilder().setBatch(StepList.newBuilder().addAllSteps(List.of(steps))))
        .build();
  }

  public static StreamRequest batchOf(String... statements) {
    return batch(Stream.of(statements).map(Requests::step).toArray(Step[]::new));
  }

  public static Step step(String sql) {
    return Step.newBuilder().setStmt(stmt(sql)).build();
  }

  public static Step step(Condition.Builder condition, String sql) {
    return step(sql).toBuilder().setCondition(condition).build();
  }

  public static Condition.Builder ok(int step) {
    return Condition.newBuilder().setStepOk(step);
  }

  /** Rows as the sqlite3 shell lists them, with commas between the rows. */
  public static String text(StmtResult result) {
    return result.getRowsList().stream()
        .map(row -> row.getValuesList().stream().map(Requests::text))
        .map(values -> values.collect(Collectors.joining("|")))
        .collect(Collectors.joining(","));
  }

  private static String text(Value value) {
    return switch (value.getValueCase()) {
      case INTEGER -> Long.toString(value.getInteger());
      case FLOAT -> Double.toString(value.getFloat());
      case TEXT -> value.getText().toStringUtf8();
      case BLOB -> "x" + HexFormat.of().formatHex(value.getBlob().toByteArray());
      case NULL, VALUE_NOT_SET -> "NULL";
    };
  }
}
