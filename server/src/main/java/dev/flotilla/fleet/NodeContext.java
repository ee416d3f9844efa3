package dev.flotilla.fleet;

import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Store;
import dev.flotilla.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything that a role knows of the world. Roles use no other clock, thread, randomness, disk or
 * network, so a simulator can run them from one seed.
 *
 * @param random for the loop only; cryptographically strong in production
 * @param background a few threads for work that blocks or takes long, such as scans and JDBC
 */
public record NodeContext(
    Topology.Node self,
    Roster roster,
    FleetLevel level,
    Limits limits,
    HeapPool heap,
    Loop loop,
    RandomGenerator random,
    Network network,
    Store store,
    Executor background,
    MeterRegistry metrics,
    MemoryGuard memoryGuard) {

  public String name() {
    return self.name();
  }

  public Topology topology() {
    return roster.topology();
  }

  /**
   * The same node, for code that runs on another loop. It must leave the network and the store
   * alone.
   */
  public NodeContext on(Loop other, RandomGenerator itsRandom) {
    return new NodeContext(
        self,
        roster,
        level,
        limits,
        heap,
        other,
        itsRandom,
        network,
        store,
        background,
        metrics,
        memoryGuard);
  }

  /** Runs {@code work} in the background. The future completes on the loop. */
  public <T> CompletableFuture<T> offload(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, background).whenCompleteAsync((_, _) -> {}, loop);
  }
}
