package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HomeCoreTest {
  private final BitSet all = Affinity.ofProcess().cores();
  private final HomeCore home = new HomeCore();

  @AfterEach
  void release() {
    home.setHeld(false);
  }

  @Test
  void aLoopHasOneCoreOnlyWhileItIsHeld() {
    home.setHeld(true);
    assertThat(Affinity.ofThisThread().cores().stream()).containsExactly(Affinity.currentCore());

    home.setHeld(false);
    assertThat(Affinity.ofThisThread().cores()).isEqualTo(all);
  }

  @Test
  void aThreadThatAHeldLoopStartedGetsEveryCoreAtTheNextReview() throws Exception {
    home.setHeld(true);
    try (ExecutorService started = Executors.newSingleThreadExecutor()) {
      Affinity child = started.submit(Affinity::ofThisThread).get();
      assertThat(child.cores().cardinality()).isOne();

      home.setHeld(true);
      assertThat(child.cores()).isEqualTo(all);
      assertThat(Affinity.ofThisThread().cores().cardinality()).isOne();
    }
  }
}
