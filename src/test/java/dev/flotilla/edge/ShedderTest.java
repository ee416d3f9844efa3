package dev.flotilla.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A loop whose every turn takes all the requests that have reached its sockets, and then runs its
 * timers. It can serve 10,000 queries a second, and a refusal costs three tenths of a query.
 */
class ShedderTest implements Loop {
  private static final long MILLI = 1_000_000;
  private static final long SERVE_NANOS = 100_000;
  private static final long REFUSE_NANOS = 30_000;
  private static final long GREEDY = 1;
  private static final long MODEST = 2;

  private record Due(long nanos, Runnable task) {}

  private final List<Due> timers = new ArrayList<>();
  private long now;
  private final Shedder shedder = new Shedder(this);
  private long arrivedUpTo;
  private long longestTurn;
  private int admitted;
  private int modestRefused;

  @Test
  void twiceTheLoadIsCutToWhatTheLoopCanDoAtTheGreedyAccountsCost() {
    offer(5, Duration.ofSeconds(20));
    offer(20, Duration.ofSeconds(5));
    offer(20, Duration.ofSeconds(10));

    // With 21,000 offered, the most that it can serve is (10,000 - 0.3 * 21,000) / 0.7 a second.
    assertThat(admitted + 10_000).isGreaterThan(52_857 * 95 / 100);
    assertThat(modestRefused).isZero();
    assertThat(longestTurn).isLessThan(400 * MILLI);

    offer(5, Duration.ofSeconds(2));
    offer(5, Duration.ofSeconds(1));
    assertThat(admitted).isEqualTo(5_000);
  }

  @Test
  void aNewEdgeWorksOffAShortBacklogWithoutRefusing() {
    offer(20, Duration.ofMillis(200));
    assertThat(admitted).isEqualTo(4_000);
  }

  @Test
  void loadWithinCapacityIsNeverRefused() {
    offer(8, Duration.ofSeconds(10));
    assertThat(admitted).isEqualTo(80_000);
  }

  private void offer(int greedyPerMilli, Duration time) {
    admitted = 0;
    modestRefused = 0;
    longestTurn = 0;
    for (long end = arrivedUpTo + time.toNanos(); arrivedUpTo < end; ) {
      now = Math.max(now, arrivedUpTo + MILLI);
      long start = now;
      for (; arrivedUpTo + MILLI <= Math.min(start, end); arrivedUpTo += MILLI) {
        for (int i = 0; i < greedyPerMilli; i++) {
          admitted += take(GREEDY) ? 1 : 0;
        }
        modestRefused += take(MODEST) ? 0 : 1;
      }
      longestTurn = Math.max(longestTurn, now - start);
      List<Due> due = timers.stream().filter(timer -> timer.nanos() <= now).toList();
      timers.removeAll(due);
      due.forEach(timer -> timer.task().run());
    }
  }

  private boolean take(long account) {
    boolean served = shedder.admit(account);
    now += served ? SERVE_NANOS : REFUSE_NANOS;
    return served;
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
