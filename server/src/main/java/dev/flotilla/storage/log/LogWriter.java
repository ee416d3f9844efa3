package dev.flotilla.storage.log;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers records into a frame, and has one frame at a time written by the sync thread. All who ask
 * for a sync while one is under way share the next. Its state belongs to the loop.
 *
 * <p>A frame's sync point goes to the {@link SyncMark} after the frame is durable, and before
 * anyone is told so. So wherever the process dies, a log that has reached the mark holds everything
 * that was ever reported durable.
 *
 * <p>The mark does not outlast a reboot, and a damaged last frame then passes for a torn one. Peers
 * make up for that. An only copy instead writes an empty frame after each, before anyone is told.
 */
final class LogWriter {
  /**
   * How long an unhurried caller waits for somebody else's sync. See journal/cost-of-a-write.md.
   */
  private static final Duration PATIENCE = Duration.ofMillis(4);

  /** If nobody has been in a hurry for this long, there is unlikely to be a sync to share. */
  private static final long QUIET_NANOS = Duration.ofMillis(10).toNanos();

  /** A larger frame costs mostly by its bytes, so little is gained by sharing its sync. */
  private static final int SMALL_FRAME_BYTES = 64 << 10;

  private final Loop loop;
  private final Executor syncThread;
  private final Segments segments;
  private final SyncMark mark;
  private final LogSizes sizes;
  private final long logId;

  private Frame open = new Frame();

  /** The frame that is being written, or else an empty one. */
  private Frame other = new Frame();

  private long position;
  private long lastFrame;
  private SyncPoint point;
  private List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private boolean isDue;
  private Loop.@Nullable Timer dueTimer;
  private long hurriedNanos;
  private boolean busy;
  private boolean held;
  private BooleanSupplier isOnlyCopy = () -> false;

  /** Writes an empty frame at {@code position}, on this thread. The mark is left to the caller. */
  LogWriter(
      LoggedStore.Parts parts, Segments segments, long logId, long position, SyncPoint first) {
    this.loop = parts.loop();
    this.syncThread = parts.syncThread();
    this.mark = parts.mark();
    this.sizes = parts.sizes();
    this.segments = segments;
    this.logId = logId;
    this.point = first;
    this.hurriedNanos = loop.nanoTime() - QUIET_NANOS;
    this.lastFrame = position;
    this.position = position + sizes.blockBytes();
    segments.write(position, open.seal(logId, position, first));
  }

  /** The frame that takes new records. */
  Frame frame() {
    return open;
  }

  /** Where that frame will start. */
  long position() {
    return position;
  }

  /** Where the one before it starts. */
  long lastFrame() {
    return lastFrame;
  }

  /** The position after every record so far. */
  long end() {
    return open.isEmpty() ? position : position + open.length();
  }

  CompletableFuture<Void> sync() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    waiting.add(synced);
    hurriedNanos = loop.nanoTime();
    makeDue();
    return synced;
  }

  /** See {@link dev.flotilla.storage.Store#syncUnhurried}. */
  CompletableFuture<Void> syncUnhurried() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    waiting.add(synced);
    if (loop.nanoTime() - hurriedNanos >= QUIET_NANOS || open.length() > SMALL_FRAME_BYTES) {
      makeDue();
    } else if (!isDue && dueTimer == null) {
      dueTimer = loop.schedule(PATIENCE, this::makeDue);
    }
    return synced;
  }

  void watch(BooleanSupplier isOnlyCopy) {
    this.isOnlyCopy = isOnlyCopy;
  }

  /** While it is held no sync begins, so all who write wait. */
  void setHeld(boolean held) {
    this.held = held;
    beginSoon();
  }

  /** Writes the open frame on this thread. The loop and the sync thread must have ended. */
  void syncNow() {
    if (!open.isEmpty()) {
      seal().run();
    }
  }

  private void makeDue() {
    if (dueTimer != null) {
      dueTimer.cancel();
      dueTimer = null;
    }
    isDue = true;
    beginSoon();
  }

  private void beginSoon() {
    if (!busy && !held && isDue) {
      busy = true;
      // Behind the turn's writes, which join in, and its packets, since the thread may take the
      // core.
      loop.atEndOfTurn(this::begin);
    }
  }

  private void begin() {
    List<CompletableFuture<Void>> group = waiting;
    waiting = new ArrayList<>();
    isDue = false;
    if (open.isEmpty()) {
      finish(group);
      return;
    }
    Runnable write = seal();
    syncThread.execute(() -> {
      write.run();
      loop.execute(() -> finish(group));
    });
  }

  private Runnable seal() {
    Frame frame = open;
    long start = position;
    SyncPoint next = point.next();
    point = next;
    lastFrame = start;
    position += sizes.wholeBlocks(frame.length());
    long end = position;
    boolean isFollowed = isOnlyCopy.getAsBoolean();
    position += isFollowed ? sizes.blockBytes() : 0;
    open = other;
    other = frame;
    return () -> {
      segments.write(start, frame.seal(logId, start, next));
      frame.clear();
      if (isFollowed) {
        segments.write(end, frame.seal(logId, end, next));
      }
      mark.write(next);
    };
  }

  private void finish(List<CompletableFuture<Void>> group) {
    group.forEach(synced -> synced.complete(null));
    busy = false;
    beginSoon();
  }
}
