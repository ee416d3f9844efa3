package dev.flotilla.sim;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A machine's disk, and its faults. Swap its contents only while the machine is down. */
public final class Disk {
  private final RandomGenerator random;

  /** What a crash may leave: the synced image, and then one image for each later batch. */
  private final List<Image> images = new ArrayList<>(List.of(Image.EMPTY));

  private Consumer<Batch> observer = _ -> {};
  private Store.Room room = new Store.Room(1L << 40, 1L << 40);
  private long batchesWritten;
  private long incarnation;
  private long syncNanos = 400_000;
  private long syncs;
  private boolean failing;
  private boolean swapped;

  Disk(RandomGenerator random) {
    this.random = random;
    forgetIncarnation();
  }

  /** What a reader sees now. It never changes, so it also serves as a backup. */
  public Image copy() {
    return images.getLast();
  }

  /** What is sure to survive a crash. */
  public Image synced() {
    return images.getFirst();
  }

  /** Puts an old copy back. */
  public void restore(Image copy) {
    keepOnly(copy);
    forgetIncarnation();
    swapped = true;
  }

  public void wipe() {
    restore(Image.EMPTY);
  }

  /** Whether it has ever been wiped or restored. */
  public boolean wasSwapped() {
    return swapped;
  }

  /** Changes the disk behind the node's back, in a way that the store's checksums do not see. */
  public void tamper(Batch batch) {
    images.replaceAll(image -> image.with(batch));
  }

  /** Each sync takes between half of this and all of it. The default is 400 microseconds. */
  public void setSyncTime(Duration most) {
    syncNanos = most.toNanos();
  }

  /** While it is full or broken, a sync stops the node and never completes. */
  public void setFailing(boolean failing) {
    this.failing = failing;
  }

  /** What the store reports from now on. The default is an empty terabyte. */
  public void setRoom(long freeBytes, long capacityBytes) {
    room = new Store.Room(freeBytes, capacityBytes);
  }

  /** How many syncs have completed. Calls that wait together share one. */
  public long syncs() {
    return syncs;
  }

  /** Shows {@code observer} each batch as it is written, in place of any earlier observer. */
  public void observe(Consumer<Batch> observer) {
    this.observer = observer;
  }

  Store.Room room() {
    return room;
  }

  boolean isFailing() {
    return failing;
  }

  long incarnation() {
    return incarnation;
  }

  long batchesWritten() {
    return batchesWritten;
  }

  long drawSyncNanos() {
    return random.nextLong(syncNanos / 2, syncNanos + 1);
  }

  void write(Batch batch) {
    observer.accept(batch);
    images.add(copy().with(batch));
    batchesWritten++;
  }

  /** Makes the first {@code batches} that were ever written durable. */
  void syncThrough(long batches) {
    int stillUnsynced = (int) (batchesWritten - batches);
    images.subList(0, images.size() - 1 - stillUnsynced).clear();
    syncs++;
  }

  void dropSomeUnsynced() {
    keepOnly(random.nextBoolean() ? synced() : images.get(random.nextInt(images.size())));
  }

  void forgetIncarnation() {
    incarnation = random.nextLong() | 1;
  }

  private void keepOnly(Image image) {
    images.clear();
    images.add(image);
  }
}
