package dev.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Set;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;
import org.sqlite.core.DB;

/** Copies one committed state of a user's SQLite file, which a program may be writing. */
final class SqliteFiles {
  private static final String MAGIC = "SQLite format 3\0";

  /** The byte of the header that is 2 in WAL mode. */
  private static final int READ_VERSION = 19;

  /** The page that holds this byte is kept for locks. */
  private static final long LOCK_OFFSET = 1L << 30;

  private static final int WAL_HEADER_BYTES = 32;
  private static final int FRAME_HEADER_BYTES = 24;

  private SqliteFiles() {}

  /** It reads nothing from a pipe. */
  static boolean isOne(Path path) throws IOException {
    return FileChecks.isRegularFile(path) && (hasLog(path) || header(path).startsWith(MAGIC));
  }

  static void copy(Path path, Path copy) throws IOException {
    if (header(path).startsWith("\377", READ_VERSION)) {
      copyBytes(path, copy); // SQLite cannot open it, and the edge will say why.
      return;
    }
    if (header(path).startsWith("\2", READ_VERSION) && copyAtRest(path, copy)) {
      return;
    }
    try (Connection source = DriverManager.getConnection("jdbc:sqlite:" + path.toUri());
        Statement read = source.createStatement()) {
      source.setAutoCommit(false);
      read.execute("PRAGMA schema_version"); // From here on, it holds a read transaction.
      if (hasLog(path)) {
        checkHasEveryPage(path, read);
        copyWithLog(source, copy);
      } else {
        copyBytes(path, copy);
      }
    } catch (SQLException e) {
      throw new IOException("cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  /**
   * To lock a file in WAL mode, SQLite makes files beside it, which a read-only folder refuses.
   * Such a file changes only from its log, so it is whole if it stays the same while it has none.
   */
  private static boolean copyAtRest(Path path, Path copy) throws IOException {
    FileTime modified = Files.getLastModifiedTime(path);
    if (hasLog(path)) {
      return false;
    }
    copyBytes(path, copy);
    if (!hasLog(path)
        && Files.mismatch(path, copy) == -1
        && Files.getLastModifiedTime(path).equals(modified)) {
      return true;
    }
    Files.write(copy, new byte[0]);
    return false;
  }

  /** SQLite would fill what is cut off the file with zeros, and so hide the damage. */
  private static void checkHasEveryPage(Path path, Statement read)
      throws IOException, SQLException {
    long pageSize = pragma(read, "page_size");
    long pageCount = pragma(read, "page_count");
    Set<Long> logged = pagesInWal(Path.of(path.toRealPath() + "-wal"), pageSize);
    long neverWritten = LOCK_OFFSET / pageSize + 1;
    for (long page = Files.size(path) / pageSize + 1; page <= pageCount; page++) {
      if (page != neverWritten && !logged.contains(page)) {
        throw new IOException(path + " is cut short: it lacks page " + page);
      }
    }
  }

  private static long pragma(Statement read, String name) throws SQLException {
    try (ResultSet row = read.executeQuery("PRAGMA " + name)) {
      return row.getLong(1);
    }
  }

  /** The pages of every frame, committed or not. A frame begins with its page's number. */
  private static Set<Long> pagesInWal(Path wal, long pageSize) throws IOException {
    Set<Long> pages = new HashSet<>();
    if (FileChecks.exists(wal)) {
      try (FileChannel log = FileChannel.open(wal)) {
        ByteBuffer number = ByteBuffer.allocate(Integer.BYTES);
        long frame = WAL_HEADER_BYTES;
        while (log.read(number.clear(), frame) == Integer.BYTES) {
          pages.add(Integer.toUnsignedLong(number.getInt(0)));
          frame += FRAME_HEADER_BYTES + pageSize;
        }
      }
    }
    return pages;
  }

  /** Page for page. A VACUUM INTO may give rows other rowids. */
  private static void copyWithLog(Connection source, Path copy) throws SQLException {
    DB database = source.unwrap(SQLiteConnection.class).getDatabase();
    int code = database.backup("main", copy.toString(), null);
    if (code != Codes.SQLITE_OK) {
      throw DB.newSQLException(code, "it could not be copied");
    }
  }

  /** Closing the file drops this process's locks on it, so nothing may be read after this. */
  private static void copyBytes(Path path, Path copy) throws IOException {
    try (OutputStream output = Files.newOutputStream(copy)) {
      Files.copy(path, output);
    }
  }

  /** While a program has a database open, or after it crashed, the file alone is not all of it. */
  private static boolean hasLog(Path path) throws IOException {
    Path real = path.toRealPath();
    return FileChecks.size(Path.of(real + "-wal")) > 0
        || FileChecks.size(Path.of(real + "-journal")) > 0;
  }

  private static String header(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return new String(input.readNBytes(READ_VERSION + 1), ISO_8859_1);
    }
  }
}
