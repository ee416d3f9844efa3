package dev.flotilla.transfer;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.text.TextWork;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What one transfer works with. Closing it closes all that it was given. One thread at a time. */
final class TransferSpace implements Closeable, TextWork.Bounds {
  /** A transfer leaves this much of the disk free, because the node's store may share it. */
  private static final long SPARE_DISK_BYTES = 1L << 30;

  private static final long BYTES_PER_DISK_CHECK = 32 << 20;

  /** Room for a dump in hexadecimal, the database that it makes, and the sort for an index. */
  private static final int DATABASES_OF_DISK = 5;

  private final Sqlite library;
  private final Limits limits;
  private final LongSupplier nanoClock;
  private final Path directory;
  private final FairPool sqlMemory;
  private final Deque<Closeable> owned = new ArrayDeque<>();
  private final TransferMemory textMemory;
  private @Nullable LocalDatabase latest;
  private @Nullable DiskFile input;
  private volatile @Nullable LocalDatabase watched;
  private int fleetLevel = Integer.MAX_VALUE;
  private long usedBytes;
  private long checkedBytes;

  TransferSpace(
      Sqlite library, Limits limits, LongSupplier nanoClock, Path directory, FairPool sqlMemory) {
    this.sqlMemory = sqlMemory;
    this.nanoClock = nanoClock;
    this.library = library;
    this.limits = limits;
    this.directory = directory;
    this.textMemory = newMemory();
  }

  Sqlite library() {
    return library;
  }

  /** Call it before any work, since all of a transfer must compute in one way. */
  TransferSpace keepingTo(int level) {
    fleetLevel = level;
    return this;
  }

  Edition edition() {
    return Edition.atLevel(fleetLevel);
  }

  WriterVersion writerVersion() {
    return WriterVersion.of(library, edition());
  }

  /** For an upload. Its host checks its full-text words, unless a fleet has done so already. */
  WriterVersion writerVersionAfter(WriterVersion writer) {
    return writerVersion()
        .withWordsChecked(
            fleetLevel >= WriterVersion.CHECKED_WORDS_LEVEL
                && writer.equals(writerVersion().withWordsChecked(true)));
  }

  Limits limits() {
    return limits;
  }

  TransferMemory newMemory() {
    return new TransferMemory(sqlMemory, limits.queryMemoryBytes() / 2);
  }

  /** The transfer's work on text may last as long as that of this connection. */
  void takeTimeFrom(LocalDatabase database) {
    latest = database;
  }

  @Override
  public void checkTime() {
    if (latest != null) {
      latest.checkProgress();
    }
  }

  @Override
  public void reserve(long bytes) {
    try {
      textMemory.require(bytes);
    } catch (Failure failure) {
      throw failure.code().because("the schema's text cannot be read: " + failure.getMessage());
    }
  }

  long nowNanos() {
    return nanoClock.getAsLong();
  }

  /** What the transfer starts from: an upload, or a snapshot to dump. */
  DiskFile input() throws IOException {
    if (input == null) {
      input = newFile();
    }
    return input;
  }

  DiskFile appendToInput(byte[] bytes) throws IOException {
    DiskFile file = input();
    file.write(MemorySegment.ofArray(bytes), file.size());
    return file;
  }

  /** False if the disk takes no more. The input is then given up. */
  boolean tryAppendToInput(byte[] bytes) throws IOException {
    try {
      appendToInput(bytes);
      return true;
    } catch (IOException | Failure _) {
      if (input != null) {
        owned.remove(input);
        input.close();
        input = null;
      }
      return false;
    }
  }

  /** A file that lasts as long as the transfer. */
  DiskFile newFile() throws IOException {
    return own(newUnownedFile());
  }

  DiskFile newUnownedFile() throws IOException {
    return new DiskFile(directory, this::charge);
  }

  /** Opens a file of which the SQL is a stranger's, and starts its clock. */
  LocalDatabase openWatched(DiskFile file, long inputBytes) {
    LocalDatabase database = new LocalDatabase(this, file, inputBytes);
    watched = database;
    return database;
  }

  /** Opens a file again, within the time that the last connection had left. */
  LocalDatabase reopenWatched(DiskFile file, long inputBytes) {
    LocalDatabase last = requireNonNull(watched);
    LocalDatabase database = openWatched(file, inputBytes);
    database.takeClockOf(last);
    return database;
  }

  <T extends Closeable> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  private void charge(long bytes) {
    if (bytes > 0
        && usedBytes + bytes > DATABASES_OF_DISK * limits.databaseBytes() + BYTES_PER_DISK_CHECK) {
      throw DatabaseCheck.tooLarge(limits);
    }
    if (usedBytes + bytes > checkedBytes + BYTES_PER_DISK_CHECK) {
      if (directory.toFile().getUsableSpace() < SPARE_DISK_BYTES) {
        throw Code.UNAVAILABLE.because("this edge has too little free disk for the transfer");
      }
      checkedBytes = usedBytes + bytes;
    }
    usedBytes += bytes;
  }

  @Override
  public void close() throws IOException {
    textMemory.release();
    while (!owned.isEmpty()) {
      owned.pop().close();
    }
  }
}
