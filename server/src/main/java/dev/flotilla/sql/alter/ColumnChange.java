package dev.flotilla.sql.alter;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;
import static dev.flotilla.sqlite.text.Quote.name;
import static dev.flotilla.sqlite.text.Quote.text;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.GeneratedColumns;
import dev.flotilla.sql.schema.StoredValueCopies;
import dev.flotilla.sql.schema.TableColumns;
import dev.flotilla.sql.text.Affinity;
import dev.flotilla.sql.text.TableText;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.text.StoredTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries out an {@link AlterColumn}, inside its savepoint. The table then holds what copying its
 * rows into a table of the new definition would give. If that would break a constraint or lose
 * information, it throws.
 *
 * <p>SQLite takes for granted that stored values have their column's affinity, and reads a whole
 * real, or a column that a row from before ADD COLUMN lacks, by the definition. Where a new one
 * would upset that, the rows are copied to a twin, and the two tables swap b-trees. So no trigger
 * fires and no foreign key acts.
 */
final class ColumnChange {
  private static final String TWIN = "flotilla: the new rows";

  /** A default that shows which rows store no value. */
  private static final String ABSENT = "x'9f3c1d7be04a5268c1d2'";

  private static final int COLUMNS_PER_QUERY = 100;

  private final AlterColumn statement;
  private final SchemaEditor sql;
  private final String table;
  private final String column;

  ColumnChange(AlterColumn statement, SchemaEditor sql) {
    this.statement = statement;
    this.sql = sql;
    this.table = statement.table();
    this.column = statement.column();
  }

  void run() {
    checkTable();
    TableText before = readDefinition();
    TableText after = before.withColumn(statement.definition());
    StoredTable rows = StoredTable.of(sql::column, table);
    List<String> layout = layout();
    List<Affinity> oldAffinities = affinities();
    String oldDefault = defaultValue();
    BrokenReferences oldBroken = BrokenReferences.around(sql, table);

    define(after);
    checkLayout(layout);
    checkCompiles("UPDATE main.%s SET %s = %<s".formatted(name(table), name(column)));
    checkCompiles("INSERT INTO main.%s DEFAULT VALUES".formatted(name(table)));
    List<Affinity> affinities = affinities();
    boolean isRetyped =
        !affinities.equals(oldAffinities) || !after.collation().equals(before.collation());
    // The last finds a new constraint that is broken, and values that an earlier release left.
    if (isRetyped
        || (!defaultValue().equals(oldDefault) && hasRowsWithoutValue(rows, after))
        || !finding().equals("ok")) {
      define(before);
      refuseLoss(rows, affinities);
      copyRows(rows, after, keptStoredColumns(isRetyped));
      String finding = finding();
      if (!finding.equals("ok")) {
        throw SQLITE_CONSTRAINT.because(finding);
      }
    }
    BrokenReferences.around(sql, table).refuseMoreThan(oldBroken);
  }

  private void checkCompiles(String write) {
    try {
      sql.check(write);
    } catch (SqlFailure failure) {
      if (!failure.isKeyMismatch()) {
        throw failure;
      }
      sql.runUnchecked("EXPLAIN " + write);
    }
  }

  private void checkTable() {
    List<String> found =
        sql.column(
            "SELECT schema || ' ' || type FROM temp.pragma_table_list(%s) WHERE schema = 'main' OR NOT %b"
                .formatted(text(table), statement.isInMain()));
    if (found.isEmpty()) {
      throw SQLITE_ERROR.because("no such table: " + table);
    }
    if (!found.equals(List.of("main table")) || Ascii.toLowerCase(table).startsWith("sqlite_")) {
      throw SQLITE_ERROR.because("ALTER COLUMN needs an ordinary table, and " + table + " is none");
    }
  }

  private TableText readDefinition() {
    List<String> position = sql.column(aboutColumn("cid || ''"));
    if (position.isEmpty()) {
      throw SQLITE_ERROR.because("no such ordinary column: " + column);
    }
    String query = "SELECT sql FROM main.sqlite_schema WHERE " + rowOf(table);
    String definition = sql.column(query).getFirst();
    if (sql.column(query + " AND sql = " + text(definition)).isEmpty()) {
      throw SQLITE_ERROR.because("the definition of " + table + " is not UTF-8");
    }
    return TableText.of(definition, Integer.parseInt(position.getFirst()));
  }

