package dev.flotilla.sqlite;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.primitives.Ints;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the work that a statement does between two checks within its time, since nothing can stop
 * that work. It is at most the {@link ProgramWeight} times the longest value. So values may be only
 * as long as lets one such run fit in two thirds of the time left, and none is begun too late to
 * end.
 */
public final class UncheckedRun {
  /** A run may end this long after its statement's time. */
  public static final long GRACE_NANOS = 1_000_000_000;

  /** Reading a byte takes at most about a nanosecond, so bytes and nanoseconds are one here. */
  private static final long MAX_NANOS = 1L << 34;

  /** The most of a statement's time that a weight by size may take from it. */
  private static final long MAX_ROUGH_NANOS = 4 * GRACE_NANOS;

  private static final int MAX_TRIGGER_DEPTH = 1000;

  /** The message differs between SQLite's versions. */
  private static final Set<String> TOO_DEEP =
      Set.of("too many levels of trigger recursion", "triggers nested too deep");

  private final Statement statement;
  private final Connection connection;
  private ProgramWeight weight;
  private boolean isWeighed;

  // Of the current attempt.
  private long allowedNanos;
  private boolean mayRecurse;
  private int usualValueLimit;
  private int valueLimit;
  private long longestBytes;
  private int triggerDepth = MAX_TRIGGER_DEPTH;
  private long nanos;

  /** A PRAGMA cannot be explained, since compiling it again would apply it. */
  public UncheckedRun(Statement statement, boolean isPragma) {
    this.statement = statement;
    this.connection = statement.connection();
    this.isWeighed = isPragma || statement.isExplain();
    this.weight =
        isWeighed ? new ProgramWeight(1, ImmutableMultiset.of()) : ProgramWeight.bySize(statement);
  }

  /** Runs a statement that has plenty of time. */
  public boolean within(BooleanSupplier work) {
    begin(2 * MAX_NANOS, /* recursiveTriggers= */ false, /* isUnderWay= */ false);
    try {
      return work.getAsBoolean();
    } catch (SqliteException e) {
      throw explain(e);
    } finally {
      end();
    }
  }

  /** Call it once the arguments are bound, and again after each wait. */
  public void begin(long nanosLeft, boolean recursiveTriggers, boolean isUnderWay) {
    allowedNanos = Math.clamp(nanosLeft / 3 * 2 + GRACE_NANOS, GRACE_NANOS, MAX_NANOS);
    mayRecurse = recursiveTriggers;
    usualValueLimit = connection.usualValueLimit();
    long roughNanos = (long) weight.reads() * usualValueLimit;
    if (!isWeighed
        && !isUnderWay
        && (mayRecurse || roughNanos > Math.min(allowedNanos, MAX_ROUGH_NANOS))) {
      weight = ProgramWeight.of(statement);
      isWeighed = true;
    }
    if (statement.bytesOfArguments(weight.argumentReads()) > allowedNanos) {
      throw tooMuch("compute so many values from a long argument", null);
    }
    valueLimit = Math.min(usualValueLimit, Ints.saturatedCast(allowedNanos / weight.reads()));
    longestBytes = 0;
    nanos = 0;
    if (valueLimit < usualValueLimit) {
      connection.replaceValueLimit(usualValueLimit, valueLimit);
    }
    connection.setRun(this);
    var _ = noteValue(statement.longestArgumentBytes());
  }

  public void end() {
    connection.setRun(null);
    connection.checkWithin(Integer.MAX_VALUE);
    if (valueLimit < usualValueLimit) {
      connection.replaceValueLimit(valueLimit, usualValueLimit);
    }
    if (triggerDepth < MAX_TRIGGER_DEPTH) {
      setTriggerDepth(MAX_TRIGGER_DEPTH);
    }
  }

  /** Says so if an error comes from one of this run's lower limits. */
  public SqliteException explain(SqliteException error) {
    if (error.code() == ResultCode.TOOBIG && valueLimit < usualValueLimit) {
      return tooMuch(
          "meet a value or row of over %s bytes with so many calls in a row".formatted(valueLimit),
          error.getCause());
    }
    return triggerDepth < MAX_TRIGGER_DEPTH && TOO_DEEP.contains(error.getMessage())
        ? tooMuch("take so long a value through so many triggers", error.getCause())
        : error;
  }

  private static SqliteException tooMuch(String work, @Nullable Throwable cause) {
    return new SqliteException(
        ResultCode.TOOBIG,
        "string or blob too big: in the running time that is left, a statement may not %s, so split it"
            .formatted(work),
        cause);
  }

  /** Every long value is in a block of SQLite's. True if that calls for a check of the time. */
  boolean noteValue(long blockBytes) {
    long bytes = Math.min(blockBytes, valueLimit);
    if (bytes <= longestBytes) {
      return false;
    }
    longestBytes = bytes;
    // A short loop has many turns between two checks, and each instruction may read this value.
    connection.checkWithin(Math.clamp(GRACE_NANOS / bytes, 1, Integer.MAX_VALUE));
    nanos = weight.reads() * bytes;
    if (mayRecurse) {
      // SQLite checks on its way into a trigger, and not on its way back.
      setTriggerDepth(Math.clamp(allowedNanos / nanos, 1, MAX_TRIGGER_DEPTH));
      nanos *= triggerDepth;
    }
    return nanos > GRACE_NANOS;
  }

  /** How long one run may take, with the values that the statement has met. */
  long nanos() {
    return nanos;
  }

  private void setTriggerDepth(int depth) {
    triggerDepth = depth;
    connection.setLimit(Connection.Limit.TRIGGER_DEPTH, depth);
  }
}
