package dev.flotilla.host.read;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.News;
import dev.flotilla.wire.read.Question;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * One hot database on a host that does not lead it. It trusts nothing that it holds: reads wait for
 * the answer to any question that left after they came. One plain question is under way at a time.
 * A crowd of reads does not wait for that, and gets one of the {@link QuickQuestions}. It belongs
 * to the loop.
 *
 * <p>While it is new, and after a plain question fails, it turns reads away and asks on its own.
 */
final class ReadCopy extends Copy {
  /** Reads are better off looking for a new leader by themselves. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A leader that is only late would be later still if it were sent the reads. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /** Each answer repeats the commits of those that were under way when it was asked for. */
  private static final int MAX_QUICK = 2;

  /** Questions are numbered, and this waits for one from {@code firstQuestion} on. */
  private record Waiter(long firstQuestion, Consumer<Boolean> next) {}

  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private long lastAsked;
  private long lastAnswered;
  private int readsSinceQuestion;

  /** Some reads may have no question under way. */
  private boolean needsQuestion;

  private boolean isAskingPlainly;
  private int quickUnderWay;

  /** A quick question has failed, so plain ones have to do until then. */
  private long noQuickUntilNanos;

  private long askedNanos;

  /** How long after the last question the next may leave. */
  private long pauseNanos;

  private boolean isPausing;

  ReadCopy(Node node, Route route) {
    super(node, route, /* eagerPages= */ 1);
    this.askedNanos = loop.nanoTime();
    this.noQuickUntilNanos = askedNanos;
  }

  @Override
  void count(String edge) {
    super.count(edge);
    readsSinceQuestion += latest() == null ? 0 : 1;
  }

  @Override
  public void pass(Consumer<Boolean> next) {
    keep();
    if (latest() == null) {
      next.accept(false);
    } else {
      needsQuestion = true;
      waiting.add(new Waiter(lastAsked + 1, next));
    }
    askWhenDue();
  }

  private void askWhenDue() {
    boolean isQuick =
        readsSinceQuestion >= node.crowd()
            && quickUnderWay < MAX_QUICK
            && loop.nanoTime() - noQuickUntilNanos >= 0;
    if (isPausing || (isAskingPlainly && !isQuick)) {
      return;
    }
    long leftNanos = askedNanos + pauseNanos - loop.nanoTime();
    if (leftNanos > 0) {
      isPausing = true;
      loop.schedule(Duration.ofNanos(leftNanos), this::endPause);
    } else {
      ask(isQuick);
    }
  }

  private void endPause() {
    isPausing = false;
    if (latest() == null) {
      askWhenDue();
    } else {
      askIfNeeded();
    }
  }

  private void askIfNeeded() {
    if (!waiting.isEmpty() && needsQuestion) {
      askWhenDue();
    }
  }

  private void ask(boolean isQuick) {
    long number = ++lastAsked;
    needsQuestion = false;
    askedNanos = loop.nanoTime();
    readsSinceQuestion = 0;
    int shard = route.getShard();
    String leader = node.shards().lastLeader(shard);
    Question.Builder question =
        Question.newBuilder()
            .setRoute(route)
            .setEra(era)
            .setLineage(news().getLineage())
            .setVersion(news().getVersion());
    node.questions().increment();
    if (isQuick) {
      askQuickly(number, leader, question.build());
    } else {
      askPlainly(number, question.setLeaderAck(node.host().leaderAck(shard, leader)).build());
    }
  }

  private void askPlainly(long number, Question question) {
    isAskingPlainly = true;
    Futures.on(
        loop,
        node.shards().read(route.getShard(), ReadCalls.ASK, question, TIMEOUT, GRACE),
        news -> {
          isAskingPlainly = false;
          onNews(number, news);
        },
        _ -> onFailure());
  }

  private void askQuickly(long number, String leader, Question question) {
    quickUnderWay++;
    Futures.on(
        loop,
        node.quickQuestions().ask(leader, members(), question),
        news -> {
          quickUnderWay--;
          onNews(number, news);
        },
        _ -> {
          quickUnderWay--;
          noQuickUntilNanos = loop.nanoTime() + RETRY_NANOS;
          needsQuestion = true;
          askIfNeeded();
        });
  }

  private void onNews(long number, News news) {
    if (number > lastAnswered) {
      lastAnswered = number;
      if (!isOvertaken(news)) {
        update(news, HiddenPages.NONE);
      }
      pauseNanos = MICROSECONDS.toNanos(news.getPauseMicros());
    }
    List<Waiter> confirmed = new ArrayList<>();
    while (!waiting.isEmpty() && waiting.getFirst().firstQuestion <= lastAnswered) {
      confirmed.add(waiting.removeFirst());
    }
    askIfNeeded();
    confirmed.forEach(it -> it.next.accept(true));
  }

  /**
   * The leader may answer a quick question before an earlier plain one. What the copy has is then
   * later than this news, and so does for its reads. Going back would cost the copy all its pages.
   */
  private boolean isOvertaken(News news) {
    return news.getLineage() == news().getLineage() && news.getVersion() < news().getVersion();
  }

  private void onFailure() {
    List<Waiter> failed = List.copyOf(waiting);
    waiting.clear();
    readsSinceQuestion = 0;
    lastAnswered = lastAsked;
    isAskingPlainly = false;
    hide();
    pauseNanos = RETRY_NANOS;
    failed.forEach(it -> it.next.accept(false));
  }
}
