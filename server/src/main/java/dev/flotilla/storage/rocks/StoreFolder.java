package dev.flotilla.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.FolderLevel;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.log.LogRecovery.CorruptLog;
import dev.flotilla.storage.log.SyncPoint;
import dev.flotilla.storage.rocks.Rocks.Access;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a store, and what to do about each state that it can be found in. Every format
 * since 2 has the same files, and the {@link FolderLevel} says what their records may hold.
 *
 * <pre>
 * whole, or missing                   open it, or make it
 * format 1                            migrate it
 * a level that this release lacks     refuse, and change nothing
 * log damaged past the last sync      write over the torn tail
 * log damaged before the last sync    corrupt
 * any other damage, now or earlier    corrupt
 * corrupt, and peers have the data    set it aside, and start empty
 * corrupt, and the only copy          refuse, and change nothing
 * </pre>
 */
public final class StoreFolder {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  interface Opener<T> {
    /** Throws if the store of these read-only tables is corrupt. It closes them. */
    void check(Rocks rocks) throws IOException, RocksDBException;

    /** Makes a store of open tables, or closes them and throws. */
    T open(Rocks rocks) throws IOException, RocksDBException;
  }

  private final Path path;
  private final Path format1;
  private final Path copiesNote;
  private volatile boolean onlyCopy;
  private int level;

  /** Where the store is. That is {@link #path}, unless one of format 1 is being opened. */
  private volatile Path existing;

  StoreFolder(Path dataDir, boolean onlyCopy) {
    this.path = dataDir.resolve(FolderLevel.PREFIX + 2);
    this.existing = path;
    this.format1 = dataDir.resolve(FolderLevel.PREFIX + 1);
    this.copiesNote = dataDir.resolve("only-copy");
    this.onlyCopy = onlyCopy;
  }

  /** From now on this counts, and not what the fleet file suggests. */
  void noteOnlyCopy(boolean isOnlyCopy) throws IOException {
    onlyCopy = isOnlyCopy;
    PrivateFiles.write(copiesNote, Boolean.toString(isOnlyCopy).getBytes(UTF_8));
  }

  boolean isOnlyCopy() {
    return onlyCopy;
  }

  /** As it was found by {@link #lock}. */
  int level() {
    return level;
  }

  Path dataDir() {
    return path.resolveSibling("");
  }

  Path logFolder() {
    return path.resolve("log");
  }

  /** Keeps other processes out until it is closed. RocksDB's own lock is only for writers. */
  FileChannel lock() throws IOException {
    level = FolderLevel.read(PrivateFiles.createFolder(dataDir()), Release.THIS);
    FileChannel file = FileChannel.open(path.resolveSibling("lock"), CREATE, WRITE);
    try {
      if (file.tryLock() != null) {
        return file;
      }
    } catch (OverlappingFileLockException e) {
      // This process has it.
    }
    file.close();
    throw new StoreFailure(dataDir() + " is in use by another node");
  }

  <T> T open(SyncPoint mark, Opener<T> opener) throws IOException, RocksDBException {
    if (FileChecks.exists(copiesNote)) {
      onlyCopy = !Arrays.equals(Files.readAllBytes(copiesNote), "false".getBytes(UTF_8));
    }
    T store = openOrReplace(mark, opener);
    PrivateFiles.syncFolder(path);
    FolderLevel.write(dataDir(), level);
    return store;
  }

  private <T> T openOrReplace(SyncPoint mark, Opener<T> opener)
      throws IOException, RocksDBException {
    if (FileChecks.exists(path) && FileChecks.exists(format1)) {
      throw new StoreFailure(
          "there is a store in both %s and %s; remove the one that is not wanted"
              .formatted(format1, path));
    }
    existing = FileChecks.exists(format1) ? format1 : path;
    if (!FileChecks.exists(existing)) {
      return opener.open(create());
    }
    if (!FileChecks.exists(condemnation())) {
      try {
        return opener.open(recover(mark, opener));
      } catch (RocksDBException | CorruptLog e) {
        if (onlyCopy || !isCorruption(e)) {
          throw e;
        }
        LOG.error("The store in {} is corrupt: {}", existing, e.getMessage());
      }
    }
    Path aside = CorruptCopies.setAside(existing);
    LOG.warn("Moved the corrupt store to {}; starting empty, to catch up from peers", aside);
    return opener.open(create());
  }

  /** Explains an error. If it is corruption, also sees that the next start replaces the store. */
  StoreFailure failure(String step, Exception cause) {
    if (!isCorruption(cause)) {
      String message =
          "cannot %s the store in %s: %s".formatted(step, existing, cause.getMessage());
      return new StoreFailure(message, cause, false);
    }
    String message = "the store in %s is corrupt (%s)".formatted(existing, cause.getMessage());
    if (onlyCopy) {
      message +=
          ", and no other node can replace its data; if a restart does not help, restore the folder"
              + " from a backup";
      return new StoreFailure(message, cause, false);
    }
    try {
      Files.writeString(condemnation(), message);
      return new StoreFailure(message, cause, true);
    } catch (IOException e) {
      return new StoreFailure(message + "; remove that folder to refill it from peers", e, false);
    }
  }

  /** A store appears whole or not at all, so one that lacks a file is never taken for a new one. */
  private Rocks create() throws IOException, RocksDBException {
    FolderLevel.write(dataDir(), level);
    Path draft = Files.createDirectories(path.resolveSibling("store-draft"));
    MoreFiles.deleteDirectoryContents(draft, RecursiveDeleteOption.ALLOW_INSECURE);
    new Rocks(draft, Access.CREATE, AbsoluteConsistency).close();
    existing = Files.move(draft, path);
    PrivateFiles.syncFolder(dataDir());
    return new Rocks(path, Access.WRITE, AbsoluteConsistency);
  }

  /** The rename is the one step that changes the format, so a kill leaves one or the other. */
  private Rocks recover(SyncPoint mark, Opener<?> opener) throws IOException, RocksDBException {
    // RocksDB reports a CURRENT that it cannot examine as missing, which counts as corruption.
    var _ = FileChecks.exists(existing.resolve("CURRENT"));
    RecordTypes.check(existing);
    if (FileChecks.exists(format1)) {
      LOG.info("Migrating the store in {} to format {}", format1, level);
      Format1.moveLogIntoTables(format1, mark);
      existing = Files.move(format1, path);
      PrivateFiles.syncFolder(dataDir());
    }
    // Opened for writing, RocksDB deletes the tables that a damaged manifest no longer names.
    opener.check(new Rocks(path, Access.READ, AbsoluteConsistency));
    return new Rocks(path, Access.WRITE, AbsoluteConsistency);
  }

  private Path condemnation() {
    return existing.resolve("CORRUPT");
  }

  /**
   * RocksDB has no code for a file that has gone missing, one that a damaged CURRENT names, or a
   * manifest that ends early. The launcher sees to it that the C library's messages are English.
   */
  public static boolean isCorruption(Exception error) {
    if (!(error instanceof RocksDBException e)) {
      return error instanceof CorruptLog;
    }
    String message = String.valueOf(e.getMessage());
    return (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption)
        || message.contains("No such file or directory")
        || message.contains("File name too long")
        || message.contains("Column family not found")
        || message.contains("does not exist");
  }
}
