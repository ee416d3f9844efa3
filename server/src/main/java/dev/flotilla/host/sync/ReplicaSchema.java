package dev.flotilla.host.sync;

import static dev.flotilla.host.sync.GuardSql.IS_REPLAY;
import static dev.flotilla.host.sync.GuardSql.noteRecord;
import static dev.flotilla.host.sync.GuardSql.refuse;
import static dev.flotilla.host.sync.GuardSql.setIf;
import static dev.flotilla.host.sync.GuardSql.state;
import static java.util.stream.Collectors.joining;

import dev.flotilla.sql.pipeline.Push;
import dev.flotilla.sql.pipeline.PushCodes;
import dev.flotilla.sql.schema.ReplicaGuards;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.sync.Puller;
import java.util.List;

/**
 * What one pull adds to a content, so that the replica itself refuses what its client would get
 * wrong, and says in its pushes what the client leaves out. docs/internals/sync.md explains it.
 *
 * <p>The client puts the pulled pages in place, writes its mark, <em>replays</em> the changes that
 * the pages lack, commits, and writes its mark again.
 */
final class ReplicaSchema {
  private static final List<String> TABLES =
      List.of("turso_cdc", "turso_cdc_version", PushCodes.NOTES);

  /** Nothing but commits has followed it. */
  private static final String IS_TRAILING_NOTE =
      """
      change_id = (SELECT change_id FROM turso_cdc WHERE change_type != 2
      ORDER BY change_id DESC LIMIT 1) AND table_name = '%s'
      """
          .formatted(PushCodes.NOTES);

  /** The revision must fit in a small request. */
  private static final int MAX_LAYOUT_BYTES = 32 << 10;

  private static final int BYTES_FOR_TABLE = 10;

  private final Puller before;
  private final int database;
  private final ReplicaGuards guards = new ReplicaGuards();
  private final Puller.Builder after = Puller.newBuilder();

  ReplicaSchema(String databaseId, Puller before) {
    this.before = before;
    this.database = PushCodes.databaseTag(databaseId);
  }

  private static boolean isTheApps(String table) {
    return !table.startsWith("sqlite_")
        && !table.startsWith(ReplicaGuards.UNPUSHED)
        && !table.equals(Push.MARKS)
        && !TABLES.contains(table);
  }

  void addTo(Connection content) {
    addTables(content);
    followMark();
    // The client passes over a view that it cannot parse, except when it renames something.
    guards.addView(
        "SELECT array [x 'a rename would not be pushed, so make it on the server'] FROM (SELECT 1"
            + " AS array)");
    int layoutBytes = 0;
    for (ReplicaTable table : ReplicaTable.allOf(content, ReplicaSchema::isTheApps)) {
      if (table.rowidKey().isPresent()) {
        new UpsertNotes(table).addTo(guards);
      }
      table.rowidKey().ifPresentOrElse(id -> guardRowids(table, id), () -> guardKey(table));
      noteEndOfDeletes(table);
      guardColumns(table);
      layoutBytes += BYTES_FOR_TABLE + table.layout().size();
      if (layoutBytes <= MAX_LAYOUT_BYTES) {
        after.putLayouts(PushCodes.nameTag(table.name()), table.layout());
      }
    }
    ReplicaGuards.hideVirtualTables(content);
    guards.writeTo(content);
    after.setDatabase(database);
  }

  /** What the replica is once it has all that. */
  Puller.Builder puller() {
    return after;
  }

  private boolean wasOfAnotherDatabase() {
    return before.getDatabase() != 0 && before.getDatabase() != database;
  }

