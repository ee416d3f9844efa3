package dev.flotilla.sqlite;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;

/** SQL text in native memory, and how far into it {@link Connection#prepareNext} has come. */
public final class Script implements AutoCloseable {
  private static final NativeFunction MALLOC = NativeFunction.libc("malloc");
  private static final NativeFunction FREE = NativeFunction.libc("free");

  private final long start;
  private final long end;
  private long previous;
  private long position;

  /**
   * Copies text that holds no NUL. The memory is not an {@link Arena}'s, because a script may move
   * between threads and closing a shared arena stops them all.
   */
  public Script(String sql) {
    byte[] utf8 = sql.getBytes(StandardCharsets.UTF_8);
    start = MALLOC.callLeaf(utf8.length + 1L, 0);
    if (start == Memory.NULL) {
      throw new OutOfMemoryError("no native memory for SQL text");
    }
    end = start + utf8.length;
    previous = start;
    position = start;
    Memory.slice(start, utf8.length).copyFrom(MemorySegment.ofArray(utf8));
    Memory.slice(end, 1).fill((byte) 0);
  }

  public boolean isFinished() {
    return position == end;
  }

  /** Goes back to the start of the statement that was last prepared, or that failed to be. */
  public void stepBack() {
    position = previous;
  }

  long beginStatement() {
    previous = position;
    return position;
  }

  void endStatement(long tail) {
    position = tail;
  }

  @Override
  public void close() {
    FREE.callLeaf(start, 0);
  }
}
