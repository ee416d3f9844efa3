package dev.flotilla.bench.hosts;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** How the queries of one side fared while the hot database got more than can be served. */
final class Flood implements Consumer<Sample> {
  private final Waits answers = new Waits();
  private final Waits refusals = new Waits();
  private final Map<String, LongAdder> failures = new ConcurrentSkipListMap<>();

  static String measure(Driver driver, double rate, int hotRate, int seconds)
      throws InterruptedException {
    Flood others = new Flood();
    Flood hot = new Flood();
    Tally both = new Tally(driver.timeout());
    both.begin();
    long startNanos = System.nanoTime();
    Driver.Offer load = driver.flood(rate, hotRate, others, hot, both);
    Thread.sleep(Duration.ofSeconds(seconds));
    load.stop();
    double took = (System.nanoTime() - startNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "flood %s/s for %.0f s: others %s; hot %s; generator p99 %.1f",
        hotRate,
        took,
        others.figures(seconds),
        hot.figures(took),
        both.summary().sendDelay().p99Ms());
  }

  @Override
  public void accept(Sample sample) {
    if (!sample.kind().isQuery()) {
      return;
    }
    if (sample.verdict() instanceof Verdict.Failed failed) {
      refusals.add(sample.waitNanos());
      failures.computeIfAbsent(failed.code(), _ -> new LongAdder()).increment();
    } else {
      answers.add(sample.waitNanos());
    }
  }

  private String figures(double seconds) {
    Waits.Summary answered = answers.summary();
    Waits.Summary refused = refusals.summary();
    return String.format(
        Locale.ROOT,
        "answered %.0f/s, p50/p99 ms %.1f/%.1f, failed %s after %.1f/%.1f",
        answered.count() / seconds,
        answered.p50Ms(),
        answered.p99Ms(),
        failures,
        refused.p50Ms(),
        refused.p99Ms());
  }
}