  private void addTables(Connection content) {
    // A replica's file may have been uploaded.
    TABLES.forEach(it -> content.execute("DROP TABLE IF EXISTS " + it));
    content.execute(
        "CREATE TABLE turso_cdc (change_id INTEGER PRIMARY KEY, change_time INTEGER, change_txn_id"
            + " INTEGER, change_type INTEGER, table_name TEXT, id, before BLOB, after BLOB, updates"
            + " BLOB)");
    content.execute(
        "CREATE TABLE turso_cdc_version (table_name TEXT PRIMARY KEY, version, %s)"
            .formatted(UpsertNotes.STATE_COLUMNS));
    content.execute(
        "CREATE TABLE " + PushCodes.NOTES + " (id INTEGER PRIMARY KEY, inserts, added, tag TEXT)");
    content.execute(
        "INSERT INTO turso_cdc_version (table_name, version) VALUES ('turso_cdc', 'v2'), ('marks',"
            + " 0), ('let go', 0), ('held', ''), ('pushed', '')");
    content.execute(numberChanges(wasOfAnotherDatabase() ? PushCodes.NO_DATABASE : database, "1"));
  }

  /** The client counts on from the highest row, and this one stands for an empty commit. */
  private static String numberChanges(long databaseTag, String condition) {
    return "INSERT OR IGNORE INTO turso_cdc (change_id, change_time, change_txn_id, change_type)"
        + " SELECT %s, 0, 0, 2 WHERE %s;"
            .formatted(databaseTag << PushCodes.CHANGE_BITS, condition);
  }

  private void followMark() {
    String applied =
        "FROM %s WHERE client_id > NEW.client_id || ' ' AND client_id < NEW.client_id || '!'"
            .formatted(Push.MARKS);
    // An earlier pull that prepared nothing has let go of changes without counting them.
    String heedsMark =
        before.getDatabase() == 0 ? "1" : "OLD.pull_gen + 1 = NEW.pull_gen AND OLD.change_id > 0";
    String letGo =
        setIf(
                "let go",
                "(SELECT ifnull(max(pull_gen), 0) " + applied + ")",
                IS_REPLAY + " AND " + heedsMark)
            + "UPDATE %s SET pull_gen = %2$s WHERE client_id = NEW.client_id AND pull_gen < %2$s;"
                .formatted(Push.MARKS, state("let go") + " << " + PushCodes.PULL_BITS);
    // The words of the applied changes that the replica still holds, or a star if some are missing.
    String held =
        """
        (SELECT iif(sum(length(change_id) - length(replace(change_id, ' ', ''))) < max(pull_gen) - %1$s,
        '*', ifnull(group_concat(change_id), '')) %2$s AND pull_gen > %1$s)
        """
            .formatted(
                "max(%s, NEW.pull_gen >> %s)".formatted(state("let go"), PushCodes.PULL_BITS),
                applied);
    String needsEnd =
        "NOT %s AND %s != '' AND NOT EXISTS (SELECT 1 FROM turso_cdc WHERE %s AND id < -1)"
            .formatted(IS_REPLAY, state("held"), IS_TRAILING_NOTE);
    String count = setIf("marks", state("marks") + " + 1", "1");
    // A client before 0.7 replays the blanks of UpsertNotes.
    guards.addTrigger("BEFORE INSERT", Push.MARKS, "NEW.client_id ISNULL", "SELECT RAISE(IGNORE);");
    guards.addTrigger("AFTER INSERT", Push.MARKS, "1", count);
    guards.addTrigger(
        "AFTER UPDATE OF change_id",
        Push.MARKS,
        "1",
        count
            + "INSERT INTO turso_cdc SELECT %s WHERE %s;"
                .formatted(note("-NEW.pull_gen", PushCodes.END_OF_REPLAY), needsEnd)
            + setIf(
                "pushed",
                "(SELECT ifnull(group_concat(change_id), '') %s AND pull_gen > NEW.pull_gen >> %s)"
                    .formatted(applied, PushCodes.PULL_BITS),
                IS_REPLAY)
            + letGo
            + setIf("held", held, IS_REPLAY)
            + (wasOfAnotherDatabase() ? adoptIfClean() : ""));
  }

