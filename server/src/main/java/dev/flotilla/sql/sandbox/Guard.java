package dev.flotilla.sql.sandbox;

import static dev.flotilla.sql.sandbox.Needs.refuse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sql.schema.Unindexing;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.action.Action;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The authorizer. It judges the tenant's statements as they compile, and also those that SQLite
 * compiles for itself while one runs: VACUUM, virtual tables and pragma functions all do. So it is
 * the one place that sees all that has been done on a connection.
 */
public final class Guard {
  /** One call of the authorizer, with its texts in lower case. */
  record Report(Action action, String subject, String detail) {
    boolean changesRows() {
      return action == Action.INSERT || action == Action.UPDATE || action == Action.DELETE;
    }
  }

  /** The virtual tables that need no definition, but for those of JSON, whose work is linear. */
  private static final ImmutableSet<String> BUILT_IN =
      ImmutableSet.of("dbstat", "fts3tokenize", "vector_top_k", "generate_series", "stats_seq");

  /** What virtual tables and jobs ask for themselves, and the one setting that can be put back. */
  private static final ImmutableSet<String> HARMLESS_PRAGMAS =
      ImmutableSet.of(
          "data_version", "page_size", "foreign_key_check", "user_version", "foreign_keys");

  private static final int MAX_REPORTS = 50_000;

  private @Nullable Traits compiling;
  private @Nullable List<Report> reports;
  private TextTally reported = new TextTally();
  private ImmutableSet<String> virtualTables = ImmutableSet.of();
  private ImmutableSet<Unindexing> unindexings = ImmutableSet.of();
  private boolean foreignKeysOn = true;
  private boolean appliesSettings = true;
  private boolean tiesStream;
  private boolean mayRecurseInTriggers;
  private boolean spent;
  private boolean created;
  private boolean altered;
  private boolean definedWhileRunning;
  private boolean vacuuming;

  /** Until {@link #endCompiling}, actions are the tenant's own, and are noted in the result. */
  public Traits beginCompiling(boolean applySettings, Schema loaded) {
    virtualTables = loaded.virtualTables();
    unindexings = loaded.unindexings();
    appliesSettings = applySettings;
    compiling = new Traits(this::unindexes);
    return compiling;
  }

  private boolean unindexes(String trigger, String table) {
    Unindexing write = new Unindexing(Ascii.toLowerCase(trigger), Ascii.toLowerCase(table));
    return virtualTables.contains(write.table()) && unindexings.contains(write);
  }

  public void endCompiling() {
    compiling = null;
    appliesSettings = true;
  }

  /** Until {@link #endReports}, each action is added to the result. */
  List<Report> beginReports() {
    reports = new ArrayList<>();
    reported = new TextTally();
    return reports;
  }

  void endReports() {
    reports = null;
  }

  /** Whether the statement that is running is a VACUUM. */
  public boolean isVacuuming() {
    return vacuuming;
  }

  public void endStatement() {
    vacuuming = false;
  }

  /** Whether the stream has what no other connection can be given, such as a temporary table. */
  public boolean tiesStream() {
    return tiesStream;
  }

  public boolean mayRecurseInTriggers() {
    return mayRecurseInTriggers;
  }

  public void tieStream() {
    tiesStream = true;
    spent = true;
  }

  /**
   * Whether the connection must end with its stream. Only queries, changes of rows, transaction
   * control and {@code foreign_keys} leave it fit for another.
   */
  public boolean isSpent() {
    return spent || created;
  }

  /** If so, it is spent too. */
  public boolean hasAlteredTable() {
    return altered;
  }

  /**
   * Makes the connection fit again if it has done no more than alter tables, and create tables,
   * indexes, views and triggers. The caller must then drop the schema, which is all that those
   * leave.
   */
  public boolean tryRenew() {
    created = false;
    altered = false;
    return !spent;
  }

  public void spend() {
    spent = true;
  }

  /** Whether a statement has changed the schema from within, since this was last asked. */
  public boolean takeDefinedWhileRunning() {
    boolean defined = definedWhileRunning;
    definedWhileRunning = false;
    return defined;
  }

  public boolean knowsForeignKeysAreOn() {
    return foreignKeysOn;
  }

  public void setForeignKeysOn(boolean on) {
    foreignKeysOn = on;
  }

