package dev.flotilla.limits.guard;

import static dev.flotilla.limits.guard.MemoryArea.HEAP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.Tenant;
import dev.flotilla.sim.SimMemory;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The heap has 1,024 MiB. */
class MemoryWatchTest {
  private static final long MIB = 1 << 20;
  private static final Tenant HEAVY = new Tenant(1, "heavy");
  private static final Tenant SIBLING = new Tenant(1, "quiet");
  private static final Tenant NEIGHBOUR = new Tenant(99, "busy");

  private final SimMemory memory = new SimMemory();
  private final MemoryGuard guard = new MemoryGuard(memory);
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private long nanos;
  private MemoryWatch watch = new MemoryWatch(guard, MemoryWatch.Mode.ON, () -> nanos, metrics);

  @Test
  void oneHeavyDatabaseIsBarredAlone() {
    churn(NEIGHBOUR, 10_000 * MIB);
    keep(NEIGHBOUR, 20 * MIB);
    keep(HEAVY, 750 * MIB);
    watch.review();

    assertThat(List.of(HEAVY, SIBLING, NEIGHBOUR, Tenant.of(1)))
        .filteredOn(guard::bars)
        .containsExactly(HEAVY);
    assertThat(keep(SIBLING, MIB).isBarred()).isFalse();
    assertThat(count("shortages", "heap")).isEqualTo(1);
  }

  @Test
  void fortyAccountsAreBarredInOneRound() {
    List<Tenant> all = IntStream.rangeClosed(1, 40).mapToObj(it -> new Tenant(it, "db")).toList();
    all.forEach(it -> keep(it, 19 * MIB));
    keep(NEIGHBOUR, 3 * MIB);
    watch.review();

    assertThat(all).filteredOn(guard::bars).hasSizeGreaterThanOrEqualTo(36);
    assertThat(guard.bars(NEIGHBOUR)).isFalse();
    assertThat(memory.collections()).isEqualTo(1);
  }

  @Test
  void aLoadOnMostOfAnAccountsBusyDatabasesBarsTheAccount() {
    databases("light", 300).forEach(it -> churn(it, MIB));
    databases("heavy", 800).forEach(it -> keep(it, MIB));
    watch.review();

    assertThat(guard.bars(SIBLING)).isTrue();
    assertThat(guard.bars(Tenant.of(1))).as("its owner's calls").isFalse();
  }

  @Test
  void aLoadOnSomeOfThemLeavesTheOthersTheirLightRequests() {
    databases("light", 5_000).forEach(it -> churn(it, MIB / 16));
    databases("heavy", 800).forEach(it -> keep(it, MIB));
    watch.review();

    assertThat(databases("heavy", 800)).filteredOn(guard::bars).hasSizeGreaterThan(700);
    assertThat(databases("light", 5_000)).noneMatch(guard::bars);
    assertThat(keep(SIBLING, MIB / 16).isBarred()).isFalse();
    assertThat(keep(SIBLING, MIB).isBarred()).isTrue();
    assertThat(keep(NEIGHBOUR, MIB).isBarred()).isFalse();
  }

  @Test
  void aLoadOfModestAccountsLosesItsHeavyRequestsOnlyAtTheLast() {
    IntStream.range(100, 830).forEach(it -> keep(new Tenant(it, "db"), MIB));
    watch.review();
    assertThat(keep(NEIGHBOUR, MIB).isBarred()).isFalse();

    IntStream.range(830, 930).forEach(it -> keep(new Tenant(it, "db"), MIB));
    watch.review();
    assertThat(keep(NEIGHBOUR, MIB).isBarred()).isTrue();
    assertThat(keep(NEIGHBOUR, MIB / 16).isBarred()).isFalse();
  }

  @Test
  void holdersTooSmallToBePostedStillAddUp() {
    for (int i = 0; i < 150_000; i++) {
      keep(HEAVY, 5_000);
    }
    assertThat(guard.tabs.openBytes(HEAP)).isBetween(700_000_000L, 800_000_000L);
  }

  @Test
  void aHolderThatNeverRestsRunsUpNoTab() {
    MemoryTab socket = guard.newTab();
    socket.chargeTo(NEIGHBOUR);
    for (int i = 0; i < 100_000; i++) {
      socket.add(10_000);
      socket.dropOneOf(10);
    }
    assertThat(guard.tabs.openBytes(HEAP)).isLessThan(MIB);
    socket.clear();
    assertThat(guard.tabs.open(HEAP)).isEmpty();
  }

  @Test
  void aBarEndsByItself() {
    MemoryTab tab = keep(HEAVY, 750 * MIB);
    watch.review();
    tab.clear();
    memory.release(750 * MIB);
    pass(Duration.ofSeconds(6));

    assertThat(guard.bars(HEAVY)).isFalse();
    assertThat(memory.collections()).isEqualTo(1);
  }

  @Test
  void butNotWhileTheHeapIsAllButFull() {
    MemoryTab tab = keep(HEAVY, 900 * MIB);
    pass(Duration.ofSeconds(30));
    assertThat(guard.bars(HEAVY)).isTrue();

    tab.clear();
    memory.release(900 * MIB);
    pass(Duration.ofSeconds(6));
    assertThat(guard.bars(HEAVY)).isFalse();
  }

  @Test
  void noCollectionHoldsUpWhatIsDraining() {
    keep(HEAVY, 730 * MIB);
    watch.review();
    keep(SIBLING, 150 * MIB);
    watch.review();

    assertThat(guard.bars(SIBLING)).isTrue();
    assertThat(memory.collections()).isEqualTo(1);
  }

