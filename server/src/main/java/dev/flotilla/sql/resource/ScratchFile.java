package dev.flotilla.sql.resource;

import dev.flotilla.limits.Tenant;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A file of one transaction, counted against its account's part of the {@link Scratch}. Only the
 * session's thread writes it. Any thread may read or close it.
 */
public final class ScratchFile implements VfsFile {
  private static final long DRAW_BYTES = 1 << 20;

  private final Scratch scratch;
  private final VfsFile file;
  private final DiskUser user;
  private final BooleanSupplier onlyDeletes;
  private final Tenant tenant;
  private long usedBytes;
  private long drawnBytes;
  private boolean closed;

  ScratchFile(Scratch scratch, VfsFile file, DiskUser user, BooleanSupplier onlyDeletes) {
    this.scratch = scratch;
    this.file = file;
    this.user = user;
    this.onlyDeletes = onlyDeletes;
    this.tenant = user.tenant();
  }

  /** Null once it has been closed. */
  public synchronized byte @Nullable [] read(long offset, int length) {
    if (closed) {
      return null;
    }
    byte[] bytes = new byte[length];
    if (read(MemorySegment.ofArray(bytes), offset) < length) {
      throw new IllegalStateException("a scratch file ends early");
    }
    return bytes;
  }

  @Override
  public synchronized int read(MemorySegment into, long offset) {
    try {
      return file.read(into, offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For a file with no holes. */
  @Override
  public synchronized void write(MemorySegment from, long offset) {
    write(from, offset, Math.max(0, offset + from.byteSize() - usedBytes));
  }

  /** {@code newBytes} of it go where nothing has been written before. */
  synchronized void write(MemorySegment from, long offset, long newBytes) {
    if (usedBytes + newBytes > drawnBytes) {
      long more = Math.max(newBytes, DRAW_BYTES);
      scratch.draw(tenant, more, user, onlyDeletes.getAsBoolean());
      drawnBytes += more;
    }
    usedBytes += newBytes;
    try {
      file.write(from, offset);
    } catch (IOException e) {
      throw Scratch.failureToWrite(e, user);
    }
  }

  @Override
  public synchronized void truncate(long bytes) throws IOException {
    file.truncate(bytes);
  }

  @Override
  public synchronized long size() throws IOException {
    return file.size();
  }

  /** Freeing a large file takes long, so it is not for the loop. */
  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      scratch.giveBack(tenant, drawnBytes);
    }
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
