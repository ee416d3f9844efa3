package dev.flotilla.sqlite;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * SQL text that holds no NUL, in native memory, and how far into it {@link Connection#prepareNext}
 * has come. The memory is not an {@link Arena}'s, because a script may move between threads and
 * closing a shared arena stops them all.
 */
public final class Script implements AutoCloseable {
  private static final NativeFunction MALLOC = NativeFunction.libc("malloc");
  private static final NativeFunction FREE = NativeFunction.libc("free");

  private final long start;
  private final long end;
  private long previous;
  private long position;
  private @Nullable ImmutableSet<SqlFunction> mentioned;

  private Script(long bytes) {
    start = MALLOC.callLeaf(bytes + 1, 0);
    if (start == Memory.NULL) {
      throw new OutOfMemoryError("no native memory for SQL text");
    }
    end = start + bytes;
    previous = start;
    position = start;
    Memory.slice(end, 1).fill((byte) 0);
  }

  public static Script of(String sql) {
    byte[] utf8 = sql.getBytes(StandardCharsets.UTF_8);
    return of(utf8, 0, utf8.length);
  }

  public static Script of(byte[] utf8, int from, int until) {
    Script script = new Script(until - from);
    Memory.putBytes(script.start, utf8, from, until);
    return script;
  }

  /**
   * A part of a file. It is not searched for the names of functions, so it suits only a connection
   * that has them all, as {@link Supervisor#functionsOfSchema} by default sees to.
   */
  public static Script read(VfsFile file, long offset, long bytes) throws IOException {
    Script script = new Script(bytes);
    script.mentioned = ImmutableSet.of();
    try {
      file.read(Memory.slice(script.start, bytes), offset);
      return script;
    } catch (IOException e) {
      script.close();
      throw e;
    }
  }

  /** The text is searched once, however many statements it has. */
  ImmutableSet<SqlFunction> mentions(FunctionLibrary library) {
    if (mentioned == null) {
      mentioned = library.mentionedIn(Memory.getBytes(start, (int) (end - start)));
    }
    return mentioned;
  }

  public boolean isFinished() {
    return position == end;
  }

  /** The bytes that have been prepared so far. */
  public long offset() {
    return position - start;
  }

  public long bytesLeft() {
    return end - position;
  }

  /** Up to this many bytes of what has not been prepared. */
  public String peek(int bytes) {
    return new String(
        Memory.getBytes(position, (int) Math.min(bytes, end - position)), StandardCharsets.UTF_8);
  }

  public boolean continuesWith(String sql) {
    byte[] utf8 = sql.getBytes(StandardCharsets.UTF_8);
    return utf8.length <= bytesLeft()
        && Arrays.equals(utf8, Memory.getBytes(position, utf8.length));
  }

  public void skip(int bytes) {
    position += bytes;
  }

  /** Goes back to the start of the statement that was last prepared, or that failed to be. */
  public void stepBack() {
    position = previous;
  }

  /** Goes on from an offset within the text, such as the end of a statement that failed. */
  public void moveTo(long offset) {
    position = start + Objects.checkIndex(offset, end - start + 1);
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
