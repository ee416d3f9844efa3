package dev.flotilla.storage.rocks;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.log.SegmentFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A log's files in a folder. They are written past the page cache, and synced by the write itself,
 * so a sync is one system call that leaves the file system's own journal alone.
 */
final class DirectFiles implements SegmentFiles, AutoCloseable {
  private static final String ENDING = ".log";
  private static final int BLOCK_BYTES = 4096;

  /** Small enough that a sync does not wait long behind one such write. */
  private static final int ZEROS_BYTES = 256 << 10;

  private static final OpenOption DIRECT = directOption();

  private final Path folder;
  private final DiskReserve reserve;
  private final Faults faults;
  private @Nullable FileChannel current;
  private long currentSegment;

  DirectFiles(Path folder, DiskReserve reserve, Faults faults) throws IOException {
    this.folder = PrivateFiles.createFolder(folder);
    this.reserve = reserve;
    this.faults = faults;
    renameLocalDigits();
    // The last run may have been killed between a change of a name and its sync.
    PrivateFiles.syncFolder(folder);
  }

  /** Format 2 was written with the digits of the machine's locale. */
  private void renameLocalDigits() throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      if (file.getFileName().toString().matches("\\p{Nd}{12}\\" + ENDING)) {
        Files.move(file, path(Long.parseLong(MoreFiles.getNameWithoutExtension(file))));
      }
    }
  }

  @Override
  public List<Long> list() {
    try {
      return MoreFiles.listFiles(folder).stream()
          .filter(file -> file.getFileName().toString().matches("[0-9]{12}\\" + ENDING))
          .map(file -> Long.valueOf(MoreFiles.getNameWithoutExtension(file)))
          .toList();
    } catch (IOException e) {
      throw faults.fail("read", e);
    }
  }

  @Override
  public void read(long segment, byte[] into) {
    Arrays.fill(into, (byte) 0);
    try {
      if (FileChecks.exists(path(segment))) {
        try (InputStream file = Files.newInputStream(path(segment))) {
          file.readNBytes(into, 0, into.length);
        }
      }
    } catch (IOException e) {
      throw faults.fail("read", e);
    }
  }

  @Override
  public void write(long segment, int offset, ByteBuffer blocks) {
    try {
      reserve.adjust();
      try {
        writeCurrent(segment, offset, blocks);
      } catch (IOException e) {
        if (!Faults.isOutOfSpace(e) || !reserve.release()) {
          throw e;
        }
        writeCurrent(segment, offset, blocks.rewind());
      }
    } catch (IOException e) {
      throw faults.fail("sync", e);
    }
  }

  @Override
  public boolean tryAllocate(long segment, int bytes) {
    if (reserve.room().freeBytes() < 2L * bytes) {
      return false;
    }
    ByteBuffer zeros = ByteBuffer.allocate(ZEROS_BYTES);
    try (FileChannel file = open(segment)) {
      for (int offset = 0; offset < bytes; offset += ZEROS_BYTES) {
        writeFully(file, offset, zeros.clear());
      }
      return true;
    } catch (IOException e) {
      if (Faults.isOutOfSpace(e)) {
        return false;
      }
      throw faults.fail("write to", e);
    }
  }

  @Override
  public void rename(long segment, long to) {
    try {
      Files.move(path(segment), path(to), ATOMIC_MOVE);
      PrivateFiles.syncFolder(folder);
    } catch (IOException e) {
      throw faults.fail("write to", e);
    }
  }

  @Override
  public void delete(long segment) {
    try {
      Files.delete(path(segment));
    } catch (IOException e) {
      throw faults.fail("write to", e);
    }
  }

  @Override
  public void close() throws IOException {
    if (current != null) {
      current.close();
      current = null;
    }
  }

  private void writeCurrent(long segment, int offset, ByteBuffer blocks) throws IOException {
    if (current == null || currentSegment != segment) {
      close();
      boolean isNew = !FileChecks.exists(path(segment));
      current = open(segment);
      currentSegment = segment;
      if (isNew) {
        PrivateFiles.syncFolder(folder);
      }
    }
    writeFully(current, offset, blocks);
  }

  private static void writeFully(FileChannel file, int offset, ByteBuffer bytes)
      throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, offset + bytes.position());
    }
  }

  /** Some file systems have no direct writes, or want them in larger blocks. */
  private FileChannel open(long segment) throws IOException {
    if (BLOCK_BYTES % Files.getFileStore(folder).getBlockSize() == 0) {
      try {
        return FileChannel.open(path(segment), CREATE, WRITE, DSYNC, DIRECT);
      } catch (IOException | UnsupportedOperationException e) {
        // Any other cause is met again below.
      }
    }
    return FileChannel.open(path(segment), CREATE, WRITE, DSYNC);
  }

  /** The JDK exports it, but naming it draws a warning that cannot be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no direct writes", e);
    }
  }

  private Path path(long segment) {
    return folder.resolve(String.format(Locale.ROOT, "%012d%s", segment, ENDING));
  }
}
