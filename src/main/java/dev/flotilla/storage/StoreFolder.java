package dev.flotilla.storage;

import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;
import static org.rocksdb.WALRecoveryMode.PointInTimeRecovery;
import static org.rocksdb.WALRecoveryMode.SkipAnyCorruptedRecords;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.storage.Rocks.Access;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a store, whose name carries the format's version, and what to do about each state
 * that it can be found in.
 *
 * <pre>
 * whole, or missing                   open it, or make it
 * a newer format                      refuse
 * log damaged past the last fsync     cut the torn tail off
 * log damaged before the last fsync   corrupt
 * any other damage, now or earlier    corrupt
 * corrupt, and peers have the data    set it aside, and start empty
 * corrupt, and the only copy          refuse, and change nothing
 * </pre>
 */
final class StoreFolder {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);
  private static final String PREFIX = "store-v";
  private static final int FORMAT = 1;

  private final Path path;
  private final Path condemnation;
  private final boolean onlyCopy;

  StoreFolder(Path dataDir, boolean onlyCopy) {
    this.path = dataDir.resolve(PREFIX + FORMAT);
    this.condemnation = path.resolve("CORRUPT");
    this.onlyCopy = onlyCopy;
  }

  Rocks open(SyncPoint mark) throws IOException, RocksDBException {
    refuseNewerFormats();
    if (Files.notExists(path)) {
      return create();
    }
    if (Files.notExists(condemnation)) {
      try {
        RecordTypes.check(path);
        return recover(mark);
      } catch (RocksDBException e) {
        if (onlyCopy || !isCorruption(e)) {
          throw e;
        }
        LOG.error("The store in {} is corrupt: {}", path, e.getMessage());
      }
    }
    Path aside = path.resolveSibling("corrupt-" + System.currentTimeMillis());
    Files.move(path, aside);
    LOG.warn("Moved the corrupt store to {}; starting empty, to catch up from peers", aside);
    return create();
  }

  /** Explains an error. If it is corruption, also sees that the next start replaces the store. */
  StoreFailure failure(String step, Exception cause) {
    if (!(cause instanceof RocksDBException error && isCorruption(error))) {
      String message = "cannot %s the store in %s: %s".formatted(step, path, cause.getMessage());
      return new StoreFailure(message, cause, false);
    }
    String message = "the store in %s is corrupt (%s)".formatted(path, cause.getMessage());
    if (onlyCopy) {
      message += ", and no other node can replace its data; restore the folder from a backup";
      return new StoreFailure(message, cause, false);
    }
    try {
      Files.writeString(condemnation, message);
      return new StoreFailure(message, cause, true);
    } catch (IOException e) {
      return new StoreFailure(message + "; remove that folder to refill it from peers", e, false);
    }
  }

  /** A store appears whole or not at all, so one that lacks a file is never taken for a new one. */
  private Rocks create() throws IOException, RocksDBException {
    Path draft = Files.createDirectories(path.resolveSibling("store-draft"));
    MoreFiles.deleteDirectoryContents(draft, RecursiveDeleteOption.ALLOW_INSECURE);
    new Rocks(draft, Access.CREATE, AbsoluteConsistency).close();
    Files.move(draft, path);
    PrivateFiles.syncFolder(path.resolveSibling(""));
    return new Rocks(path, Access.WRITE, AbsoluteConsistency);
  }

  private Rocks recover(SyncPoint mark) throws RocksDBException {
    try {
      return new Rocks(path, Access.WRITE, AbsoluteConsistency);
    } catch (RocksDBException damage) {
      if (!isCorruption(damage) || !isOnlyTorn(mark)) {
        throw damage;
      }
      LOG.info("Cutting off the torn tail of the store's log ({})", damage.getMessage());
      return new Rocks(path, Access.WRITE, PointInTimeRecovery);
    }
  }

  /**
   * Whether nothing shows that the damage was ever synced. The first sync point past it belongs to
   * the fsync that was to cover it, and a second is written only once that fsync has returned.
   */
  private boolean isOnlyTorn(SyncPoint mark) throws RocksDBException {
    SyncPoint beforeDamage = peek(PointInTimeRecovery);
    return !beforeDamage.isBehind(mark)
        && peek(SkipAnyCorruptedRecords).counter() <= beforeDamage.counter() + 1;
  }

  private SyncPoint peek(WALRecoveryMode recovery) throws RocksDBException {
    try (Rocks rocks = new Rocks(path, Access.READ, recovery)) {
      return rocks.syncPoint();
    }
  }

  private void refuseNewerFormats() throws IOException {
    Path dataDir = PrivateFiles.createFolder(path.resolveSibling(""));
    try (DirectoryStream<Path> stores = Files.newDirectoryStream(dataDir, PREFIX + "*")) {
      for (Path store : stores) {
        String version = store.getFileName().toString().substring(PREFIX.length());
        if (version.matches("[0-9]{1,9}") && Integer.parseInt(version) > FORMAT) {
          throw new StoreFailure(
              "%s was written by a newer release of Flotilla; this one reads format %d"
                  .formatted(store, FORMAT));
        }
      }
    }
  }

  /** RocksDB has no code for a file that has gone missing, or that a damaged CURRENT names. */
  private static boolean isCorruption(RocksDBException e) {
    String message = String.valueOf(e.getMessage());
    return (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption)
        || message.contains("No such file or directory")
        || message.contains("File name too long")
        || message.contains("does not exist");
  }
}
