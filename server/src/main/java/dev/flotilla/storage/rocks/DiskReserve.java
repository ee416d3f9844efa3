package dev.flotilla.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.runtime.Libc;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.Store;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the room on a disk, and holds some of it back in a file. When the disk is nearly full,
 * whoever filled it, the file is deleted: the node can then still start, log a delete and compact.
 * Thread-safe.
 */
final class DiskReserve {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);

  /** A test that runs hundreds of nodes on one disk sets the property to less. */
  private static final long MAX_BYTES = Long.getLong("flotilla.reserve.mib", 128) << 20;

  private static final Duration FRESH = Duration.ofMillis(50);

  private static final MethodHandle OPEN =
      Libc.function("creat", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle ALLOCATE =
      Libc.function(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private record Reading(Store.Room room, long nanos) {}

  private final Path file;
  private final FileStore disk;
  private final long bytes;
  private volatile boolean held;
  private volatile Reading latest;

  /** Starts with the reserve released, so that opening a store has all the room there is. */
  DiskReserve(Path dataDir) throws IOException {
    this.file = dataDir.resolve("reserve");
    this.disk = Files.getFileStore(dataDir);
    this.bytes = Math.min(MAX_BYTES, disk.getTotalSpace() / 16);
    Files.deleteIfExists(file);
    this.latest = measure();
  }

  Store.Room room() {
    Reading reading = latest;
    if (System.nanoTime() - reading.nanos > FRESH.toNanos()) {
      try {
        reading = measure();
        latest = reading;
      } catch (IOException e) {
        return reading.room; // The next write to this disk will say what is wrong with it.
      }
    }
    return reading.room;
  }

  /** Releases the reserve or takes it again, as the room asks. It may block for a moment. */
  void adjust() throws IOException {
    long free = room().freeBytes();
    if (held && free < bytes) {
      release();
    } else if (!held && free > 2 * bytes) {
      take();
    }
  }

  /** Returns whether there was anything to release. */
  synchronized boolean release() throws IOException {
    if (!held) {
      return false;
    }
    LOG.warn("The disk is nearly full, so its reserve of {} MiB is released", bytes >> 20);
    Files.deleteIfExists(file);
    held = false;
    latest = measure();
    return true;
  }

  /** On a file system that cannot allocate ahead, the reserve is only left out of the room. */
  private synchronized void take() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = Libc.call(OPEN, arena.allocateFrom(file.toString()), 0b110_000_000);
      Libc.call(ALLOCATE, descriptor, 0, 0L, bytes);
      Libc.call(CLOSE, descriptor);
    }
    held = true;
    latest = measure();
  }

  private Reading measure() throws IOException {
    long owed = bytes - (held ? FileChecks.size(file) : 0);
    long free = Math.max(0, disk.getUsableSpace() - owed);
    return new Reading(new Store.Room(free, disk.getTotalSpace()), System.nanoTime());
  }
}
