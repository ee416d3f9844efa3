package dev.flotilla.backup.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.BundledLog;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.backup.upload.Bundler.Hold;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.backup.Section;
import dev.flotilla.wire.raft.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leader's sections that are only in bundles so far. For its uploader's thread.
 *
 * <p>They are settled before the uploader adds a segment of its own, and an earlier leader's before
 * it adds anything. So the archive's own folders never have a gap that a bundle must fill.
 */
final class BundledTail {
  private final BundledLog log;
  private final Bundler bundler;
  private final SourceCalls calls;
  private final Threads threads;

  /** They are settled out of turn once they have this many bytes. */
  private final long maxBytes;

  /** In order. Only the last that has been stored can be a mark. */
  private final List<Hold> holds = new ArrayList<>();

  /** Those that another thread is settling, and its end. */
  private List<Hold> settling = List.of();

  private CompletableFuture<Void> settled = completedFuture(null);
  private @Nullable String pointer;

  /** The last segment that it has settled, unless the uploader has added one since. */
  private volatile Optional<Segment> lastSettled = Optional.empty();

  BundledTail(Archive archive, Bundler bundler, SourceCalls calls, UploadSizes sizes) {
    this.log = new BundledLog(archive);
    this.bundler = bundler;
    this.calls = calls;
    this.threads = calls.onLoop().threads();
    this.maxBytes = 2L * sizes.enoughBytes();
  }

  /** Stores a segment, or with no entries a mark. It counts once this returns. */
  void add(Position previous, Point end, long termId, List<ByteString> entries) {
    if (settled.isDone() || bytes() >= maxBytes) {
      awaitSettling();
    }
    point(end);
    Hold added =
        bundler.add(
            log.section(previous, end, termId, entries),
            withEntries().stream().mapToLong(it -> it.bundle).min().orElse(Long.MAX_VALUE),
            !entries.isEmpty() && calls.source().vouchedEpoch() == 0);
    holds.add(added);
    boolean hasTurn = threads.await(added.stored);
    Hold last = entries.isEmpty() ? added : addWitness(end);
    // A later leader removes the pointer, once it has settled what it found.
    calls.confirmLeadership();
    release(holds.stream().filter(it -> it != last && !it.section.hasEntries()).toList());
    if (settling.isEmpty() && (hasTurn || bytes() >= maxBytes)) {
      List<Hold> due = withEntries();
      holds.removeAll(due);
      settling = due;
      settled = CompletableFuture.runAsync(() -> settle(due), threads);
    }
  }

  /** A mark in a later bundle shows a reader that the store has lost the entries' own. */
  private Hold addWitness(Point end) {
    Hold witness = bundler.addWitness(log.section(end.position(), end, 0, List.of()));
    holds.add(witness);
    var _ = threads.await(witness.stored);
    return witness;
  }

  private void point(Point leader) {
    if (pointer == null) {
      pointer = log.pointTo(bundler.writer, leader);
    }
  }

  Optional<Segment> lastSettled() {
    return lastSettled;
  }

  /** Settles the entries. The caller then adds a segment, which makes a mark needless. */
  void settleEntries() {
    awaitSettling();
    List<Hold> due = withEntries();
    settle(due);
    holds.removeAll(due);
  }

  /** Where the entries start that may be only in bundles, if there are any. */
  Optional<Position> unsettledAfter() {
    return Stream.concat(settling.stream(), withEntries().stream())
        .map(it -> it.section.getPrevious())
        .findFirst();
  }

  @Nullable String pointer() {
    return pointer;
  }

  /** That segment has been stored. */
  void onSegment() {
    lastSettled = Optional.empty();
    release(List.copyOf(holds));
  }

  /** Call it before a listing that {@link #adopt} is to get. */
  void rest() {
    threads.waitFor(settled);
  }

  /**
   * Settles what the store has of any leader, this one included, and leaves only its own pointer.
   * Gives the last mark that it has written.
   */
  Optional<Point> adopt(BundledLog.Found found, Point leader) {
    Optional<Point> mark = Optional.empty();
    lastSettled = Optional.empty();
    pointer = found.pointers().stream().filter(it -> it.equals(pointer)).findAny().orElse(null);
    if (log.archive().isShared()) {
      // None of them is a later leader's, and an earlier leader claims nothing that came after.
      calls.confirmLeadership();
      BundledLog.Settled written = log.settle(found.sections());
      mark = written.mark();
      lastSettled = written.segment();
      point(leader);
      log.remove(found.pointers().stream().filter(it -> !it.equals(pointer)).toList());
    }
    settling.forEach(Hold::release);
    settling = List.of();
    settled = completedFuture(null);
    release(List.copyOf(holds));
    return mark;
  }

  /** At the term's end. The pointer, and what fails here, are left to the next leader. */
  void close() {
    try {
      awaitSettling();
      // One that was not stored may not have been checked against the catalog's note.
      settle(holds.stream().filter(it -> !it.stored.isCompletedExceptionally()).toList());
      release(List.copyOf(holds));
    } catch (Failure _) {
      settling.forEach(bundler::abandon);
      holds.forEach(bundler::abandon);
    }
  }

  private void awaitSettling() {
    threads.await(settled);
    settling = List.of();
  }

  private void settle(List<Hold> due) {
    log.settle(due.stream().map(it -> it.section).toList())
        .segment()
        .ifPresent(it -> lastSettled = Optional.of(it));
    due.forEach(Hold::release);
  }

  private void release(List<Hold> needless) {
    needless.forEach(Hold::release);
    holds.removeAll(needless);
  }

  private List<Hold> withEntries() {
    return holds.stream().filter(it -> it.section.hasEntries()).toList();
  }

  private long bytes() {
    return holds.stream().map(it -> it.section).mapToLong(Section::getSerializedSize).sum();
  }
}
