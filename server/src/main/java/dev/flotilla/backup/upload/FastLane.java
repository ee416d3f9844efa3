package dev.flotilla.backup.upload;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the entries that a caller waits for, ahead of the {@link Uploader}, whose other work can
 * take many requests to the store. Its uploads overlap, so none waits for an earlier one. The
 * uploader later stores the same entries in its own time, which does no harm.
 */
final class FastLane {
  /** Between the starts of uploads that overlap. */
  private static final Duration SPACING = Duration.ofMillis(100);

  private static final int MAX_AT_ONCE = 20;

  /** The end of an object in the store, and a way to ask whether that object is still there. */
  record Footing(Position end, BooleanSupplier isThere) {}

  /** It stores at least the entries up to {@code index}, or none if they are too many. */
  private record Upload(long index, long startedNanos, CompletableFuture<Void> outcome) {}

  private final Archive archive;
  private final BackedUpLog source;
  private final SourceCalls calls;
  private final BiConsumer<List<ByteString>, Point> checkCatalogIsOwn;

  /** The oldest first. It belongs to the loop. */
  private final List<Upload> underWay = new ArrayList<>();

  /** More than one object's worth follows it, so the uploader must first get further. */
  private volatile @Nullable Position tooFarBack;

  private volatile @Nullable Footing uploaders;
  private final AtomicReference<@Nullable Footing> own = new AtomicReference<>();

  FastLane(
      Archive archive, SourceCalls calls, BiConsumer<List<ByteString>, Point> checkCatalogIsOwn) {
    this.archive = archive;
    this.source = calls.source();
    this.calls = calls;
    this.checkCatalogIsOwn = checkCatalogIsOwn;
  }

  /** The uploader has found that the archive is of this history, and can be restored so far. */
  void open(Footing footing) {
    uploaders = footing;
  }

  /** That no longer holds. */
  void close() {
    uploaders = null;
    own.set(null);
  }

  boolean canRestore(long index) {
    Footing reached = footing();
    return reached != null && reached.end().getIndex() >= index;
  }

  /** An upload of the entries up to an index, unless none can begin now. Call it on the loop. */
  Optional<CompletableFuture<Void>> upload(long index, Executor threads) {
    underWay.removeIf(it -> it.outcome().isDone());
    Upload last = underWay.isEmpty() ? null : underWay.getLast();
    if (last != null && last.index() >= index) {
      return Optional.of(last.outcome());
    }
    long now = calls.onLoop().loop().nanoTime();
    Footing from = footing();
    if (from == null
        || from.end().equals(tooFarBack)
        || !source.isCurrent()
        || underWay.size() == MAX_AT_ONCE
        || (last != null && now - last.startedNanos() < SPACING.toNanos())) {
      return Optional.empty();
    }
    long through = source.last().getIndex();
    CompletableFuture<Void> outcome =
        CompletableFuture.runAsync(() -> store(from, threads), threads);
    underWay.add(new Upload(through, now, outcome));
    return Optional.of(outcome);
  }

  private @Nullable Footing footing() {
    Footing regular = uploaders;
    return regular == null ? null : later(own.get(), regular);
  }

  private static Footing later(@Nullable Footing one, Footing other) {
    return one != null && one.end().getIndex() > other.end().getIndex() ? one : other;
  }

  private void store(Footing from, Executor threads) {
    long nowMillis = source.nowMillis();
    long last = calls.get(source::last).getIndex();
    List<ByteString> entries = new ArrayList<>();
    Position reached = from.end();
    long bytes = 0;
    while (reached.getIndex() < last) {
      if (bytes >= Segment.FULL_BYTES) {
        tooFarBack = from.end();
        return;
      }
      BackedUpLog.Stretch stretch = calls.readAfter(reached);
      entries.addAll(stretch.entries());
      bytes += stretch.bytes();
      reached = stretch.last();
    }
    if (!entries.isEmpty()) {
      Segment segment = new Segment(from.end(), new Point(reached, nowMillis), bytes);
      put(from, segment, entries, threads);
      Footing stored = new Footing(reached, () -> archive.has(segment));
      own.updateAndGet(before -> later(before, stored));
    }
  }

  /**
   * The requests overlap, but a shard adds nothing until it has found the catalog to be its own.
   */
  private void put(Footing from, Segment segment, List<ByteString> entries, Executor threads) {
    Threads waits = calls.onLoop().threads();
    var isJoined = CompletableFuture.supplyAsync(from.isThere()::getAsBoolean, threads);
    var isOwn =
        CompletableFuture.runAsync(() -> checkCatalogIsOwn.accept(entries, segment.end()), threads);
    calls.confirmLeadership();
    source.catalog().ifPresent(_ -> waits.await(isOwn));
    archive.put(segment, calls.termIdAt(segment.end().position()).orElseThrow(), entries);
    waits.await(isOwn);
    if (!waits.await(isJoined)) {
      close();
      throw Code.UNAVAILABLE.because("the store has lost objects of it");
    }
  }
}
