package dev.flotilla.edge.manage;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Configuration;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * What a create asks for.
 *
 * @param group with none, a branch of a pinned database joins that one's group, and any other
 *     database joins the default group
 * @param idempotencyKey a repeat with the same one, unless it is empty, gives the first answer
 * @param source set for a branch
 * @param lifetime after which it is deleted, unless it is zero
 */
public record NewDatabase(
    String name,
    Optional<String> group,
    String idempotencyKey,
    Configuration configuration,
    Optional<Source> source,
    Duration lifetime) {

  /** The database to branch, as it is now or as it was at a time. */
  public record Source(String name, Optional<Instant> at) {
    private static final Instant LATEST = Instant.parse("9999-12-31T23:59:59Z");

    public Source {
      if (at.filter(time -> time.isBefore(Instant.EPOCH) || time.isAfter(LATEST)).isPresent()) {
        throw Code.BAD_REQUEST.because("timestamp must be in the years 1970 to 9999");
      }
    }
  }
}
