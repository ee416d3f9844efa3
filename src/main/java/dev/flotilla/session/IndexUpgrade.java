package dev.flotilla.session;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sqlite.ComputedIndexes;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings the {@link ComputedIndexes} of a database that an older SQLite has written up to date, in
 * one transaction before any of the tenant's statements. Its commit leaves this SQLite's version in
 * page 1, so it is done once.
 */
final class IndexUpgrade {
  /** Making and dropping it changes the schema's version, so that there is something to commit. */
  private static final String MARK = "\"flotilla: indexes are up to date\"";

  private final Runner runner;
  private final StatementRequest request;
  private final Terms terms;

  IndexUpgrade(Runner runner, StoredSql storedSql, Terms terms) {
    this.request = new StatementRequest(storedSql);
    this.runner = runner;
    this.terms = terms;
  }

  /** False if the write lock is busy, and it has to be run again. */
  boolean run() {
    long answerBytes = terms.answer().chargedBytes();
    terms.setUpkeep(true);
    try {
      ComputedIndexes indexes = new ComputedIndexes(this::column);
      if (!indexes.exist()) {
        runner.schema().onNoIndexToUpgrade();
        return true;
      }
      terms.beforeLongWork();
      if (attempt("BEGIN IMMEDIATE") == null) {
        return false;
      }
      indexes.rebuildStale();
      List.of("CREATE VIEW " + MARK + " AS SELECT 1", "DROP VIEW " + MARK, "COMMIT")
          .forEach(this::attempt);
      return true;
    } catch (SqlFailure failure) {
      runner.rollBack();
      throw failure.during("rebuilding the indexes on expressions for a newer SQLite");
    } finally {
      terms.setUpkeep(false);
      terms.answer().refundTo(answerBytes);
    }
  }

  private List<String> column(String sql) {
    return requireNonNull(attempt(sql)).getRowsList().stream()
        .map(row -> row.getValues(0).getText().toStringUtf8())
        .toList();
  }

  private @Nullable StmtResult attempt(String sql) {
    Buffer out = terms.answer().out();
    int start = out.size();
    request.read(new WireReader().open(Buffer.of(Stmt.newBuilder().setSql(sql).build())));
    runner.start(request);
    try {
      if (!runner.advance()) {
        runner.dropStatement();
        return null;
      }
      return StmtResult.parser().parseFrom(out.array(), start, out.size() - start);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    } finally {
      out.truncate(start);
    }
  }
}
