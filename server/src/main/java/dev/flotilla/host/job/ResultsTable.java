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
import java.util.LinkedHashMap;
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

  /** If the databases' names would take more in the rows, each is stored once, behind a view. */
  private static final long MAX_NAME_BYTES = 24 << 20;

  private final Session session;
  private final long deadlineNanos;

  private final List<Stmt> pending = new ArrayList<>();

  ResultsTable(Session session, long deadlineNanos) {
    this.session = session;
    this.deadlineNanos = deadlineNanos;
  }

  /** Takes each database's encoded rows, by its name. */
  void fill(Map<String, ByteString> rows) {
    Map<String, String> columns = new LinkedHashMap<>(Map.of(DATABASE, quoted(DATABASE)));
    long nameBytes = 0;
    for (Map.Entry<String, ByteString> database : rows.entrySet()) {
      StmtResult result = Records.parse(StmtResult.parser(), database.getValue());
      distinctNames(result).forEach(it -> columns.putIfAbsent(Ascii.toLowerCase(it), quoted(it)));
      nameBytes += (long) result.getRowsCount() * database.getKey().length();
    }
    if (nameBytes <= MAX_NAME_BYTES) {
      addStatement("CREATE TABLE results (%s)".formatted(String.join(", ", columns.values())));
      rows.forEach((database, encoded) -> add("results", text(database), encoded));
    } else {
      fillView(List.copyOf(columns.values()), rows);
    }
    flush();
  }

  private void fillView(List<String> columns, Map<String, ByteString> rows) {
    String all = String.join(", ", columns);
    addStatement("CREATE TABLE result_names (number INTEGER PRIMARY KEY, name)");
    addStatement("CREATE TABLE result_rows (%s)".formatted(all));
    addStatement(
        """
        CREATE VIEW results (%s) AS SELECT n.name%s
        FROM result_rows r CROSS JOIN result_names n ON n.number = r.%s\
        """
            .formatted(
                all,
                columns.stream().skip(1).map(it -> ", r." + it).collect(joining()),
                columns.getFirst()));
    long count = 0;
    for (Map.Entry<String, ByteString> database : rows.entrySet()) {
      Value number = Value.newBuilder().setInteger(count++).build();
      addStatement("INSERT INTO result_names VALUES (?, ?)", number, text(database.getKey()));
      add("result_rows", number, database.getValue());
    }
  }

  /** Throws {@code BAD_REQUEST} with SQLite's error. */
  StmtResult query(String sql) {
    Stmt query = Stmt.newBuilder().setSql(sql).setWantRows(true).build();
    return run(List.of(query), /* readOnly= */ true).getResults(0).getOk().getExecute().getResult();
  }

  private void add(String table, Value first, ByteString encoded) {
    StmtResult rows = Records.parse(StmtResult.parser(), encoded);
    List<String> names = distinctNames(rows);
    String insert =
        "INSERT INTO %s (%s) VALUES (?%s)"
            .formatted(
                table,
                names.stream().map(ResultsTable::quoted).collect(joining(", ")),
                ", ?".repeat(rows.getColsCount()));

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

  private static Value text(String text) {
    return Value.newBuilder().setText(ByteString.copyFromUtf8(text)).build();
  }

  private void addStatement(String sql, Value... arguments) {
    pending.add(Stmt.newBuilder().setSql(sql).addAllArgs(List.of(arguments)).build());
  }

  /** One transaction for all would keep each page twice. */
  private void flush() {
    pending.addFirst(Stmt.newBuilder().setSql("BEGIN").build());
    addStatement("COMMIT");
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
