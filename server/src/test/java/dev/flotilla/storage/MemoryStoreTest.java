package dev.flotilla.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MemoryStoreTest extends StoreContract {
  private final World world = new World(1, Topologies.of("a"));

  @Test
  void anUnhurriedCallerWaitsForAnotherSyncOnlyBrieflyAndOnlyInABusyStore() {
    assertThat(timeToSync(Store::syncUnhurried)).isLessThan(Duration.ofMillis(1));
    timeToSync(Store::sync);

    assertThat(timeToSync(Store::syncUnhurried))
        .isBetween(Duration.ofMillis(4), Duration.ofMillis(5));
  }

  private Duration timeToSync(Function<Store, CompletableFuture<Void>> sync) {
    long before = world.nanos();
    store().write(new Batch().put(Space.STORE, new byte[1], new byte[1]));
    world.await(sync.apply(store()));
    return Duration.ofNanos(world.nanos() - before);
  }

  @Override
  protected Store store() {
    return world.context("a").store();
  }

  @Override
  protected void onLoop(Supplier<CompletableFuture<Void>> work) {
    world.await(work.get());
  }

  @Override
  protected void restart() {
    world.machine("a").crash();
    world.machine("a").restart();
  }
}
