package dev.flotilla.faults;

import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.RecordedCall;
import java.util.stream.Stream;

/**
 * The time from a node's SIGTERM to its exit.
 *
 * @param edge its host and port, or empty if it is no edge
 */
record CleanStop(String node, String edge, long start, long end) {
  private static final long LIMIT = 20 * Micros.SECOND;
  private static final long LONG_REQUEST = 5 * Micros.SECOND;

  /** For the rest of a transaction whose first statement was the long request, and for the exit. */
  private static final long AFTERMATH = 5 * Micros.SECOND;

  /** It may pass the limit only while a client has a long request under way at its edge. */
  boolean isTimely(Stream<RecordedCall> calls) {
    return end - start <= LIMIT || calls.anyMatch(this::waitedFor);
  }

  private boolean waitedFor(RecordedCall call) {
    return call.edge().equals(edge)
        && call.start() <= end - LONG_REQUEST
        && call.micros() >= LONG_REQUEST
        && call.end() >= end - AFTERMATH;
  }

  @Override
  public String toString() {
    return "%s took %s ms to stop after SIGTERM at %s"
        .formatted(node, (end - start) / 1_000, Micros.timeOfDay(start));
  }
}
