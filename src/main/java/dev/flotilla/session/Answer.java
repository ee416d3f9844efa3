package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.RESPONSE_TOO_LARGE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.Ration;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads rows out of SQLite, and keeps one pipeline's answer within its limit. */
final class Answer {
  /**
   * About what a value takes in JSON besides its content. It also bounds the heap for tiny ones.
   */
  private static final int VALUE_OVERHEAD_BYTES = 24;

  private static final int SHORT_MESSAGE_CHARS = 160;
  private static final Value NULL =
      Value.newBuilder().setNull(Nothing.getDefaultInstance()).build();

  private final long limitBytes;
  private final Allowance.Pool pool;
  private final LongConsumer ration;
  private long bytes;

  /** What has been built since the ration last heard, even if it was then dropped. */
  private long unrationedBytes;

  /** What it may grow to without asking the pool. */
  private long grantedBytes;

  /** Null until the answer is large, and again once it has been released. Guarded by this. */
  private @Nullable Allowance allowance;

  private boolean released;

  /** {@code ration} hears of a large answer's bytes, and may wait or throw. */
  Answer(long limitBytes, Allowance.Pool pool, LongConsumer ration) {
    this.ration = ration;
    this.pool = pool;
    this.grantedBytes = pool.modestBytes();
    this.limitBytes = limitBytes;
  }

  long bytes() {
    return bytes;
  }

  /** Forgets the rows of a statement that failed. */
  void truncate(long earlierBytes) {
    bytes = earlierBytes;
  }

  void charge(long more) {
    if (bytes + more > limitBytes) {
      throw tooLarge();
    }
    unrationedBytes += more;
    if (unrationedBytes > Ration.FREE_BYTES) {
      long builtBytes = unrationedBytes;
      unrationedBytes = 0;
      ration.accept(builtBytes);
    }
    if (bytes + more > grantedBytes) {
      grow(bytes + more);
    }
    bytes += more;
  }

  /** Gives its share of the node's memory back. For any thread. */
  synchronized void release() {
    released = true;
    if (allowance != null) {
      allowance.trim();
      allowance = null;
    }
  }

  private synchronized void grow(long wanted) {
    if (released) {
      throw tooLarge();
    }
    if (allowance == null) {
      allowance = new Allowance(pool);
    }
    allowance.require(wanted);
    grantedBytes = allowance.grantedBytes();
  }

  void chargeColumns(List<Col> columns) {
    for (Col column : columns) {
      charge(VALUE_OVERHEAD_BYTES + column.getSerializedSize());
    }
  }

  /** Every request gets its error, but a long one only while there is room. */
  SqlError error(SqlFailure failure) {
    int length = failure.getMessage().length();
    if (length <= SHORT_MESSAGE_CHARS) {
      bytes += length;
      return failure.toError();
    }
    try {
      charge(length);
      return failure.toError();
    } catch (SqlFailure noRoom) {
      return noRoom.toError();
    }
  }

  Row readRow(Statement statement, int columns) {
    charge((long) columns * VALUE_OVERHEAD_BYTES);
    Row.Builder row = Row.newBuilder();
    for (int column = 0; column < columns; column++) {
      row.addValues(readValue(statement, column));
    }
    return row.build();
  }

  private Value readValue(Statement statement, int column) {
    return switch (statement.type(column)) {
      case NULL -> NULL;
      case INTEGER -> Value.newBuilder().setInteger(statement.getLong(column)).build();
      case FLOAT -> Value.newBuilder().setFloat(statement.getDouble(column)).build();
      case TEXT -> Value.newBuilder().setText(admit(statement.getText(column))).build();
      case BLOB -> Value.newBuilder().setBlob(admit(statement.getBlob(column))).build();
    };
  }

  private ByteString admit(byte[] content) {
    charge(content.length);
    return UnsafeByteOperations.unsafeWrap(content);
  }

  private SqlFailure tooLarge() {
    return RESPONSE_TOO_LARGE.because(
        "the answer is over the limit of %s; ask for fewer rows at a time"
            .formatted(SqlFailure.size(limitBytes)));
  }
}
