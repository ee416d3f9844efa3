package dev.flotilla.storage;

import com.google.common.collect.Iterables;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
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

  private final LoggedStore.Parts parts;
  private final Overlay overlay;
  private final LogWriter log;
  private final Segments segments;
  private final long logId;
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
    Futures.on(parts.loop(), log.syncUnhurried(), _ -> write(layer, checkpoint, flush));
  }

  private void write(Layer layer, Checkpoint checkpoint, boolean flush) {
    addBacklog(layer.bytes());
    parts
        .checkpointThread()
        .execute(() -> {
          parts
              .tables()
              .write(Iterables.concat(layer.netChanges(), checkpoint.addTo(new Batch()).changes()));
          parts.loop().execute(() -> onWritten(layer));
          if (flush) {
            parts.flushThread().execute(() -> flushAndCut(checkpoint));
          }
        });
  }

  private void onWritten(Layer layer) {
    overlay.drop(layer);
    addBacklog(-layer.bytes());
  }

  private void flushAndCut(Checkpoint checkpoint) {
    parts.tables().flush();
    segments.cutBefore(checkpoint.replayFrom());
  }

  private void addBacklog(long bytes) {
    backlogBytes += bytes;
    log.setHeld(backlogBytes > parts.sizes().backlogBytes());
  }
}
