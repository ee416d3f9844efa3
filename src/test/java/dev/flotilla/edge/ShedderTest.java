package dev.flotilla.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A loop whose every turn takes all the requests that have reached its sockets, runs its timers,
 * and answers the last turn's queries. It can serve 10,000 queries a second, and a refusal costs a
 * tenth of a query.
 */
class ShedderTest implements Loop {
  private static final long MILLI = 1_000_000;
  private static final long GREEDY = 1;
  private static final long MODEST = 2;

  private record Due(long nanos, Runnable task) {}

  private final List<Due> timers = new ArrayList<>();
  private final Shedder shedder = new Shedder(this, () -> CompletableFuture.completedFuture(null));
  private List<CompletableFuture<Void>> underWay = new ArrayList<>();
  private long serveNanos = 100_000;
  private long now;
  private long arrivedUpTo;
  private long longestTurn;
  private int refused;
  private int modestRefused;

  @Test
  void twiceTheLoadIsCutToWhatTheLoopCanDoAtTheGreedyAccountsCost() {
    offer(19, Duration.ofSeconds(5));
    assertThat(longestTurn).isLessThan(400 * MILLI);
    offer(19, Duration.ofSeconds(10));

    // With 20,000 offered, the most that it can serve is (10,000 - 0.1 * 20,000) / 0.9 a second.
    assertThat(200_000 - refused).isGreaterThan(88_888 * 95 / 100);
    assertThat(modestRefused).isZero();
    assertThat(longestTurn).isLessThan(100 * MILLI);

    offer(5, Duration.ofSeconds(1));
    offer(5, Duration.ofSeconds(1));
    assertThat(refused).isZero();
  }

  @Test
  void aFloodLeavesTheLoopTimeToAnswer() {
    int admitted = 0;
    for (int turn = 0; turn < 100; turn++) {
      for (int connection = 0; connection < 4_000; connection++) {
        admitted += take(GREEDY) ? 1 : 0;
      }
      runTimers();
      answer(underWay);
    }
    assertThat(admitted).isBetween(400_000 * 3 / 10, 400_000 * 4 / 10);
  }

  @Test
  void pausesAreWorkedOffWithoutRefusing() {
    for (int i = 0; i < 10; i++) {
      now += 200 * MILLI;
      offer(6, Duration.ofSeconds(2));
      assertThat(refused + modestRefused).isZero();
    }
  }

  @Test
  void aNewJvmIsWaitedFor() {
    serveNanos *= 10;
    offer(1, Duration.ofSeconds(1));
    assertThat(refused + modestRefused).isZero();
  }

  @Test
  void aClosedLoopIsNeverRefusedHoweverSlowTheNode() {
    serveNanos *= 100;
    for (int turn = 0; turn < 100; turn++) {
      while (underWay.size() < 256) {
        assertThat(take(GREEDY)).isTrue();
      }
      runTimers();
      answer(underWay);
    }
  }

  @Test
  void queriesThatWaitForAnotherNodeAreNoOverload() {
    for (int i = 0; i < 10_000; i++) {
      assertThat(take(GREEDY)).isTrue();
      now += MILLI;
      runTimers();
    }
  }

  private void offer(int greedyPerMilli, Duration time) {
    refused = 0;
    modestRefused = 0;
    longestTurn = 0;
    for (long end = arrivedUpTo + time.toNanos(); arrivedUpTo < end; ) {
      now = Math.max(now, arrivedUpTo + MILLI);
      long start = now;
      List<CompletableFuture<Void>> earlier = underWay;
      underWay = new ArrayList<>();
      answer(earlier);
      for (; arrivedUpTo + MILLI <= Math.min(start, end); arrivedUpTo += MILLI) {
        for (int i = 0; i < greedyPerMilli; i++) {
          refused += take(GREEDY) ? 0 : 1;
        }
        modestRefused += take(MODEST) ? 0 : 1;
      }
      longestTurn = Math.max(longestTurn, now - start);
      runTimers();
    }
  }

  private boolean take(long account) {
    CompletableFuture<Void> query = new CompletableFuture<>();
    boolean admitted = !shedder.run(account, () -> query).isCompletedExceptionally();
    if (admitted) {
      underWay.add(query);
    }
    now += serveNanos / 10;
    return admitted;
  }

  private void answer(List<CompletableFuture<Void>> queries) {
    now += queries.size() * serveNanos * 9 / 10;
    queries.forEach(query -> query.complete(null));
    queries.clear();
  }

  private void runTimers() {
    List<Due> due = timers.stream().filter(timer -> timer.nanos() <= now).toList();
    timers.removeAll(due);
    due.forEach(timer -> timer.task().run());
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Due due = new Due(now + delay.toNanos(), task);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now / MILLI;
  }
}
