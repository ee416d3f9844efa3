package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.Bundle;
import dev.flotilla.wire.backup.Section;
import java.util.List;
import java.util.Locale;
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
   */
  public void sweep(long beforeMillis) {
    for (BlobStore.Listed object : place.list(folder(), "").toList()) {
      if (object.writtenMillis() < beforeMillis) {
        sweep(object.name());
      }
    }
  }

  private void sweep(String name) {
    try {
      long writer = Point.numberIn(name, 0);
      for (Section section : read(name).getSectionsList()) {
        String root = fleet + "/" + section.getLog();
        BundledLog log = new BundledLog(new Archive(place, root, section.getLog(), level));
        if (log.pointsTo(writer)) {
          var _ = log.settle(List.of(section));
        }
      }
    } catch (Failure failure) {
      // Another host has swept it, or it is damaged and of no use.
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
    }
    place.delete(folder(), List.of(name));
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
