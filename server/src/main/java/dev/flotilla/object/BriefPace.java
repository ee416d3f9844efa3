package dev.flotilla.object;

import dev.flotilla.runtime.Loop;
import dev.flotilla.session.NeedsWorker;

/** Ends a turn on the loop that is taking too long. */
final class BriefPace implements Workers.Pace {
  private static final long BUDGET_NANOS = 500_000;

  /** Most turns make fewer reports of progress than this, and so never read the clock. */
  private static final int STEPS_PER_LOOK = 4;

  private final Loop clock;
  private final Workers workers;
  private int steps;
  private int maxSteps;
  private long firstLookNanos;

  BriefPace(Loop clock, Workers workers) {
    this.clock = clock;
    this.workers = workers;
  }

  BriefPace start() {
    steps = 0;
    maxSteps = workers.stepsOnLoop();
    return this;
  }

  @Override
  public void onProgress() {
    if (++steps > maxSteps) {
      throw NeedsWorker.INSTANCE;
    }
    if (steps == STEPS_PER_LOOK) {
      firstLookNanos = clock.nanoTime();
    } else if (steps > STEPS_PER_LOOK && clock.nanoTime() - firstLookNanos > BUDGET_NANOS) {
      throw NeedsWorker.INSTANCE;
    }
  }

  @Override
  public boolean takeRation(long answerBytes) {
    throw NeedsWorker.INSTANCE;
  }
}
