package dev.flotilla.runtime.netty;

import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one loop's connections should go to a loop that has less to do. It belongs to that
 * loop, and needs no timer.
 *
 * <p>Dealing connections in turn does not spread their requests. Most clients use the connection
 * that they got back last, and after a burst those are the slowest loop's. So that loop would get
 * ever more of the load. See journal/busiest-region.md.
 *
 * @param <L> a loop
 */
public final class LoopBalance<L> {
  static final long WINDOW_NANOS = Duration.ofMillis(20).toNanos();

  /** A loop that is busy for less of the time has no queue worth shortening. */
  private static final double LEAST_BUSY = 0.4;

  /** Chance alone makes smaller differences between two loops' busy shares. */
  private static final double LEAST_GAP = 0.12;

  /** Half of the gap would close it, but other loops may be sending to the same one. */
  private static final double PART_OF_GAP = 0.25;

  /** What the balance knows of one connection. */
  public static final class Member {
    private long window = -1;
  }

  private final int own;
  private final List<L> loops;
  private final ToLongFunction<L> idleNanos;
  private final long[] idleAtStart;

  private long window;
  private long startNanos;

  /** The connections that have been answered in this window. */
  private int active;

  private int toMove;
  private L target;

  public LoopBalance(L own, List<L> loops, ToLongFunction<L> idleNanos, long nowNanos) {
    this.own = loops.indexOf(own);
    this.loops = loops;
    this.idleNanos = idleNanos;
    this.idleAtStart = loops.stream().mapToLong(idleNanos).toArray();
    this.startNanos = nowNanos;
    this.target = own;
  }

  /** For a connection that has been answered, and could move now. Null if it is to stay. */
  public @Nullable L onAnswered(Member connection, long nowNanos) {
    if (nowNanos - startNanos >= WINDOW_NANOS) {
      review(nowNanos);
    }
    if (toMove > 0) {
      toMove--;
      return target;
    }
    if (connection.window != window) {
      connection.window = window;
      active++;
    }
    return null;
  }

  /**
   * The balance rounds down, so a connection that is the whole difference is not passed to and fro.
   */
  private void review(long nowNanos) {
    double busy = 0;
    double leastBusy = 1;
    for (int i = 0; i < loops.size(); i++) {
      long idle = idleNanos.applyAsLong(loops.get(i));
      double share = 1 - (double) (idle - idleAtStart[i]) / (nowNanos - startNanos);
      idleAtStart[i] = idle;
      if (i == own) {
        busy = share;
      } else if (share < leastBusy) {
        leastBusy = share;
        target = loops.get(i);
      }
    }
    double gap = busy - leastBusy;
    toMove = busy < LEAST_BUSY || gap < LEAST_GAP ? 0 : (int) (active * PART_OF_GAP * gap / busy);
    active = 0;
    window++;
    startNanos = nowNanos;
  }
}
