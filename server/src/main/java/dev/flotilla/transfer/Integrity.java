package dev.flotilla.transfer;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.schema.ComputedIndexes;
import dev.flotilla.sql.schema.FullTextIndexes;
import dev.flotilla.sql.schema.UpgradeNeed;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.sqlite.text.Quote;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Judges the findings of SQLite's integrity check. Damaged b-trees are always refused. Rows that
 * break their constraints or types are not, since plain SQL can leave them so. An index that
 * disagrees with its table points to a torn copy and is refused, unless the file is a fleet's: what
 * a fleet has held must come back, whatever release 0.2.0 did to it.
 */
final class Integrity {
  private static final int COPY_BYTES = 1 << 18;
  private static final String IN_B_TREES = "*** in database main ***\n";
  private static final Pattern ABOUT_A_ROW =
      Pattern.compile("CHECK constraint failed in |(NULL|TEXT|NUMERIC|non-\\w+) value in ");
  private static final Pattern ABOUT_AN_INDEX =
      Pattern.compile(
          "row \\d+ (missing|values differ) from index |wrong # of entries in index "
              + "|non-unique entry in index |row not in PRIMARY KEY order |index .* imprecise ");

  private final TransferSpace scratch;
  private final DiskFile file;
  private final String subject;
  private final boolean isDump;
  private final boolean isAFleets;
  private final boolean isUpToDate;

  /** Whether a fleet wrote it with this very SQLite, if with another edition of the functions. */
  private final boolean hasThisSqlite;

  private boolean needsReindex;

  Integrity(
      TransferSpace scratch, DiskFile file, String subject, WriterVersion writer, boolean isDump) {
    this.scratch = scratch;
    this.file = file;
    this.subject = subject;
    this.isDump = isDump;
    this.isAFleets = writer.mayBeAFleets();
    this.isUpToDate = writer.equals(scratch.writerVersion());
    this.hasThisSqlite = writer.equals(WriterVersion.of(scratch.library(), writer.edition()));
  }

  /** The check leaves the virtual tables out, one of which could stop the whole check. */
  void checkOrdinaryTables() throws IOException {
    try (LocalDatabase database = scratch.openWatched(file, file.size())) {
      database.connection().dropVirtualTableModules();
      prepare(database);
      String finding = firstFinding(database);
      if (finding.startsWith(IN_B_TREES)) {
        throw corrupt(finding);
      }
      if (!isAFleets && !isDump) {
        Requirements.checkStoredValues(database);
      }
      if (!isUpToDate) {
        ComputedIndexes indexes = indexesOf(database);
        indexes.setNeed(hasThisSqlite ? UpgradeNeed.REGULAR_EXPRESSIONS : UpgradeNeed.OLDER_SQLITE);
        // A dump has an older stored value only where it spells one out, so that it comes back.
        mend(database, isDump ? indexes::rebuildStaleKeepingValues : indexes::rebuildStale);
      }
      if (!finding.equals("ok")) {
        judgeEveryFinding(database);
      }
      if (needsReindex) {
        reindex(database);
      }
    }
  }

  static void prepare(LocalDatabase database) {
    database.connection().execute("PRAGMA cell_size_check = ON");
    database.keepJournalOnDisk();
  }

  private String firstFinding(LocalDatabase database) {
    // Asked for more, SQLite goes on to read the damaged page, and fails without naming it.
    try (Statement check = database.prepare("PRAGMA integrity_check(1)")) {
      try {
        check.step();
        return findingOf(check);
      } catch (SqliteException e) {
        // The b-trees come first, and have passed. Then an expression failed for some row.
        if (!LocalDatabase.isAboutData(e)) {
          throw e;
        }
        return e.getMessage();
      }
    }
  }

  private static String findingOf(Statement check) {
    return new String(check.getText(0), StandardCharsets.UTF_8);
  }

  private void judgeEveryFinding(LocalDatabase database) {
    if (database.upkeep().succeeds(() -> judge(database, String.valueOf(Integer.MAX_VALUE)))) {
      return;
    }
    // An expression failed for some row, which ended the check.
    for (String table : database.tables()) {
      try {
        judge(database, Quote.text(table));
      } catch (SqliteException e) {
        if (!LocalDatabase.isAboutData(e) || database.upkeep().failingColumns(table).isEmpty()) {
          tolerate(e);
        } else {
          // Plain SQL can leave a virtual column so. What cannot be checked is made anew.
          mend(database, () -> indexesOf(database).rebuildAll(table));
        }
      }
    }
  }

