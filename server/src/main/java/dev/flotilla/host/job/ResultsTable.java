package dev.flotilla.host.job;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Grant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The table {@code results} of a read-only job's rows. Databases may have given different columns,
 * so it has every column that any has given, matched by name.
 */
final class ResultsTable {
  private static final String DATABASE = "database";
  private static final int ROWS_AT_A_TIME = 500;

  private final Session session;
  private final long deadlineNanos;
  private final Set<String> columns = new HashSet<>();
  private final List<Stmt> pending = new ArrayList<>();

  ResultsTable(Session session, long deadlineNanos) {
    this.session = session;
    this.deadlineNanos = deadlineNanos;
  }

  /** Takes each database's encoded rows, by its name. */
  void fill(Map<String, ByteString> rows) {
    columns.add(DATABASE);
    addStatement("BEGIN");
    addStatement("CREATE TABLE results (" + quoted(DATABASE) + ")");
    rows.forEach((database, encoded) -> add(database, Records.parse(StmtResult.parser(), encoded)));
    addStatement("COMMIT");
    flush();
  }

  /** Throws {@code BAD_REQUEST} with SQLite's error. */
  StmtResult query(String sql) {
    Stmt query = Stmt.newBuilder().setSql(sql).setWantRows(true).build();
    return run(List.of(query), /* readOnly= */ true).getResults(0).getOk().getExecute().getResult();
  }

  private void add(String database, StmtResult rows) {
    List<String> names = distinctNames(rows);
    for (String name : names) {
      if (columns.add(Ascii.toLowerCase(name))) {
        addStatement("ALTER TABLE results ADD COLUMN " + quoted(name));
      }
    }
    String insert =
        "INSERT INTO results (%s) VALUES (?%s)"
            .formatted(
                names.stream().map(ResultsTable::quoted).collect(joining(", ")),
                ", ?".repeat(rows.getColsCount()));
    Value first = Value.newBuilder().setText(ByteString.copyFromUtf8(database)).build();
    for (Row row : rows.getRowsList()) {
      pending.add(
          Stmt.newBuilder().setSql(insert).addArgs(first).addAllArgs(row.getValuesList()).build());
      if (pending.size() >= ROWS_AT_A_TIME) {
        flush();
      }
    }
  }

  /** A name that is repeated gets a number, as it does in a view of SQLite's. */
  private static List<String> distinctNames(StmtResult rows) {
    List<String> names = new ArrayList<>(List.of(DATABASE));
    Set<String> taken = new HashSet<>(names);
    for (Col column : rows.getColsList()) {
      String name = column.getName();
      for (int repeat = 1; !taken.add(Ascii.toLowerCase(name)); repeat++) {
        name = column.getName() + ":" + repeat;
      }
      names.add(name);
    }
    return names;
  }

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private void addStatement(String sql) {
    pending.add(Stmt.newBuilder().setSql(sql).build());
  }

  private void flush() {
    var _ = run(pending, /* readOnly= */ false);
    pending.clear();
  }

  private Answer run(List<Stmt> statements, boolean readOnly) {
    PipelineRequest.Builder pipeline = PipelineRequest.newBuilder();
    statements.forEach(it -> pipeline.addRequestsBuilder().getExecuteBuilder().setStmt(it));
    Buffer encoded = new Buffer();
    Grant grant = Grant.newBuilder().setReadOnly(readOnly).build();
    session.start(Buffer.of(pipeline.build()), encoded, grant, deadlineNanos);
    try {
      var _ = session.advance(/* brief= */ false);
    } finally {
      session.release();
    }
    Answer answer = Records.parse(Answer.parser(), encoded.toByteString());
    for (StreamResult result : answer.getResultsList()) {
      if (result.hasError()) {
        throw Code.BAD_REQUEST.because(result.getError().getMessage());
      }
    }
    return answer;
  }
}
