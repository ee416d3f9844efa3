package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.SQLITE_INTERRUPT;

import java.util.function.LongSupplier;

/** What one pipeline may do and for how long, and what it has used. */
final class Terms {
  private final boolean readOnly;
  private final long deadlineNanos;
  private final long requestMillis;
  private final LongSupplier nanoClock;
  private final Backing backing;
  private final Answer answer;
  private final Allowance.Debt committedPages;
  private volatile boolean interrupted;
  private boolean upkeep;
  private long rowsRead;

  Terms(boolean readOnly, long deadlineNanos, Sessions.Shared shared, Backing backing) {
    this.backing = backing;
    this.readOnly = readOnly;
    this.deadlineNanos = deadlineNanos;
    this.requestMillis = shared.limits().requestMillis();
    this.nanoClock = shared.nanoClock();
    this.answer = new Answer(shared.limits().answerBytes(), shared.answers(), this::awaitRation);
    this.committedPages = new Allowance.Debt(shared.stagedPages());
  }

  boolean isReadOnly() {
    return readOnly;
  }

  /** Whether the statements are ours for now. They may always write, and count for nothing. */
  boolean isUpkeep() {
    return upkeep;
  }

  void setUpkeep(boolean upkeep) {
    this.upkeep = upkeep;
  }

  Answer answer() {
    return answer;
  }

  /** A commit's pages stay on the heap until they have been replicated. */
  Allowance.Debt committedPages() {
    return committedPages;
  }

  long nowNanos() {
    return nanoClock.getAsLong();
  }

  /** For any thread. */
  void interrupt() {
    interrupted = true;
  }

  boolean isOutOfTime() {
    return nowNanos() - deadlineNanos >= 0;
  }

  /** Throws if the pipeline has to stop. */
  void check() {
    checkInterrupt();
    if (isOutOfTime()) {
      throw SQLITE_INTERRUPT.because(
          "interrupted: out of time; the limit on a request's running time is %d ms"
              .formatted(requestMillis));
    }
  }

  private void checkInterrupt() {
    if (interrupted) {
      throw SQLITE_INTERRUPT.because("interrupted");
    }
  }

  private void awaitRation(long answerBytes) {
    while (!backing.takeRation(answerBytes)) {
      if (isOutOfTime()) {
        throw SQLITE_INTERRUPT.because(
            ("interrupted: out of time behind the account's other large answers; the limit on a"
                    + " request's running time is %d ms")
                .formatted(requestMillis));
      }
      checkInterrupt();
    }
  }

  void addRowsRead(long rows) {
    rowsRead += upkeep ? 0 : rows;
  }

  long rowsRead() {
    return rowsRead;
  }
}
