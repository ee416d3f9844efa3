package dev.flotilla.backup.archive;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.Entries;
import dev.flotilla.wire.backup.Section;
import dev.flotilla.wire.raft.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The end of a shard's log that is only in {@link Bundles} so far. Each <i>section</i> of a bundle
 * is a segment or a mark. A <i>pointer</i> of the shard names the writer whose bundles a reader
 * must look in. A leader leaves its own before it removes any other, so a shard with no pointer may
 * have lost it, and a reader then looks in all bundles.
 *
 * <p>A section is <i>settled</i> by copying it to the archive's own folders, which anyone may do at
 * any time. That always comes before its bundle or its pointer is deleted, so a reader that reads
 * bundles first and those folders next misses nothing.
 */
public record BundledLog(Archive archive) {
  static final String POINTERS = "/pointers";

  private static final int READ_AHEAD = 8;

  /** A bundle may be replaced between a list and a read. An earlier time is then still true. */
  private static final int MAX_PASSES = 4;

  /**
   * What the bundles have of the log.
   *
   * @param sections each writer's in order
   * @param damage the bundles that could not be read, whether or not anything is missing with them
   * @param beyond a point that stands for what a writer's last bundle may have had, if that is one
   */
  public record Found(
      List<String> pointers, List<Section> sections, List<Failure> damage, List<Point> beyond) {
    Stream<Point> marks() {
      return sections.stream().filter(it -> !it.hasEntries()).map(BundledLog::endOf);
    }

    Stream<Segment> segments() {
      return sections.stream().filter(Section::hasEntries).map(Segment::of);
    }
  }

  /** The last segment and the last mark that a settling has written. */
  public record Settled(Optional<Segment> segment, Optional<Point> mark) {}

  /** With neither sections nor a failure, the bundle has gone. */
  private record Reading(String name, @Nullable List<Section> sections, @Nullable Failure damage) {}

  /** A mark, if there are no entries. */
  public Section section(Position previous, Point end, long termId, List<ByteString> entries) {
    Section.Builder section =
        Section.newBuilder()
            .setLog(log())
            .setPrevious(previous)
            .setEnd(end.position())
            .setTimeMillis(end.timeMillis());
    if (!entries.isEmpty()) {
      section.setEntries(Entries.newBuilder().addAllEntries(entries).setTermId(termId));
    }
    return section.build();
  }

  /** Gives the pointer's name, which the point makes a new one. */
  public String pointTo(long writer, Point leader) {
    String name = String.format(Locale.ROOT, "%s-%016x", leader.name(), writer);
    archive.codec().write(folder(), name, Entries.getDefaultInstance());
    return name;
  }

  public boolean has(String pointer) {
    return archive.store().has(folder(), pointer);
  }

  /** Only for a pointer whose sections are settled, and whose leader can add none that counts. */
  public void remove(List<String> pointers) {
    archive.store().delete(folder(), pointers);
  }

  /** Joins the segments that follow each other. */
  public Settled settle(List<Section> sections) {
    Optional<Segment> segment = Optional.empty();
    Optional<Point> mark = Optional.empty();
    Section.Builder run = null;
    for (int i = 0; i < sections.size(); i++) {
      Section section = sections.get(i);
      if (section.hasEntries()) {
        run = run == null ? Section.newBuilder().setPrevious(section.getPrevious()) : run;
        run.setEnd(section.getEnd()).setTimeMillis(section.getTimeMillis());
        run.getEntriesBuilder()
            .addAllEntries(section.getEntries().getEntriesList())
            .setTermId(section.getEntries().getTermId());
      }
      if (i + 1 < sections.size() && sections.get(i + 1).getPrevious().equals(section.getEnd())) {
        continue;
      }
      if (run != null) {
        segment = Optional.of(put(run.build()));
        run = null;
      }
      if (!section.hasEntries()) {
        archive.mark(endOf(section));
        mark = Optional.of(endOf(section));
      }
    }
    return new Settled(segment, mark);
  }

