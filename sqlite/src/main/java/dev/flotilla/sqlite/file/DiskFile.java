package dev.flotilla.sqlite.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A scratch file. It is unlinked as soon as it is made, so a crash leaves nothing behind. */
public final class DiskFile implements VfsFile {
  /** Each file is charged at least this much, so a bound on bytes also bounds descriptors. */
  public static final long LEAST_BYTES = 4 << 20;

  private final FileChannel channel;
  private final LongConsumer charge;
  private long chargedBytes = LEAST_BYTES;
  private int owners = 1;

  /**
   * Makes an empty file.
   *
   * @param charge is told of each growth beforehand, which it refuses by throwing, and of the total
   *     as a negative number at the end
   */
  public DiskFile(Path directory, LongConsumer charge) throws IOException {
    charge.accept(LEAST_BYTES);
    try {
      Path path = Files.createTempFile(Files.createDirectories(directory), "sql", null);
      this.channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      charge.accept(-LEAST_BYTES);
      throw e;
    }
    this.charge = charge;
  }

  private DiskFile(FileChannel channel) {
    this.channel = channel;
    this.charge = _ -> {};
  }

  /** Opens a user's own file, which is charged to nobody and stays when it is closed. */
  public static DiskFile open(Path path) throws IOException {
    return new DiskFile(FileChannel.open(path, READ, WRITE));
  }

  /** Adds an owner. The file lasts until each has closed it. */
  @Override
  public DiskFile share() {
    owners++;
    return this;
  }

  @Override
  public int read(MemorySegment into, long offset) throws IOException {
    ByteBuffer buffer = into.asByteBuffer();
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        break;
      }
    }
    return buffer.position();
  }

  /** The bytes from an offset, fewer than {@code length} if the file ends first. */
  public byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[Math.clamp(size() - offset, 0, length)];
    read(MemorySegment.ofArray(bytes), offset);
    return bytes;
  }

  @Override
  public void write(MemorySegment from, long offset) throws IOException {
    long growth = offset + from.byteSize() - chargedBytes;
    if (growth > 0) {
      charge.accept(growth);
      chargedBytes += growth;
    }
    ByteBuffer buffer = from.asByteBuffer();
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
  }

  @Override
  public void truncate(long bytes) throws IOException {
    channel.truncate(bytes);
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    if (--owners == 0) {
      charge.accept(-chargedBytes);
      channel.close();
    }
  }
}
