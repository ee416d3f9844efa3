package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Host {@code a} leads, {@code b} is its nearest follower, and no commit waits for {@code c}. */
class SpareFollowerTest extends OneDatabase {
  private static final int WRITES = 200;
  private static final Duration OTHER_SYNC_PERIOD = Duration.ofMillis(3);

  private long otherSyncs;

  @BeforeEach
  void keepFollowersBusy() {
    world.after(
        OTHER_SYNC_PERIOD,
        () -> {
          for (String follower : List.of("b", "c")) {
            Store store = world.context(follower).store();
            store.write(new Batch().put(Space.STORE, new byte[] {'x'}, new byte[1]));
            store.sync();
          }
          otherSyncs++;
          keepFollowersBusy();
        });
  }

  @Test
  void itMakesNoSyncOfItsOwn() {
    long before = ownSyncs("c");
    long nearestBefore = ownSyncs("b");
    for (int i = 0; i < WRITES; i++) {
      rig.run(database, INSERT);
    }

    assertThat(ownSyncs("b") - nearestBefore).isGreaterThan(WRITES / 2);
    assertThat(ownSyncs("c") - before).isLessThan(WRITES / 20);
  }

  @Test
  void itCommitsAWriteSoonIfTheNearestDiskStalls() {
    long usualNanos = timeWrite();
    world.machine("b").disk().setSyncTime(Duration.ofSeconds(2));

    assertThat(timeWrite()).isLessThan(usualNanos + Duration.ofMillis(5).toNanos());
    long total = 0;
    for (int i = 0; i < WRITES; i++) {
      total += timeWrite();
    }
    assertThat(total / WRITES).isLessThan(usualNanos + Duration.ofMillis(1).toNanos());
  }

  private long timeWrite() {
    long before = world.nanos();
    rig.run(database, INSERT);
    return world.nanos() - before;
  }

  private long ownSyncs(String host) {
    return world.machine(host).disk().syncs() - otherSyncs;
  }
}
