package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.RESPONSE_TOO_LARGE;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.CodedOutputStream;
import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.Value;
import org.jspecify.annotations.Nullable;

/** Writes rows from SQLite's columns, and keeps one pipeline's answer within its limit. */
public final class AnswerWriter {
  /** What an answer asks of its pipeline. */
  interface Terms {
    Tenant tenant();

    boolean isUpkeep();

    boolean refusesInfinity();

    void beforeLongWork();

    void awaitRation(long answerBytes);
  }

  /** About what a value takes in JSON besides its content. */
  static final int VALUE_OVERHEAD_BYTES = 24;

  /** An answer may have this much of errors besides its limit, so that a full one can tell them. */
  private static final int FREE_ERROR_BYTES = 8 << 10;

  /** This text is no longer than the result of a statement that succeeds. */
  private static final String NO_ROOM = "no room to say more";

  private final long limitBytes;
  private final Allowance.Pool pool;
  private final Terms terms;
  private Buffer out = new Buffer();
  private long chargedBytes;
  private int freeErrorBytes;

  /** What has been built and not yet charged to the account, even if it was then dropped. */
  private long unrationedBytes;

  /** What it may grow to without asking the pool. */
  private long grantedBytes;

  /** Null until the answer is large, and again once it has been released. Guarded by this. */
  private @Nullable Allowance allowance;

  private boolean released;

  AnswerWriter(long limitBytes, Allowance.Pool pool, Terms terms) {
    this.limitBytes = limitBytes;
    this.pool = pool;
    this.terms = terms;
  }

  void start(Buffer buffer) {
    out = buffer;
    chargedBytes = 0;
    freeErrorBytes = FREE_ERROR_BYTES;
    unrationedBytes = 0;
    grantedBytes = pool.modestBytes();
    released = false;
  }

  public Buffer out() {
    return out;
  }

  public long chargedBytes() {
    return chargedBytes;
  }

  /** Forgets the rows of a statement that failed. */
  public void refundTo(long earlierBytes) {
    chargedBytes = earlierBytes;
  }

  void charge(long more) {
    unrationedBytes += more;
    if (chargedBytes + more > grantedBytes || unrationedBytes > LargeMessageLimiter.FREE_BYTES) {
      admitLarge(chargedBytes + more);
    }
    chargedBytes += more;
  }

  private void admitLarge(long wantedBytes) {
    terms.beforeLongWork();
    if (wantedBytes > limitBytes) {
      unrationedBytes -= wantedBytes - chargedBytes;
      throw tooLarge();
    }
    if (unrationedBytes > LargeMessageLimiter.FREE_BYTES) {
      long builtBytes = unrationedBytes;
      unrationedBytes = 0;
      terms.awaitRation(builtBytes);
    }
    if (wantedBytes > grantedBytes) {
      grow(wantedBytes);
    }
  }

  private synchronized void grow(long wantedBytes) {
    if (released) {
      throw tooLarge();
    }
    if (allowance == null) {
      allowance = new Allowance(pool, terms::tenant);
    }
    allowance.require(wantedBytes);
    grantedBytes = allowance.grantedBytes();
  }

  /** Gives its share of the node's memory back. For any thread. */
  synchronized void release() {
    released = true;
    if (allowance != null) {
      allowance.trim();
      allowance = null;
    }
  }

  /** Every request gets its error's code, but its message only while there is room. */
  public void writeError(int field, SqlFailure failure) {
    SqlError error = failure.toError();
    int bytes = error.getSerializedSize();
    if (bytes <= freeErrorBytes) {
      freeErrorBytes -= bytes;
    } else {
      try {
        charge(bytes);
      } catch (SqlFailure _) {
        error = error.toBuilder().setMessage(NO_ROOM).build();
      }
    }
    WireWriter.message(out, field, error);
  }

  void writeRow(Statement statement, int columns) {
    charge((long) columns * VALUE_OVERHEAD_BYTES);
    int row = WireWriter.begin(out, StmtResult.ROWS_FIELD_NUMBER);
    for (int column = 0; column < columns; column++) {
      switch (statement.type(column)) {
        case TEXT -> writeText(statement, statement.selectText(column));
        case BLOB -> writeBytes(statement, Value.BLOB_FIELD_NUMBER, statement.selectBlob(column));
        case INTEGER -> {
          int value = WireWriter.begin(out, Row.VALUES_FIELD_NUMBER);
          WireWriter.signed(out, Value.INTEGER_FIELD_NUMBER, statement.getLong(column));
          WireWriter.end(out, value);
        }
        case FLOAT -> {
          WireWriter.header(out, Row.VALUES_FIELD_NUMBER, 1 + Double.BYTES);
          WireWriter.real(
              out, Value.FLOAT_FIELD_NUMBER, checkReadable(statement.getDouble(column)));
        }
        case NULL -> {
          WireWriter.header(out, Row.VALUES_FIELD_NUMBER, 2);
          WireWriter.header(out, Value.NULL_FIELD_NUMBER, 0);
        }
      }
    }
    WireWriter.end(out, row);
  }

  /** libSQL would throw as it read the answer, after the statement had committed. */
  private double checkReadable(double real) {
    if (Double.isInfinite(real) && terms.refusesInfinity() && !terms.isUpkeep()) {
      throw SQLITE_ERROR.because(
          "the statement would return an infinity, which this client cannot read; cast the value to"
              + " text");
    }
    return real;
  }

  /** SQLite can hold text that is not UTF-8, and no encoding of Hrana can. */
  private void writeText(Statement statement, int length) {
    int before = out.size();
    int at = writeBytes(statement, Value.TEXT_FIELD_NUMBER, length);
    if (!Utf8.isWellFormed(out.array(), at, length)) {
      byte[] repaired = new String(out.array(), at, length, UTF_8).getBytes(UTF_8);
      out.truncate(before);
      charge(repaired.length - length);
      beginBytes(Value.TEXT_FIELD_NUMBER, repaired.length);
      out.put(repaired);
    }
  }

  private int writeBytes(Statement statement, int field, int length) {
    charge(length);
    beginBytes(field, length);
    int at = out.extend(length);
    statement.copySelected(out.array(), at, length);
    return at;
  }

  private void beginBytes(int field, int length) {
    int valueBytes = 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length;
    WireWriter.header(out, Row.VALUES_FIELD_NUMBER, valueBytes);
    WireWriter.header(out, field, length);
  }

  private SqlFailure tooLarge() {
    return RESPONSE_TOO_LARGE.because(
        "the answer is over the limit of %s; ask for fewer rows at a time"
            .formatted(SqlFailure.size(limitBytes)));
  }
}
