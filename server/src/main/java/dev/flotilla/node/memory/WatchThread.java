package dev.flotilla.node.memory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.limits.guard.MemoryWatch;
import io.micrometer.core.instrument.MeterRegistry;

/** Runs a {@link MemoryWatch} for as long as the process lives. */
public final class WatchThread {
  private static final String MODE = "FLOTILLA_MEMORY_GUARD";

  private WatchThread() {}

  public static void start(MemoryGuard guard, MeterRegistry metrics) {
    String mode = System.getenv().getOrDefault(MODE, "on");
    checkArgument(mode.equals("on") || mode.equals("watch"), "%s must be on or watch", MODE);
    MemoryWatch watch =
        new MemoryWatch(
            guard,
            mode.equals("on") ? MemoryWatch.Mode.ON : MemoryWatch.Mode.WATCH,
            System::nanoTime,
            metrics);
    Thread.ofPlatform()
        .name("memory-watch")
        .daemon()
        .start(() -> {
          while (true) {
            watch.review();
            Uninterruptibles.sleepUninterruptibly(MemoryWatch.PERIOD);
          }
        });
  }
}
