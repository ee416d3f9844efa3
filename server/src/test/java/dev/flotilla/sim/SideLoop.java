package dev.flotilla.sim;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * A further loop of a simulated process, such as one that serves clients. Its tasks keep their
 * order, but it falls behind the process's other threads, as a real one does when it has to be
 * woken or loses its core.
 */
final class SideLoop implements Loop {
  private static final long MAX_WAKE_UP_NANOS = 50_000;

  /** Long enough for a commit, or a delete, to be acknowledged meanwhile. */
  private static final long MAX_STALL_NANOS = 20_000_000;

  private static final int TASKS_PER_STALL = 32;

  private final SimLoop process;
  private final RandomGenerator random;

  /** The first is running, or is about to. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  SideLoop(SimLoop process, RandomGenerator random) {
    this.process = process;
    this.random = random;
  }

  @Override
  public long nanoTime() {
    return process.nanoTime();
  }

  @Override
  public long wallMillis() {
    return process.wallMillis();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      runNextAfter(random.nextLong(MAX_WAKE_UP_NANOS));
    }
  }

  @Override
  public void checkOwner() {
    process.checkRunning(this);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    checkOwner();
    SimLoop.Alarm alarm = new SimLoop.Alarm(task);
    process.setAlarm(delay, () -> execute(alarm));
    return alarm;
  }

  private void runNextAfter(long usualNanos) {
    boolean stalls = random.nextInt(TASKS_PER_STALL) == 0;
    process.executeAfter(stalls ? random.nextLong(MAX_STALL_NANOS) : usualNanos, this::runNext);
  }

  private void runNext() {
    process.runAs(this, tasks.element());
    tasks.remove();
    if (!tasks.isEmpty()) {
      runNextAfter(0);
    }
  }
}
