package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One process's hold on a simulated {@link Disk}. */
public final class MemoryStore implements Store {
  private final Disk disk;
  private final SimLoop loop;
  private final Runnable stopNode;
  private List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private boolean syncing;

  /** A store outside any world. Its syncs complete at once. */
  public MemoryStore() {
    this(new Disk(new SplittableRandom(0)), null, () -> {});
  }

  MemoryStore(Disk disk, SimLoop loop, Runnable stopNode) {
    this.disk = disk;
    this.loop = loop;
    this.stopNode = stopNode;
  }

  @Override
  public byte[] get(Space space, byte[] key) {
    return disk.copy().get(space, key);
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return disk.copy().scan(space, from, until);
  }

  @Override
  public void write(Batch batch) {
    if (loop == null || !loop.isStopped()) {
      disk.write(batch);
    }
  }

  @Override
  public CompletableFuture<Void> sync() {
    if (loop == null) {
      disk.syncThrough(disk.batchesWritten());
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> synced = new CompletableFuture<>();
    waiting.add(synced);
    if (!syncing) {
      syncing = true;
      loop.execute(this::startSync);
    }
    return synced;
  }

  private void startSync() {
    List<CompletableFuture<Void>> covered = waiting;
    waiting = new ArrayList<>();
    long batches = disk.batchesWritten();
    loop.executeAfter(disk.drawSyncNanos(), () -> finishSync(batches, covered));
  }

  private void finishSync(long batches, List<CompletableFuture<Void>> covered) {
    if (disk.isFailing()) {
      stopNode.run();
      return;
    }
    disk.syncThrough(batches);
    covered.forEach(synced -> synced.complete(null));
    syncing = !waiting.isEmpty();
    if (syncing) {
      startSync();
    }
  }

  @Override
  public Snapshot snapshot() {
    Image image = disk.copy();
    return new Snapshot() {
      private boolean closed;

      @Override
      public byte[] get(Space space, byte[] key) {
        checkState(!closed, "the snapshot is closed");
        return image.get(space, key);
      }

      @Override
      public Scan scan(Space space, byte[] from, byte[] until) {
        checkState(!closed, "the snapshot is closed");
        return image.scan(space, from, until);
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  @Override
  public Room room() {
    return disk.room();
  }

  @Override
  public void reclaim() {}

  @Override
  public long incarnation() {
    return disk.incarnation();
  }
}
