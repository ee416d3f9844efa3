package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.toSet;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.wire.backup.Bundle;
import dev.flotilla.wire.backup.Section;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * The bundles in one place. A bundle has the latest segment or mark of each shard that one host
 * leads, so that one request serves them all. It is named {@code bundles/WRITER-NUMBER}, where the
 * writer is a random number of the host's process. See {@link BundledLog}.
 */
public record Bundles(BlobStore place, String fleet, IntSupplier level) {
  static final String FOLDER = "/bundles";

  public void put(long writer, long number, List<Section> sections) {
    Bundle bundle = Bundle.newBuilder().addAllSections(sections).build();
    new ObjectCodec(place, level).write(folder(), nameOf(writer, number), bundle);
  }

  public boolean has(long writer, long number) {
    return place.has(folder(), nameOf(writer, number));
  }

  public void delete(long writer, List<Long> numbers) {
    place.delete(folder(), numbers.stream().map(number -> nameOf(writer, number)).toList());
  }

  /**
   * Deletes the bundles that were written before a time, as a host that has crashed leaves them.
   * Whatever in them counts is first copied to its own log, so a wrong time does no harm.
   *
   * @param damagedBeforeMillis the same for one that cannot be read, and may yet come back
   */
  public void sweep(long beforeMillis, long damagedBeforeMillis) {
    for (BlobStore.Listed object : place.list(folder(), "").toList()) {
      if (object.writtenMillis() < beforeMillis) {
        Bundle bundle = Attempt.of(() -> read(object.name())).value();
        if (bundle != null) {
          settle(Point.numberIn(object.name(), 0), bundle);
        }
        if (bundle != null || object.writtenMillis() < damagedBeforeMillis) {
          place.delete(folder(), List.of(object.name()));
        }
      }
    }
  }

  private void settle(long writer, Bundle bundle) {
    for (Section section : bundle.getSectionsList()) {
      String root = fleet + "/" + section.getLog();
      BundledLog log = new BundledLog(new Archive(place, root, section.getLog(), level));
      if (log.counts(writer)) {
        var _ = log.settle(List.of(section));
      }
    }
  }

  public Set<Long> numbersOf(long writer) {
    return listOf(writer).map(it -> Point.numberIn(it.name(), 1)).collect(toSet());
  }

  List<Long> writers() {
    return place.list(folder(), "").map(it -> Point.numberIn(it.name(), 0)).distinct().toList();
  }

  /** Oldest first. */
  Stream<BlobStore.Listed> listOf(long writer) {
    return place.listStartingWith(folder(), String.format(Locale.ROOT, "%016x-", writer));
  }

  Bundle read(String name) {
    return new ObjectCodec(place, level).read(folder(), name, Bundle.parser());
  }

  private String folder() {
    return fleet + FOLDER;
  }

  private static String nameOf(long writer, long number) {
    return String.format(Locale.ROOT, "%016x-%016x", writer, number);
  }
}