  private void judge(LocalDatabase database, String argument) {
    try (Statement check = database.prepare("PRAGMA integrity_check(" + argument + ")")) {
      while (check.step() == Statement.Step.ROW) {
        String finding = findingOf(check);
        if (isAFleets && ABOUT_AN_INDEX.matcher(finding).lookingAt()) {
          needsReindex = true;
        } else if (!finding.equals("ok") && !ABOUT_A_ROW.matcher(finding).lookingAt()) {
          throw corrupt(finding);
        }
      }
    }
  }

  private void reindex(LocalDatabase database) {
    for (String table : database.tables()) {
      Runnable whole = () -> database.connection().execute("REINDEX main." + Quote.name(table));
      mend(
          database,
          () -> {
            if (!database.upkeep().succeeds(whole)) {
              indexesOf(database).rebuildAll(table);
            }
          });
    }
  }

  /** Any other file is refused for an index that cannot be rebuilt: its owner has it at hand. */
  private ComputedIndexes indexesOf(LocalDatabase database) {
    return new ComputedIndexes(database.upkeep(), /* maySetAside= */ isAFleets);
  }

  /** All of it or none. A fleet's file stays as it is if, say, a UNIQUE column has duplicates. */
  private void mend(LocalDatabase database, Runnable work) {
    database.connection().execute("BEGIN");
    try {
      work.run();
      database.connection().execute("COMMIT");
    } catch (SqliteException e) {
      tolerate(e);
      if (!database.connection().isAutocommit()) {
        database.connection().execute("ROLLBACK");
      }
    }
  }

  private void tolerate(SqliteException error) {
    if (!isAFleets || !LocalDatabase.isAboutData(error)) {
      throw error;
    }
  }

  /**
   * Brings up to date what the app can also do itself, so that no file is refused for it. A failure
   * is undone from a copy: out of time, memory or disk, SQLite's own rollback can fail too.
   */
  void tryExtras() throws IOException {
    if (isUpToDate) {
      return;
    }
    try (DiskFile before = scratch.newUnownedFile()) {
      boolean isKept;
      try (LocalDatabase database = scratch.reopenWatched(file, file.size())) {
        prepare(database);
        FullTextIndexes fullText = fullTextInDoubt(database);
        if (!fullText.someAreTheApps()) {
          return;
        }
        copy(file, before);
        try {
          database.inHalfTheTimeLeft(() -> {
            database.connection().execute("BEGIN");
            fullText.respellTheApps();
            database.connection().execute("COMMIT");
          });
          isKept = file.size() <= Math.max(before.size(), scratch.limits().databaseBytes());
        } catch (SqliteException | Failure _) {
          isKept = false;
        }
      }
      if (!isKept) {
        copy(before, file);
        try (LocalDatabase database = scratch.reopenWatched(file, file.size())) {
          fullTextInDoubt(database).listTheApps();
        }
      }
    }
  }

  private FullTextIndexes fullTextInDoubt(LocalDatabase database) {
    FullTextIndexes fullText = new FullTextIndexes(database.upkeep());
    fullText.setOnlyPatterns(hasThisSqlite);
    return fullText;
  }

  private static void copy(DiskFile from, DiskFile to) throws IOException {
    for (long offset = 0; offset < from.size(); offset += COPY_BYTES) {
      to.write(MemorySegment.ofArray(from.read(offset, COPY_BYTES)), offset);
    }
    to.truncate(from.size());
  }

  void checkVirtualTables(LocalDatabase database) {
    var fullText = new FullTextIndexes(database.upkeep());
    if (!isUpToDate) {
      mend(database, fullTextInDoubt(database)::rebuildStale);
    }
    // It is up to the app to keep such an index and its text alike, or the text at all.
    List<String> unchecked =
        fullText.tables().stream()
            .filter(table -> isAFleets || !table.keepsContent())
            .map(FullTextIndexes.Table::name)
            .toList();
    for (String table :
        database.column("SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage = 0")) {
      boolean isChecked = !unchecked.contains(table);
      try {
        database.prepare("SELECT * FROM main." + Quote.name(table)).close();
      } catch (SqliteException e) {
        // A table whose module is missing could be neither read nor dropped.
        if (isChecked || !e.getMessage().startsWith("no such table")) {
          throw LocalDatabase.explain("the virtual table " + table + " cannot be used", e);
        }
      }
      if (isChecked) {
        String finding =
            database.column("PRAGMA main.integrity_check(" + Quote.text(table) + ")").getFirst();
        if (!finding.equals("ok")) {
          throw corrupt(finding);
        }
      }
    }
  }

  private Failure corrupt(String finding) {
    return Code.BAD_REQUEST.because(subject + " is corrupt: " + finding.replace(IN_B_TREES, ""));
  }
}
