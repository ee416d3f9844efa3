package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import java.util.List;
import java.util.Locale;

/**
 * The restores after which the databases that had just been deleted are yet to be brought back. The
 * host that loads a shard leaves a note before the shard can serve, however the restore was
 * ordered. The command that has brought the databases back removes it.
 *
 * <p>Each is an empty object in the main place, named {@code recoveries/END-SHARD-FLEET}.
 */
public record OwedRecoveries(BlobStore place, String fleet) {
  /** A shard was loaded from the backup of a fleet, which was complete up to {@code endMillis}. */
  public record Owed(long endMillis, int shard, String fleet) {
    private static Owed parse(String name) {
      return new Owed(
          Point.numberIn(name, 0), Math.toIntExact(Point.numberIn(name, 1)), name.split("-", 3)[2]);
    }

    private String name() {
      return String.format(Locale.ROOT, "%016x-%016x-%s", endMillis, shard, fleet);
    }
  }

  /** The status has these words for as long as there is a note. */
  public static final String WARNING =
      "the databases that were deleted just before a restore are yet to be brought back";

  public static String warning(List<Owed> owed) {
    return "%s, for %s restored shards; run `flotilla shard restore --accept-data-loss` with the fleet's folder"
        .formatted(WARNING, owed.stream().map(Owed::shard).distinct().count());
  }

  public void add(Owed owed) {
    place.put(folder(), owed.name(), new byte[0]);
  }

  /** The earliest end first. */
  public List<Owed> list() {
    return place.list(folder(), "").map(it -> Owed.parse(it.name())).toList();
  }

  public void remove(List<Owed> paid) {
    place.delete(folder(), paid.stream().map(Owed::name).toList());
  }

  public String folder() {
    return fleet + "/recoveries";
  }
}
