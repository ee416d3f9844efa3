package dev.flotilla.backup;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The fleet from whose backup this one was restored. It has another id, so the two never write to
 * the same place, even if both run.
 *
 * @param feedSequence the last entry of the catalog that its backup had
 * @param asOfMillis the time up to which that backup was complete, or 0 if it is not known
 */
public record Ancestor(
    @JsonProperty(required = true) String id,
    @JsonProperty(required = true) BackupSettings backup,
    @JsonProperty(required = true) long feedSequence,
    Long asOfMillis) {
  public Ancestor {
    asOfMillis = requireNonNullElse(asOfMillis, 0L);
  }
}
