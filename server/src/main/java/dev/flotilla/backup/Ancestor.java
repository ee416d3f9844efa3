package dev.flotilla.backup;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The fleet from whose backup this one was restored. It has another id, so the two never write to
 * the same place, even if both run.
 *
 * @param feedSequence the last entry of the catalog that its backup had
 */
public record Ancestor(
    @JsonProperty(required = true) String id,
    @JsonProperty(required = true) BackupSettings backup,
    @JsonProperty(required = true) long feedSequence) {}
