package dev.flotilla.backup.restore;

import static java.util.Objects.requireNonNull;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Attempt;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.PlacedSnapshot;
import dev.flotilla.backup.archive.ShardPlaces;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the last state of a shard from its backup. If a snapshot is damaged, it takes an earlier
 * one that leads to the same end. If none does, or the log has a gap, it refuses, unless it was
 * told to take what there is.
 */
final class ShardReading {
  /** Takes what is read. */
  interface Sink {
    /** What it has taken of an earlier chain no longer counts. */
    default void begin(Chain chain, long snapshotBytes) {}

    default void write(Part part) {}

    default void apply(Stream<Archive.Logged> entries) {
      entries.forEach(_ -> {});
    }
  }

  /** The chain that has been read, and the pages that it lacks. */
  record Read(Chain chain, PageHoles holes) {
    /** Empty if it is the shard's last state, and whole. */
    List<String> missing() {
      return Stream.concat(chain.gap().stream(), holes.causes().stream())
          .map(Failure::getMessage)
          .toList();
    }
  }

  private final ShardPlaces places;
  private final long lastCursor;
  private final boolean takesLess;
  private final Sink sink;

  /** By name, the parts that need not be tried again. */
  private final Map<String, Failure> damaged = new HashMap<>();

  private @Nullable Failure firstDamage;

  /**
   * @param lastCursor a snapshot that has a later entry of the feed does not count
   * @param takesLess it may stop at a gap, and pass over parts that have only pages
   */
  ShardReading(ShardPlaces places, long lastCursor, boolean takesLess, Sink sink) {
    this.places = places;
    this.lastCursor = lastCursor;
    this.takesLess = takesLess;
    this.sink = sink;
  }

  static Failure noSnapshot() {
    return Code.NOT_FOUND.because(
        "the backup has no snapshot of it, which leaves only the override");
  }

  Read read() {
    PlacedSnapshot newest =
        places.snapshots().filter(this::counts).findFirst().orElseThrow(ShardReading::noSnapshot);
    Chain best = newest.chain();
    checkMayEndAs(best);
    List<PlacedSnapshot> candidates = new ArrayList<>(List.of(newest));
    Optional<Read> read = readSnapshot(newest, best, /* allowsHoles= */ false);
    if (read.isEmpty()) {
      newest.earlier().stream().filter(this::counts).forEach(candidates::add);
      read = readFirstOf(candidates, best, /* allowsHoles= */ false);
    }
    if (read.isEmpty() && takesLess) {
      read = readFirstOf(candidates, best, /* allowsHoles= */ true);
    }
    return readLog(read.orElseThrow(() -> refusal(requireNonNull(firstDamage))));
  }

  /** One whose manifest is damaged is passed over in its turn. */
  private boolean counts(PlacedSnapshot snapshot) {
    Long cursor = Attempt.of(snapshot::feedCursor).value();
    return cursor == null || cursor <= lastCursor;
  }

  /** Only where it may lack pages may it also end before the best chain does. */
  private Optional<Read> readFirstOf(
      List<PlacedSnapshot> snapshots, Chain best, boolean allowsHoles) {
    for (PlacedSnapshot snapshot : snapshots) {
      Chain chain = snapshot.chain();
      if (allowsHoles || !best.end().isAfter(chain.end().position())) {
        Optional<Read> read = readSnapshot(snapshot, chain, allowsHoles);
        if (read.isPresent()) {
          return read;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Read> readSnapshot(PlacedSnapshot snapshot, Chain chain, boolean allowsHoles) {
    Archive archive = snapshot.archive();
    var manifest = Attempt.of(() -> archive.manifest(snapshot.point())).orElseTell(this::onDamage);
    if (manifest.isEmpty()) {
      return Optional.empty();
    }
    PageHoles holes = new PageHoles(places.shard());
    for (IndexedPart part : SnapshotParts.indexOf(snapshot.point(), manifest.get())) {
      Failure known = damaged.get(part.getName());
      if (known != null && !(allowsHoles && holes.tryAdd(part, known))) {
        return Optional.empty();
      }
    }
    sink.begin(chain, manifest.get().getBytes());
    List<IndexedPart> fatal = new ArrayList<>();
    archive
        .parts(
            snapshot.point(),
            part -> !damaged.containsKey(part.getName()),
            (part, cause) -> {
              onDamage(cause);
              damaged.put(part.getName(), cause);
              if (!(allowsHoles && holes.tryAdd(part, cause))) {
                fatal.add(part);
              }
            })
        .takeWhile(_ -> fatal.isEmpty())
        .forEachOrdered(sink::write);
    return Optional.of(new Read(chain, holes)).filter(_ -> fatal.isEmpty());
  }

  private Read readLog(Read read) {
    Chain chain = read.chain();
    AtomicReference<Chain> reached = new AtomicReference<>(chain);
    sink.apply(
        chain
            .archive()
            .entries(chain, (segment, cause) -> reached.set(chain.endingBefore(segment, cause))));
    Chain end = requireNonNull(reached.get());
    checkMayEndAs(end);
    return new Read(end, read.holes());
  }

  private void checkMayEndAs(Chain chain) {
    if (!takesLess && chain.gap().isPresent()) {
      throw refusal(chain.gap().get());
    }
  }

  private void onDamage(Failure cause) {
    if (firstDamage == null) {
      firstDamage = cause;
    }
  }

  private Failure refusal(Failure cause) {
    return Code.CONFLICT.because(
        cause.getMessage()
            + (takesLess
                ? "; no snapshot of the shard can be loaded"
                : "; put back what is missing, or else `--accept-older` takes what there is"));
  }
}
