package dev.flotilla.backup.restore;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.restore.DatabaseRestore.Restored;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;

/** Works out which database in the backup an operator means, and restores that one. */
public record DatabaseSearch(Backup backup, Present present) {
  /**
   * A database, as the operator names it.
   *
   * @param account the owner's id, in place of the last organization that has had the slug
   * @param at with no time, it is the database's last state
   */
  public record Wanted(String slug, Optional<Long> account, String name, Optional<Instant> at) {
    long atMillis() {
      return at.map(Instant::toEpochMilli).orElse(Long.MAX_VALUE);
    }
  }

  /**
   * A scratch store is made beside the file, and is as large as the shard.
   *
   * <p>An import that fails leaves a database that was deleted before its first write. With no
   * time, such a one counts only if no other has had the name.
   */
  public Restored toFile(Wanted wanted, Path file) throws IOException {
    CatalogHistory history = new CatalogHistory(backup.catalog());
    long atMillis = wanted.atMillis();
    IntToLongFunction due = wanted.at().isPresent() ? _ -> atMillis : present::await;
    List<Long> owners = wanted.account().map(List::of).orElseGet(() -> owners(wanted.slug()));
    var sought =
        new CatalogHistory.Sought(
            owners.getLast(), wanted.name(), atMillis, due.applyAsLong(BackupCalls.CATALOG_LOG));
    Set<String> blank = new HashSet<>();
    CatalogHistory.Found found =
        history.find(sought, blank).orElseThrow(() -> lacks(wanted, owners));
    while (true) {
      Restored restored = DatabaseRestore.toFile(backup, found, atMillis, due, file);
      if (wanted.at().isPresent() || !restored.isBlank() || !found.isDeleted()) {
        return restored;
      }
      blank.add(restored.id());
      Optional<CatalogHistory.Found> earlier = history.find(sought, blank);
      if (earlier.isEmpty()) {
        return restored;
      }
      found = earlier.get();
    }
  }

  /** The last is the slug's owner now, whatever time is asked for. */
  private List<Long> owners(String slug) {
    long dueMillis = present.await(BackupCalls.CATALOG_LOG);
    Archive catalog = backup.catalog();
    Chain chain = catalog.chainFrom(catalog.requireSnapshots().getLast());
    List<Long> owners = new CatalogHistory(catalog).ownersOf(slug);
    if (owners.isEmpty()) {
      chain.checkReaches(dueMillis);
      throw Code.NOT_FOUND.because("the backup has no organization " + slug);
    }
    if (chain.completeMillis() < dueMillis) {
      throw Code.CONFLICT.because(
          ("the backup of the catalog reaches only to %s, so %s may be another organization by"
                  + " now; for the one of that time, pass --from-org-id %s")
              .formatted(chain.completeAsOf(), slug, owners.getLast()));
    }
    return owners;
  }

  private Failure lacks(Wanted wanted, List<Long> owners) {
    String owner = wanted.account().map(id -> "organization " + id).orElse(wanted.slug());
    Failure lack =
        new CatalogHistory(backup.catalog())
            .lacks("database %s of %s".formatted(wanted.name(), owner), wanted.atMillis());
    return owners.size() == 1
        ? lack
        : Code.NOT_FOUND.because(
            "%s; earlier organizations of that name had the ids %s, which --from-org-id takes"
                .formatted(lack.getMessage(), owners.subList(0, owners.size() - 1)));
  }
}
