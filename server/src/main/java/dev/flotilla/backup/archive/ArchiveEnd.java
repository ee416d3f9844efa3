package dev.flotilla.backup.archive;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Stamp;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The last objects of an archive, which say whose history it holds. Each object was written by a
 * leader that had come through all the earlier ones of its era, so the last one speaks for them
 * all. That goes for an object beyond a gap too, which a later segment could otherwise join up
 * with.
 */
public final class ArchiveEnd {
  private record Stamped(Point point, LongSupplier termId) {}

  /** The last comes first. */
  private final List<Stamped> objects;

  public ArchiveEnd(Chain.Listing listing) {
    Archive archive = listing.archive();
    this.objects =
        Stream.concat(
                listing.snapshots().stream()
                    .map(it -> new Stamped(it, () -> archive.manifest(it).getTermId())),
                listing.log().stream().map(it -> new Stamped(it.end(), () -> archive.termId(it))))
            .sorted(Comparator.comparing((Stamped it) -> it.point().position(), Point.ORDER))
            .toList()
            .reversed();
  }

  /** Empty if the archive is. */
  public Optional<Stamp> stamp() {
    return objects.stream()
        .findFirst()
        .map(it ->
            Stamp.newBuilder()
                .setPosition(it.point().position())
                .setTermId(it.termId().getAsLong())
                .build());
  }

  /** Whether the archive ends with the object that has this point. It reads nothing. */
  public boolean isAt(Point point) {
    return !objects.isEmpty() && objects.getFirst().point().equals(point);
  }

  /**
   * Whether a history has come through the archive's end. Objects of an earlier era than {@code
   * era} do not count, since an operator has accepted that their entries may be lost. A damaged
   * object must not stop the backup, so only its position counts, and the one before it is asked.
   */
  public boolean isIn(TermHistory history, long era) {
    return isIn(history, era, (_, _) -> {});
  }

  /** The same, and it tells of each damaged object that it meets. */
  public boolean isIn(TermHistory history, long era, BiConsumer<Point, Failure> onDamage) {
    for (Stamped object : objects) {
      if (object.point().era() < era) {
        break;
      }
      OptionalLong own = history.termIdAt(object.point().position());
      if (own.isEmpty()) {
        return false;
      }
      try {
        return object.termId().getAsLong() == own.getAsLong();
      } catch (Failure failure) {
        if (failure.code() != Code.CONFLICT) {
          throw failure;
        }
        onDamage.accept(object.point(), failure);
      }
    }
    return true;
  }
}
