package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HomeCoreTest {
  private final BitSet all = CoreAffinity.ofProcess().cores();
  private final HomeCore home = new HomeCore();

  @AfterEach
  void release() {
    home.setHeld(false);
  }

  @Test
  void aLoopHasOneCoreOnlyWhileItIsHeld() {
    home.setHeld(true);
    assertThat(CoreAffinity.ofThisThread().cores().stream())
        .containsExactly(CoreAffinity.currentCore());

    home.setHeld(false);
    assertThat(CoreAffinity.ofThisThread().cores()).isEqualTo(all);
  }

  @Test
  void aLoopThatTakesACoreLeavesTheOthersToTheRestOfTheProcess() {
    assumeTrue(all.cardinality() > 1);
    int last = all.length() - 1;
    try {
      home.takeAlone(last);

      assertThat(CoreAffinity.ofThisThread().cores().stream()).containsExactly(last);
      assertThat(CoreAffinity.ofProcess().cores()).isEqualTo(all.get(0, last));
    } finally {
      home.listThreads().forEach(thread -> thread.set(all));
    }
  }

  @Test
  void aThreadThatAHeldLoopStartedGetsEveryCoreAtTheNextReview() throws Exception {
    home.setHeld(true);
    try (ExecutorService started = Executors.newSingleThreadExecutor()) {
      CoreAffinity child = started.submit(CoreAffinity::ofThisThread).get();
      assertThat(child.cores().cardinality()).isOne();

      home.setHeld(true);
      assertThat(child.cores()).isEqualTo(all);
      assertThat(CoreAffinity.ofThisThread().cores().cardinality()).isOne();
    }
  }
}
