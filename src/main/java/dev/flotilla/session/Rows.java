package dev.flotilla.session;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.StmtResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a statement's rows. Once the answer is large they are kept encoded: as objects they take
 * ten times the memory, and each collection would stop the node to copy them.
 */
final class Rows {
  private static final int UNENCODED_BYTES = 64 << 10;

  private final StmtResult.Builder result;
  private final Answer answer;

  /** Its arrays grow, and are soon too large for a collection to copy. */
  private ByteString.@Nullable Output encoded;

  Rows(StmtResult.Builder result, Answer answer) {
    this.result = result;
    this.answer = answer;
  }

  /** Takes a row for which the answer has been charged. */
  void add(Row row) {
    if (answer.bytes() <= UNENCODED_BYTES) {
      result.addRows(row);
      return;
    }
    if (encoded == null) {
      encoded = ByteString.newOutput();
    }
    try {
      row.writeDelimitedTo(encoded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Call it after the last row. */
  void flush() {
    if (encoded != null) {
      result.setMoreRows(encoded.toByteString());
    }
  }
}
