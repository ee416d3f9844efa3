package dev.flotilla.bench.site;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.measure.Sample;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Adds samples up by the second, and writes them out as {@link Slice}s. Any thread may call it. */
final class Timeline implements Consumer<Sample>, AutoCloseable {
  /** A second is written once most of its requests have ended. The rest make a slice of theirs. */
  private static final int SETTLING_SECONDS = 3;

  private final Instant origin = Instant.now();
  private final long originNanos = System.nanoTime();
  private final Writer record;
  private final Duration timeout;
  private final NavigableMap<Long, Totals> seconds = new TreeMap<>();

  Timeline(Writer record, Duration timeout) {
    this.record = record;
    this.timeout = timeout;
  }

  @Override
  public synchronized void accept(Sample sample) {
    Totals totals = at(sample.dueNanos());
    totals.waited(sample.kind().label(), sample.netNanos(timeout));
    String whole = Slice.WHOLE.get(sample.kind());
    if (whole != null) {
      totals.waited(whole, sample.chargedNanos(timeout));
    }
    int queries = sample.kind().isQuery() ? 1 : 0;
    totals.count(Slice.OFFERED, queries);
    switch (sample.verdict()) {
      case Verdict.Right _ -> totals.count(queries > 0 ? Slice.ANSWERED : sample.kind().label(), 1);
      case Verdict.Failed(String code, boolean _) ->
          totals.count(Slice.ERROR + sample.kind().label() + ": " + code, 1);
      case Verdict.Wrong(String reason) -> totals.wrong(sample.database() + ": " + reason);
    }
  }

  synchronized void sentLate(long nanos) {
    at(System.nanoTime() - nanos).waited(Slice.SEND_DELAY, nanos);
  }

  synchronized void count(long whenNanos, String name, long more) {
    at(whenNanos).count(name, more);
  }

  synchronized void wrong(String description) {
    at(System.nanoTime()).wrong(description);
  }

  /** Writes the seconds that have settled. Call it, and {@link #finish}, from one thread. */
  void flush() throws IOException {
    writeBefore(secondOf(System.nanoTime()) - SETTLING_SECONDS);
  }

  void finish(List<Audit.Charge> charges) throws IOException {
    writeBefore(Long.MAX_VALUE);
    new Totals().slice(secondOf(System.nanoTime()), charges).writeTo(record);
  }

  @Override
  public void close() throws IOException {
    record.close();
  }

  private void writeBefore(long end) throws IOException {
    Map<Long, Totals> settled;
    synchronized (this) {
      settled = new TreeMap<>(seconds.headMap(end));
      seconds.headMap(end).clear();
    }
    for (Map.Entry<Long, Totals> second : settled.entrySet()) {
      second.getValue().slice(second.getKey(), List.of()).writeTo(record);
    }
  }

  private Totals at(long nanos) {
    return seconds.computeIfAbsent(secondOf(nanos), _ -> new Totals());
  }

  private long secondOf(long nanos) {
    return origin.plusNanos(nanos - originNanos).getEpochSecond();
  }
}
