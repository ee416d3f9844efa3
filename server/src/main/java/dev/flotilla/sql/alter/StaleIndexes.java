package dev.flotilla.sql.alter;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;

import com.google.common.collect.Lists;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.FullTextIndexes;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.program.Footprint;
import dev.flotilla.sqlite.text.Quote;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a tenant's statement whose plan opens an index that may be stale. Such an index is in the
 * {@link IndexLists}, or would be if they could have been committed. A write is refused as a query
 * is, since it may search the index for its rows or for a duplicate.
 */
public final class StaleIndexes {
  private final IndexLists lists;
  private final List<Definition> indexes;

  private StaleIndexes(List<Definition> definitions, List<String> unlisted) {
    lists = IndexLists.in(Lists.transform(definitions, Definition::sql));
    Set<String> names = new HashSet<>(lists.all());
    names.addAll(unlisted);
    indexes =
        definitions.stream()
            .filter(it -> (it.isIndex() || it.isVirtualTable()) && names.contains(it.name()))
            .toList();
  }

  /**
   * Guards the statement that the runner has just started. If that may rebuild or rename a listed
   * index, the result takes its place, and uses {@code start} to start it again.
   */
  public static @Nullable CompoundStatement admitStarted(
      Runner runner, PipelineTerms terms, Runnable start) {
    if ((!runner.upkeep().mayHaveIndexLists() && !terms.isUpgradeDeferred())
        || isHarmless(runner.started())) {
      return null;
    }
    terms.beforeLongWork();
    if (!terms.isUpgradeDeferred() && runner.upkeep().isSeenToLackIndexLists()) {
      return null;
    }
    List<Definition> definitions;
    try {
      definitions = runner.upkeep().definitions();
    } catch (SqlFailure failure) {
      runner.dropUnstarted();
      throw failure;
    }
    StaleIndexes stale = new StaleIndexes(definitions, terms.unlistedIndexes());
    Optional<String> rebuilt = FullTextIndexes.rebuiltBy(runner.started().statement().sql());
    if ((runner.started().kind() != Kind.DEFINE && rebuilt.isEmpty())
        || stale.lists.all().isEmpty()) {
      stale.guardStarted(runner);
      return null;
    }
    runner.dropUnstarted();
    return new IndexListUpdate(
        rebuilt,
        () -> {
          start.run();
          stale.guardStarted(runner);
        });
  }

  /** Whether no row that it gives or changes can depend on an index, an integrity check's aside. */
  private static boolean isHarmless(Prepared statement) {
    return statement.isExplain()
        || statement.kind().controlsTransaction()
        || statement.kind() == Kind.DROP
        || statement.traits().analyzes()
        || SqlTokens.ofStatement(statement.statement().sql()).isAt("PRAGMA");
  }

  private void guardStarted(Runner runner) {
    Set<String> built = runner.started().traits().builtIndexes();
    if (!indexes.isEmpty()) {
      runner.checkPlanOfStarted(footprint -> refuseIfUsed(footprint, built));
    }
  }

  private void refuseIfUsed(Footprint footprint, Set<String> built) {
    for (Definition index : indexes) {
      if (index.isVirtualTable()) {
        if (footprint.opensVirtualTable(index.name())) {
          throw refusalOfSearch(index.name(), lists.byHand().contains(index.name()));
        }
      } else if (!built.contains(index.name())
          && (footprint.reads(index.rootPage()) || footprint.writes(index.rootPage()))) {
        throw refusal(index, lists.byHand().contains(index.name()));
      }
    }
  }

  private static SqlFailure refusalOfSearch(String table, boolean isLeftToOwner) {
    return SQLITE_ERROR.because(
        ("this statement would use the full-text index %s, which may hold words as an earlier"
             + " release computed them. %s INSERT INTO %s (%<s) VALUES ('rebuild'). But if the app"
             + " chooses its rows or words, give it 'delete-all', or in FTS4 create it anew, and"
             + " fill it again. To keep its words, drop the view that lists it, whose name starts"
             + " with \"%s\"")
            .formatted(table, advice(isLeftToOwner), Quote.name(table), IndexLists.VIEW));
  }

  private static String advice(boolean isLeftToOwner) {
    return isLeftToOwner ? "Run" : "Try again once later requests have rebuilt it, or run";
  }

  private static SqlFailure refusal(Definition index, boolean isLeftToOwner) {
    String name = Quote.name(index.name());
    return SQLITE_ERROR.because(
        ("this statement would use the index %s, which may hold what an older SQLite computed. %s"
                + " REINDEX %s. If that fails, %s")
            .formatted(
                index.name(),
                advice(isLeftToOwner),
                name,
                index.sql().isEmpty()
                    ? "copy the rows FROM %s NOT INDEXED to a new table"
                        .formatted(Quote.name(index.table()))
                    : "run DROP INDEX " + name));
  }
}
