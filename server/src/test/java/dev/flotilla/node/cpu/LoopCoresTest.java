package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
      verdicts.add(cores.review(ranNanos, nowNanos));
    }

    assertThat(verdicts).containsExactly(false, false, true, true, false);
    assertThat(first.cores()).isEqualTo(all);
  }

  private static CoreAffinity threadOf(ExecutorService executor) {
    return CompletableFuture.supplyAsync(CoreAffinity::ofThisThread, executor).join();
  }
}
