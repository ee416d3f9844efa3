package dev.flotilla.transfer;

import static dev.flotilla.session.Backing.PAGE_BYTES;

import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.ComputedIndexes;
import dev.flotilla.sqlite.DiskFile;
import dev.flotilla.sqlite.SqliteException;
import java.io.IOException;
import java.util.List;

/** Turns an upload into the pages of a sound database, or says what is wrong with it. */
final class DatabaseCheck {
  private DatabaseCheck() {}

  /** The result holds the pages and nothing else. It may be the upload itself, changed. */
  static DiskFile pagesOf(Scratch scratch, DiskFile upload) throws IOException {
    boolean isFile = FileHeader.isSqlite(upload);
    DiskFile file = isFile ? upload : DumpLoader.load(scratch, upload);
    if (file.size() == 0) {
      return file;
    }
    FileHeader.refuseIfCutShort(file);
    FileHeader.leaveWalMode(file);
    String subject = isFile ? "the SQLite file" : "the database that the dump makes";
    try (LocalDatabase database = scratch.openWatched(file, file.size())) {
      database.connection().execute("PRAGMA cell_size_check = ON");
      checkIntegrity(database, subject);
      checkVirtualTables(database);
      checkRowSizes(database, scratch.limits());
      if (database.number("PRAGMA page_size") == PAGE_BYTES && isDense(database)) {
        file.truncate(database.number("PRAGMA page_count") * PAGE_BYTES);
      } else {
        file = database.copyWithPageSize(PAGE_BYTES);
      }
    } catch (SqliteException e) {
      throw LocalDatabase.explain(subject + " cannot be read", e);
    }
    if (file.size() > scratch.limits().databaseBytes()) {
      throw tooLarge(scratch.limits());
    }
    FileHeader.setWriter(file, scratch.library().versionNumber());
    return file;
  }

  /** Free pages are no part of storage, so an upload may bring only a few of them. */
  private static boolean isDense(LocalDatabase database) {
    return 8 * database.number("PRAGMA freelist_count") <= database.number("PRAGMA page_count");
  }

  static Failure tooLarge(Limits limits) {
    return Code.TOO_LARGE.because(
        "the database is over the size limit of " + limits.databaseBytes() + " bytes");
  }

  private static void checkIntegrity(LocalDatabase database, String subject) {
    // Asked for more, SQLite goes on to read the damaged page, and fails without naming it.
    String finding = database.column("PRAGMA integrity_check(1)").getFirst();
    if (!finding.equals("ok") && database.column("PRAGMA quick_check(1)").contains("ok")) {
      // It may be sound under the SQLite that wrote it.
      new ComputedIndexes(database::column).rebuildStale();
      finding = database.column("PRAGMA integrity_check(1)").getFirst();
    }
    if (!finding.equals("ok")) {
      throw Code.BAD_REQUEST.because(
          subject + " is corrupt: " + finding.replace("*** in database main ***\n", ""));
    }
  }

  /** A table whose module is missing could be neither read nor dropped. */
  private static void checkVirtualTables(LocalDatabase database) {
    for (String table :
        database.column("SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage = 0")) {
      try {
        database.prepare("SELECT * FROM " + SqlText.name(table)).close();
      } catch (SqliteException e) {
        throw LocalDatabase.explain("the virtual table " + table + " cannot be used", e);
      }
    }
  }

  private static void checkRowSizes(LocalDatabase database, Limits limits) {
    // Under a name of our own, because the upload may have a table named dbstat.
    database.connection().execute("CREATE VIRTUAL TABLE temp.sizes USING dbstat");
    List<String> tables =
        database.column(
            "SELECT name FROM temp.sizes('main', TRUE) WHERE mx_payload > %d LIMIT 1"
                .formatted(limits.valueBytes()));
    if (!tables.isEmpty()) {
      throw Code.TOO_LARGE.because(
          "a row of %s is over the limit of %d bytes for one value or row"
              .formatted(tables.getFirst(), limits.valueBytes()));
    }
  }
}
