package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.SqlFunction.error;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.Statement;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Reads the vectors that one thread's functions are given, and keeps the work on them to the
 * request's time. That work is linear in a vector's bytes and in its dimensions.
 */
final class VectorArguments {
  /** A component counts as this many bytes, however few it is stored in. */
  private static final int COMPONENT_BYTES = 16;

  private static final int MAX_KEPT_TEXT_BYTES = 128 << 10;

  private record Parsed(MemorySegment text, VectorBlob vector) {}

  /** A scan compares each row with the same text, which takes far longer to parse than to match. */
  private @Nullable Parsed last;

  /** A blob has a type of its own, and a text is read as {@code typeOfText}. */
  VectorBlob read(FunctionArguments arguments, int position, VectorType typeOfText) {
    Statement.Type type = arguments.type(position);
    if (type != Statement.Type.BLOB && type != Statement.Type.TEXT) {
      throw error("vector: unexpected value type: got " + type + ", expected TEXT or BLOB");
    }
    MemorySegment bytes = arguments.view(position);
    if (type == Statement.Type.TEXT) {
      arguments.beforeWork(bytes.byteSize());
    }
    VectorBlob vector =
        type == Statement.Type.BLOB ? VectorBlob.of(bytes) : parse(bytes, typeOfText);
    arguments.beforeWork((long) vector.shape().dimensions() * COMPONENT_BYTES);
    return vector;
  }

  private VectorBlob parse(MemorySegment text, VectorType type) {
    if (last != null && last.vector.shape().type() == type && last.text.mismatch(text) < 0) {
      return last.vector;
    }
    VectorBlob vector = VectorBlob.ofText(text, type);
    if (text.byteSize() <= MAX_KEPT_TEXT_BYTES) {
      last = new Parsed(MemorySegment.ofArray(text.toArray(JAVA_BYTE)), vector);
    }
    return vector;
  }
}
