package dev.flotilla.check.workload;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Concurrent clients. Closing waits for them all, and throws what the first to fail threw. */
final class Clients implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();

  void start(Runnable client) {
    threads.execute(() -> {
      try {
        client.run();
      } catch (RuntimeException e) {
        failure.compareAndSet(null, e);
      }
    });
  }

  @Override
  public void close() {
    threads.close();
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }
}
