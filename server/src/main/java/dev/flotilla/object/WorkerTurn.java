package dev.flotilla.object;

import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.runtime.Loop;
import java.time.Duration;

/**
 * Times one turn on a worker, and sees to it that what the turn does after its writes keeps no
 * other writer waiting. It belongs to that worker.
 */
final class WorkerTurn implements TurnRunners.Pace {
  /** A turn that ends sooner is left whole, so that its answer is stored with its last commit. */
  private static final long MAX_UNUSED_LOCK_NANOS = Duration.ofMillis(20).toNanos();

  /** The work between two reports of progress counts as this much, whatever the clock says. */
  private static final long LEAST_STEP_NANOS = 4_000;

  /**
   * A long turn is billed as it goes, so that a quota need not wait for its end. Its memory is
   * counted too, since there are many more such turns than cores.
   */
  private static final long BILLING_NANOS = Duration.ofMillis(100).toNanos();

  private final TurnRunners.Pace pace;
  private final Activity activity;
  private final Loop clock;
  private final Request request;
  private final Runnable offerLock;

  private long lastNanos;
  private long billedNanos;
  private long unusedLockNanos;
  private boolean lockWasUnused;

  /** {@code offerLock} is run at each step, once the turn has had the lock in vain for long. */
  WorkerTurn(
      TurnRunners.Pace pace, Loop clock, Request request, Activity activity, Runnable offerLock) {
    this.activity = activity;
    this.pace = pace;
    this.clock = clock;
    this.request = request;
    this.offerLock = offerLock;
    this.lastNanos = clock.nanoTime();
    this.billedNanos = lastNanos;
  }

  @Override
  public void onProgress() {
    step();
    pace.onProgress();
  }

  @Override
  public boolean takeRation(long answerBytes) {
    step();
    return pace.takeRation(answerBytes);
  }

  @Override
  public boolean tryOnSpareCore(Runnable task) {
    return pace.tryOnSpareCore(task);
  }

  @Override
  public void close() {
    activity.onWork(pace.takeCpuNanos());
    pace.close();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the turn's thread writes it.
  private void step() {
    long nowNanos = clock.nanoTime();
    long nanos = Math.max(nowNanos - lastNanos, LEAST_STEP_NANOS);
    lastNanos = nowNanos;
    request.workedNanos += nanos;
    if (nowNanos - billedNanos >= BILLING_NANOS) {
      billedNanos = nowNanos;
      request.connection.keep();
      activity.onWork(pace.takeCpuNanos());
    }
    boolean lockIsUnused = request.connection.hasDoneWithLock();
    unusedLockNanos += lockWasUnused && lockIsUnused ? nanos : 0;
    lockWasUnused = lockIsUnused;
    if (lockIsUnused && unusedLockNanos >= MAX_UNUSED_LOCK_NANOS) {
      offerLock.run();
      if (!request.connection.hasDoneWithLock()) {
        unusedLockNanos = 0;
      }
    }
  }
}
