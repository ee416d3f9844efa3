package dev.flotilla.control.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * The file that one connection to the embedded store has open.
 *
 * <p>A process that is paused in a write keeps the file's lock, which nobody can safely break. So
 * its successor copies the file, and makes the store's name a link to the copy. SQLite names its
 * log after a link's target, so the two files share nothing. At worst the copy lacks the paused
 * process's last write, like any store that has gone back in time.
 */
final class StoreFile {
  private static final String COPY = ".copy-";

  private final Connection connection;
  private final Path opened;
  private final Path name;

  StoreFile(Connection connection) throws SQLException {
    this.connection = connection;
    try (Statement statement = connection.createStatement();
        ResultSet main = statement.executeQuery("PRAGMA database_list")) {
      main.next();
      this.opened = Path.of(main.getString("file"));
    }
    this.name = Path.of(opened.toString().replaceFirst("\\" + COPY + "\\d+$", ""));
  }

  boolean isReplaced() throws IOException {
    return FileChecks.isRegularFile(name) && !name.toRealPath().equals(opened);
  }

  /** Reading needs no lock. The connection is of no use afterward. */
  void replaceWithCopy() throws SQLException, IOException {
    Path folder = name.resolveSibling("");
    Path copy = Files.createTempFile(folder, name.getFileName() + COPY, "");
    boolean isInUse = false;
    try (PreparedStatement vacuum = connection.prepareStatement("VACUUM INTO ?")) {
      vacuum.setString(1, copy.toString());
      vacuum.execute(); // It syncs the copy.
      if (isReplaced()) {
        return;
      }
      Files.setPosixFilePermissions(copy, Files.getPosixFilePermissions(opened));
      Path link = Files.createSymbolicLink(Path.of(copy + "-link"), copy.getFileName());
      PrivateFiles.syncFolder(folder);
      Files.move(link, name, ATOMIC_MOVE);
      isInUse = true;
    } finally {
      if (!isInUse) {
        Files.delete(copy);
      }
    }
    PrivateFiles.syncFolder(folder);
    if (!opened.equals(name)) {
      Files.deleteIfExists(opened);
    }
    Files.deleteIfExists(Path.of(opened + "-wal"));
    Files.deleteIfExists(Path.of(opened + "-shm"));
  }
}