  private Segment put(Section run) {
    Entries entries = run.getEntries();
    Segment segment =
        new Segment(run.getPrevious(), endOf(run), entries.getSerializedSize(), run.getPrevious());
    archive.put(segment, entries.getTermId(), entries.getEntriesList());
    return segment;
  }

  Found find() {
    List<String> pointers = pointers();
    Found found = new Found(pointers, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (long writer : writersToRead(pointers)) {
      // The terms in which this writer is known to have led the shard.
      Set<Long> terms = new TreeSet<>();
      pointers.stream()
          .filter(it -> writerOf(it) == writer)
          .forEach(it -> terms.add(Point.parse(it).term()));
      List<Failure> damage = new ArrayList<>();
      boolean isEndInDoubt = false;
      for (Reading bundle : readAllOf(writer)) {
        if (bundle.damage() != null) {
          damage.add(bundle.damage());
          isEndInDoubt = true;
        } else if (bundle.sections() != null && !bundle.sections().isEmpty()) {
          found.sections().addAll(bundle.sections());
          terms.add(bundle.sections().getLast().getEnd().getTerm());
          isEndInDoubt = false;
        }
      }
      if (!terms.isEmpty()) {
        found.damage().addAll(damage);
      }
      if (isEndInDoubt) {
        terms.forEach(it -> found.beyond().add(new Point(Point.position(it, Long.MAX_VALUE), 0)));
      }
    }
    return found;
  }

  /** Whether a reader looks in this writer's bundles. */
  boolean counts(long writer) {
    return writersToRead(pointers()).contains(writer);
  }

  /** Sections are of no use to an archive with no snapshot. */
  private List<Long> writersToRead(List<String> pointers) {
    return pointers.isEmpty() && !isCatalog() && !archive.snapshots().isEmpty()
        ? bundles().writers()
        : writersOf(pointers);
  }

  Stream<BlobStore.Listed> listBundles() {
    return writersOf(pointers()).stream().flatMap(bundles()::listOf);
  }

  static Point endOf(Section section) {
    return new Point(section.getEnd(), section.getTimeMillis());
  }

  private List<Reading> readAllOf(long writer) {
    NavigableMap<String, Reading> readings = new TreeMap<>();
    for (int pass = 0; pass < MAX_PASSES; pass++) {
      List<Reading> more =
          bundles()
              .listOf(writer)
              .map(BlobStore.Listed::name)
              .filter(name -> !readings.containsKey(name))
              .gather(Gatherers.mapConcurrent(READ_AHEAD, this::read))
              .toList();
      more.forEach(it -> readings.put(it.name(), it));
      if (more.stream().allMatch(it -> it.sections() != null || it.damage() != null)) {
        break;
      }
    }
    return List.copyOf(readings.values());
  }

  private Reading read(String name) {
    try {
      List<Section> all = bundles().read(name).getSectionsList();
      return new Reading(name, all.stream().filter(it -> it.getLog().equals(log())).toList(), null);
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      return new Reading(name, null, failure.code() == Code.NOT_FOUND ? null : failure);
    }
  }

  /** The catalog is one log, and has no bundles. */
  private boolean isCatalog() {
    return log().equals(Backup.CATALOG);
  }

  private List<String> pointers() {
    return isCatalog()
        ? List.of()
        : archive.store().list(folder(), "").map(BlobStore.Listed::name).toList();
  }

  private static List<Long> writersOf(List<String> pointers) {
    return pointers.stream().map(BundledLog::writerOf).distinct().toList();
  }

  private static long writerOf(String pointer) {
    return Point.numberIn(pointer, 3);
  }

  public Bundles bundles() {
    String root = archive.root();
    return new Bundles(archive.store(), root.substring(0, root.lastIndexOf('/')), archive.level());
  }

  private String log() {
    return archive.root().substring(archive.root().lastIndexOf('/') + 1);
  }

  private String folder() {
    return archive.root() + POINTERS;
  }
}
