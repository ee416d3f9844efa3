package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.flotilla.sql.text.RegularCalls;
import dev.flotilla.sqlite.text.Quote;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The indexes that hold what SQLite has computed: those on expressions or on generated columns, and
 * partial ones. Another version may compute otherwise, as with a real number's text, and would then
 * miss rows that are there. None stays stale: what cannot be brought up to date gets {@link
 * WriteStops}, or fails the work. {@link FullTextIndexes} are a case of their own.
 */
public final class ComputedIndexes {
  private static final String LIST =
      """
      SELECT %s FROM main.sqlite_schema s, temp.pragma_index_list(s.tbl_name, 'main') i
      WHERE s.type = 'index' AND i.name = s.name AND %s AND (i.partial OR EXISTS (
        SELECT 1 FROM temp.pragma_index_xinfo(s.name, 'main') x
        LEFT JOIN temp.pragma_table_xinfo(s.tbl_name, 'main') c ON c.cid = x.cid
        WHERE x.cid = -2 OR c.hidden))
      """;

  /** A row's new value may be the old one of another, which a pass frees. */
  private static final int PASSES_OVER_CONFLICTS = 4;

  private final UpkeepSql sql;
  private final boolean maySetAside;
  private boolean isWhole = true;
  private UpgradeNeed need = UpgradeNeed.OLDER_SQLITE;

  /** Unless it {@code maySetAside} an index that cannot be rebuilt, that fails the work. */
  public ComputedIndexes(UpkeepSql sql, boolean maySetAside) {
    this.sql = sql;
    this.maySetAside = maySetAside;
  }

  /** Decides which indexes are to be listed and brought up to date. */
  public void setNeed(UpgradeNeed need) {
    this.need = need;
  }

  public List<String> names() {
    return sql.apply(LIST.formatted("s.name", inDoubt()));
  }

  /** A condition for {@link #LIST}. */
  private String inDoubt() {
    return need.isOnlyForPatterns()
        ? PatternIndexes.namesIn(Definition.allOf("main", sql.query()), need).stream()
            .map(Quote::text)
            .collect(joining(", ", "s.name IN (", ")"))
        : "1";
  }

  /**
   * Rebuilds one, if it still exists. It spends no time on the rest of its table, so a stale stored
   * column is left to the {@code StoredColumnCheck}.
   */
  public void rebuildAlone(String index) {
    for (String table : sql.apply(LIST.formatted("s.tbl_name", "s.name = " + Quote.text(index)))) {
      rebuild(table, index);
    }
  }

  /** False if something is left for the database's owner to mend. */
  public boolean rebuildStale() {
    return rebuildStale(/* keepsValues= */ false);
  }

  private boolean rebuildStale(boolean keepsValues) {
    Supplier<StoredValueCopies> copies =
        Suppliers.memoize(() -> new StoredValueCopies(Definition.allOf("main", sql.query())));
    Map<String, GeneratedColumns> withStored =
        Maps.uniqueIndex(GeneratedColumns.withStored(sql), GeneratedColumns::table);
    ListMultimap<String, String> all = indexesByTable(inDoubt());
    ListMultimap<String, String> partial = indexesByTable("i.partial AND " + inDoubt());
    for (String table : all.keySet()) {
      // A rebuild rewrites every page, so it is for tables that fail their check. But that does not
      // notice the rows that a partial index should no longer have.
      (passes("integrity_check", table) ? partial : all)
          .get(table)
          .forEach(index -> rebuild(table, index));
      GeneratedColumns generated = withStored.get(table);
      if (!keepsValues
          && generated != null
          && shouldStoreAnew(generated, copies)
          && !storeAnew(generated)) {
        storeAnewAroundConflicts(table);
      }
    }
    strikeOff(Set.copyOf(all.values()));
    return isWhole;
  }

  /** A dump brings its database's {@link IndexLists} along, though its indexes are all new. */
  private void strikeOff(Set<String> sound) {
    IndexLists lists = IndexLists.read(sql);
    if (!Collections.disjoint(sound, lists.all())) {
      lists.without(sound).write(sql);
    }
  }

  /** As {@link #rebuildStale()}, but every stored column keeps its values. */
  public boolean rebuildStaleKeepingValues() {
    return rebuildStale(/* keepsValues= */ true);
  }

  private ListMultimap<String, String> indexesByTable(String condition) {
    String query = LIST + " ORDER BY s.rowid";
    ListMultimap<String, String> indexes = LinkedListMultimap.create();
    Streams.forEachPair(
        sql.apply(query.formatted("s.tbl_name", condition)).stream(),
        sql.apply(query.formatted("s.name", condition)).stream(),
        indexes::put);
    return indexes;
  }

  /** Rebuilds all of a table's indexes, whether computed or not. */
  public void rebuildAll(String table) {
    sql.apply(
            "SELECT name FROM main.sqlite_schema WHERE type = 'index' AND tbl_name = "
                + Quote.text(table))
        .forEach(index -> rebuild(table, index));
  }

