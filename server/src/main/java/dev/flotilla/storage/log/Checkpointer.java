package dev.flotilla.storage.log;

import com.google.common.collect.Iterables;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Moves the overlay's changes to the tables, and cuts the log behind them. Its state belongs to the
 * loop. A checkpoint takes these steps:
 *
 * <ol>
 *   <li>The owner stages what it keeps in memory, and the overlay's layer is frozen.
 *   <li>The log is synced, so that the tables are never ahead of it.
 *   <li>The checkpoint thread writes the layer to the tables, as one batch.
 *   <li>Now and then, the flush thread makes the tables durable, and only then cuts the log.
 * </ol>
 */
final class Checkpointer {
  /** The owner gets this many turns of the loop to stage its state in slices. */
  private static final int MAX_SLICES = 256;

  /** Slices that followed each other would leave a busy loop some 20 ms behind with its queries. */
  private static final Duration BETWEEN_SLICES = Duration.ofMillis(4);

  private record Frozen(Layer layer, Checkpoint checkpoint, boolean isFlushed) {}

  private final LoggedStore.Parts parts;
  private final Overlay overlay;
  private final LogWriter log;
  private final Segments segments;
  private final long logId;

  /** The first is being written to the tables. */
  private final Queue<Frozen> backlog = new ArrayDeque<>();

  private EntryLog.Owner owner;
  private Loop.@Nullable Timer timer;
  private boolean preparing;
  private long backlogBytes;
  private long flushedPosition;
  private long unflushedRecordBytes;

  Checkpointer(
      LoggedStore.Parts parts,
      Overlay overlay,
      LogWriter log,
      Segments segments,
      Checkpoint last,
      EntryLog.Owner owner) {
    this.parts = parts;
    this.overlay = overlay;
    this.log = log;
    this.segments = segments;
    this.logId = last.logId();
    this.flushedPosition = last.replayFrom();
    this.owner = owner;
  }

  void setOwner(EntryLog.Owner owner) {
    this.owner = owner;
  }

  /** Call it after each change, with the bytes that it added to the log. */
  void onChange(int loggedBytes) {
    unflushedRecordBytes += loggedBytes;
    if (preparing) {
      return;
    }
    if (overlay.isFull(parts.sizes().checkpointBytes()) || isFlushDue()) {
      preparing = true;
      parts.loop().execute(() -> prepare(MAX_SLICES));
    } else if (timer == null) {
      timer = parts.loop().schedule(parts.sizes().checkpointPeriod(), this::onTimer);
    }
  }

  /** Starts a checkpoint that is flushed. */
  void flushSoon() {
    unflushedRecordBytes += parts.sizes().flushRecordBytes();
    onChange(0);
  }

  private void onTimer() {
    if (!preparing) {
      preparing = true;
      prepare(MAX_SLICES);
    }
  }

  private boolean isFlushDue() {
    return log.position() - flushedPosition >= parts.sizes().flushLogBytes()
        || unflushedRecordBytes >= parts.sizes().flushRecordBytes();
  }

  private void prepare(int slicesLeft) {
    if (owner.stageSomeState() || slicesLeft == 0) {
      freeze();
    } else {
      boolean isOverdue = overlay.isFull(parts.sizes().checkpointBytes() * 3 / 2);
      parts
          .loop()
          .schedule(isOverdue ? Duration.ZERO : BETWEEN_SLICES, () -> prepare(slicesLeft - 1));
    }
  }

  private void freeze() {
    long replayFrom = Math.min(owner.prepareCheckpoint(), log.lastFrame());
    Checkpoint checkpoint = new Checkpoint(logId, replayFrom, log.end());
    Layer layer = overlay.freeze();
    boolean flush = isFlushDue();
    if (flush) {
      flushedPosition = log.position();
      unflushedRecordBytes = 0;
    }
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    preparing = false;
    Futures.on(
        parts.loop(), log.syncUnhurried(), _ -> onSynced(new Frozen(layer, checkpoint, flush)));
  }

  private void onSynced(Frozen frozen) {
    backlog.add(frozen);
    addBacklog(frozen.layer.bytes());
    if (backlog.size() == 1) {
      write(frozen);
    }
  }

  /**
   * The checkpoint thread gets only a tenth of a busy core. While every commit waits for this work,
   * the sync thread does it instead, which then has nothing else to do.
   */
  private void write(Frozen frozen) {
    Layer layer = frozen.layer;
    Checkpoint checkpoint = frozen.checkpoint;
    Executor thread = isLogHeld() ? parts.syncThread() : parts.checkpointThread();
    thread.execute(() -> {
      parts
          .tables()
          .write(Iterables.concat(layer.netChanges(), checkpoint.addTo(new Batch()).changes()));
      if (frozen.isFlushed) {
        parts.flushThread().execute(() -> flushAndCut(checkpoint));
      }
      parts.loop().execute(this::onWritten);
    });
  }

  private void onWritten() {
    Layer layer = backlog.remove().layer;
    overlay.drop(layer);
    addBacklog(-layer.bytes());
    if (!backlog.isEmpty()) {
      write(backlog.element());
    }
  }

  private void flushAndCut(Checkpoint checkpoint) {
    parts.tables().flush();
    segments.cutBefore(checkpoint.replayFrom());
  }

  private void addBacklog(long bytes) {
    backlogBytes += bytes;
    log.setHeld(isLogHeld());
  }

  private boolean isLogHeld() {
    return backlogBytes > parts.sizes().backlogBytes();
  }
}