  private void define(TableText definition) {
    sql.runUnchecked(
        "UPDATE main.sqlite_schema SET sql = %s WHERE %s"
            .formatted(text(definition.sql()), rowOf(table)));
  }

  private static String rowOf(String table) {
    return "type = 'table' AND name = %s COLLATE NOCASE".formatted(text(table));
  }

  private String aboutColumn(String expression) {
    return "SELECT %s FROM temp.pragma_table_xinfo(%s, 'main') WHERE name = %s COLLATE NOCASE AND NOT hidden"
        .formatted(expression, text(table), text(column));
  }

  private String defaultValue() {
    return sql.column(aboutColumn("quote(dflt_value)")).getFirst();
  }

  /** The affinities of {@link StoredTable#columns}. */
  private List<Affinity> affinities() {
    String strict =
        "SELECT name FROM temp.pragma_table_list(%s) WHERE schema = 'main' AND strict"
            .formatted(text(table));
    boolean isStrict = !sql.column(strict).isEmpty();
    return sql
        .column("SELECT type FROM temp.pragma_table_info(%s, 'main')".formatted(text(table)))
        .stream()
        .map(type -> Affinity.of(type, isStrict))
        .toList();
  }

  private void checkLayout(List<String> layout) {
    if (!hasLayout(layout)) {
      throw SQLITE_ERROR.because(
          "ALTER COLUMN cannot add, drop or change PRIMARY KEY, UNIQUE or GENERATED; make a new"
              + " table and copy the rows");
    }
  }

  private boolean hasLayout(List<String> layout) {
    try {
      return layout().equals(layout);
    } catch (SqlFailure failure) {
      // SQLite takes a definition that it cannot load for a damaged database.
      String reason = failure.getMessage();
      if (!reason.startsWith("malformed database schema")) {
        throw failure;
      }
      if (reason.endsWith("orphan index")) {
        return false;
      }
      throw SQLITE_ERROR.because(
          "error in the new definition of " + column + reason.replaceFirst(".*?\\) -", ":"));
    }
  }

  /** What the table's own b-trees depend on. */
  private List<String> layout() {
    return sql.column(
        """
        SELECT json_array(cid, lower(name), pk, hidden) FROM temp.pragma_table_xinfo(%1$s, 'main')
        UNION ALL
        SELECT json_array(i.name, i.origin, c.cid, c.desc, c.coll)
        FROM temp.pragma_index_list(%1$s, 'main') AS i, temp.pragma_index_xinfo(i.name, 'main') AS c
        WHERE i.origin != 'c' AND c.key ORDER BY 1\
        """
            .formatted(text(table)));
  }

  /** Of several defaults, SQLite takes the last. */
  private boolean hasRowsWithoutValue(StoredTable rows, TableText current) {
    define(current.withColumn(current.column() + " DEFAULT " + ABSENT));
    List<String> found =
        sql.column(
            "SELECT '' FROM %s WHERE +%s = %s LIMIT 1"
                .formatted(rows.source(), name(column), ABSENT));
    define(current);
    return !found.isEmpty();
  }

  /** The first row that breaks NOT NULL or CHECK, or does not have its column's type. */
  private String finding() {
    return sql.column(
            "SELECT * FROM temp.pragma_quick_check(%s, 'main') LIMIT 1".formatted(text(table)))
        .getFirst();
  }

  private void refuseLoss(StoredTable rows, List<Affinity> affinities) {
    List<String> cases = new ArrayList<>();
    TextTally tally = new TextTally();
    for (int index = 0; index < affinities.size(); index++) {
      String each = rows.columns().get(index);
      cases.add(
          "WHEN %s THEN substr(quote(%s), 1, 100) || %s"
              .formatted(
                  affinities.get(index).loses(name(each)),
                  name(each),
                  text(" in " + table + "." + each)));
      tally.add(cases.getLast());
    }
    for (List<String> some : Lists.partition(cases, COLUMNS_PER_QUERY)) {
      List<String> lost =
          sql.column(
              "SELECT * FROM (SELECT CASE %s END AS lost FROM %s) WHERE lost NOTNULL LIMIT 1"
                  .formatted(String.join(" ", some), rows.source()));
      if (!lost.isEmpty()) {
        throw SQLITE_CONSTRAINT.because(
            "ALTER COLUMN would lose information, as the column's type changes the value %s; update such values first, for example with CAST"
                .formatted(lost.getFirst()));
      }
    }
  }

