package dev.flotilla.storage;

import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

class MemoryStoreTest extends StoreContract {
  private final World world = new World(1, Topologies.of("a"));

  @Override
  Store store() {
    return world.context("a").store();
  }

  @Override
  void onLoop(Supplier<CompletableFuture<Void>> work) {
    world.await(work.get());
  }

  @Override
  void restart() {
    world.machine("a").crash();
    world.machine("a").restart();
  }
}
