package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.flotilla.node.cpu.LoopCores.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopCoresTest {
  @AutoClose private final ExecutorService other = Executors.newSingleThreadExecutor();
  private final BitSet all = CoreAffinity.ofProcess().cores();
  private final CoreAffinity first = CoreAffinity.ofThisThread();
  private final CoreAffinity second = threadOf(other);
  private final LoopCores cores = new LoopCores(List.of(first, second));
  private Times times = new Times(System.nanoTime(), 0, 0, 0);

  @BeforeEach
  void needSeveralCores() {
    assumeTrue(all.cardinality() > 1);
  }

  @AfterEach
  void release() {
    cores.deal(new BitSet());
  }

  @Test
  void eachLoopHasACoreOfItsOwnUntilTheyAreSetFree() {
    cores.deal(all);
    assertThat(first.cores().cardinality()).isOne();
    assertThat(second.cores().cardinality()).isOne();
    assertThat(first.cores()).isNotEqualTo(second.cores());

    cores.deal(new BitSet());
    assertThat(List.of(first.cores(), second.cores())).containsOnly(all);
  }

  @Test
  void aThreadThatAHeldLoopStartedGetsEveryCoreAtTheNextReview() {
    cores.deal(all);
    try (ExecutorService started = Executors.newSingleThreadExecutor()) {
      CoreAffinity child = threadOf(started);
      assertThat(child.cores().cardinality()).isOne();

      cores.deal(all);
      assertThat(child.cores()).isEqualTo(all);
      assertThat(first.cores().cardinality()).isOne();
    }
  }

  @Test
  void loopsStayBusyUntilTheyAreWellBelowWhatMadeThemSo() {
    long ranNanos = 0;
    long nowNanos = System.nanoTime();
    List<Boolean> verdicts = new ArrayList<>();
    for (int percent : List.of(0, 35, 50, 35, 25)) {
      ranNanos += 2 * percent * 10_000_000L;
      nowNanos += 1_000_000_000;
      verdicts.add(cores.review(new Times(nowNanos, ranNanos, 0, 0)));
    }

    assertThat(verdicts).containsExactly(false, false, true, true, false);
    assertThat(first.cores()).isEqualTo(all);
  }

  @Test
  void otherThreadsKeepOffTheCoreOfTheBusiestLoopUntilTheOthersAreFull() {
    try (ExecutorService worker = Executors.newSingleThreadExecutor()) {
      CoreAffinity third = threadOf(worker);
      assertThat(sharesAfter(third, 60, 70)).isTrue();
      assertThat(sharesAfter(third, 90, 70)).isFalse();
      assertThat(sharesAfter(third, 70, 80)).isFalse();
      assertThat(sharesAfter(third, 80, 95)).isTrue();
      assertThat(sharesAfter(third, 99, 95)).isFalse();
      assertThat(CoreAffinity.ofProcess().cores()).isEqualTo(all);

      cores.deal(new BitSet());
      assertThat(third.cores()).isEqualTo(all);
    }
  }

  /** Whether it may use the first loop's core, after a second with these percentages awake. */
  private boolean sharesAfter(CoreAffinity thread, int firstPercent, int othersPercent) {
    times =
        new Times(
            times.now() + 1_000_000_000,
            /* ran= */ 0,
            times.firstAwake() + firstPercent * 10_000_000L,
            times.othersAwake() + othersPercent * 10_000_000L);
    cores.review(times);
    cores.deal(all);
    return thread.cores().intersects(first.cores());
  }

  private static CoreAffinity threadOf(ExecutorService executor) {
    return CompletableFuture.supplyAsync(CoreAffinity::ofThisThread, executor).join();
  }
}