  @Test
  void garbageBarsNobody() {
    keep(HEAVY, 200 * MIB);
    memory.allocate(600 * MIB);
    memory.release(600 * MIB);
    pass(Duration.ofSeconds(1));

    assertThat(guard.barred.isNobody()).isTrue();
    assertThat(count("alarms", "heap")).isEqualTo(1);
    assertThat(count("shortages", "heap")).isZero();
  }

  @Test
  void theGarbageOfABulkLoadIsLeftToTheCollector() {
    for (int i = 0; i < 17; i++) {
      memory.allocate(50 * MIB);
      memory.release(50 * MIB);
      pass(Duration.ofSeconds(1));
    }
    assertThat(memory.collections()).isZero();
  }

  @Test
  void aHoardJustBelowTheMarkIsBarredAtTheSecondAlarm() {
    keep(HEAVY, 520 * MIB);
    for (boolean isBarred : List.of(false, true)) {
      memory.allocate(250 * MIB);
      memory.release(250 * MIB);
      pass(Duration.ofSeconds(3));
      assertThat(guard.bars(HEAVY)).isEqualTo(isBarred);
    }
  }

  @Test
  void aBusyNodeWithLargeCachesBarsNobody() {
    memory.grow(HEAP, 650 * MIB);
    for (int i = 0; i < 20; i++) {
      churn(NEIGHBOUR, 1_000 * MIB);
      memory.allocate(200 * MIB);
      memory.release(200 * MIB);
      pass(Duration.ofSeconds(2));
      assertThat(guard.barred.isNobody()).isTrue();
    }
  }

  @Test
  void aSlowLeakThatNoTabShowsIsFirstMetByClearingCaches() {
    guard.addCache(() -> memory.release(memory.liveBytes(HEAP)));
    for (int i = 0; i < 200; i++) {
      churn(NEIGHBOUR, 100 * MIB);
      memory.grow(HEAP, 10 * MIB);
      pass(Duration.ofSeconds(1));
      assertThat(guard.barred.isNobody()).isTrue();
    }
    assertThat(count("shortages", "heap")).isEqualTo(2);
  }

  @Test
  void aSuddenOneIsBlamedOnWorkThatIsStillRunning() {
    pass(Duration.ofSeconds(3));
    churn(NEIGHBOUR, 20 * MIB);
    try (var _ = guard.beginWork(HEAVY)) {
      memory.allocate(810 * MIB);
      watch.review();
    }
    assertThat(List.of(HEAVY, NEIGHBOUR)).filteredOn(guard::bars).containsExactly(HEAVY);
  }

  @Test
  void sqlitesMemoryIsBlamedOnThoseWhoHaveThat() {
    keep(NEIGHBOUR, 300 * MIB);
    keep(HEAVY, 0).setSqliteBytes(1_100 * MIB);
    memory.grow(MemoryArea.SQLITE, 1_100 * MIB);
    watch.review();

    assertThat(List.of(HEAVY, NEIGHBOUR)).filteredOn(guard::bars).containsExactly(HEAVY);
    assertThat(memory.collections()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"HEAP", "SQLITE"})
  void holdersThatCannotBeShedGetNobodyElseBarred(MemoryArea area) {
    for (int round = 0; round < (area == HEAP ? 14 : 30); round++) {
      churn(NEIGHBOUR, 100 * MIB);
      if (area == HEAP) {
        keep(HEAVY, 70 * MIB);
      } else {
        keep(HEAVY, 0).setSqliteBytes(70 * MIB);
        memory.grow(area, 70 * MIB);
      }
      pass(Duration.ofMillis(500));
    }
    assertThat(guard.bars(HEAVY)).isTrue();
    assertThat(keep(NEIGHBOUR, MIB).isBarred()).isFalse();
  }

  @Test
  void whatNeitherTabsNorWorkShowIsAtLastBlamedOnWhoHasMostOpen() {
    for (int i = 0; i < 120 && !guard.bars(HEAVY); i++) {
      keep(HEAVY, 20 << 10);
      memory.grow(HEAP, 8 * MIB);
      pass(Duration.ofMillis(200));
    }
    assertThat(List.of(HEAVY, NEIGHBOUR)).filteredOn(guard::bars).containsExactly(HEAVY);
  }

  @Test
  void networkBuffersThatStayAllocatedKeepNobodyBarred() {
    keep(HEAVY, 200 * MIB);
    memory.grow(MemoryArea.DIRECT, 1_100 * MIB);
    watch.review();
    assertThat(guard.bars(HEAVY)).isTrue();

    pass(Duration.ofSeconds(6));
    assertThat(guard.bars(HEAVY)).isFalse();
  }

  @Test
  void oneThatOnlyWatchesCountsItsAlarms() {
    watch = new MemoryWatch(guard, MemoryWatch.Mode.WATCH, () -> nanos, metrics);
    keep(HEAVY, 900 * MIB);
    pass(Duration.ofSeconds(10));

    assertThat(count("alarms", "heap")).isEqualTo(1);
    assertThat(guard.bars(HEAVY)).isFalse();
    assertThat(memory.collections()).isZero();
  }

  private MemoryTab keep(Tenant tenant, long bytes) {
    MemoryTab tab = guard.newTab();
    tab.chargeTo(tenant);
    long mark = tab.mark();
    memory.allocate(bytes);
    tab.addSince(mark);
    return tab;
  }

  private void churn(Tenant tenant, long bytes) {
    try (var _ = guard.beginWork(tenant)) {
      memory.churn(bytes);
    }
  }

  private void pass(Duration time) {
    for (long end = nanos + time.toNanos(); nanos < end; nanos += MemoryWatch.PERIOD.toNanos()) {
      watch.review();
    }
  }

  private double count(String event, String area) {
    return metrics.counter("flotilla.memory." + event, "area", area).count();
  }

  private static List<Tenant> databases(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(it -> new Tenant(1, prefix + it)).toList();
  }
}
