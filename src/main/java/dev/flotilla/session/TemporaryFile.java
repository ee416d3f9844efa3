package dev.flotilla.session;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.flotilla.sqlite.VfsFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** What spills from a sort or a temporary table. It is unlinked at once, so a crash leaves none. */
final class TemporaryFile implements VfsFile {
  /** Each file is charged at least this much, which also bounds the descriptors. */
  private static final long LEAST_BYTES = 4 << 20;

  private final FileChannel channel;
  private final Allowance allowance;
  private long chargedBytes = LEAST_BYTES;

  TemporaryFile(Path directory, Allowance allowance) throws IOException {
    allowance.require(LEAST_BYTES);
    Path path = Files.createTempFile(Files.createDirectories(directory), "sql", null);
    this.channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    this.allowance = allowance;
    allowance.add(LEAST_BYTES);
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

  @Override
  public void write(MemorySegment from, long offset) throws IOException {
    long growth = offset + from.byteSize() - chargedBytes;
    if (growth > 0) {
      allowance.take(growth);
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
    allowance.add(-chargedBytes);
    channel.close();
  }
}
