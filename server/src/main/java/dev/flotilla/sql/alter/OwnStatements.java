package dev.flotilla.sql.alter;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.connection.AnswerWriter;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.connection.StatementRequest;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StoredSql;
import dev.flotilla.sql.sandbox.WrittenTables;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.UpkeepSql;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs statements of ours on a stream, under its rules, and keeps them out of its answer. */
public final class OwnStatements implements SchemaEditor {
  private static final String MARK = "main." + Quote.name(WrittenTables.SCHEMA_MARK);

  private final Runner runner;
  private final AnswerWriter answer;
  private final StatementRequest request = new StatementRequest(new StoredSql(0));

  public OwnStatements(Runner runner, PipelineTerms terms) {
    this.runner = runner;
    this.answer = terms.answer();
  }

  /** False if the write lock is busy, and nothing was done. */
  public boolean tryRun(String sql) {
    return attempt(sql) != null;
  }

  /** For a statement that needs no lock but those that are held. */
  public void run(String sql) {
    requireNonNull(attempt(sql));
  }

  @Override
  public List<String> column(String sql) {
    return requireNonNull(attempt(sql)).getRowsList().stream()
        .map(row -> row.getValues(0).getText().toStringUtf8())
        .toList();
  }

  @Override
  public void runUnchecked(String sql) {
    runner.upkeep().runUnchecked(sql);
  }

  @Override
  public void onRewritten(String table) {
    runner.transaction().noteChanged(table);
  }

  @Override
  public List<Definition> definitions() {
    return runner.upkeep().definitions();
  }

  @Override
  public UpkeepSql upkeep() {
    return new UpkeepSql(
        this::column,
        runner.upkeep()::runUnchecked,
        runner.upkeep()::updateUnchecked,
        runner.upkeep()::withShortReals,
        runner.upkeep()::withFirstEdition,
        error -> error instanceof SqlFailure failure && failure.isAboutData(),
        error -> error instanceof SqlFailure failure && failure.isCorruption());
  }

  @Override
  public void check(String sql) {
    runner.describe(requestFor(sql, List.of()));
  }

  /** Takes the write lock to do so. False if that is busy. */
  boolean tryRaiseSchemaVersion() {
    return tryRun("CREATE VIEW " + MARK + " AS SELECT 1") && tryRun("DROP VIEW " + MARK);
  }

  private StatementRequest requestFor(String sql, List<Value> arguments) {
    Execute execute =
        Execute.newBuilder().setStmt(Stmt.newBuilder().setSql(sql).addAllArgs(arguments)).build();
    request.read(new WireReader().open(Buffer.of(execute)), Execute.STMT_FIELD_NUMBER);
    return request;
  }

  private @Nullable StmtResult attempt(String sql) {
    return attempt(requestFor(sql, List.of()));
  }

  private @Nullable StmtResult attempt(StatementRequest statement) {
    Buffer out = answer.out();
    int start = out.size();
    long chargedBytes = answer.chargedBytes();
    runner.start(statement);
    try {
      if (!runner.advance()) {
        runner.dropStatement();
        return null;
      }
      new TextTally().addBytes((long) Character.BYTES * (out.size() - start));
      return StmtResult.parser().parseFrom(out.array(), start, out.size() - start);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    } finally {
      out.truncate(start);
      answer.refundTo(chargedBytes);
    }
  }
}
