package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.fleet.Topology;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tenants work while faults overlap at random, and then the fleet must heal and all its copies
 * agree. {@code -Dcatalog.seeds=N} runs more seeds.
 */
class CatalogFaultsTest {
  private static final List<Topology> FLEETS =
      List.of(
          Topologies.fleet(3, 1, 2),
          Topologies.fleet(3, 1, 3),
          Topologies.fleet(3, 2, 2),
          Topologies.fleet(4, 1, 2),
          Topologies.fleet(5, 1, 2));
  private static final List<Topology> FLEETS_OF_REGIONS =
      List.of(
          Topologies.regions(1, 4, 1, 1),
          Topologies.regions(2, 3, 1, 2, 1),
          Topologies.regions(1, 1, 1, 1, 1, 1),
          Topologies.regions(2, 2, 3, 1, 2, 2),
          Topologies.regions(1, 5, 12, 8, 6, 4, 3, 1, 1));

  private final Map<String, Image> backups = new HashMap<>();
  private CatalogRig rig;
  private World world;
  private RandomGenerator random;
  private MemoryCatalogStore.Image storeBackup;

  /** The fault model allows one routing replica at a time to have lost data. */
  private String amnesiac = "";

  static LongStream seeds() {
    long from = Long.getLong("catalog.from", 0);
    return LongStream.range(from, from + Long.getLong("catalog.seeds", 15));
  }

  static LongStream fewerSeeds() {
    return seeds().limit(Math.ceilDiv(seeds().count(), 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noAnswerIsWrongAndTheFleetHeals(long seed) {
    run(seed, FLEETS, this::injectFault);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void theSameHoldsWhileWholeRegionsFail(long seed) {
    run(seed, FLEETS_OF_REGIONS, this::injectFaultOfAnySize);
  }

  /** Its nodes store the catalog in another way, from wherever they are when it rises. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void theSameHoldsAtTheNewestLevel(long seed) {
    run(
        seed,
        FLEETS,
        () -> {
          if (random.nextInt(4) == 0) {
            rig.reachNewestLevel();
          }
          injectFault();
        });
  }

  private void run(long seed, List<Topology> fleets, Runnable fault) {
    rig = new CatalogRig(seed, fleets.get((int) (seed % fleets.size())), 3_000).withAccount();
    world = rig.world;
    random = world.random();
    storeBackup = rig.store.copy();
    List<Tenant> tenants =
        IntStream.range(0, 6).mapToObj(i -> new Tenant(rig, "t" + i, i % 2 == 0)).toList();
    tenants.forEach(Tenant::start);

    for (int step = 0; step < 50; step++) {
      fault.run();
      world.runFor(Duration.ofMillis(random.nextInt(30) == 0 ? 40_000 : random.nextInt(2_500)));
      if (random.nextInt(3) == 0) {
        heal();
        world.runFor(Duration.ofMillis(random.nextInt(3_000)));
      }
    }
    heal();
    tenants.forEach(Tenant::stop);
    rig.await(() -> tenants.stream().allMatch(tenant -> tenant.stopped));
    rig.runSeconds(10);
    rig.awaitHealth();

    assertThat(tenants).allMatch(tenant -> tenant.answers > 0);
    checkThatAllCopiesAgree(tenants);
  }

  private void checkThatAllCopiesAgree(List<Tenant> tenants) {
    rig.churn(3);
    List<Database> objects = rig.shards.objects();
    for (String replica : rig.replicas) {
      assertThat(rig.list(replica)).as(replica).containsExactlyInAnyOrderElementsOf(objects);
      assertThat(world.context(replica).metrics().counter("flotilla.routing.mended").count())
          .isZero();
    }
    Map<Long, Database> replayed = new TreeMap<>();
    for (Entry row : rig.store.copy().rows().values()) {
      if (row.hasDatabaseCreated()) {
        replayed.put(row.getSequence(), row.getDatabaseCreated());
      }
      row.getReplacesList().forEach(replayed::remove);
      assertThat(row.hasObjectRestored() || row.hasObjectRemoved())
          .as("a needless repair")
          .isFalse();
    }
    assertThat(replayed.values()).containsExactlyInAnyOrderElementsOf(objects);
    List<Database> certain = new ArrayList<>(objects);
    tenants.forEach(tenant -> certain.removeIf(it -> tenant.doubtful.contains(it.getName())));
    assertThat(certain)
        .containsExactlyInAnyOrderElementsOf(
            tenants.stream().flatMap(it -> it.alive.stream()).toList());
  }

  private void injectFaultOfAnySize() {
    String region = world.machine(any(rig.replicas)).node().region();
    List<String> replicas =
        rig.replicas.stream()
            .filter(it -> world.machine(it).node().region().equals(region))
            .toList();
    switch (random.nextInt(6)) {
      case 0 -> world.network().partition(replicas);
      case 1 -> replicas.forEach(replica -> world.machine(replica).powerLoss());
      default -> injectFault();
    }
  }

  private void injectFault() {
    Machine machine = world.machine(any(random.nextBoolean() ? rig.controls : rig.replicas));
    switch (random.nextInt(15)) {
      case 0 -> machine.crash();
      case 1 -> machine.restart();
      case 2 -> machine.powerLoss();
      case 3 -> {
        if (machine.isUp()) {
          machine.pause();
        }
      }
      case 4 -> world.network().isolate(machine.name());
      case 5 -> world.network().cut(machine.name(), any(rig.replicas));
      case 6 -> world.network().cut(any(rig.replicas), machine.name());
      case 7 -> world.network().setLoss(0.03);
      case 8 -> world.network().setDelay(0.1, Duration.ofMillis(800));
      case 9 -> loseDisk(machine);
      case 10 -> rig.store.setHung(true);
      case 11 -> rig.store.setFailureRate(0.05);
      case 12 -> rig.store.empty();
      case 13 -> {
        MemoryCatalogStore.Image now = rig.store.copy();
        rig.store.restore(storeBackup);
        storeBackup = now;
      }
      default -> backups.put(machine.name(), machine.disk().synced());
    }
  }

  private void loseDisk(Machine machine) {
    if (rig.replicas.contains(machine.name())) {
      if (!amnesiac.isEmpty() && !hasRecovered(amnesiac)) {
        return;
      }
      amnesiac = machine.name();
    }
    machine.crash();
    if (backups.containsKey(machine.name()) && random.nextBoolean()) {
      machine.disk().restore(backups.get(machine.name()));
    } else {
      machine.disk().wipe();
    }
    machine.restart();
  }

  private boolean hasRecovered(String replica) {
    return world.machine(replica).isUp() && rig.status(replica).getStuckCount() == 0;
  }

  private void heal() {
    world.network().heal();
    world.network().setLoss(0);
    world.network().setDelay(0, Duration.ZERO);
    rig.store.setHung(false);
    rig.store.setFailureRate(0);
    for (Machine machine : world.machines()) {
      if (!machine.isUp()) {
        machine.restart();
      } else if (machine.isPaused()) {
        machine.resume();
      }
    }
  }

  private String any(List<String> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
