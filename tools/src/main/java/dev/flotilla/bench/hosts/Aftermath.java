package dev.flotilla.bench.hosts;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Sample.Kind;
import dev.flotilla.bench.measure.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The queries or other calls that followed an outage, by the second in which they were due. */
record Aftermath(List<List<Sample>> seconds) {
  static Aftermath of(Collection<Sample> samples, long fromNanos, int length) {
    return of(samples, Kind::isQuery, fromNanos, length);
  }

  static Aftermath of(
      Collection<Sample> samples, Predicate<Kind> counts, long fromNanos, int length) {
    List<List<Sample>> seconds =
        Stream.<List<Sample>>generate(ArrayList::new).limit(length).toList();
    for (Sample sample : samples) {
      long second = Math.floorDiv(sample.dueNanos() - fromNanos, 1_000_000_000);
      if (counts.test(sample.kind()) && second >= 0 && second < length) {
        seconds.get((int) second).add(sample);
      }
    }
    return new Aftermath(seconds);
  }

  /** The end of the last second in which more than 1% were not good. */
  int secondsUntil(Predicate<Sample> isGood) {
    int end = seconds.size();
    while (end > 0 && isNearlyAll(seconds.get(end - 1), isGood)) {
      end--;
    }
    return end;
  }

  private static boolean isNearlyAll(List<Sample> samples, Predicate<Sample> isGood) {
    return samples.stream().filter(isGood).count() >= 0.99 * samples.size();
  }

  /** The percentage of good queries in each five seconds. */
  List<Long> percentagesOfFives(Predicate<Sample> isGood) {
    return Lists.partition(seconds, 5).stream()
        .map(five -> five.stream().flatMap(List::stream).toList())
        .map(all -> 100 * all.stream().filter(isGood).count() / Math.max(1, all.size()))
        .toList();
  }

  Aftermath only(Predicate<Sample> wanted) {
    return new Aftermath(seconds.stream().map(it -> it.stream().filter(wanted).toList()).toList());
  }

  /** How many had no answer, by the code that they got. */
  Map<String, Long> failures() {
    Map<String, Long> counts = new TreeMap<>();
    for (Sample sample : Iterables.concat(seconds)) {
      if (sample.verdict() instanceof Verdict.Failed failed) {
        counts.merge(failed.code(), 1L, Long::sum);
      }
    }
    return counts;
  }

  /** A query that failed counts as one that timed out, however soon it failed. */
  String figures(Duration timeout) {
    long longestNanos =
        seconds.stream()
            .flatMap(List::stream)
            .mapToLong(sample -> sample.chargedNanos(timeout))
            .max()
            .orElse(0);
    return "p99 ms %s, and of each 5 s %s, longest %s, failed %s"
        .formatted(
            p99sOfEach(seconds.size(), timeout).getFirst(),
            p99sOfEach(5, timeout),
            NANOSECONDS.toMillis(longestNanos),
            failures());
  }

  /** The p99 of each {@code length} seconds, in ms. */
  List<Long> p99sOfEach(int length, Duration timeout) {
    List<Long> p99s = new ArrayList<>();
    for (List<List<Sample>> part : Lists.partition(seconds, length)) {
      Waits waits = new Waits();
      part.stream()
          .flatMap(List::stream)
          .forEach(sample -> waits.add(sample.chargedNanos(timeout)));
      p99s.add(Math.round(waits.summary().p99Ms()));
    }
    return p99s;
  }
}
