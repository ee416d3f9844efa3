package dev.flotilla.sql.alter;

import com.google.common.collect.Sets;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.ComputedIndexes;
import dev.flotilla.sql.schema.FullTextIndexes;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.wire.move.StreamState;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the indexes that an {@link IndexUpgrade} could not bring up to date in one transaction,
 * and has noted in the {@link IndexLists}. Each later request spends up to half of its time on
 * them, with a commit for each, and never waits for their sake. Meanwhile {@link StaleIndexes}
 * keeps statements from using them.
 */
public final class IndexBacklog {
  private static final Logger LOG = LoggerFactory.getLogger(IndexBacklog.class);

  private final Runner runner;
  private final PipelineTerms terms;
  private final OwnStatements sql;
  private final ComputedIndexes computed;
  private final FullTextIndexes fullText;

  /** An index that no request could rebuild. */
  private @Nullable String hopeless;

  public IndexBacklog(Runner runner, PipelineTerms terms) {
    this.runner = runner;
    this.terms = terms;
    this.sql = new OwnStatements(runner, terms);
    this.computed = new ComputedIndexes(sql.upkeep(), /* maySetAside= */ true);
    this.fullText = new FullTextIndexes(sql.upkeep());
  }

  /** Not on a stream with a transaction, or with settings that may change what SQL computes. */
  public void work() {
    StreamState.Builder counters = StreamState.newBuilder();
    if (terms.isUpgradeDeferred()
        || runner.schema().isBacklogPaused(terms.nowNanos())
        || !runner.pack(counters)) {
      return;
    }
    terms.beforeLongWork();
    terms.setUpkeep(true);
    try {
      var _ = terms.inHalfTheTimeLeft(this::rebuildWhileThereIsTime);
      if (hopeless != null && sql.tryRun("BEGIN IMMEDIATE")) {
        commit(lists().leavingToOwner(hopeless));
      }
      // If the client has left, the next may be as impatient.
      terms.checkBeforeStatement();
    } catch (SqlFailure _) {
      runner.transaction().rollBack();
      runner.schema().pauseBacklogUntil(terms.nowNanos() + terms.requestNanos());
    } finally {
      terms.setUpkeep(false);
      runner.unpack(counters.build());
    }
  }

  private boolean rebuildWhileThereIsTime() {
    while (rebuildNext()) {
      // Each has its own commit.
    }
    return true;
  }

  /** False if this request can do no more. */
  private boolean rebuildNext() {
    long startNanos = terms.nowNanos();
    String index = null;
    try {
      if (findNext().isEmpty()) {
        runner.schema().onBacklogDone();
        return false;
      }
      if (!sql.tryRun("BEGIN IMMEDIATE")) {
        return false;
      }
      // Another stream may have done the last one meanwhile.
      String next = findNext().orElse("");
      index = next;
      computed.rebuildAlone(next);
      fullText.tables().stream()
          .filter(table -> table.name().equals(next))
          .forEach(fullText::bringUpToDate);
      commit(lists().without(Set.of(next)));
      return true;
    } catch (SqlFailure failure) {
      runner.transaction().rollBack();
      boolean hadItsChance = terms.nowNanos() - startNanos >= terms.requestNanos() / 3;
      if (index != null && (hadItsChance || !failure.mayPass())) {
        LOG.warn(
            "An index of a database of account {} is left to its owner: {}",
            terms.account(),
            failure.toError().getCode());
        hopeless = index;
      } else if (hadItsChance || !terms.isOutOfTime()) {
        throw failure;
      }
      return false;
    }
  }

  /** An index that was left to the owner needs only to be struck off, once it has been dropped. */
  private Optional<String> findNext() {
    IndexLists lists = lists();
    if (!lists.waiting().isEmpty()) {
      return Optional.of(lists.waiting().getFirst());
    }
    Set<String> existing = Sets.union(Set.copyOf(computed.names()), Set.copyOf(fullText.names()));
    return lists.byHand().stream().filter(index -> !existing.contains(index)).findFirst();
  }

  private IndexLists lists() {
    return IndexLists.read(sql.upkeep());
  }

  private void commit(IndexLists lists) {
    lists.write(sql.upkeep());
    sql.run("COMMIT");
  }
}
