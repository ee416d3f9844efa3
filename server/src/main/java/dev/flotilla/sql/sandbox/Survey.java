package dev.flotilla.sql.sandbox;

import static dev.flotilla.protocol.TableAction.DATA_ADD;
import static dev.flotilla.protocol.TableAction.DATA_DELETE;
import static dev.flotilla.protocol.TableAction.DATA_READ;
import static dev.flotilla.protocol.TableAction.DATA_UPDATE;
import static dev.flotilla.sql.sandbox.Needs.refuse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.sql.sandbox.TableNames.Role;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.program.Footprint;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Works out a statement's {@link Needs} from one compilation of it. The authorizer's reports give
 * its writes, and its {@link Footprint} the reads and the replacements that those leave out. What
 * neither explains is refused. The design is in journal/tokens-for-tables.md.
 */
public final class Survey {
  /** The table-valued functions that read no table, or whose own query is checked as it runs. */
  private static final ImmutableSet<String> TABLE_FUNCTIONS =
      ImmutableSet.of(
          "json_each",
          "json_tree",
          "jsonb_each",
          "jsonb_tree",
          "generate_series",
          "stats_seq",
          "vector_top_k");

  /** These functions use a virtual table's own tables, from within a query. */
  private static final ImmutableSet<String> REFUSED_FUNCTIONS =
      ImmutableSet.of("optimize", "rtreecheck");

  private static final String PRAGMA_TABLE = "pragma_";
  private static final String SEQUENCES = "sqlite_sequence";

  private final List<Guard.Report> reports;
  private final TableNames names;
  private final Needs needs;
  private final String sql;
  private final String verb;
  private final boolean hasColumns;
  private final Set<String> written = new HashSet<>();
  private final Set<String> virtualTables = new HashSet<>();

  /** Whether SQLite has added statements of its own, which keep its tables in step. */
  private final boolean hasUpkeep;

  private Survey(Statement statement, List<Guard.Report> reports, TableNames names) {
    this.hasColumns = statement.columnCount() > 0;
    this.reports = reports;
    this.names = names;
    this.needs = new Needs(names);
    this.sql = Ascii.toLowerCase(statement.sql());
    this.verb = SqlTokens.ofStatement(sql).next();
    this.hasUpkeep = (verb.equals("drop") || verb.equals("alter")) && !hasQuery(sql);
  }

