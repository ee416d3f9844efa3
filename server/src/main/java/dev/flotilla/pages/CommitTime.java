package dev.flotilla.pages;

/**
 * What is known of the time. A commit is dated by the latest, so that its history never expires
 * early. If the earliest is well before that, the time between them is in doubt.
 */
public record CommitTime(long earliestMillis, long latestMillis) {
  public static CommitTime at(long millis) {
    return new CommitTime(millis, millis);
  }

  public CommitTime plusMillis(long millis) {
    return new CommitTime(earliestMillis + millis, latestMillis + millis);
  }
}
