package dev.flotilla.object.port;

import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.resource.NeedsWorker;

/** Ends a turn on the loop that is taking too long. */
public final class BriefPace implements TurnRunners.Pace {
  private static final long BUDGET_NANOS = 500_000;

  /** Most turns make fewer reports of progress than this, and so never read the clock. */
  private static final int STEPS_PER_LOOK = 4;

  /**
   * For a turn that other writers wait for. They would all wait for its trip to a worker and back,
   * so a short transaction is not sent there just because the node is cold, or lost its core.
   */
  private static final int STEPS_PER_LOOK_IF_AWAITED = 16;

  private final Loop clock;
  private final TurnRunners workers;
  private int steps;
  private int maxSteps;
  private int firstLookStep;
  private long firstLookNanos;
  private long startNanos;

  public BriefPace(Loop clock, TurnRunners workers) {
    this.clock = clock;
    this.workers = workers;
  }

  public BriefPace start() {
    return start(/* isAwaited= */ false);
  }

  public BriefPace start(boolean isAwaited) {
    firstLookStep = isAwaited ? STEPS_PER_LOOK_IF_AWAITED : STEPS_PER_LOOK;
    steps = 0;
    startNanos = clock.nanoTime();
    maxSteps = workers.stepsOnLoop();
    return this;
  }

  @Override
  public void onProgress() {
    if (++steps > maxSteps) {
      throw NeedsWorker.INSTANCE;
    }
    if (steps == firstLookStep) {
      firstLookNanos = clock.nanoTime();
    } else if (steps > firstLookStep && clock.nanoTime() - firstLookNanos > BUDGET_NANOS) {
      throw NeedsWorker.INSTANCE;
    }
  }

  /**
   * A turn on the loop waits for nothing. If it lasted far past its budget, it had lost its core.
   */
  @Override
  public long takeCpuNanos() {
    return Math.min(clock.nanoTime() - startNanos, 2 * BUDGET_NANOS);
  }

  @Override
  public boolean takeRation(long answerBytes) {
    throw NeedsWorker.INSTANCE;
  }
}
