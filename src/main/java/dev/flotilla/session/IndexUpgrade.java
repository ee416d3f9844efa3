package dev.flotilla.session;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sqlite.ComputedIndexes;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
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
  private final Terms terms;

  IndexUpgrade(Runner runner, Terms terms) {
    this.runner = runner;
    this.terms = terms;
  }

  /** False if the write lock is busy, and it has to be run again. */
  boolean run() {
    long answerBytes = terms.answer().bytes();
    terms.setUpkeep(true);
    try {
      ComputedIndexes indexes = new ComputedIndexes(this::column);
      if (!indexes.exist()) {
        return true;
      }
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
      terms.answer().truncate(answerBytes);
    }
  }

  private List<String> column(String sql) {
    StmtResult result = requireNonNull(attempt(sql));
    List<Row> rows = new ArrayList<>(result.getRowsList());
    try (InputStream more = result.getMoreRows().newInput()) {
      for (Row row; (row = Row.parseDelimitedFrom(more)) != null; ) {
        rows.add(row);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows.stream().map(row -> row.getValues(0).getText().toStringUtf8()).toList();
  }

  private @Nullable StmtResult attempt(String sql) {
    Execution execution = runner.start(sql, Stmt.getDefaultInstance(), terms);
    StmtResult result = runner.advance(execution);
    if (result == null) {
      execution.prepared().release();
    }
    return result;
  }
}
