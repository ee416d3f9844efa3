package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** The threads of one simulated process. Their tasks wait while it is paused, and die with it. */
final class SimLoop implements Loop {
  private static final Object BACKGROUND = new Object();

  private final World world;
  private final Machine machine;
  private final Clocks clocks;

  // What fell due during a pause. Each queue keeps its order, but either may go first afterward.
  private final Queue<Runnable> heldTimers = new ArrayDeque<>();
  private final Queue<Runnable> heldTasks = new ArrayDeque<>();

  private long backgroundNanos = 200_000;

  /** The thread whose task is running: a loop, or {@link #BACKGROUND}. Null within a test's own. */
  private Object running;

  private boolean paused;
  private boolean stopped;

  SimLoop(World world, Machine machine, Clocks clocks) {
    this.world = world;
    this.machine = machine;
    this.clocks = clocks;
  }

  @Override
  public long nanoTime() {
    return clocks.nanoTime();
  }

  @Override
  public long wallMillis() {
    return clocks.wallMillis();
  }

  @Override
  public void execute(Runnable task) {
    executeAfter(0, task);
  }

  @Override
  public void checkOwner() {
    checkRunning(this);
  }

  void checkRunning(Loop owner) {
    checkState(running == null || running == owner, "a thread touches another loop's state");
  }

  /** Runs {@code task} now, as one of the process's threads. */
  void runAs(Object thread, Runnable task) {
    Object outer = running;
    running = thread;
    try {
      task.run();
    } finally {
      running = outer;
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    checkOwner();
    return setAlarm(delay, task);
  }

  Timer setAlarm(Duration delay, Runnable task) {
    Alarm alarm = new Alarm(task);
    world.afterNanos(clocks.trueNanos(delay), () -> runOrHold(alarm, heldTimers));
    return alarm;
  }

  /** Background tasks run whole, but in any order. */
  void runInBackground(Runnable task) {
    executeAfter(world.random().nextLong(backgroundNanos + 1), () -> runAs(BACKGROUND, task));
  }

  void executeAfter(long trueNanos, Runnable task) {
    world.afterNanos(trueNanos, () -> runOrHold(task, heldTasks));
  }

  /** Runs {@code task} within the current event, if the process can. */
  void receive(Runnable task) {
    runOrHold(task, heldTasks);
  }

  void setBackgroundTime(Duration most) {
    backgroundNanos = most.toNanos();
  }

  boolean isPaused() {
    return paused;
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    catchUp(world.random().nextBoolean());
  }

  private void catchUp(boolean timersFirst) {
    world.afterNanos(
        0,
        () -> {
          boolean timer = heldTasks.isEmpty() || (timersFirst && !heldTimers.isEmpty());
          Queue<Runnable> held = timer ? heldTimers : heldTasks;
          if (!paused && !stopped && !held.isEmpty()) {
            run(held.remove());
            catchUp(timersFirst);
          }
        });
  }

  private void runOrHold(Runnable task, Queue<Runnable> held) {
    if (stopped) {
      return;
    }
    if (paused || !held.isEmpty()) {
      held.add(task);
    } else {
      run(task);
    }
  }

  private void run(Runnable task) {
    world.enter(machine);
    machine.countTask();
    runAs(this, task);
  }

  static final class Alarm implements Timer, Runnable {
    private Runnable task;

    Alarm(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = () -> {};
    }

    @Override
    public void run() {
      task.run();
    }
  }
}
