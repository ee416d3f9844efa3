package dev.flotilla.edge.manage;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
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

  /** A database's content: as it is now, or as it was at a time or a checkpoint. */
  public record Source(
      String name, Optional<Instant> at, Optional<String> checkpoint, boolean schemaOnly) {
    private static final Instant LATEST = Instant.parse("9999-12-31T23:59:59Z");

    public Source {
      if (at.filter(time -> time.isBefore(Instant.EPOCH) || time.isAfter(LATEST)).isPresent()) {
        throw Code.BAD_REQUEST.because("timestamp must be in the years 1970 to 9999");
      }
      if (at.isPresent() && checkpoint.isPresent()) {
        throw Code.BAD_REQUEST.because("give \"timestamp\" or \"checkpoint\", and not both");
      }
      checkpoint.ifPresent(CheckpointCalls::checkName);
    }

    public Source(String name, Optional<Instant> at) {
      this(name, at, Optional.empty(), /* schemaOnly= */ false);
    }

    /** The request lacks the route. */
    TakeSnapshot.Builder request(Grant grant) {
      TakeSnapshot.Builder take =
          TakeSnapshot.newBuilder()
              .setGrant(grant)
              .setCheckpoint(checkpoint.orElse(""))
              .setRunsSql(schemaOnly);
      at.ifPresent(time -> take.setAtMillis(time.toEpochMilli()));
      return take;
    }
  }
}
