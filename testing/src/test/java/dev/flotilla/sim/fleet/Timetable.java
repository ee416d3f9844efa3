package dev.flotilla.sim.fleet;

import static java.time.Duration.ofMillis;

import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** What a storm has yet to do and to undo. When it ends, the first is dropped and the rest done. */
final class Timetable {
  private final World world;
  private final RandomGenerator random;
  private final Set<Runnable> steps = new LinkedHashSet<>();
  private final Set<Runnable> undos = new LinkedHashSet<>();

  Timetable(World world) {
    this.world = world;
    this.random = world.random();
  }

  /** Runs {@code action} later, unless the storm is over by then. */
  void step(Duration delay, Runnable action) {
    steps.add(action);
    world.after(
        delay,
        () -> {
          if (steps.remove(action)) {
            action.run();
          }
        });
  }

  void during(Runnable fault, Runnable undo) {
    fault.run();
    undoSoon(undo);
  }

  /** Some faults are too short for anyone to notice, and most outlast an election. */
  void undoSoon(Runnable undo) {
    undoAfter(random.nextInt(3) == 0 ? upTo(500) : ofMillis(random.nextInt(500, 4_000)), undo);
  }

  void undoAfter(Duration delay, Runnable undo) {
    BooleanSupplier cancel = undoAtEnd(undo);
    step(
        delay,
        () -> {
          if (cancel.getAsBoolean()) {
            undo.run();
          }
        });
  }

  /** Gives what takes {@code undo} back, and says whether that was in time. */
  BooleanSupplier undoAtEnd(Runnable undo) {
    Runnable unique = undo::run;
    undos.add(unique);
    return () -> undos.remove(unique);
  }

  void end() {
    steps.clear();
    List.copyOf(undos).forEach(Runnable::run);
    undos.clear();
  }

  /** As likely to be near a millisecond as near the limit. */
  Duration upTo(long millis) {
    return Duration.ofNanos((long) (Math.pow((double) millis, random.nextDouble()) * 1e6));
  }
}
