package dev.flotilla.sim.fleet;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;

/**
 * One call to an edge, as its caller saw it. It has a value or a failure.
 *
 * @param sentAt true time in nanoseconds; no two sendings or answers share one
 */
public record Reply<T>(String call, long sentAt, long answeredAt, T value, Failure failure) {
  public boolean ok() {
    return failure == null;
  }

  public boolean is(Code code) {
    return failure != null && failure.code() == code;
  }

  public boolean unknown() {
    return failure != null && failure.mayHaveApplied();
  }

  /** A repeat may get the first answer, which is only as fresh as the first attempt. */
  public Reply<T> asIfSentAt(long firstSentAt) {
    return new Reply<>(call, firstSentAt, answeredAt, value, failure);
  }

  /** Refused for now, with 429 or 503. */
  public boolean isTransient() {
    return failure != null && (failure.code().httpStatus() == 503 || is(Code.OVERLOADED));
  }

  @Override
  public String toString() {
    return "[%s, %.6f to %.6f s: %s]"
        .formatted(
            call,
            sentAt / 1e9,
            answeredAt / 1e9,
            ok() ? "ok" : failure.code() + " " + failure.getMessage());
  }
}
