package dev.flotilla.backup.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.IndexedPart;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back the parts of an archive's newest snapshot, since one that rots would spoil every later
 * snapshot that shares it, and the segments after it, since one of those spoils all later ones. The
 * date and an object's name say when it is due, so a new leader goes on where the last one was.
 */
final class PartChecks {
  private static final Logger LOG = LoggerFactory.getLogger(PartChecks.class);

  /** Each part is read once in this time, or in the retention if that is shorter. */
  private static final Duration PERIOD = Duration.ofDays(7);

  private static final int SLICES = 16;

  /**
   * By name, what is wrong with each part that the next snapshot must upload again. For any thread.
   */
  final Map<String, String> damaged = new ConcurrentHashMap<>();

  /** By its end, what is wrong with each segment that a snapshot must get past. For any thread. */
  private final Map<Point, String> damagedLog = new ConcurrentHashMap<>();

  private final Archive archive;
  private final UploadServices services;
  private final Supplier<@Nullable Base> base;
  private final long sliceMillis;

  /** Slices are counted from 1970. */
  private volatile long checkedSlice;

  private long triedSlice;
  private CompletableFuture<Void> reading = completedFuture(null);
  private volatile boolean isClosed;

  PartChecks(Archive archive, UploadServices services, Supplier<@Nullable Base> base, long now) {
    this.archive = archive;
    this.services = services;
    this.base = base;
    this.sliceMillis = Comparators.min(PERIOD, services.backup().retention()).toMillis() / SLICES;
    this.triedSlice = now / sliceMillis;
    this.checkedSlice = triedSlice;
  }

  /** For the uploader's thread. */
  void startIfDue(long nowMillis) {
    long slice = nowMillis / sliceMillis;
    if (slice != triedSlice && reading.isDone()) {
      triedSlice = slice;
      reading = CompletableFuture.runAsync(() -> readThrough(slice), services.checkThread());
    }
  }

  /** For any thread. */
  void onDamagedSegment(Point end, Failure cause) {
    damagedLog.put(end, warn(cause));
  }

  /** Forgets the damage that a snapshot with these parts does not need. */
  void onSnapshot(Point snapshot, List<IndexedPart> index) {
    damaged.keySet().retainAll(index.stream().map(IndexedPart::getName).collect(toSet()));
    damagedLog.keySet().removeIf(end -> !end.isAfter(snapshot.position()));
  }

  /** What calls for a new snapshot. For any thread. */
  List<String> damage() {
    return Stream.concat(damaged.values().stream(), damagedLog.values().stream()).toList();
  }

  void close() {
    isClosed = true;
  }

  /** Damage seldom comes alone, so after a find the next turn reads all slices. */
  private void readThrough(long slice) {
    Base newest = base.get();
    if (newest == null || isClosed) {
      return;
    }
    SnapshotParts parts = new SnapshotParts(archive);
    long due = slice - checkedSlice;
    boolean isSound = true;
    try {
      for (IndexedPart part : parts.indexOf(newest.point())) {
        if (isDue(slice - part.getName().hashCode(), due)) {
          isSound &= check(() -> parts.read(part), it -> damaged.put(part.getName(), warn(it)));
        }
      }
      for (Segment segment : archive.segmentsAfter(newest.point()).toList()) {
        if (isDue(slice - segment.end().index(), due)) {
          isSound &=
              check(() -> archive.entries(segment), it -> onDamagedSegment(segment.end(), it));
        }
      }
      checkedSlice = isSound ? slice : slice - SLICES;
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        LOG.warn(
            "The parts of {} stay unchecked for now: {}", archive.title(), failure.getMessage());
      } else {
        newest.doubt();
      }
    }
  }

  private boolean isDue(long turn, long dueSlices) {
    return !isClosed && Math.floorMod(turn, SLICES) < dueSlices;
  }

  private static boolean check(Supplier<?> reading, Consumer<Failure> onDamage) {
    try {
      var _ = reading.get();
      return true;
    } catch (Failure failure) {
      if (failure.code() != Code.CONFLICT) {
        throw failure;
      }
      onDamage.accept(failure);
      return false;
    }
  }

  private String warn(Failure cause) {
    LOG.warn("The backup of {} needs a new snapshot: {}", archive.title(), cause.getMessage());
    return cause.getMessage();
  }
}
