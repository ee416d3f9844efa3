package dev.flotilla.sql.alter;

import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.ComputedIndexes;
import dev.flotilla.sql.schema.DoubtfulWords;
import dev.flotilla.sql.schema.FullTextIndexes;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.sql.schema.UpgradeNeed;
import dev.flotilla.sql.schema.UpkeepSql;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the {@link ComputedIndexes} and {@link FullTextIndexes} of a database up to date, in one
 * transaction before any of the tenant's statements. Its commit leaves this SQLite's {@link
 * WriterVersion} in page 1, so it is done once. If that transaction fails, the database opens all
 * the same, and its indexes are left to the {@link IndexBacklog}. A second transaction lists any
 * {@link DoubtfulWords}.
 */
public final class IndexUpgrade {

  private static final Logger LOG = LoggerFactory.getLogger(IndexUpgrade.class);

  private final Runner runner;
  private final PipelineTerms terms;
  private final OwnStatements sql;
  private final ComputedIndexes computed;
  private final FullTextIndexes fullText;
  private final DoubtfulWords doubtful;
  private UpgradeNeed need = UpgradeNeed.NONE;

  public IndexUpgrade(Runner runner, PipelineTerms terms) {
    this.runner = runner;
    this.terms = terms;
    this.sql = new OwnStatements(runner, terms);
    UpkeepSql upkeep = sql.upkeep();
    this.computed = new ComputedIndexes(upkeep, /* maySetAside= */ true);
    this.fullText = new FullTextIndexes(upkeep);
    this.doubtful = new DoubtfulWords(upkeep);
  }

  /** False if the write lock is busy, and it has to be run again. */
  public boolean run() {
    StreamState.Builder counters = StreamState.newBuilder();
    boolean isPacked = runner.pack(counters);
    boolean mayWait =
        terms.isUpgradeDeferred()
            || runner.schema().upgradeNeed() == UpgradeNeed.REGULAR_EXPRESSIONS
            || runner.schema().upgradeNeed() == UpgradeNeed.WORDS;
    if (!isPacked && mayWait) {
      // It is not tried within a transaction, or under the stream's own settings.
      return true;
    }
    runner.upkeep().setUpgrading(true);
    try {
      boolean isDone = runIfDue();
      if (isDone && !terms.isUpgradeDeferred() && runner.upkeep().isUpgradeDue()) {
        isDone = runIfDue();
      }
      // With the lock busy, the first edition serves on, so that no read waits for a writer.
      return isDone || runner.schema().upgradeNeed() == UpgradeNeed.REGULAR_EXPRESSIONS;
    } catch (SqlFailure failure) {
      runner.transaction().rollBack();
      throw failure.during("rebuilding the indexes on expressions for a newer SQLite; try again");
    } finally {
      runner.upkeep().setUpgrading(false);
      if (isPacked) {
        runner.unpack(counters.build());
      }
    }
  }

  private boolean runIfDue() {
    if (terms.isUpgradeDeferred()) {
      runner.upkeep().reloadSchema();
    }
    need = runner.schema().upgradeNeed();
    List<String> indexes = indexesInDoubt();
    if (indexes.isEmpty()) {
      runner.schema().onNoIndexToUpgrade(need);
    }
    // Another stream may have done it meanwhile.
    if (!runner.upkeep().isUpgradeDue() || runner.schema().upgradeNeed() != need) {
      terms.endDeferral();
      return true;
    }
    terms.beforeLongWork();
    boolean isDone =
        runner.schema().hasUpgradeFailed()
            ? leaveForLater(indexes)
            : upgradeOrLeaveForLater(indexes);
    // The request's own statements must see any new lists.
    runner.upkeep().reloadSchema();
    return isDone;
  }

  private List<String> indexesInDoubt() {
    if (need == UpgradeNeed.WORDS) {
      return doubtful.suspects();
    }
    computed.setNeed(need);
    fullText.setOnlyPatterns(need.isOnlyForPatterns());
    return Stream.concat(computed.names().stream(), fullText.names().stream()).toList();
  }

  /** If what the app can do itself fails, the rest is done again without it. */
  private boolean upgrade() {
    if (need == UpgradeNeed.WORDS) {
      return commit(() -> doubtful.leaveToOwner(doubtful.confirmed()));
    }
    long startNanos = terms.nowNanos();
    AtomicBoolean isRespelling = new AtomicBoolean();
    try {
      return commit(() -> {
        rebuild();
        if (fullText.someAreTheApps()) {
          isRespelling.set(true);
          respell();
        }
      });
    } catch (SqlFailure failure) {
      if (!isRespelling.get() || isWorthAnotherRequest(failure, startNanos)) {
        throw failure;
      }
      runner.transaction().rollBack();
      LOG.warn(
          "A database of account {} has full-text indexes that will be spelled anew one by one: {}",
          terms.account(),
          failure.toError().getCode());
      return commit(() -> {
        rebuild();
        fullText.listTheApps();
      });
    }
  }

  private void respell() {
    var _ =
        terms.inHalfTheTimeLeft(() -> {
          fullText.respellTheApps();
          return true;
        });
  }

  private boolean isWorthAnotherRequest(SqlFailure failure, long startNanos) {
    boolean hadItsChance = terms.nowNanos() - startNanos >= terms.requestNanos() / 10;
    return failure.mayPass() && !hadItsChance;
  }

  private boolean upgradeOrLeaveForLater(List<String> indexes) {
    long startNanos = terms.nowNanos();
    try {
      return terms.inHalfTheTimeLeft(this::upgrade);
    } catch (SqlFailure failure) {
      if (isWorthAnotherRequest(failure, startNanos)) {
        throw failure;
      }
      runner.transaction().rollBack();
      LOG.warn(
          "The indexes of a database of account {} will be rebuilt one by one: {}",
          terms.account(),
          failure.toError().getCode());
      runner.schema().onUpgradeFailed();
      return leaveForLater(indexes);
    }
  }

  /**
   * If even the list cannot be committed, as on a full disk, the stream keeps it, and the next
   * request tries again.
   */
  private boolean leaveForLater(List<String> indexes) {
    try {
      return terms.inHalfTheTimeLeft(() -> commit(this::noteDown));
    } catch (SqlFailure _) {
      runner.transaction().rollBack();
      terms.checkBeforeStatement();
      terms.deferUpgrade(indexes);
      return true;
    }
  }

  /** An index that an earlier upgrade has listed is still in doubt too. */
  private void noteDown() {
    if (need == UpgradeNeed.WORDS) {
      doubtful.leaveToOwner(doubtful.suspects());
      return;
    }
    List<String> all =
        Stream.of(computed.names(), fullText.names(), IndexLists.read(sql.upkeep()).all())
            .flatMap(List::stream)
            .distinct()
            .toList();
    new IndexLists(all, List.of()).write(sql.upkeep());
  }

  private boolean commit(Runnable work) {
    if (!sql.tryRun("BEGIN IMMEDIATE")) {
      return false;
    }
    // So that there is something to commit.
    sql.tryRaiseSchemaVersion();
    work.run();
    sql.run("COMMIT");
    terms.endDeferral();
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
