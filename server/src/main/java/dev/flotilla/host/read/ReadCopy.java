package dev.flotilla.host.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.News;
import dev.flotilla.wire.read.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One hot database on a host that does not lead it. It trusts nothing that it holds: reads wait for
 * the answer to a question that left after they came. One question is under way at a time, and the
 * next serves all the reads that have come meanwhile. It belongs to the loop.
 *
 * <p>While it is new, and after any failure, it turns reads away at once and asks on its own.
 */
final class ReadCopy extends Copy {
  /** Reads are better off looking for a new leader by themselves. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /** They wait for the next question. */
  private List<Consumer<ReadSource>> waiting = new ArrayList<>();

  /** They wait for the one that is under way. Null if none is. */
  private @Nullable List<Consumer<ReadSource>> asked;

  private int era;
  private long askedNanos;

  /** How long after the last question the next may leave. */
  private long pauseNanos;

  private boolean isPausing;

  ReadCopy(Node node, Route route) {
    super(node, route, /* eagerPages= */ 1);
    this.askedNanos = loop.nanoTime();
  }

  @Override
  void confirm(List<QueryCall> reads, int knownEra, Consumer<ReadSource> next) {
    keep();
    era = Math.max(era, knownEra);
    if (latest() == null) {
      next.accept(NONE);
    } else {
      count(reads);
      waiting.add(next);
    }
    askWhenDue();
  }

  private void askWhenDue() {
    if (asked != null || isPausing) {
      return;
    }
    long leftNanos = askedNanos + pauseNanos - loop.nanoTime();
    if (leftNanos <= 0) {
      ask();
    } else {
      isPausing = true;
      loop.schedule(Duration.ofNanos(leftNanos), this::ask);
    }
  }

  private void ask() {
    isPausing = false;
    askedNanos = loop.nanoTime();
    asked = waiting;
    waiting = new ArrayList<>();
    int shard = route.getShard();
    Question question =
        Question.newBuilder()
            .setRoute(route)
            .setEra(era)
            .setTestimony(node.host().testify(shard, node.shards().lastLeader(shard)))
            .setLineage(news().getLineage())
            .setVersion(news().getVersion())
            .build();
    node.questions().increment();
    Futures.on(
        loop,
        node.shards().call(shard, ReadCalls.ASK, question, TIMEOUT),
        this::onNews,
        _ -> onFailure());
  }

  private void onNews(News news) {
    update(news, HiddenPages.NONE);
    List<Consumer<ReadSource>> confirmed = requireNonNull(asked);
    asked = null;
    pauseNanos = MICROSECONDS.toNanos(news.getPauseMicros());
    if (!waiting.isEmpty()) {
      askWhenDue();
    }
    confirmed.forEach(next -> next.accept(this));
  }

  private void onFailure() {
    List<Consumer<ReadSource>> failed = requireNonNull(asked);
    failed.addAll(waiting);
    asked = null;
    waiting = new ArrayList<>();
    hide();
    pauseNanos = RETRY_NANOS;
    failed.forEach(next -> next.accept(NONE));
  }
}
