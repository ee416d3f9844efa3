package dev.flotilla.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The round trips that nodes add to their connections, so that a fleet on one machine behaves like
 * one that is spread out.
 *
 * @param regionMillis between nodes of different regions; the same as between sites unless it is
 *     set
 * @param siteMillis between nodes of different sites in one region
 */
public record Delays(@Nullable Double regionMillis, @Nullable Double siteMillis) {
  public static final Delays NONE = new Delays(null, null);

  private static final int MAX_MILLIS = 1_000;

  public Delays {
    check("region_millis", regionMillis);
    check("site_millis", siteMillis);
  }

  /** Throws if a delay is out of range, and calls it {@code name} in the message. */
  public static void check(String name, @Nullable Double millis) {
    checkArgument(
        millis == null || (millis >= 0 && millis <= MAX_MILLIS),
        "%s must be from 0 to %s milliseconds",
        name,
        MAX_MILLIS);
  }

  public Duration roundTrip(NodeEntry from, String toSite, String toRegion) {
    if (from.site().equals(toSite)) {
      return Duration.ZERO;
    }
    double near = requireNonNullElse(siteMillis, 0.0);
    double far = requireNonNullElse(regionMillis, near);
    return Duration.ofNanos(Math.round(1e6 * (from.region().equals(toRegion) ? near : far)));
  }
}