  /** A pull that fails after its commit keeps its old revision, so the next one fails too. */
  private String adoptIfClean() {
    return refuse(
            "the replica has changes that were made for another database; open a new replica",
            "EXISTS (SELECT 1 FROM turso_cdc WHERE table_name != '%s')".formatted(Push.MARKS))
        + numberChanges(database, "NOT " + IS_REPLAY);
  }

  private void guardKey(ReplicaTable table) {
    if (table.key().isEmpty()) {
      return;
    }
    String differs =
        table.key().stream()
            .map(it ->
                "OLD.%1$s IS NOT NEW.%1$s COLLATE %2$s"
                    .formatted(Quote.name(it.name()), Quote.name(it.collation())))
            .collect(joining(" OR "));
    guards.addTrigger(
        "BEFORE UPDATE OF " + table.keyColumns(),
        table.name(),
        differs,
        refuse("a new primary key would not be pushed; insert a row, and delete the old one", "1"));
  }

  /** The client runs its newest trigger first, so this note comes before that of an upsert. */
  private void noteEndOfDeletes(ReplicaTable table) {
    if (table.hasDeleteTrigger()) {
      String followsDelete =
          """
          (SELECT change_type FROM turso_cdc WHERE table_name = %s COLLATE NOCASE
          ORDER BY change_id DESC LIMIT 1) = -1
          AND NOT EXISTS (SELECT 1 FROM turso_cdc WHERE %s) AND NOT %s
          """
              .formatted(Quote.text(table.name()), IS_TRAILING_NOTE, IS_REPLAY);
      guards.addTrigger(
          "BEFORE INSERT", table.name(), followsDelete, addNote("-1", PushCodes.END_OF_DELETES));
    }
  }

  /** A replay makes each insert an upsert that sets every column. */
  private void guardRowids(ReplicaTable table, String id) {
    String isAnothers =
        "%s AND NOT instr(%2$s, '*') AND NOT instr(%2$s, '%3$s' || OLD.%4$s || ' ')"
            .formatted(IS_REPLAY, state("held"), PushCodes.beforeRowid(table.name()), id);
    UpsertNotes notes = new UpsertNotes(table);
    String isUpsert = IS_REPLAY + " OR " + notes.isUpsert();
    guards.addTrigger(
        "BEFORE UPDATE OF " + id,
        table.name(),
        "1",
        refuse(
                "an unsent row of %s has the id of a row of the server; have transform give it another"
                    .formatted(table.name()),
                isAnothers)
            + refuse(
                "setting an INTEGER PRIMARY KEY would not be pushed; leave that column out",
                "OLD.%1$s IS NOT NEW.%1$s OR NOT (%2$s)".formatted(id, isUpsert))
            + notes.onRowidSet());
  }

  private void guardColumns(ReplicaTable table) {
    MovedColumns moved =
        MovedColumns.between(
            before.getLayoutsOrDefault(PushCodes.nameTag(table.name()), table.layout()),
            table.layout());
    List<String> signs =
        moved.signs(tag ->
            "instr(%s, '%s ')".formatted(state("pushed"), PushCodes.ofColumn(table.name(), tag)));
    if (signs.isEmpty()) {
      return;
    }
    String message =
        "the columns of %s have moved on the server; push before you pull".formatted(table.name());
    String refusal = signs.stream().map(it -> refuse(message, it)).collect(joining());
    for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
      guards.addTrigger("BEFORE " + event, table.name(), IS_REPLAY, refusal);
    }
  }

  private static String note(String id, int tag) {
    return "NULL, unixepoch(), 0, 1, '%s', %s, NULL, %s, NULL"
        .formatted(PushCodes.NOTES, id, noteRecord(id, "0", "''", tag));
  }

  private static String addNote(String id, int tag) {
    return "INSERT INTO turso_cdc VALUES (" + note(id, tag) + ");";
  }
}
