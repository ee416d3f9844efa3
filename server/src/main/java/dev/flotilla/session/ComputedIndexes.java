package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.flotilla.sqlite.Quote;
import java.util.HashSet;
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
      SELECT DISTINCT %s FROM main.sqlite_schema s, temp.pragma_index_list(s.tbl_name, 'main') i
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

  /** Unless it {@code maySetAside} an index that cannot be rebuilt, that fails the work. */
  public ComputedIndexes(UpkeepSql sql, boolean maySetAside) {
    this.sql = sql;
    this.maySetAside = maySetAside;
  }

  public boolean exist() {
    return !tables().isEmpty();
  }

  List<String> names() {
    return sql.apply(LIST.formatted("s.name", "1"));
  }

  /**
   * Rebuilds one, if it still exists, and spends no time on the rest of its table: a stale stored
   * column is only protected.
   */
  void rebuildAlone(String index) {
    for (String table : sql.apply(LIST.formatted("s.tbl_name", "s.name = " + Quote.text(index)))) {
      new LaterStops(sql).afterIndex(index);
      rebuild(table, index);
    }
  }

  /** False if something is left for the database's owner to mend. */
  public boolean rebuildStale() {
    return rebuildStale(/* keepsValues= */ false);
  }

  private boolean rebuildStale(boolean keepsValues) {
    Supplier<StoredValueCopies> copies = Suppliers.memoize(() -> new StoredValueCopies(sql));
    Map<String, GeneratedColumns> withStored =
        Maps.uniqueIndex(GeneratedColumns.withStored(sql), GeneratedColumns::table);
    Set<String> withPartial = Set.copyOf(sql.apply(LIST.formatted("s.tbl_name", "i.partial")));
    for (String table : tables()) {
      // Listing a table's indexes searches the whole schema.
      boolean isSound = passes("integrity_check", table);
      if (!isSound || withPartial.contains(table)) {
        mayBeStale(table, isSound).forEach(index -> rebuild(table, index));
      }
      GeneratedColumns generated = withStored.get(table);
      if (generated == null || !generated.hasStale(generated.stored())) {
        continue;
      }
      if (generated.mayHoldWrittenJson()) {
        protectWhatIsRestedOn(generated, copies.get());
      } else if ((keepsValues || !storesAnew(generated, copies.get()))
          && new WriteStops(sql, table).protectStoredColumns()) {
        isWhole = false;
      }
    }
    return isWhole;
  }

  private boolean storesAnew(GeneratedColumns generated, StoredValueCopies copies) {
    String table = generated.table();
    return !copies.mayExist(generated)
        && mayStoreAnew(table)
        && (storeAnew(table) || storeAnewAroundConflicts(table));
  }

  /**
   * The app may go on writing such values, so they are protected only if something may read them.
   */
  private void protectWhatIsRestedOn(GeneratedColumns generated, StoredValueCopies copies) {
    Set<Integer> restedOn = new HashSet<>(copies.unfollowedByUpdates(generated));
    restedOn.addAll(generated.storedBehindIndexes());
    if (copies.mayExist(generated)) {
      restedOn.addAll(generated.stored());
    }
    List<Integer> stale = generated.stale().stream().filter(restedOn::contains).toList();
    if (!stale.isEmpty()) {
      new WriteStops(sql, generated.table()).protect(stale);
      isWhole = false;
    }
  }

  /** As {@link #rebuildStale()}, but a stale stored column is only protected. */
  public boolean rebuildStaleKeepingValues() {
    return rebuildStale(/* keepsValues= */ true);
  }

  /**
   * A rebuild rewrites every page, so it is for tables that fail their check. But that does not
   * notice the rows that a partial index should no longer have.
   */
  private List<String> mayBeStale(String table, boolean isSound) {
    String which = isSound ? " AND i.partial" : "";
    return sql.apply(LIST.formatted("s.name", "s.tbl_name = " + Quote.text(table) + which));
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

  /** Not where an UPDATE would fail, or convert values of the wrong type. */
  private boolean mayStoreAnew(String table) {
    return passes("quick_check", table)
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
  private boolean storeAnew(String table) {
    String update = update("ABORT", table, columns(table).subList(0, 1));
    boolean mayHaveCheck =
        Ascii.toUpperCase(new GeneratedColumns(sql, table).definition()).contains("CHECK");
    return sql.holdsOrIsUndone(() ->
        sql.succeeds(() -> sql.unchecked().accept(update))
            // The UPDATE tests no CHECK but those on the column that it sets.
            && (!mayHaveCheck || passes("quick_check", table))
            && sql.succeeds(() -> rebuildAfterUpdate(table)));
  }

  /** Sets every column, so that each row meets every constraint. False if some row does not. */
  private boolean storeAnewAroundConflicts(String table) {
    List<String> all = columns(table);
    boolean isDone = false;
    for (int pass = 0; pass < PASSES_OVER_CONFLICTS && !isDone; pass++) {
      isDone =
          sql.succeeds(() -> {
            sql.unchecked().accept(update("IGNORE", table, all));
            sql.unchecked().accept(update("ABORT", table, all));
          });
    }
    rebuildAfterUpdate(table);
    return isDone;
  }

  private void rebuildAfterUpdate(String table) {
    if (passes("integrity_check", table)) {
      mayBeStale(table, /* isSound= */ true).forEach(this::reindex);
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

  List<String> tables() {
    return sql.apply(LIST.formatted("s.tbl_name", "1"));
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
