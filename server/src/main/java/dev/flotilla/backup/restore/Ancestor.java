package dev.flotilla.backup.restore;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.flotilla.backup.archive.BackupSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet from whose backup this one was restored. It has another id, so the two never write to
 * the same place, even if both run.
 *
 * @param feedSequence the last entry of the catalog that its backup had
 * @param undoneMoves the moves up to there that the restore took back
 * @param earlier its own ancestor, whose backup has the shards that it had not yet restored
 */
@JsonIgnoreProperties("successor_place") // Release 0.3.0 wrote it.
public record Ancestor(
    @JsonProperty(required = true) String id,
    @JsonProperty(required = true) BackupSettings backup,
    @JsonProperty(required = true) long feedSequence,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UndoneMove> undoneMoves,
    @Nullable Ancestor earlier) {

  public Ancestor {
    undoneMoves = requireNonNullElse(undoneMoves, List.of());
  }

  CatalogCut cut() {
    return new CatalogCut(feedSequence, undoneMoves);
  }
}
