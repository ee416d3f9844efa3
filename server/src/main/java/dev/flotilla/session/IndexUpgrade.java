package dev.flotilla.session;

import dev.flotilla.sqlite.WriterMark;
import dev.flotilla.wire.move.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the {@link ComputedIndexes} and {@link FullTextIndexes} of a database up to date, in one
 * transaction before any of the tenant's statements. Its commit leaves this SQLite's {@link
 * WriterMark} in page 1, so it is done once.
 */
final class IndexUpgrade {
  /** Why one is due. */
  enum Need {
    NONE,
    /**
     * Release 0.2.0 wrote the database with this very SQLite, and may have missed indexes from an
     * older one. The database has been in use like this, so it must open even if this fails.
     */
    SECOND_LOOK,
    /** That has failed, and its work has yet to be noted down as an {@link IndexBacklog}. */
    BACKLOG,
    OLDER_SQLITE
  }

  private static final Logger LOG = LoggerFactory.getLogger(IndexUpgrade.class);

  private final Runner runner;
  private final Terms terms;
  private final OwnStatements sql;
  private final ComputedIndexes computed;
  private final FullTextIndexes fullText;

  IndexUpgrade(Runner runner, Terms terms) {
    this.runner = runner;
    this.terms = terms;
    this.sql = new OwnStatements(runner, terms);
    UpkeepSql upkeep = sql.upkeep();
    this.computed = new ComputedIndexes(upkeep, /* maySetAside= */ true);
    this.fullText = new FullTextIndexes(upkeep);
  }

  /** False if the write lock is busy, and it has to be run again. */
  boolean run() {
    StreamState.Builder counters = StreamState.newBuilder();
    boolean isPacked = runner.pack(counters);
    terms.setUpkeep(true);
    try {
      boolean hasIndexes = computed.exist() || !fullText.tables().isEmpty();
      if (!hasIndexes && !hasStoredColumns()) {
        runner.schema().onNoIndexToUpgrade();
        return true;
      }
      terms.beforeLongWork();
      return switch (runner.schema().upgradeNeed()) {
        case SECOND_LOOK -> lookAgain();
        case BACKLOG -> leaveForLater();
        // With no index, there is none to drop, so the database must open even if this fails.
        case OLDER_SQLITE -> hasIndexes ? upgrade() : lookAgain();
        // Another stream has done it meanwhile, unless the memo is of our own DROP INDEX.
        case NONE -> !terms.isUpgradeDeferred() || (hasIndexes ? upgrade() : lookAgain());
      };
    } catch (SqlFailure failure) {
      runner.rollBack();
      throw failure.during(
          "rebuilding the indexes on expressions for a newer SQLite; until then only DROP INDEX"
              + " runs");
    } finally {
      terms.setUpkeep(false);
      if (isPacked) {
        runner.unpack(counters.build());
      }
    }
  }

  private boolean hasStoredColumns() {
    return !GeneratedColumns.withStored(sql.upkeep()).isEmpty();
  }

  private boolean upgrade() {
    List<Runnable> extras = new ArrayList<>();
    if (fullText.someAreTheApps()) {
      extras.add(this::respell);
    }
    if (hasStoredColumns()) {
      extras.add(this::protectStoredColumns);
    }
    return upgrade(extras, terms.nowNanos());
  }

  /** If what the app can do itself fails, the rest is done again without the first of it. */
  private boolean upgrade(List<Runnable> extras, long startNanos) {
    AtomicBoolean triedExtras = new AtomicBoolean();
    try {
      return commit(() -> {
        rebuild();
        triedExtras.set(!extras.isEmpty());
        extras.forEach(Runnable::run);
      });
    } catch (SqlFailure failure) {
      if (!triedExtras.get() || isWorthAnotherRequest(failure, startNanos)) {
        throw failure;
      }
      runner.rollBack();
      LOG.warn(
          "A database of account {} has full-text indexes or stored columns that are left to its"
              + " owner: {}",
          terms.account(),
          failure.toError().getCode());
      return upgrade(extras.subList(1, extras.size()), startNanos);
    }
  }

  private void respell() {
    var _ =
        terms.inHalfTheTimeLeft(() -> {
          fullText.respellTheApps();
          return true;
        });
  }

  /**
   * A scan that runs out of time undoes nothing, so the rebuild never has to fit in twice for it.
   */
  private void protectStoredColumns() {
    UnindexedStoredColumns stored = new UnindexedStoredColumns(sql.upkeep());
    boolean isSure =
        terms.inHalfTheTimeLeft(() -> {
          try {
            stored.findStale();
            return true;
          } catch (SqlFailure failure) {
            if (!terms.isOutOfTime()) {
              throw failure;
            }
            return false;
          }
        });
    if (stored.protect() || !isSure) {
      LOG.warn(
          "A database of account {} may have a stored column that only its owner can bring up to"
              + " date",
          terms.account());
    }
  }

  private boolean isWorthAnotherRequest(SqlFailure failure, long startNanos) {
    boolean hadItsChance = terms.nowNanos() - startNanos >= terms.requestNanos() / 10;
    return failure.mayPass() && !hadItsChance;
  }

  private boolean lookAgain() {
    long startNanos = terms.nowNanos();
    try {
      return terms.inHalfTheTimeLeft(this::upgrade);
    } catch (SqlFailure failure) {
      if (isWorthAnotherRequest(failure, startNanos)) {
        throw failure;
      }
      runner.rollBack();
      LOG.warn(
          "The indexes of a database of account {} will be rebuilt one by one: {}",
          terms.account(),
          failure.toError().getCode());
      runner.schema().onSecondLookFailed();
      return leaveForLater();
    }
  }

  /**
   * With no mark, as in a database that is full, it is tried again when the database next wakes.
   */
  private boolean leaveForLater() {
    try {
      boolean isDone =
          terms.inHalfTheTimeLeft(() -> commit(new IndexBacklog(runner, terms)::noteDownAll));
      // So that the runner sees the new schema, and this request starts on the backlog.
      sql.check("SELECT 1");
      return isDone;
    } catch (SqlFailure _) {
      runner.rollBack();
      // If the client has left, the next request does it.
      terms.checkBeforeStatement();
      runner.schema().onNoIndexToUpgrade();
      return true;
    }
  }

  private boolean commit(Runnable work) {
    if (!sql.tryRun("BEGIN IMMEDIATE")) {
      return false;
    }
    // So that there is something to commit.
    sql.tryRaiseSchemaVersion();
    work.run();
    sql.run("COMMIT");
    return true;
  }

  private void rebuild() {
    if (!computed.rebuildStale()) {
      LOG.warn(
          "A database of account {} has an index or a stored column that only its owner can bring"
              + " up to date",
          terms.account());
    }
    fullText.rebuildStale();
  }
}
