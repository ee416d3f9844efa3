package dev.flotilla.sql.pipeline;

import com.google.common.math.LongMath;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.Past;
import dev.flotilla.sql.connection.PastRows;
import dev.flotilla.sql.connection.PipelineTerms;
import java.util.Optional;

/** Tells which rows a replica is sure to have: those that it has pulled, or has pushed itself. */
final class KnownRows {
  private final PastRows rows;
  private final Optional<Long> markRowid;
  private final long oldest;
  private final long newest;
  private final boolean hasPulledOldest;

  KnownRows(Past past, PushMark mark, OwnStatements sql, PipelineTerms terms) {
    long pulled = past.versionAfterPulls(mark.pulls()).orElse(0);
    this.rows = new PastRows(past, terms);
    this.markRowid = mark.rowid(sql);
    this.oldest = Math.max(pulled, past.oldestVersion());
    this.newest = Math.max(oldest, past.newestVersion());
    this.hasPulledOldest = pulled == oldest;
  }

  boolean has(String table, long rowid) {
    if (rows.has(oldest, table, rowid)) {
      return hasPulledOldest;
    }
    return markRowid.isPresent()
        && rows.has(newest, table, rowid)
        && movedMark(commitThatInserted(table, rowid), markRowid.get());
  }

  private long commitThatInserted(String table, long rowid) {
    long without = oldest;
    long with = newest;
    while (without + 1 < with) {
      long middle = LongMath.mean(without, with);
      if (rows.has(middle, table, rowid)) {
        with = middle;
      } else {
        without = middle;
      }
    }
    return with;
  }

  private boolean movedMark(long version, long rowid) {
    return !rows.get(version, Push.MARKS, rowid).equals(rows.get(version - 1, Push.MARKS, rowid));
  }
}