  private void rebuild(String table, String index) {
    try {
      reindex(index);
    } catch (RuntimeException e) {
      if (!sql.isAboutData().test(e)) {
        throw e;
      }
      if (rebuildsWithoutStrict(table, index)) {
        return;
      }
      // That of a constraint has no definition, and cannot be dropped.
      List<String> definition =
          sql.apply(
              "SELECT sql FROM main.sqlite_schema WHERE type = 'index' AND sql NOTNULL AND name = "
                  + Quote.text(index));
      if (!maySetAside || definition.isEmpty()) {
        throw e;
      }
      new WriteStops(sql, table)
          .setAside(index, definition.getFirst(), String.valueOf(e.getMessage()));
      isWhole = false;
    }
  }

  /** SQLite once did not hold a STRICT table's virtual columns to their types. */
  private boolean rebuildsWithoutStrict(String table, String index) {
    GeneratedColumns generated = new GeneratedColumns(sql, table);
    if (!generated.isStrict()) {
      return false;
    }
    String definition = generated.definition();
    generated.define(generated.withoutStrict(definition));
    boolean isDone = sql.succeeds(() -> reindex(index));
    generated.define(definition);
    return isDone;
  }

  private void reindex(String name) {
    sql.run("REINDEX main." + Quote.name(name));
  }

  /**
   * Old values stay where they may be written JSON or an app's own function's, or may have copies,
   * and where an UPDATE would fail or convert values of the wrong type. The {@code
   * StoredColumnCheck} then guards them.
   */
  private boolean shouldStoreAnew(GeneratedColumns generated, Supplier<StoredValueCopies> copies) {
    String table = generated.table();
    return generated.hasStale(generated.stored())
        && !generated.mayHoldWrittenJson()
        && RegularCalls.FUNCTIONS.containsAll(generated.addedFunctionsBehindStale())
        && !copies.get().mayExist(generated.columns())
        && passes("quick_check", table)
        && sql.failingColumns(table).isEmpty()
        // It may need a function of the app's, so that nobody can update the table here.
        && sql.succeeds(
            () -> sql.run("EXPLAIN " + update("ABORT", table, columns(table).subList(0, 1))));
  }

  /**
   * Any UPDATE computes a row's stored columns again, but leaves their indexes alone unless it sets
   * what they depend on. So one is made now. It rewrites only the rows that change, if it can set a
   * column that is in no index. False, with nothing changed, if a new value breaks a constraint.
   */
  private boolean storeAnew(GeneratedColumns generated) {
    String table = generated.table();
    String update = update("ABORT", table, columns(table).subList(0, 1));
    boolean mayHaveCheck = Ascii.toUpperCase(generated.definition()).contains("CHECK");
    return sql.holdsOrIsUndone(() ->
        sql.succeeds(() -> sql.uncheckedUpdate().accept(update))
            // The UPDATE tests no CHECK but those on the column that it sets.
            && (!mayHaveCheck || passes("quick_check", table))
            && sql.succeeds(() -> rebuildAfterUpdate(table)));
  }

  /**
   * Sets every column, so that each row meets every constraint. One that does not stays as it is.
   */
  private void storeAnewAroundConflicts(String table) {
    List<String> all = columns(table);
    boolean isDone = false;
    for (int pass = 0; pass < PASSES_OVER_CONFLICTS && !isDone; pass++) {
      isDone =
          sql.succeeds(() -> {
            sql.uncheckedUpdate().accept(update("IGNORE", table, all));
            sql.uncheckedUpdate().accept(update("ABORT", table, all));
          });
    }
    rebuildAfterUpdate(table);
    isWhole &= isDone;
  }

  private void rebuildAfterUpdate(String table) {
    if (passes("integrity_check", table)) {
      sql.apply(
              "SELECT name FROM temp.pragma_index_list(%s, 'main') WHERE partial"
                  .formatted(Quote.text(table)))
          .forEach(this::reindex);
    } else {
      // Any index may have suffered, since the UPDATE also rounds a large integer in a REAL column.
      reindex(table);
    }
  }

  /** The columns that can be set, from the cheapest. */
  private List<String> columns(String table) {
    return sql.apply(
        """
        SELECT name FROM temp.pragma_table_info(%1$s, 'main')
        ORDER BY pk > 0, name IN (
          SELECT x.name FROM temp.pragma_index_list(%1$s, 'main') i,
            temp.pragma_index_info(i.name, 'main') x WHERE x.name NOTNULL)
        """
            .formatted(Quote.text(table)));
  }

  private static String update(String onConflict, String table, List<String> columns) {
    String settings =
        columns.stream().map(Quote::name).map("%1$s = %1$s"::formatted).collect(joining(", "));
    return "UPDATE OR %s main.%s SET %s".formatted(onConflict, Quote.name(table), settings);
  }

  private boolean passes(String check, String table) {
    try {
      return sql.apply("PRAGMA main." + check + "(" + Quote.text(table) + ")")
          .equals(List.of("ok"));
    } catch (RuntimeException e) {
      // It also runs CHECK constraints. If the cause lies elsewhere, what follows meets it too.
      return false;
    }
  }
}
