package dev.flotilla.storage.rocks;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.log.SyncMark;
import dev.flotilla.storage.log.SyncPoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mark in shared memory, mapped so that writing it is no system call.
 *
 * <p>It is named after the node and not the folder: whatever disk the node runs on next overwrites
 * it, so an earlier disk is never vouched for again. Its history follows it in the file.
 */
final class SharedMark implements SyncMark, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMark.class);
  private static final ValueLayout.OfLong WORD = JAVA_LONG.withOrder(BIG_ENDIAN);

  /** Null on a machine without shared memory, where the mark dies with the process. */
  private final @Nullable FileChannel file;

  private final MemorySegment words;

  private final List<SyncPoint> history;

  private SharedMark(@Nullable FileChannel file, MemorySegment words, List<SyncPoint> history) {
    this.file = file;
    this.words = words;
    this.history = new ArrayList<>(history);
  }

  static String fileName(String owner) {
    return "flotilla-" + Hashing.sha256().hashString(owner, UTF_8);
  }

  static SharedMark open(Path sharedMemory, String owner) throws IOException {
    // On a disk, a mark could come through a power loss out of date, and vouch for an old store.
    if (!FileChecks.isFolder(sharedMemory)
        || !Files.getFileStore(sharedMemory).type().equals("tmpfs")) {
      LOG.warn("{} is not shared memory, so each restart will wait for peers", sharedMemory);
      return new SharedMark(null, Arena.ofAuto().allocate(WORD, 2), List.of());
    }
    FileChannel file =
        FileChannel.open(
            sharedMemory.resolve(fileName(owner)),
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    if (file.tryLock() == null) {
      file.close();
      throw new StoreFailure(owner + " is already running on this machine");
    }
    if (file.size() < SyncPoint.BYTES) {
      file.write(ByteBuffer.wrap(SyncPoint.NONE.bytes()), 0);
    }
    byte[] history = Channels.newInputStream(file.position(SyncPoint.BYTES)).readAllBytes();
    return new SharedMark(
        file,
        file.map(MapMode.READ_WRITE, 0, SyncPoint.BYTES, Arena.ofAuto()),
        SyncPoint.allOf(history));
  }

  @Override
  public SyncPoint read() {
    return new SyncPoint(words.getAtIndex(WORD, 0), words.getAtIndex(WORD, 1));
  }

  /** A kill between the words leaves a new incarnation that has promised nothing yet. */
  @Override
  public void write(SyncPoint point) {
    words.setAtIndex(WORD, 0, point.incarnation());
    VarHandle.storeStoreFence();
    words.setAtIndex(WORD, 1, point.counter());
  }

  @Override
  public synchronized List<SyncPoint> history() {
    return List.copyOf(history);
  }

  @Override
  public synchronized void addToHistory(List<SyncPoint> points) {
    history.addAll(points);
    try {
      if (file != null) {
        file.write(ByteBuffer.wrap(SyncPoint.bytesOf(points)), file.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
