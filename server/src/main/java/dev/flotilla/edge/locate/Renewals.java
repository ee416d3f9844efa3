package dev.flotilla.edge.locate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.wire.routing.AccountView;

/**
 * An unbroken run of current replicas' answers, which together name every account that has changed
 * meanwhile. What is known of any other account is as new as the last of those answers.
 */
final class Renewals {
  private long through;
  private volatile long askedAtNanos;
  private long confirmedNanos;

  Renewals(AccountView first, long askedNanos) {
    this.through = first.getPublished();
    this.askedAtNanos = askedNanos;
    this.confirmedNanos = confirmedBy(first, askedNanos);
  }

  /** The view has every change that was acknowledged before the result. */
  static long confirmedBy(AccountView view, long askedNanos) {
    return askedNanos - MILLISECONDS.toNanos(view.getAgeMillis());
  }

  /** Call it once the accounts that the view names as changed have left the run. */
  void extend(AccountView view, long askedNanos) {
    through = Math.max(through, view.getPublished());
    confirmedNanos = later(confirmedNanos, confirmedBy(view, askedNanos));
    if (askedNanos - askedAtNanos > 0) {
      askedAtNanos = askedNanos;
    }
  }

  /** The last entry of the catalog whose change has been named. */
  long through() {
    return through;
  }

  /** Any thread may ask. */
  long askedAtNanos() {
    return askedAtNanos;
  }

  long confirmedNanos() {
    return confirmedNanos;
  }

  static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }
}