  /** Throws to refuse an action, and returns false to have it do nothing. */
  public boolean authorize(Action action, String subject, String detail, String schema) {
    if (compiling != null) {
      compiling.observe(action, subject, detail, schema);
      if (altersTable(action, subject, detail)) {
        // A transaction can end with the same definition and yet other rows.
        compiling.writtenTables().add(action, detail, subject);
      }
    }
    if (reports != null) {
      report(reports, new Report(action, Ascii.toLowerCase(subject), Ascii.toLowerCase(detail)));
    }
    switch (action) {
      case READ, INSERT, UPDATE, DELETE -> {
        String table = Ascii.toLowerCase(subject);
        if (compiling != null && (virtualTables.contains(table) || BUILT_IN.contains(table))) {
          compiling.useVirtualTable();
        }
        if (compiling != null && action != Action.READ) {
          compiling.writtenTables().add(action, subject, schema);
        }
        // Every temporary table, view and trigger begins as such a row.
        if (action == Action.INSERT && table.equals("sqlite_temp_master")) {
          tieStream();
        }
      }
      case PRAGMA -> {
        String name = Ascii.toLowerCase(subject);
        // Many apps say this on every stream, and SQLite would compile all statements again.
        boolean needless =
            foreignKeysOn
                && name.equals("foreign_keys")
                && ForeignKeysPragma.ON.contains(Ascii.toLowerCase(detail));
        if (needless || !authorizePragma(name, !detail.isEmpty())) {
          return false;
        }
        spent |= !HARMLESS_PRAGMAS.contains(name);
        if (schema.equals("temp") && !detail.isEmpty() && Pragmas.isInHeader(name)) {
          tieStream();
        }
      }
      case ATTACH -> {
        // A running VACUUM attaches a nameless temporary database. VACUUM INTO names its file.
        if (compiling != null || !subject.isEmpty()) {
          throw refuseOtherFiles();
        }
        vacuuming = true;
        onDefinition();
      }
      case FUNCTION -> {
        if (detail.equals("load_extension") || detail.equals("fts3_tokenizer")) {
          throw refuse(detail + "() is not allowed");
        }
      }
      case CREATE_TABLE, CREATE_INDEX, MAINTAIN -> {
        if (compiling == null) {
          onDefinition();
        }
        altered |= altersTable(action, subject, detail);
        created = true;
      }
      case CREATE_TEMPORARY, ANALYZE, DROP -> onDefinition();
      case TRANSACTION, SAVEPOINT, TRIGGERED_WRITE, OTHER -> {}
    }
    return true;
  }

  /**
   * Notes an action that was authorized while a statement ran. SQLite may have compiled the
   * statement again, for another stream's schema.
   */
  public void noteWhileRunning(Traits running, Action action, String subject, String schema) {
    if (action == Action.ATTACH) {
      running.writtenTables().onVacuum();
    } else if ((action == Action.INSERT || action == Action.UPDATE || action == Action.DELETE)
        && running.kind() != Traits.Kind.DEFINE
        && !TableNames.isShadow(Ascii.toLowerCase(subject), virtualTables::contains)) {
      running.writtenTables().add(action, subject, schema);
    }
  }

  /** Views can multiply a short statement's reads, and this memory counts against no limit. */
  private void report(List<Report> all, Report next) {
    if (next.changesRows() || all.isEmpty() || !all.getLast().equals(next)) {
      reported.add(next.subject());
      reported.add(next.detail());
      all.add(next);
    }
    if (all.size() > MAX_REPORTS) {
      throw refuse("the statement is too complex for a token for tables");
    }
  }

  private static boolean altersTable(Action action, String subject, String detail) {
    return action == Action.MAINTAIN && subject.equals("main") && !detail.isEmpty();
  }

  private void onDefinition() {
    spent = true;
    definedWhileRunning |= compiling == null;
  }

  private boolean authorizePragma(String name, boolean sets) {
    return switch (Pragmas.rule(name)) {
      case OPEN -> true;
      case LISTING -> {
        if (compiling != null) {
          // This is a table of ListingPragmas. With that prefix, no table of the database hides it.
          compiling.substitute("SELECT * FROM temp.pragma_" + name);
        }
        yield false;
      }
      case STREAM -> !sets || authorizeSetting(name);
      case FIXED -> !sets;
      case FIXED_AND_ECHOED -> {
        if (compiling != null) {
          compiling.substitute(Pragmas.echo(name, sets));
        }
        yield !sets;
      }
      case READ_ONLY -> {
        if (sets) {
          throw refuse("PRAGMA " + name + " cannot be set");
        }
        yield true;
      }
      case REFUSED -> throw refuse("PRAGMA " + name + " is not allowed");
      case UNKNOWN -> false;
    };
  }

  private boolean authorizeSetting(String name) {
    if (compiling != null && !appliesSettings) {
      compiling.deferSetting();
      return false;
    }
    if (name.equals("foreign_keys")) {
      foreignKeysOn = false; // Or not known. The stream's end puts this one back.
    } else {
      tieStream();
      mayRecurseInTriggers |= name.equals("recursive_triggers");
    }
    return true;
  }

  public static SqlFailure refuseOtherFiles() {
    return refuse("ATTACH, DETACH and VACUUM INTO are not allowed");
  }
}
