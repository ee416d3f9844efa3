package dev.flotilla.pages;

import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The named revisions of a volume. Above the floor a checkpoint is only a name. Once the floor has
 * passed it, the records that make up its pages stay, as they do for the floor itself.
 */
public final class VolumeCheckpoints {
  /** An earlier node would drop them from the volume, and then remove their pages. */
  public static final int LEVEL = 6;

  /** The checkpoints are all in the database's record, which is stored whole. */
  public static final int MOST = 100;

  private static final int PAGES_AT_ONCE = 128;
  private static final byte[] FREE_PAGE = new byte[Page.BYTES];

  /** A checkpoint below the floor, and the next revision that is kept. */
  public record Gap(Checkpoint checkpoint, Revision next) {
    /** Counts the checkpoint's pages that the next revision does not share. It reads them all. */
    public Checkpoint measure(PageReader reader) {
      Revision own = checkpoint.getRevision();
      int kept = 0;
      for (int first = 1; first <= own.getPageCount(); first += PAGES_AT_ONCE) {
        Page[] pages = run(reader, own, first);
        Page[] later = run(reader, next, first);
        for (int i = 0; i < pages.length; i++) {
          byte[] bytes = pages[i].bytes();
          boolean isShared = i < later.length && Arrays.equals(bytes, later[i].bytes());
          kept += isShared || Arrays.equals(bytes, FREE_PAGE) ? 0 : 1;
        }
      }
      return Checkpoint.newBuilder()
          .setId(checkpoint.getId())
          .setKeptPages(kept)
          .setMeasuredAgainst(next.getVersion())
          .build();
    }

    private static Page[] run(PageReader reader, Revision revision, int first) {
      int count = Math.min(PAGES_AT_ONCE, revision.getPageCount() - first + 1);
      return count <= 0 ? new Page[0] : reader.stream(first, count, revision.getVersion());
    }
  }

  private VolumeCheckpoints() {}

  public static Optional<Checkpoint> named(Volume volume, String name) {
    return find(volume, it -> it.getName().equals(name));
  }

  public static Optional<Checkpoint> withId(Volume volume, long id) {
    return find(volume, it -> it.getId() == id);
  }

  /** The checkpoint by which this very revision outlives its history. See {@link History#has}. */
  public static Optional<Checkpoint> keeping(Volume volume, Revision revision) {
    return find(
        volume,
        it ->
            isBelowFloor(volume, it)
                && it.getRevision().getVersion() == revision.getVersion()
                && it.getRevision().getTimeMillis() == revision.getTimeMillis());
  }

  public static boolean isBelowFloor(Volume volume, Checkpoint checkpoint) {
    return checkpoint.getRevision().getVersion() < volume.getFloor().getVersion();
  }

  /** The revisions that are kept with no history before them: the floor, and then older ones. */
  static List<Revision> bases(Volume volume) {
    List<Revision> bases = new ArrayList<>(List.of(volume.getFloor()));
    for (Checkpoint checkpoint : volume.getCheckpointsList().reversed()) {
      if (checkpoint.getRevision().getVersion() < bases.getLast().getVersion()) {
        bases.add(checkpoint.getRevision());
      }
    }
    return bases;
  }

  /** What they add to the database's storage, as last measured. */
  public static long keptBytes(Volume volume) {
    long pages = 0;
    for (int i = 0; i < volume.getCheckpointsCount(); i++) {
      pages += volume.getCheckpoints(i).getKeptPages();
    }
    return pages * Page.BYTES;
  }

  /**
   * The checkpoints whose measure is out of date. Of several at one revision, the last has the
   * pages.
   */
  public static List<Gap> unmeasured(Volume volume) {
    List<Gap> gaps = new ArrayList<>();
    Revision next = volume.getFloor();
    for (Checkpoint checkpoint : volume.getCheckpointsList().reversed()) {
      if (checkpoint.getRevision().getVersion() < next.getVersion()) {
        if (checkpoint.getMeasuredAgainst() != next.getVersion()) {
          gaps.add(new Gap(checkpoint, next));
        }
        next = checkpoint.getRevision();
      }
    }
    return gaps;
  }

  private static Optional<Checkpoint> find(Volume volume, Predicate<Checkpoint> test) {
    return volume.getCheckpointsList().stream().filter(test).findFirst();
  }
}
