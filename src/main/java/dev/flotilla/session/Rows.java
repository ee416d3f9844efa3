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

  /** Larger arrays would be too large for the young generation, and so set off a marking cycle. */
  private static final int PIECE_BYTES = 256 << 10;

  private final StmtResult.Builder result;
  private final Answer answer;
  private ByteString.@Nullable Output piece;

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
    if (piece == null) {
      piece = ByteString.newOutput();
    }
    try {
      row.writeDelimitedTo(piece);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (piece.size() >= PIECE_BYTES) {
      flush();
    }
  }

  /** Call it after the last row. */
  void flush() {
    if (piece != null) {
      result.setMoreRows(result.getMoreRows().concat(piece.toByteString()));
      piece = null;
    }
  }
}
