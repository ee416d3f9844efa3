package dev.flotilla.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loop that can serve 10 queries a millisecond, and whose timers wait for its backlog. */
class ShedderTest implements Loop {
  private static final long MILLI = 1_000_000;
  private static final int SERVED_PER_MILLI = 10;
  private static final long GREEDY = 1;
  private static final long MODEST = 2;

  private record Due(long nanos, Runnable task) {}

  private final List<Due> timers = new ArrayList<>();
  private long now;
  private final Shedder shedder = new Shedder(this);
  private int backlog;
  private int admitted;
  private int modestRefused;

  @Test
  void twiceTheLoadIsCutToWhatTheLoopCanDoAtTheGreedyAccountsCost() {
    offer(20, Duration.ofSeconds(5));
    offer(20, Duration.ofSeconds(10));

    assertThat(admitted).isBetween(81_000, 95_000);
    assertThat(modestRefused).isZero();
    assertThat(backlog).isLessThan(100 * SERVED_PER_MILLI);

    offer(5, Duration.ofSeconds(2));
    offer(5, Duration.ofSeconds(1));
    assertThat(admitted).isEqualTo(5_000);
  }

  @Test
  void loadWithinCapacityIsNeverRefused() {
    offer(8, Duration.ofSeconds(10));
    assertThat(admitted).isEqualTo(80_000);
  }

  private void offer(int greedyPerMilli, Duration time) {
    admitted = 0;
    for (long end = now + time.toNanos(); now < end; now += MILLI) {
      for (int i = 0; i < greedyPerMilli; i++) {
        int taken = shedder.admit(GREEDY) ? 1 : 0;
        admitted += taken;
        backlog += taken;
      }
      modestRefused += shedder.admit(MODEST) ? 0 : 1;
      backlog = Math.max(0, backlog + 1 - SERVED_PER_MILLI);
      List<Due> due = timers.stream().filter(timer -> timer.nanos() <= now).toList();
      timers.removeAll(due);
      due.forEach(timer -> timer.task().run());
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Due due = new Due(now + delay.toNanos() + backlog * MILLI / SERVED_PER_MILLI, task);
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
