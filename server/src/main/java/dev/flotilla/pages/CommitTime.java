package dev.flotilla.pages;

/**
 * What is known of the time. A commit is dated by the latest, so that its history never expires
 * early. If the earliest is well before that, the time between them is in doubt. While no majority
 * bears the time out, {@code disputedMillis} is how far the clocks are apart, and otherwise 0.
 *
 * @param isProvisional the latest rests only on a jump of this node's clock, which a comparison may
 *     yet refute. Commits' times never go back, so none must be logged with it before that.
 */
public record CommitTime(
    long earliestMillis, long latestMillis, long disputedMillis, boolean isProvisional) {
  public CommitTime(long earliestMillis, long latestMillis, long disputedMillis) {
    this(earliestMillis, latestMillis, disputedMillis, /* isProvisional= */ false);
  }

  public CommitTime(long earliestMillis, long latestMillis) {
    this(earliestMillis, latestMillis, 0);
  }

  public static CommitTime at(long millis) {
    return new CommitTime(millis, millis);
  }

  public CommitTime plusMillis(long millis) {
    return new CommitTime(
        earliestMillis + millis, latestMillis + millis, disputedMillis, isProvisional);
  }
}