  private GeneratedColumns generated() {
    String exact =
        sql.column("SELECT name FROM main.sqlite_schema WHERE " + rowOf(table)).getFirst();
    return new GeneratedColumns(sql.upkeep(), exact);
  }

  /**
   * The positions of the stored columns whose values are copied, as an older SQLite may have
   * computed them. The others rest on a value that the copy may convert, or are inputs of those,
   * which are JSON only while they are computed. No trigger tells what holds their values.
   */
  private List<Integer> keptStoredColumns(boolean isRetyped) {
    GeneratedColumns generated = generated();
    List<Integer> stored = generated.stored();
    if (stored.isEmpty()) {
      return stored;
    }
    TableColumns columns = generated.columns();
    List<Integer> computed =
        mayHaveMisfits()
            ? stored
            : isRetyped ? columns.storedWith(column).stream().boxed().toList() : List.of();
    if (!computed.isEmpty()
        && new StoredValueCopies(sql.definitions()).mayExist(columns)
        && generated.hasStale(computed)) {
      throw SQLITE_CONSTRAINT.because(
          "ALTER COLUMN would change a stored column of %s, whose values a key, a trigger or a virtual table may have copied. %s"
              .formatted(generated.table(), columns.remedy()));
    }
    return stored.stream().filter(position -> !computed.contains(position)).toList();
  }

  private boolean mayHaveMisfits() {
    List<String> findings = new ArrayList<>();
    return !sql.upkeep().succeeds(() -> findings.add(finding())) || !findings.contains("ok");
  }

  /** Reads the rows by the old definition, and leaves the table with the new one. */
  private void copyRows(StoredTable rows, TableText after, List<Integer> kept) {
    try {
      fillTwin(rows, after, kept);
    } catch (SqlFailure failure) {
      throw failure.replacing(TWIN, table);
    }
    String both = "(%s) OR (%s)".formatted(rowOf(table), rowOf(TWIN));
    String sum =
        sql.column("SELECT sum(rootpage) || '' FROM main.sqlite_schema WHERE " + both).getFirst();
    sql.runUnchecked(
        "UPDATE main.sqlite_schema SET rootpage = %s - rootpage WHERE %s".formatted(sum, both));
    sql.runUnchecked("DROP TABLE main." + name(TWIN));
    define(after);
    var _ = sql.column("REINDEX main." + name(table));
    sql.column("SELECT name FROM main.sqlite_schema WHERE " + rowOf(table))
        .forEach(sql::onRewritten);
  }

  private void fillTwin(StoredTable rows, TableText after, List<Integer> kept) {
    List<String> columns = new ArrayList<>(Lists.transform(rows.columns(), Quote::name));
    List<String> names = generated().names();
    kept.forEach(position -> columns.add(name(names.get(position))));
    if (!rows.hiddenRowid().isEmpty()) {
      columns.add(rows.hiddenRowid());
    }
    if (fitInAQuery(columns, rows)) {
      sql.runUnchecked(after.twin(TWIN, kept));
      insertIntoTwin(columns, rows);
      return;
    }
    // The widest table leaves a query no room for the rowid, so one column follows by itself.
    columns.removeIf(each -> Ascii.equalsIgnoreCase(each, name(column)));
    TableText loose = after.nullable();
    sql.runUnchecked(loose.withColumn(loose.column() + " DEFAULT NULL").twin(TWIN, kept));
    insertIntoTwin(columns, rows);
    sql.runUnchecked(
        "UPDATE OR ABORT main.%1$s SET %2$s = (SELECT %2$s FROM main.%3$s WHERE %4$s = %1$s.%4$s)"
            .formatted(name(TWIN), name(column), name(table), rows.hiddenRowid()));
  }

  private boolean fitInAQuery(List<String> columns, StoredTable rows) {
    try {
      sql.check("SELECT %s FROM %s".formatted(String.join(", ", columns), rows.source()));
      return true;
    } catch (SqlFailure failure) {
      if (!failure.getMessage().startsWith("too many columns")) {
        throw failure;
      }
      return false;
    }
  }

  private void insertIntoTwin(List<String> columns, StoredTable rows) {
    sql.runUnchecked(
        "INSERT OR ABORT INTO main.%s (%s) SELECT %<s FROM %s"
            .formatted(name(TWIN), String.join(", ", columns), rows.source()));
  }
}
