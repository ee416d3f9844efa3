package dev.flotilla.sqlite.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** A small file on the heap. */
public final class MemoryFile implements VfsFile {
  private byte[] bytes = {};
  private int length;

  @Override
  public int read(MemorySegment into, long offset) {
    int count = Math.clamp(length - offset, 0, (int) into.byteSize());
    MemorySegment.copy(bytes, (int) Math.min(offset, length), into, JAVA_BYTE, 0, count);
    return count;
  }

  @Override
  public void write(MemorySegment from, long offset) {
    int end = Math.toIntExact(offset + from.byteSize());
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * end);
    }
    if (offset > length) {
      // The gap may hold what the file had before it was truncated.
      Arrays.fill(bytes, length, (int) offset, (byte) 0);
    }
    MemorySegment.copy(from, JAVA_BYTE, 0, bytes, (int) offset, (int) from.byteSize());
    length = Math.max(length, end);
  }

  @Override
  public void truncate(long size) {
    length = (int) Math.min(length, size);
  }

  @Override
  public long size() {
    return length;
  }

  /** The memory that it holds, which truncating does not give back. */
  public int capacity() {
    return bytes.length;
  }

  public MemorySegment contents() {
    return MemorySegment.ofArray(bytes).asSlice(0, length);
  }

  @Override
  public void close() {}
}
