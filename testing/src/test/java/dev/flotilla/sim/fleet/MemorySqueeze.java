package dev.flotilla.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.guard.MemoryArea;
import dev.flotilla.limits.guard.MemoryWatch;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimMemory;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Fills nodes' heaps for moments, while their work allocates at random. So any tenant may be barred
 * at any point of its requests, and every answer must still be true.
 */
final class MemorySqueeze {
  private static final Duration STEP = Duration.ofMillis(50);
  private static final long SPIKE_BYTES = SimMemory.CEILING_BYTES / 100 * 85;

  /** Whoever was barred must be served again by then. */
  private static final Duration RECOVERY = Duration.ofSeconds(10);

  private final World world;
  private final RandomGenerator random;
  private final Map<NodeContext, MemoryWatch> watches = new IdentityHashMap<>();
  private final int stepsBetweenSpikes;
  private boolean isSqueezing = true;

  MemorySqueeze(World world) {
    this.world = world;
    this.random = world.random();
    this.stepsBetweenSpikes = random.nextInt(20, 120);
  }

  void start() {
    world.machines().stream().filter(it -> it.isUp() && !it.isPaused()).forEach(this::review);
    world.after(STEP, this::start);
  }

  void heal() {
    isSqueezing = false;
    world.runFor(RECOVERY);
    for (Machine machine : world.machines()) {
      var barred = machine.context().metrics().find("flotilla.memory.barred.databases").gauge();
      if (machine.isUp() && barred != null) {
        assertThat(barred.value()).as("databases barred at %s", machine.name()).isZero();
      }
    }
  }

  private void review(Machine machine) {
    SimMemory memory = machine.memory();
    MemoryWatch watch = watches.computeIfAbsent(machine.context(), _ -> watch(machine));
    long spike = isSqueezing && random.nextInt(stepsBetweenSpikes) == 0 ? SPIKE_BYTES : 0;
    memory.grow(MemoryArea.HEAP, spike);
    watch.review();
    memory.grow(MemoryArea.HEAP, -spike);
  }

  private MemoryWatch watch(Machine machine) {
    machine.memory().churnAlways(() -> 1L << random.nextInt(28));
    return machine.newMemoryWatch(MemoryWatch.Mode.ON);
  }
}