  /** An expression can read a table only after {@code SELECT}, or as {@code IN name}. */
  private static boolean hasQuery(String sql) {
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      String token = tokens.next();
      if (token.equals("select") || (token.equals("in") && !tokens.isAt("("))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Compiles a copy of a statement, and throws {@code SQLITE_AUTH} if no rules could allow it. The
   * original must be open, so that its virtual tables do not connect, and report their own SQL.
   */
  public static Needs of(String sql, Connection connection, Guard guard, TableNames names) {
    // Bytes that are not UTF-8 would make the copy another statement than the original.
    if (sql.indexOf('\uFFFD') >= 0) {
      throw refuse("a token for tables needs SQL in valid UTF-8, with no U+FFFD");
    }
    Survey whole = run(sql, connection, guard, names);
    if (whole.written.isEmpty() || !whole.needs.readsBesideChanges()) {
      return whole.needs;
    }
    // A foreign key's search needs no right, so the reads are those of a copy that has none.
    Connection.History history = connection.history();
    connection.setHistory(history.withoutForeignKeys());
    try {
      Survey bare = run(sql, connection, guard, names);
      boolean cascades = whole.writes().size() > bare.writes().size();
      if (cascades && whole.written.stream().anyMatch(names::hasTrigger)) {
        // That copy lacks the reads of the triggers that a cascade fires.
        return whole.needs;
      }
      whole.writes().forEach(write -> bare.addWrite(write.action(), write.subject()));
      return bare.needs;
    } finally {
      connection.setHistory(history);
    }
  }

  private static Survey run(String sql, Connection connection, Guard guard, TableNames names) {
    List<Guard.Report> reports = guard.beginReports();
    try (Statement copy = connection.prepare(sql)) {
      guard.endReports();
      Survey survey = new Survey(copy, reports, names);
      survey.addAll(copy);
      return survey;
    } finally {
      guard.endReports();
    }
  }

  private List<Guard.Report> writes() {
    return reports.stream().filter(Guard.Report::changesRows).toList();
  }

  private void addAll(Statement statement) {
    switch (verb) {
      case "select", "values", "with", "insert", "replace", "update", "delete" ->
          addUses(statement);
      case "create", "alter", "drop" -> {
        new SchemaChange(sql, reports, needs).addNeeds();
        addUses(statement);
      }
      case "pragma" -> checkPragma();
      default -> throw refuse("a token for tables cannot run " + Ascii.toUpperCase(verb));
    }
  }

  /** The statement's own comes first. It may go on to compile others. */
  private void checkPragma() {
    Guard.Report pragma = reports.getFirst();
    if (!Pragmas.suitsTokenForTables(pragma.subject(), pragma.detail())) {
      throw refuse("a token for tables cannot run this PRAGMA " + pragma.subject());
    }
  }

  private void addUses(Statement statement) {
    for (Guard.Report report : reports) {
      if (report.changesRows()) {
        addWrite(report.action(), report.subject());
      } else if (report.action() == Action.READ) {
        addRead(report.subject());
      } else if (report.action() == Action.FUNCTION
          && REFUSED_FUNCTIONS.contains(report.detail())) {
        throw refuse("a token for tables cannot call " + report.detail() + "()");
      }
    }
    addFootprint(Footprint.of(statement));
  }

  private void addWrite(Action action, String table) {
    Role role = names.roleOf(table);
    if (role == Role.SCHEMA || role == Role.VIEW || isUpkeep(table)) {
      return;
    }
    if (table.equals("sqlite_temp_master")) {
      throw refuse("a token for tables cannot make anything temporary");
    }
    boolean returnsRows = written.isEmpty() && hasColumns;
    written.add(table);
    if (role == Role.VIRTUAL) {
      // An insert can be a command, such as one that empties a full-text index.
      needs.add(table, DATA_READ, DATA_ADD, DATA_UPDATE, DATA_DELETE);
      virtualTables.add(table);
    } else if (action != Action.INSERT) {
      needs.add(table, action == Action.UPDATE ? DATA_UPDATE : DATA_DELETE, DATA_READ);
    } else if (returnsRows) {
      needs.add(table, DATA_ADD, DATA_READ);
    } else {
      needs.add(table, DATA_ADD);
    }
  }

  private void addRead(String table) {
    Role role = names.roleOf(table);
    if (role == Role.SCHEMA || role == Role.VIEW || isUpkeep(table)) {
      return;
    }
    if (role != Role.UNDEFINED) {
      needs.add(table, DATA_READ);
    }
    if (role == Role.VIRTUAL || (role == Role.UNDEFINED && isHarmlessFunction(table))) {
      virtualTables.add(table);
    }
  }

  private boolean isHarmlessFunction(String name) {
    return name.startsWith(PRAGMA_TABLE)
        ? hasUpkeep || Pragmas.describesSchema(name.substring(PRAGMA_TABLE.length()))
        : TABLE_FUNCTIONS.contains(name);
  }

  private boolean isUpkeep(String table) {
    return hasUpkeep && table.startsWith("sqlite_");
  }

  private void addFootprint(Footprint footprint) {
    Set<String> opened = new HashSet<>();
    footprint.writtenRootPages().forEach(page -> opened.add(names.ownerOf(page)));
    // That is AUTOINCREMENT's write. Any other was reported, and has been refused.
    opened.remove(SEQUENCES);
    footprint.readRootPages().forEach(page -> addRead(names.ownerOf(page)));
    opened.removeIf(table -> names.roleOf(table) == Role.SCHEMA || isUpkeep(table));
    // No report tells of the rows that DROP COLUMN rewrites.
    opened.removeAll(written);
    opened.forEach(table -> needs.add(table, DATA_READ, DATA_ADD, DATA_UPDATE, DATA_DELETE));
    footprint.tablesLosingRows().stream()
        .map(Ascii::toLowerCase)
        .filter(written::contains)
        .forEach(needs::addReplacing);
    if (footprint.readsTemporary() && !hasUpkeep) {
      throw refuse("a token for tables cannot read anything temporary");
    }
    if (virtualTables.stream().filter(footprint::opensVirtualTable).count()
        < footprint.countVirtualTables()) {
      throw refuse(
          "this statement reads a virtual table that a token for tables cannot use, or joins one"
              + " only by USING or NATURAL");
    }
  }
}
