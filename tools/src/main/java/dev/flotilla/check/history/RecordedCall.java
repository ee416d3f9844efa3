package dev.flotilla.check.history;

import dev.flotilla.client.Reply;

/**
 * One request and its reply.
 *
 * @param edge its host and port
 * @param start before the request was sent
 * @param end after the reply came, or the client gave up
 * @param status as in {@link Reply}
 * @param code the HTTP error's code, or that of the first statement that failed, or empty
 * @param answeredBy the id of the object that answered, or empty
 */
public record RecordedCall(
    String edge,
    long start,
    long end,
    int status,
    String code,
    String message,
    String answeredBy,
    boolean retryAfter) {

  /** The request reached its object or the catalog, though a statement may have failed there. */
  public boolean answered() {
    return status / 100 == 2;
  }

  public boolean ok() {
    return answered() && code.isEmpty();
  }

  public boolean notFound() {
    return status == 404;
  }

  public boolean conflict() {
    return status == 409;
  }

  /** Refused for storage. */
  public boolean blocked() {
    return code.equals("BLOCKED");
  }

  public boolean overQuota() {
    return code.equals("QUOTA_EXCEEDED");
  }

  /** Refused for now, with the promise that nothing was or will be applied. */
  public boolean turnedAway() {
    return status == 429 || status == 503;
  }

  /** The request may have been applied, or may be yet. */
  public boolean unknown() {
    return status == Reply.LOST || status == Reply.MALFORMED || (status >= 500 && !turnedAway());
  }

  /** The reply says nothing about the data, so the request is worth repeating. */
  public boolean inconclusive() {
    return status == Reply.NOT_SENT || turnedAway() || unknown();
  }

  public long micros() {
    return end - start;
  }

  @Override
  public String toString() {
    return "%s +%s ms at %s: %s %s %s"
        .formatted(Micros.timeOfDay(start), micros() / 1_000, edge, status, code, message)
        .strip();
  }
}
