package dev.flotilla.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes at random to the real store on a simulated disk, and kills it at any step of its syncs,
 * checkpoints and flushes. Every read, old snapshots' too, must agree with a sorted map.
 */
class CrashTest {
  private static final int KEYS = 60;

  private Random random;
  private Machine machine;

  /** The model after each batch since the last restart. */
  private final List<NavigableMap<Integer, Integer>> versions = new ArrayList<>();

  private int synced;

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrashKeepsAPrefixOfTheBatchesWithEverySyncedOne(int seed) {
    random = new Random(seed);
    World world = new World(seed, Topologies.of("a"));
    machine = world.machine("a");
    long incarnation = store().incarnation();
    versions.add(new TreeMap<>());
    for (int life = 0; life < 20; life++) {
      Store.Snapshot snapshot = store().snapshot();
      Map<Integer, Integer> then = versions.getLast();
      for (int left = random.nextInt(150); left > 0; left--) {
        write();
        world.runFor(Duration.ofNanos(1L << random.nextInt(10, 27)));
        assertReads(store(), versions.getLast());
        if (random.nextInt(20) == 0) {
          assertReads(snapshot, then);
          snapshot = store().snapshot();
          then = versions.getLast();
        }
      }
      machine.restart();
      NavigableMap<Integer, Integer> found = scan(store(), 0, KEYS);
      assertThat(versions.subList(synced, versions.size())).contains(found);
      assertThat(store().incarnation()).isEqualTo(incarnation);
      versions.clear();
      versions.add(found);
      synced = 0;
    }
  }

  private Store store() {
    return machine.context().store();
  }

  private void write() {
    NavigableMap<Integer, Integer> next = new TreeMap<>(versions.getLast());
    Batch batch = new Batch();
    for (int left = random.nextInt(1, 6); left > 0; left--) {
      int key = random.nextInt(KEYS);
      int kind = random.nextInt(30);
      if (kind == 0) {
        int until = key + random.nextInt(20);
        batch.deleteRange(Space.STATE, Ints.toByteArray(key), Ints.toByteArray(until));
        next.subMap(key, until).clear();
      } else if (kind < 6) {
        batch.delete(Space.STATE, Ints.toByteArray(key));
        next.remove(key);
      } else {
        int value = random.nextInt();
        byte[] padded = Arrays.copyOf(Ints.toByteArray(value), 4 << random.nextInt(11));
        batch.put(Space.STATE, Ints.toByteArray(key), padded);
        next.put(key, value);
      }
    }
    store().write(batch);
    versions.add(next);
    int version = versions.size() - 1;
    if (random.nextBoolean()) {
      store().sync().thenRun(() -> synced = version);
    }
  }

  private void assertReads(View view, Map<Integer, Integer> expected) {
    int from = random.nextInt(KEYS);
    int until = from + random.nextInt(KEYS);
    assertThat(scan(view, from, until)).isEqualTo(new TreeMap<>(expected).subMap(from, until));
    byte[] value = view.get(Space.STATE, Ints.toByteArray(from));
    assertThat(value == null ? null : Ints.fromByteArray(value)).isEqualTo(expected.get(from));
  }

  private static NavigableMap<Integer, Integer> scan(View view, int from, int until) {
    NavigableMap<Integer, Integer> found = new TreeMap<>();
    try (View.Scan scan = view.scan(Space.STATE, Ints.toByteArray(from), Ints.toByteArray(until))) {
      while (scan.next()) {
        found.put(Ints.fromByteArray(scan.key()), Ints.fromByteArray(scan.value()));
      }
    }
    return found;
  }
}
