package dev.flotilla.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's last sync point, kept in shared memory. It outlives the process but not the machine, and
 * is no part of any copy of the disk, so it can vouch for a store where the store cannot.
 *
 * <p>It is named after the node and not the folder: whatever disk the node runs on next overwrites
 * it, so an earlier disk is never vouched for again.
 */
final class Mark implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Mark.class);

  /** Null on a machine without shared memory. */
  private final @Nullable FileChannel file;

  private Mark(@Nullable FileChannel file) {
    this.file = file;
  }

  static Mark open(Path sharedMemory, String owner) throws IOException {
    // On a disk, a mark could come through a power loss out of date, and vouch for an old store.
    if (!Files.isDirectory(sharedMemory)
        || !Files.getFileStore(sharedMemory).type().equals("tmpfs")) {
      LOG.warn("{} is not shared memory, so each restart will wait for peers", sharedMemory);
      return new Mark(null);
    }
    FileChannel file =
        FileChannel.open(
            sharedMemory.resolve("flotilla-" + Hashing.sha256().hashString(owner, UTF_8)),
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    if (file.tryLock() == null) {
      file.close();
      throw new StoreFailure(owner + " is already running on this machine");
    }
    return new Mark(file);
  }

  SyncPoint read() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(SyncPoint.BYTES);
    boolean whole = file != null && file.read(bytes, 0) == SyncPoint.BYTES;
    return whole ? SyncPoint.of(bytes.array()) : SyncPoint.NONE;
  }

  /** One small write within one page, which a kill cannot tear. */
  void write(SyncPoint point) throws IOException {
    if (file != null) {
      file.write(ByteBuffer.wrap(point.bytes()), 0);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
