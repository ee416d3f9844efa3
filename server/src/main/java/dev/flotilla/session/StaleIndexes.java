package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.SQLITE_ERROR;

import com.google.common.collect.Lists;
import dev.flotilla.session.Traits.Kind;
import dev.flotilla.sqlite.Footprint;
import dev.flotilla.sqlite.Quote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a tenant's statement whose plan opens an index that may be stale. Such an index is in the
 * {@link IndexLists}, or would be if they could have been committed. A write is refused as a query
 * is, since it may search the index for its rows or for a duplicate.
 */
final class StaleIndexes {
  private StaleIndexes() {}

  /**
   * Judges the statement that the runner has just started. If that may rebuild or rename a listed
   * index, the result takes its place, and uses {@code start} to start it again.
   */
  static @Nullable CompoundStatement admitStarted(Runner runner, Terms terms, Runnable start) {
    if ((!runner.mayHaveIndexLists() && !terms.isUpgradeDeferred())
        || isHarmless(runner.started())) {
      return null;
    }
    boolean mayChangeLists;
    try {
      terms.beforeLongWork();
      List<Definition> definitions = runner.definitions();
      IndexLists lists = IndexLists.in(Lists.transform(definitions, Definition::sql));
      refuseIfUsed(runner, definitions, lists, terms.unlistedIndexes());
      mayChangeLists = runner.started().kind() == Kind.DEFINE && !lists.all().isEmpty();
    } catch (SqlFailure refusal) {
      runner.dropUnstarted();
      throw refusal;
    }
    if (!mayChangeLists) {
      return null;
    }
    runner.dropUnstarted();
    return new IndexListUpdate(start);
  }

  /** Whether no row that it gives or changes can depend on an index, an integrity check's aside. */
  private static boolean isHarmless(Prepared statement) {
    return statement.isExplain()
        || statement.kind().controlsTransaction()
        || statement.kind() == Kind.DROP
        || statement.traits().analyzes()
        || SqlTokens.ofStatement(statement.statement().sql()).isAt("PRAGMA");
  }

  private static void refuseIfUsed(
      Runner runner, List<Definition> definitions, IndexLists lists, List<String> unlisted) {
    Set<String> names = new HashSet<>(lists.all());
    names.addAll(unlisted);
    names.removeAll(runner.started().traits().builtIndexes());
    List<Definition> stale =
        definitions.stream().filter(it -> it.isIndex() && names.contains(it.name())).toList();
    if (stale.isEmpty()) {
      return;
    }
    Footprint footprint = runner.footprintOfStarted();
    for (Definition index : stale) {
      if (footprint.reads(index.rootPage()) || footprint.writes(index.rootPage())) {
        throw refusal(index, lists.byHand().contains(index.name()));
      }
    }
  }

  private static SqlFailure refusal(Definition index, boolean isLeftToOwner) {
    String name = Quote.name(index.name());
    return SQLITE_ERROR.because(
        ("this statement would use the index %s, which may hold what an older SQLite computed. %s"
                + " REINDEX %s. If that fails, %s")
            .formatted(
                index.name(),
                isLeftToOwner ? "Run" : "Try again once later requests have rebuilt it, or run",
                name,
                index.sql().isEmpty()
                    ? "copy the rows FROM %s NOT INDEXED to a new table"
                        .formatted(Quote.name(index.table()))
                    : "run DROP INDEX " + name));
  }
}
