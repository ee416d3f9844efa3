package dev.flotilla.bench.measure;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.bench.app.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Adds samples up. Waits and errors count only if their request was due after {@link #begin}; a
 * wrong answer always counts. Any thread may call it.
 */
public final class Tally implements Consumer<Sample> {
  private static final int EXAMPLES = 10;

  /**
   * What the samples add up to.
   *
   * @param queries those that were answered rightly
   * @param sendDelay how late the generator sent queries, which is part of their waits
   */
  public record Summary(
      long queries,
      Map<String, Waits.Summary> waits,
      Waits.Summary sendDelay,
      Map<String, Integer> errors,
      long wrongAnswers,
      List<String> wrongExamples) {}

  private final Duration timeout;
  private final Map<Sample.Kind, Waits> waits = new EnumMap<>(Sample.Kind.class);
  private final Waits sendDelay = new Waits();
  private final LongAdder queries = new LongAdder();
  private final Multiset<String> errors = ConcurrentHashMultiset.create();
  private final List<String> wrongExamples = new ArrayList<>();
  private long wrongAnswers;
  private volatile long beginNanos = System.nanoTime() + Long.MAX_VALUE / 2;

  public Tally(Duration timeout) {
    this.timeout = timeout;
    for (Sample.Kind kind : Sample.Kind.values()) {
      waits.put(kind, new Waits());
    }
  }

  public void begin() {
    beginNanos = System.nanoTime();
  }

  @Override
  public void accept(Sample sample) {
    if (sample.verdict() instanceof Verdict.Wrong(String reason)) {
      wrong(sample.database() + ": " + reason);
    }
    if (sample.dueNanos() - beginNanos < 0) {
      return;
    }
    boolean right = sample.verdict() instanceof Verdict.Right;
    Waits histogram = requireNonNull(waits.get(sample.kind()));
    histogram.add(sample.chargedNanos(timeout));
    if (right && sample.kind().isQuery()) {
      queries.increment();
    }
    if (sample.verdict() instanceof Verdict.Failed failed) {
      errors.add(sample.kind().label() + ": " + failed.code());
    }
  }

  public void sentLate(long nanos) {
    if (System.nanoTime() - nanos - beginNanos >= 0) {
      sendDelay.add(nanos);
    }
  }

  public synchronized void wrong(String description) {
    if (wrongAnswers++ < EXAMPLES) {
      wrongExamples.add(description);
    }
  }

  public synchronized Summary summary() {
    Map<String, Waits.Summary> byKind = new LinkedHashMap<>();
    waits.forEach((kind, histogram) -> byKind.put(kind.label(), histogram.summary()));
    Map<String, Integer> byCode = new TreeMap<>();
    errors.forEachEntry(byCode::put);
    return new Summary(
        queries.sum(),
        byKind,
        sendDelay.summary(),
        byCode,
        wrongAnswers,
        List.copyOf(wrongExamples));
  }
}
