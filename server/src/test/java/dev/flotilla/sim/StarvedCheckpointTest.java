package dev.flotilla.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.log.LoggedStore;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class StarvedCheckpointTest {
  @Test
  void noSyncWaitsForAThreadThatGivesWayToQueries() {
    Loop loop = new MemoryStore.NoLoop();
    Executor starved = _ -> {};
    Disk disk = new Disk(new SplittableRandom(0));
    LoggedStore.Parts parts = disk.parts(loop, Runnable::run, starved, Runnable::run);
    LoggedStore store = new MemoryStore(disk, parts);
    store.write(
        new Batch()
            .put(Space.STATE, new byte[] {1}, new byte[(int) parts.sizes().backlogBytes() + 1]));
    assertThat(store.sync()).isDone();

    store.write(new Batch().put(Space.STATE, new byte[] {2}, new byte[1]));

    assertThat(store.sync()).as("a sync after a checkpoint that holds the log").isDone();
  }
}
