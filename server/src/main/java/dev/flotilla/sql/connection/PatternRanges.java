package dev.flotilla.sql.connection;

import dev.flotilla.sql.schema.BlobSearch;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.program.TextRanges;
import dev.flotilla.sqlite.program.TextRanges.Range;
import java.util.function.Function;

/**
 * Keeps a statement's plan from missing blobs. SQLite turns {@code LIKE 'ab%'} into a search of an
 * index from {@code 'ab'} to {@code 'ac'}, and our build never visits the index's blobs, which come
 * after all text. So such a plan runs only while the index has no blob in that column. Otherwise
 * the statement is planned again, and tests its pattern on each row.
 *
 * <p>So is an outer join that would search in that way. Our build tests the pattern again after the
 * join has added its unmatched rows, and so drops them.
 */
final class PatternRanges {
  private final Connection connection;
  private final Statement statement;
  private final Function<Range, BlobSearch> blobSearches;

  /** The ranges of the last plan in which patterns could use indexes. */
  private TextRanges ranges = new TextRanges();

  private int rangesAsOf = -1;

  /** Whether that plan has been given up for one that tests each row. */
  private boolean givenUp;

  PatternRanges(
      Connection connection, Statement statement, Function<Range, BlobSearch> blobSearches) {
    this.blobSearches = blobSearches;
    this.connection = connection;
    this.statement = statement;
  }

  /** Call it just before the statement's first step, and in the same turn. */
  void check() {
    if (givenUp) {
      if (mayMissRows()) {
        return;
      }
      givenUp = false;
      connection.expireStatements();
    }
    if (statement.isExpired() || statement.recompilations() != rangesAsOf) {
      ranges = connection.withIndexedPatterns(() -> TextRanges.of(statement));
      rangesAsOf = statement.recompilations();
    }
    if (mayMissRows()) {
      givenUp = true;
      connection.expireStatements();
    }
  }

  private boolean mayMissRows() {
    return ranges.areInOuterJoin()
        || ranges.maySearchOwnRows()
        || ranges.all().stream().anyMatch(range -> blobSearches.apply(range).mayFindOne());
  }
}
