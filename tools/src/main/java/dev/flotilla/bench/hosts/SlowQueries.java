package dev.flotilla.bench.hosts;

import dev.flotilla.bench.measure.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The slow queries of a run, to be set beside the nodes' pauses and the kernel's traces. */
final class SlowQueries implements Consumer<Sample> {
  private static final long SLOW_NANOS = Duration.ofMillis(5).toNanos();

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  @Override
  public void accept(Sample sample) {
    if (sample.kind().isQuery() && sample.waitNanos() > SLOW_NANOS) {
      samples.add(sample);
    }
  }

  /**
   * A line has the second of the machine's monotonic clock, the wait in ms, the kind and the name.
   */
  void write(Path file) throws IOException {
    Files.write(
        file,
        samples.stream()
            .sorted(Comparator.comparingLong(Sample::dueNanos))
            .map(it ->
                String.format(
                    Locale.ROOT,
                    "%.6f %.2f %s %s",
                    it.dueNanos() / 1e9,
                    it.waitNanos() / 1e6,
                    it.kind().label(),
                    it.database()))
            .toList());
  }
}
