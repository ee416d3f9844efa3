package dev.flotilla.control.store;

import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.util.concurrent.CompletableFuture;

class MemoryCatalogStoreTest extends CatalogStoreContract {
  private final World world = new World(1, Topologies.of("a"));
  private final MemoryCatalogStore store = new MemoryCatalogStore(world);

  @Override
  CatalogStore connect() {
    return store;
  }

  @Override
  <T> T await(CompletableFuture<T> future) {
    return world.await(future);
  }
}
