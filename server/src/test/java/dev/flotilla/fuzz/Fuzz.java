package dev.flotilla.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.filter.ThresholdFilter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.time.Duration;
import java.util.Random;
import java.util.SplittableRandom;
import org.slf4j.LoggerFactory;

/**
 * Runs a check on one seed after another: a fixed few by default, and with {@code -Dfuzz.seconds=N}
 * as many as fit in that time. {@code -Dfuzz.seed=S} names the first. A trial also fails by logging
 * an exception as an error.
 */
public final class Fuzz {
  /** One trial. All of its choices come from {@code random}. */
  public interface Trial {
    void run(Random random) throws Exception;
  }

  private Fuzz() {}

  public static void run(String subject, int quickTrials, Trial trial) {
    long first = Long.getLong("fuzz.seed", 0);
    Long seconds = Long.getLong("fuzz.seconds");
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds == null ? 0 : seconds).toNanos();
    ListAppender<ILoggingEvent> errors = new ListAppender<>();
    ThresholdFilter onlyErrors = new ThresholdFilter();
    onlyErrors.setLevel("ERROR");
    onlyErrors.start();
    errors.addFilter(onlyErrors);
    errors.start();
    Logger log = (Logger) LoggerFactory.getLogger("dev.flotilla");
    log.addAppender(errors);
    long trials = 0;
    while (seconds == null ? trials < quickTrials : System.nanoTime() - endNanos < 0) {
      long seed = first + trials++;
      try {
        // Seeds that are close would start Random off alike.
        trial.run(new Random(new SplittableRandom(seed).nextLong()));
        assertThat(errors.list).filteredOn(event -> event.getThrowableProxy() != null).isEmpty();
      } catch (Exception | AssertionError e) {
        log.detachAppender(errors);
        throw new AssertionError(subject + " fails with -Dfuzz.seed=" + seed + ": " + e, e);
      }
    }
    log.detachAppender(errors);
    System.out.printf("Fuzzed %s with %,d seeds from %d%n", subject, trials, first);
  }
}
