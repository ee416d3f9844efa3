package dev.flotilla.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Marks;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.KnownOld;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes a node through all that can happen to its marks, in any order, and tries copies of its disk
 * from any time. A disk that lacks a promise which the present marks have seen must be known to be
 * old, and the disk on which the node last ran must never be.
 */
class MarksLifeTest {
  private static final List<Integer> REPLICAS = List.of(1, 2, 3, KnownOld.CATALOG);

  private Random random;
  private World world;
  private Machine machine;
  private Marks marks;
  private int promises;
  private final List<Image> copies = new ArrayList<>();

  /** By replica, the latest promise that the machine's marks must have seen. */
  private Map<Integer, Integer> seen = new HashMap<>();

  /** The replicas that have gone on under the store's incarnation. */
  private final Set<Integer> trusting = new HashSet<>();

  private long incarnation;

  static IntStream seeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOldDiskIsAlwaysNoticedAndTheRightOneNever(int seed) {
    random = new Random(seed);
    world = new World(seed, Topologies.of("a"));
    machine = world.machine("a");
    marks = machine.disk().marks();
    incarnation = store().incarnation();
    if (random.nextBoolean()) {
      beginWithoutASecondMark();
    }
    for (int step = 0; step < 25; step++) {
      promiseSome();
      if (random.nextInt(4) == 0) {
        marks.deleteSecond();
        marks.saveSecond();
      }
      stop(random.nextBoolean());
      switch (random.nextInt(5)) {
        case 0 -> moveToNewMachine();
        case 1 -> runElsewhereAndComeBack();
        case 2, 3 -> tryCopy();
        default -> startOnRightDisk();
      }
    }
  }

  /** As release 0.5.0 does. The upgrade may come with a reboot. */
  private void beginWithoutASecondMark() {
    marks.hasSecond = false;
    marks.deleteSecond();
    for (int boot = 0; boot < 2; boot++) {
      promiseSome();
      stop(/* reboots= */ true);
      startOnRightDisk();
    }
    promiseSome();
    stop(random.nextBoolean());
    seen.clear();
    marks.hasSecond = true;
    startOnRightDisk();
  }

  private void moveToNewMachine() {
    marks.loseBoth();
    seen.clear();
    startOnRightDisk();
  }

  private void runElsewhereAndComeBack() {
    Runnable comeBack = marks.copy();
    Map<Integer, Integer> seenHere = new HashMap<>(seen);
    moveToNewMachine();
    for (int reboots = random.nextInt(3); reboots > 0; reboots--) {
      promiseSome();
      stop(/* reboots= */ true);
      startOnRightDisk();
    }
    stop(/* reboots= */ true);
    comeBack.run();
    seen = seenHere;
    startOnRightDisk();
  }

  private void startOnRightDisk() {
    start();
    assertThat(REPLICAS).noneMatch(this::isKnownOld);
  }

  private void tryCopy() {
    machine.disk().restoreUnderMark(copies.get(random.nextInt(copies.size())));
    start();
    for (int replica : REPLICAS) {
      int latest = lastPromise(replica);
      if (latest != 0 && latest < seen.getOrDefault(replica, 0)) {
        assertThat(isKnownOld(replica)).as("that replica %s is known to be old", replica).isTrue();
      }
    }
    // Its peers refill it.
    store().write(KnownOld.of(store()).clearing());
    store().write(KnownOld.ofCatalog(store()).clearing());
    REPLICAS.forEach(this::promise);
  }

  private void start() {
    machine.restart();
    if (store().incarnation() != incarnation) {
      incarnation = store().incarnation();
      trusting.clear();
    }
  }

  private void stop(boolean reboots) {
    if (reboots) {
      machine.powerLoss();
    } else {
      machine.crash();
    }
    copies.add(machine.disk().synced());
  }

  private void promiseSome() {
    for (int left = random.nextInt(4); left > 0; left--) {
      promise(REPLICAS.get(random.nextInt(REPLICAS.size())));
      copies.add(machine.disk().synced());
    }
  }

  private void promise(int replica) {
    if (trusting.add(replica)) {
      store().outdateEarlierDisks(replica);
    }
    byte[] value = Ints.toByteArray(++promises);
    store().write(new Batch().put(Space.STATE, Ints.toByteArray(replica), value));
    world.await(store().sync());
    seen.put(replica, promises);
  }

  /** Zero for a blank replica, which knows by itself that it may have forgotten. */
  private int lastPromise(int replica) {
    byte[] stored = store().get(Space.STATE, Ints.toByteArray(replica));
    return stored == null ? 0 : Ints.fromByteArray(stored);
  }

  private boolean isKnownOld(int replica) {
    return replica == KnownOld.CATALOG
        ? KnownOld.ofCatalog(store()).isProven()
        : KnownOld.of(store()).includes(replica);
  }

  private Store store() {
    return machine.context().store();
  }
}
