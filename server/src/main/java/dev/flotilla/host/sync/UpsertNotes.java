package dev.flotilla.host.sync;

import static dev.flotilla.host.sync.GuardSql.IS_REPLAY;
import static dev.flotilla.host.sync.GuardSql.noteRecord;
import static dev.flotilla.host.sync.GuardSql.ofLastChange;
import static dev.flotilla.host.sync.GuardSql.set;
import static dev.flotilla.host.sync.GuardSql.state;

import dev.flotilla.sql.pipeline.Push;
import dev.flotilla.sql.pipeline.PushCodes;
import dev.flotilla.sql.schema.ReplicaGuards;
import dev.flotilla.sqlite.Quote;

/**
 * The triggers that put a note before each statement that upserts rows of one table, whose key is a
 * rowid.
 *
 * <p>The client numbers a statement's changes without a gap, over whatever a trigger has put
 * between them. So each insert first leaves a <em>blank</em>, a change that is never pushed, and
 * that of a statement's first row lasts. A row that is then updated makes that blank a note.
 */
final class UpsertNotes {
  /**
   * More of a table's state: the numbers of the upsert's change, of the last change that has been
   * looked at and of the last note, how many inserts that note covers, and which of them added a
   * row.
   */
  static final String STATE_COLUMNS = "found, seen DEFAULT 0, note, inserts, added";

  /** The client's types of change. */
  private static final String UPDATE = "0";

  private static final String INSERT = "1";

  private final ReplicaTable table;
  private final int tag;

  /**
   * Its row of state. The value is the type of change that the current insert makes if it is an
   * upsert, and NULL outside an insert.
   */
  private final String expected;

  UpsertNotes(ReplicaTable table) {
    this.table = table;
    this.tag = PushCodes.nameTag(table.name());
    this.expected = "upserts " + tag;
  }

  /** For a trigger before an update: whether an insert has led to that. */
  String isUpsert() {
    return ofLastChange(isBlank());
  }

  /** The client records an upsert that sets the rowid as a delete and an insert. */
  String onRowidSet() {
    return set(expected, "iif(%s, NULL, %s)".formatted(IS_REPLAY, INSERT));
  }

  void addTo(ReplicaGuards guards) {
    String isExpected = state(expected) + " NOTNULL";
    guards.addTrigger("BEFORE INSERT", table.name(), "1", set(expected, UPDATE));
    guards.addTrigger("BEFORE INSERT", table.name(), needsBlank(), addBlank());
    guards.addTrigger("AFTER INSERT", table.name(), isExpected, set(expected, "NULL"));
    guards.addTrigger("AFTER UPDATE", table.name(), isExpected, findChange() + fillIn());
  }

  private String isBlank() {
    return "table_name IS '%s' AND change_txn_id = %s".formatted(Push.MARKS, tag);
  }

  private String needsBlank() {
    String isNeedless = isBlank();
    if (table.isNamedByDeleteTrigger()) {
      // The client writes over that trigger's row, which the server's trigger then writes once.
      isNeedless +=
          " OR change_type = -1 AND table_name != %s COLLATE NOCASE"
              .formatted(Quote.text(table.name()));
    }
    return "NOT %s".formatted(ofLastChange(isNeedless));
  }

  private String addBlank() {
    return "INSERT INTO turso_cdc VALUES (NULL, 0, %s, 1, '%s', 0, NULL, x'0200', NULL);"
        .formatted(tag, Push.MARKS);
  }

  /** It finds no change if the insert was ignored, and the update is a later statement's. */
  private String findChange() {
    String unseen = "FROM turso_cdc WHERE change_id > " + state(expected, "seen");
    String last = "(SELECT change_id %s AND %s ORDER BY change_id DESC LIMIT 1)";
    String isOwn =
        "table_name = %s COLLATE NOCASE AND updates ISNULL".formatted(Quote.text(table.name()));
    String change = last.formatted(unseen, isOwn + " AND change_type = " + state(expected));
    // The blank also comes before the delete that sets a rowid.
    String blank =
        last.formatted(
            unseen, "%s AND change_id < %s - %s".formatted(isBlank(), change, state(expected)));
    String uncounted =
        "FROM turso_cdc WHERE change_id > ifnull(%s, %s)".formatted(blank, state(expected, "seen"));
    String added =
        "(SELECT ifnull(group_concat(id) || ',', '') %s AND %s AND change_type = 1 AND change_id < %s)"
            .formatted(uncounted, isOwn, change);
    return """
    INSERT INTO turso_cdc_version VALUES ('%s', NULL, %s, %s, %s,
    (SELECT count(*) %s AND %s AND change_type >= 0), %s)
    ON CONFLICT DO UPDATE SET version = NULL, found = excluded.found,
    seen = ifnull(excluded.found, excluded.seen), note = ifnull(excluded.note, note),
    inserts = iif(excluded.note, 0, inserts) + excluded.inserts,
    added = iif(excluded.note, '', added) || excluded.added;
    """
        .formatted(expected, change, ofLastChange("change_id - 1"), blank, uncounted, isOwn, added);
  }

  /** With no change or no blank, it writes an empty commit before all changes. */
  private String fillIn() {
    String rowid = table.rowidKey().map(id -> "NEW." + id).orElseThrow();
    return """
    INSERT INTO turso_cdc VALUES (%s, 0, 0, 2, NULL, %s, %s, NULL, NULL)
    ON CONFLICT DO UPDATE SET table_name = '%s', id = %s, after = %s WHERE change_id;
    """
        .formatted(
            state(expected, "iif(found AND note, note, 0)"),
            state(expected, "inserts"),
            state(expected, "CAST(added AS BLOB)"),
            PushCodes.NOTES,
            rowid,
            noteRecord(rowid, "excluded.id", "excluded.before", tag));
  }
}
