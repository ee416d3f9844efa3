package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.text.StoredTable;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * How statements of ours are run on a tenant's tables.
 *
 * @param query runs a statement, and gives its first column as text
 * @param unchecked runs one as {@link Connection#executeUnchecked} does
 * @param uncheckedUpdate runs one as {@link Connection#updateUnchecked} does
 * @param withShortReals does work as {@link Connection#withShortReals} does
 * @param withFirstEdition does it as {@link Connection#withFirstEdition} does
 * @param isAboutData whether a failure is due to the database's definitions or rows, and not to a
 *     limit or the disk
 * @param isCorruption whether SQLite calls something malformed
 */
public record UpkeepSql(
    Function<String, List<String>> query,
    Consumer<String> unchecked,
    Consumer<String> uncheckedUpdate,
    Consumer<Runnable> withShortReals,
    Consumer<Runnable> withFirstEdition,
    Predicate<RuntimeException> isAboutData,
    Predicate<RuntimeException> isCorruption) {
  /** For a full-text index that the app keeps, which plain SQL can leave malformed. */
  UpkeepSql takingCorruptionForData() {
    return new UpkeepSql(
        query,
        unchecked,
        uncheckedUpdate,
        withShortReals,
        withFirstEdition,
        isAboutData.or(isCorruption),
        isCorruption);
  }

  List<String> apply(String sql) {
    return query.apply(sql);
  }

  void run(String sql) {
    var _ = apply(sql);
  }

  /** This name, with a number after it if the schema has it already. */
  String freeName(String wanted) {
    String taken = "SELECT '' FROM main.sqlite_schema WHERE name COLLATE NOCASE = ";
    String name = wanted;
    for (int number = 2; !apply(taken + Quote.text(name)).isEmpty(); number++) {
      name = wanted + " " + number;
    }
    return name;
  }

  /** False if the work fails because of the data. Any other failure is thrown. */
  public boolean succeeds(Runnable work) {
    try {
      work.run();
      return true;
    } catch (RuntimeException e) {
      if (!isAboutData.test(e)) {
        throw e;
      }
      return false;
    }
  }

  boolean succeedsOrIsUndone(Runnable work) {
    return holdsOrIsUndone(() -> succeeds(work));
  }

  boolean holdsOrIsUndone(BooleanSupplier work) {
    run("SAVEPOINT attempt");
    boolean isDone = work.getAsBoolean();
    if (!isDone) {
      run("ROLLBACK TO attempt");
    }
    run("RELEASE attempt");
    return isDone;
  }

  /**
   * The virtual columns of a table that cannot be computed for some row, in their order. SQLite
   * adds such a column without trying it, and once did not hold it to a STRICT table's type.
   */
  public List<String> failingColumns(String table) {
    List<String> virtual =
        apply(
            "SELECT name FROM temp.pragma_table_xinfo(%s, 'main') WHERE hidden = 2"
                .formatted(Quote.text(table)));
    return virtual.isEmpty() || computes(table, virtual)
        ? List.of()
        : virtual.stream().filter(column -> !computes(table, List.of(column))).toList();
  }

  private boolean computes(String table, List<String> columns) {
    String counts =
        columns.stream().map(it -> "count(" + Quote.name(it) + ") || ''").collect(joining(", "));
    String source = StoredTable.of(query, table).source();
    return succeeds(() -> run("SELECT " + counts + " FROM " + source));
  }
}
