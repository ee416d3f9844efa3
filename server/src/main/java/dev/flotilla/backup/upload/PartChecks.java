package dev.flotilla.backup.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.IndexedPart;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back the parts of an archive's newest snapshot, since one that rots would spoil every later
 * snapshot that shares it. The date and a part's name say when it is due, so a new leader goes on
 * where the last one was.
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
        if (!isClosed && Math.floorMod(slice - part.getName().hashCode(), SLICES) < due) {
          isSound &= check(parts, part);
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

  private boolean check(SnapshotParts parts, IndexedPart part) {
    try {
      var _ = parts.read(part);
      return true;
    } catch (Failure failure) {
      if (failure.code() != Code.CONFLICT) {
        throw failure;
      }
      LOG.warn("The backup of {} needs a new snapshot: {}", archive.title(), failure.getMessage());
      damaged.put(part.getName(), failure.getMessage());
      return false;
    }
  }
}
