package dev.flotilla.host.read;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.ReadIndexRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * One hot database on a host that does not lead it. It trusts nothing that it holds: reads wait for
 * the answer to any read-index request that left after they came. One plain request is under way at
 * a time. A crowd of reads does not wait for that, and asks by {@link QuickReadIndex}. It belongs
 * to the loop.
 *
 * <p>While it is new, and after a plain request fails, it turns reads away and asks on its own.
 */
final class ReadCopy extends Copy {
  /** Reads are better off looking for a new leader by themselves. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A leader that is only late would be later still if it were sent the reads. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /** Each answer repeats the commits of those that were under way when it was asked for. */
  private static final int MAX_QUICK = 2;

  /** Requests are numbered, and this waits for one from {@code firstRequest} on. */
  private record Waiter(long firstRequest, Consumer<Boolean> next) {}

  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private long lastAsked;
  private long lastAnswered;
  private int readsSinceRequest;

  /** Some reads may have no request under way. */
  private boolean needsRequest;

  private boolean isAskingPlainly;
  private int quickUnderWay;

  /** A quick request has failed, so plain ones have to do until then. */
  private long noQuickUntilNanos;

  private long askedNanos;

  /** How long after the last request the next may leave. */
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
    readsSinceRequest += latest() == null ? 0 : 1;
  }

  @Override
  public void pass(Consumer<Boolean> next) {
    keep();
    if (latest() == null) {
      next.accept(false);
    } else {
      needsRequest = true;
      waiting.add(new Waiter(lastAsked + 1, next));
    }
    askWhenDue();
  }

  private void askWhenDue() {
    boolean isQuick =
        readsSinceRequest >= node.crowd()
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
    if (!waiting.isEmpty() && needsRequest) {
      askWhenDue();
    }
  }

  private void ask(boolean isQuick) {
    long number = ++lastAsked;
    needsRequest = false;
    askedNanos = loop.nanoTime();
    readsSinceRequest = 0;
    int shard = route.getShard();
    String leader = node.shards().lastLeader(shard);
    ReadIndexRequest.Builder request =
        ReadIndexRequest.newBuilder()
            .setRoute(route)
            .setEra(era)
            .setLineage(update().getLineage())
            .setVersion(update().getVersion());
    node.requests().increment();
    if (isQuick) {
      askQuickly(number, leader, request.build());
    } else {
      askPlainly(number, request.setLeaderAck(node.host().leaderAck(shard, leader)).build());
    }
  }

  private void askPlainly(long number, ReadIndexRequest request) {
    isAskingPlainly = true;
    Futures.on(
        loop,
        node.shards().read(route.getShard(), ReadCalls.ASK, request, TIMEOUT, GRACE),
        update -> {
          isAskingPlainly = false;
          onUpdate(number, update);
        },
        _ -> onFailure());
  }

  private void askQuickly(long number, String leader, ReadIndexRequest request) {
    quickUnderWay++;
    Futures.on(
        loop,
        node.quickReadIndex().ask(leader, members(), request),
        update -> {
          quickUnderWay--;
          onUpdate(number, update);
        },
        _ -> {
          quickUnderWay--;
          noQuickUntilNanos = loop.nanoTime() + RETRY_NANOS;
          needsRequest = true;
          askIfNeeded();
        });
  }

  private void onUpdate(long number, CopyUpdate update) {
    if (number > lastAnswered) {
      lastAnswered = number;
      if (!isOvertaken(update)) {
        apply(update, HiddenPages.NONE);
      }
      pauseNanos = MICROSECONDS.toNanos(update.getPauseMicros());
    }
    List<Waiter> confirmed = new ArrayList<>();
    while (!waiting.isEmpty() && waiting.getFirst().firstRequest <= lastAnswered) {
      confirmed.add(waiting.removeFirst());
    }
    askIfNeeded();
    confirmed.forEach(it -> it.next.accept(true));
  }

  /**
   * The leader may answer a quick request before an earlier plain one. What the copy has is then
   * later than this update, and so does for its reads. Going back would cost the copy all its
   * pages.
   */
  private boolean isOvertaken(CopyUpdate update) {
    return update.getLineage() == update().getLineage()
        && update.getVersion() < update().getVersion();
  }

  private void onFailure() {
    List<Waiter> failed = List.copyOf(waiting);
    waiting.clear();
    readsSinceRequest = 0;
    lastAnswered = lastAsked;
    isAskingPlainly = false;
    hide();
    pauseNanos = RETRY_NANOS;
    failed.forEach(it -> it.next.accept(false));
  }
}
