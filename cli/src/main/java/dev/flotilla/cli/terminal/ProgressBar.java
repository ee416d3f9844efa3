package dev.flotilla.cli.terminal;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Shows on standard error how a task is going: in place on a terminal, else a line at times. */
public final class ProgressBar implements AutoCloseable {
  private static final String CLEAR_LINE = "\r\033[K";
  private static final Duration TERMINAL_PERIOD = Duration.ofMillis(200);
  private static final Duration LOG_PERIOD = Duration.ofSeconds(5);

  private final boolean onTerminal = Prompt.terminal().isPresent();
  private final long startNanos = System.nanoTime();
  private final AtomicLong bytes = new AtomicLong();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private volatile String activity;
  private volatile long totalBytes;

  public ProgressBar(String activity) {
    this.activity = activity;
    long millis = (onTerminal ? TERMINAL_PERIOD : LOG_PERIOD).toMillis();
    timer.scheduleAtFixedRate(this::show, millis, millis, TimeUnit.MILLISECONDS);
  }

  /**
   * Follows the reading of a stream.
   *
   * @param total its length, or 0 if that is not known
   */
  public InputStream watch(InputStream stream, long total, String during, String afterward) {
    activity = during;
    totalBytes = total;
    return new FilterInputStream(stream) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        if (count < 0 || bytes.addAndGet(count) == total) {
          activity = afterward;
          totalBytes = 0;
        }
        return count;
      }
    };
  }

  public void describe(String now) {
    activity = now;
  }

  /** Prints a line that stays. */
  public void say(String line) {
    System.err.println(onTerminal ? CLEAR_LINE + line : line);
  }

  public long bytes() {
    return bytes.get();
  }

  private void show() {
    long done = bytes.get();
    long total = totalBytes;
    String amount =
        total == 0
            ? Sizes.format(done)
            : "%s of %s (%s%%)"
                .formatted(Sizes.format(done), Sizes.format(total), 100 * done / total);
    long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    String line = "%s: %s%s s".formatted(activity, done == 0 ? "" : amount + ", ", seconds);
    System.err.print(onTerminal ? CLEAR_LINE + line : line + "\n");
  }

  @Override
  public void close() {
    timer.close();
    System.err.print(onTerminal ? CLEAR_LINE : "");
  }
}
