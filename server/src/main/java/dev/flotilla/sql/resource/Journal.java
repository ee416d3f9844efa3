package dev.flotilla.sql.resource;

import static java.util.Objects.requireNonNullElseGet;

import dev.flotilla.runtime.Undoing;
import dev.flotilla.sqlite.file.MemoryFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** What SQLite undoes a transaction or a statement from: in memory, until it outgrows that. */
public final class Journal implements VfsFile {
  private static final int MAX_SPARE_BYTES = 128 << 10;

  /**
   * The memory of the last journal that a thread closed, which its next one need not grow again.
   */
  private static final ThreadLocal<@Nullable MemoryFile> SPARE = new ThreadLocal<>();

  private final Scratch.Disk disk;
  private final long memoryBytes;
  private VfsFile file;

  public Journal(Scratch.Disk disk, long memoryBytes) {
    this.disk = disk;
    this.memoryBytes = memoryBytes;
    this.file = requireNonNullElseGet(SPARE.get(), MemoryFile::new);
    SPARE.set(null);
  }

  @Override
  public int read(MemorySegment into, long offset) throws IOException {
    Undoing.note();
    return file.read(into, offset);
  }

  @Override
  public void write(MemorySegment from, long offset) throws IOException {
    if (offset + from.byteSize() > memoryBytes && file instanceof MemoryFile small) {
      VfsFile large = disk.create();
      try {
        large.write(small.contents(), 0);
      } catch (IOException | RuntimeException e) {
        large.close();
        throw e;
      }
      file = large;
    }
    file.write(from, offset);
  }

  @Override
  public void truncate(long bytes) throws IOException {
    file.truncate(bytes);
  }

  @Override
  public long size() throws IOException {
    return file.size();
  }

  @Override
  public void close() throws IOException {
    file.close();
    if (file instanceof MemoryFile small && small.capacity() <= MAX_SPARE_BYTES) {
      small.truncate(0);
      SPARE.set(small);
      // Closing this journal again must not touch the next one's memory.
      file = new MemoryFile();
    }
  }
}
