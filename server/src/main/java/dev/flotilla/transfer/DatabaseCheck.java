package dev.flotilla.transfer;

import static dev.flotilla.sql.connection.Backing.PAGE_BYTES;

import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.schema.ReplicaSchema;
import dev.flotilla.sql.text.RandomRowid;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Turns an upload into the pages of a sound database, or says what is wrong with it. */
final class DatabaseCheck {
  private DatabaseCheck() {}

  /** The result holds the pages and nothing else. It may be the upload itself, changed. */
  static DiskFile pagesOf(TransferSpace scratch, DiskFile upload, QuotedLineEnds reading)
      throws IOException {
    boolean isFile = FileHeader.isSqlite(upload);
    DiskFile file = isFile ? upload : DumpLoader.load(scratch, upload, reading);
    if (file.size() == 0) {
      return file;
    }
    FileHeader.refuseIfCutShort(file);
    FileHeader.refuseIfMvcc(file);
    FileHeader.leaveWalMode(file);
    String subject = isFile ? "the SQLite file" : "the database that the dump makes";
    // A dump's tables may have been filled behind SQLite's back, so its writer vouches for nothing.
    WriterVersion writer = isFile ? FileHeader.writer(file) : new WriterVersion(0);
    Integrity integrity =
        new Integrity(
            scratch, file, subject, writer.withWordsChecked(false), /* isDump= */ !isFile);
    try {
      refuseRandomRowids(scratch, file);
      removeReplicaSchema(scratch, file);
      VectorImport.adoptIndexes(scratch, file);
      integrity.checkOrdinaryTables();
      integrity.tryExtras();
      try (LocalDatabase database = scratch.reopenWatched(file, file.size())) {
        Integrity.prepare(database);
        // A fleet's own export must come back, and works as well as it did.
        if (!writer.mayBeAFleets()) {
          Requirements.check(database);
        }
        integrity.checkVirtualTables(database);
        checkRowSizes(database, scratch.limits());
        if (database.number("PRAGMA page_size") == PAGE_BYTES && isDense(database)) {
          file.truncate(database.number("PRAGMA page_count") * PAGE_BYTES);
        } else {
          file = database.copyWithPageSize(PAGE_BYTES);
        }
      }
    } catch (SqliteException e) {
      throw LocalDatabase.explain(subject + " cannot be read", e);
    }
    if (file.size() > scratch.limits().databaseBytes()) {
      throw tooLarge(scratch.limits());
    }
    FileHeader.setWriter(file, scratch.writerVersionAfter(writer));
    return file;
  }

  private static void refuseRandomRowids(TransferSpace scratch, DiskFile file) throws IOException {
    try (LocalDatabase database = LocalDatabase.unread(scratch, file)) {
      database.connection().admitDumps();
      // SQLite then passes over the definitions that it cannot parse.
      database.connection().execute("PRAGMA writable_schema = ON");
      String tables =
          "SELECT sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%RANDOM%ROWID%'";
      for (String sql : database.column(tables)) {
        Optional<RandomRowid> found = RandomRowid.in(sql);
        if (found.isPresent()) {
          throw found.get().refusal();
        }
      }
    }
  }

  private static void removeReplicaSchema(TransferSpace scratch, DiskFile file) throws IOException {
    try (LocalDatabase database = scratch.openWatched(file, file.size())) {
      Integrity.prepare(database);
      ReplicaSchema.removeFrom(database.connection());
    }
  }

  /** Free pages are no part of storage, so an upload may bring only a few of them. */
  private static boolean isDense(LocalDatabase database) {
    return 8 * database.number("PRAGMA freelist_count") <= database.number("PRAGMA page_count");
  }

  static Failure tooLarge(Limits limits) {
    return Code.TOO_LARGE.because(
        "the database is over the size limit of " + limits.databaseBytes() + " bytes");
  }

  private static void checkRowSizes(LocalDatabase database, Limits limits) {
    // Under a name of our own, because the upload may have a table named dbstat.
    database.connection().execute("CREATE VIRTUAL TABLE temp.sizes USING dbstat");
    List<String> tables =
        database.column(
            "SELECT name FROM temp.sizes('main', TRUE) WHERE mx_payload > %s LIMIT 1"
                .formatted(limits.valueBytes()));
    if (!tables.isEmpty()) {
      throw Code.TOO_LARGE.because(
          "a row of %s is over the limit of %s bytes for one value or row"
              .formatted(tables.getFirst(), limits.valueBytes()));
    }
  }
}
