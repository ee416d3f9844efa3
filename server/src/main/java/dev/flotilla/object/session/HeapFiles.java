package dev.flotilla.object.session;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_FULL;

import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.file.VfsFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Stands in for the disk of one session whose data must not be stored on this host. */
final class HeapFiles implements Scratch.Disk {
  private static final long MAX_BYTES = 128 << 20;
  private static final int BLOCK_BYTES = 64 << 10;

  private long heldBytes;

  @Override
  public VfsFile create() {
    return new HeapFile();
  }

  /** The file grows by blocks, since doubling one array would take three times its size. */
  private final class HeapFile implements VfsFile {
    private final List<MemorySegment> blocks = new ArrayList<>();
    private long size;

    @Override
    public int read(MemorySegment into, long offset) {
      int length = Math.clamp(size - offset, 0, (int) into.byteSize());
      for (long done = 0; done < length; ) {
        MemorySegment part = part(offset + done, length - done);
        into.asSlice(done).copyFrom(part);
        done += part.byteSize();
      }
      return length;
    }

    @Override
    public void write(MemorySegment from, long offset) {
      growTo(offset + from.byteSize());
      for (long done = 0; done < from.byteSize(); ) {
        MemorySegment part = part(offset + done, from.byteSize() - done);
        part.copyFrom(from.asSlice(done, part.byteSize()));
        done += part.byteSize();
      }
    }

    /** As many of these bytes as lie in one block. */
    private MemorySegment part(long offset, long bytes) {
      long within = offset % BLOCK_BYTES;
      MemorySegment block = blocks.get((int) (offset / BLOCK_BYTES));
      return block.asSlice(within, Math.min(bytes, BLOCK_BYTES - within));
    }

    private void growTo(long bytes) {
      while ((long) blocks.size() * BLOCK_BYTES < bytes) {
        if (heldBytes >= MAX_BYTES) {
          throw SQLITE_FULL.because(
              "a reduce may sort or group at most " + SqlFailure.size(MAX_BYTES));
        }
        heldBytes += BLOCK_BYTES;
        blocks.add(MemorySegment.ofArray(new byte[BLOCK_BYTES]));
      }
      size = Math.max(size, bytes);
    }

    @Override
    public void truncate(long bytes) {
      size = Math.min(size, bytes);
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void close() {
      heldBytes -= (long) blocks.size() * BLOCK_BYTES;
      blocks.clear();
      size = 0;
    }
  }
}
