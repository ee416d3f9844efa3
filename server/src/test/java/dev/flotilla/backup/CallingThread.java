package dev.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.blob.Threads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs each task at once, so nothing that is awaited can still be under way. */
public final class CallingThread implements Threads {
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void waitFor(CompletableFuture<?> future) {
    assertThat(future).isDone();
  }

  @Override
  public void waitFor(CompletableFuture<?> future, Duration limit) {
    waitFor(future);
  }
}
