package dev.flotilla.backup;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet from whose backup this one was restored. It has another id, so the two never write to
 * the same place, even if both run.
 *
 * @param feedSequence the last entry of the catalog that its backup had
 * @param undoneMoves the moves up to there that the restore took back
 * @param earlier its own ancestor, whose backup has the shards that it had not yet restored
 * @param successorPlace where the restored fleet first kept its own backup
 */
public record Ancestor(
    @JsonProperty(required = true) String id,
    @JsonProperty(required = true) BackupSettings backup,
    @JsonProperty(required = true) long feedSequence,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UndoneMove> undoneMoves,
    @Nullable Ancestor earlier,
    @Nullable String successorPlace) {

  public Ancestor {
    undoneMoves = requireNonNullElse(undoneMoves, List.of());
  }

  /** Only the first place counts. */
  public Ancestor succeededAt(BackupSettings successor) {
    String place = requireNonNullElse(successorPlace, successor.place());
    return new Ancestor(id, backup, feedSequence, undoneMoves, earlier, place);
  }

  /** For a shard that the successor's backup lacks, which proves nothing in a new place. */
  Backup standInFor(@Nullable BackupSettings successor) {
    if (successorPlace != null
        && (successor == null || !successor.place().equals(successorPlace))) {
      throw Code.CONFLICT.because(
          "the backup has nothing of it, but an earlier place may;"
              + " see \"Objects that are missing\" in docs/operate/backups.md");
    }
    return backup.open(id);
  }

  CatalogCut cut() {
    return new CatalogCut(feedSequence, undoneMoves);
  }
}
