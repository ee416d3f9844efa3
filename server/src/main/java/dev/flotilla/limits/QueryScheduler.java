package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.NumberedTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Shares a loop among the accounts whose queries start on it. Use it on the loop only.
 *
 * <p>A query starts at once, unless this turn of the loop has had its slice of them. It then waits
 * in its account's line, and later turns serve the lines in rotation, each for the same time. So
 * turns stay short, and an account waits for its own backlog alone.
 *
 * <p>A query is refused only if many are waiting, that has lasted, and its account has its share of
 * them. A pause, a burst or a new JVM is so waited for, and so is a closed loop of few clients.
 */
public final class QueryScheduler {
  /** A query that has not started. It is either run or refused, once. */
  public interface Entry extends Runnable {
    long account();

    /** A stream that is open may hold a lock, so it goes first and is never refused. */
    boolean continuesStream();

    void refuse(Failure overloaded);
  }

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

  /**
   * A cold or starved loop spends long on its other work, and a slice a turn would then leave
   * queries almost none of it. So they get half as long as that work took, up to this.
   */
  private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(20);

  /** An account's time in each rotation. What it overdraws, up to a slice, it pays back. */
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(50);

  /** With fewer waiting, nothing is refused. */
  private static final int CROWD = 512;

  /** With more, refusals no longer wait for their signs or their time. */
  private static final int CAPACITY = 32 << 10;

  /** The waiting of a crowd that is borne, summed over queries: a large one bears it briefly. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1_500);

  /** After this long with no crowd, the overload is over. */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(500);

  /**
   * Where the loop also serves the sockets, a refusal costs half as much as an answer, and refusing
   * all of a flood would leave no time to answer. So refusals get this share of the answers' time,
   * and the rest of the flood waits at its clients.
   */
  private static final int REFUSAL_DIVISOR = 24;

  private static final long MAX_REFUSING_NANOS = MILLISECONDS.toNanos(20);

  private final Failure overloaded =
      Code.OVERLOADED.because("the account has its share of an overloaded node");

  private static final class Line {
    final long account;
    final Deque<Entry> entries = new ArrayDeque<>();
    long creditNanos = QUANTUM_NANOS;

    Line(long account) {
      this.account = account;
    }
  }

  private final Loop loop;
  private final Runnable endTurn = this::endTurn;
  private final Runnable serve = this::serve;
  private final NumberedTable<Line> lines = new NumberedTable<>();
  private final Deque<Line> rotation = new ArrayDeque<>();
  private int waiting;

  private boolean inTurn;
  private long turnStartNanos;
  private long yieldedNanos;

  private long crowdedNanos;
  private long waitedNanos;

  /** The time that refusals may take. */
  private long refusingNanos = MAX_REFUSING_NANOS;

  public QueryScheduler(Loop loop) {
    this.loop = loop;
    this.crowdedNanos = loop.nanoTime() - CALM_NANOS;
  }

  /** Never call it from within an entry. */
  public void submit(Entry entry, long nowNanos) {
    if (!inTurn) {
      inTurn = true;
      turnStartNanos = nowNanos;
      loop.execute(endTurn);
    }
    if (waiting == 0 && nowNanos - turnStartNanos < SLICE_NANOS) {
      loop.runOrHalt(entry);
    } else if (waiting >= CROWD && isRefused(entry, nowNanos)) {
      entry.refuse(overloaded);
      refusingNanos -= Math.min(loop.nanoTime() - nowNanos, QUANTUM_NANOS);
    } else {
      enqueue(entry);
    }
  }

  private boolean isRefused(Entry entry, long nowNanos) {
    long sinceNanos = nowNanos - crowdedNanos;
    crowdedNanos = nowNanos;
    waitedNanos =
        sinceNanos >= CALM_NANOS ? 0 : Math.min(PATIENCE_NANOS, waitedNanos + sinceNanos * waiting);
    boolean isDue = waiting >= CAPACITY || (waitedNanos >= PATIENCE_NANOS && refusingNanos > 0);
    return isDue && !entry.continuesStream() && !isModest(entry.account());
  }

  /** It has clearly less than the mean account. Were the mean allowed, a crowd need not shrink. */
  private boolean isModest(long account) {
    Line line = lines.get(account);
    return line == null || line.entries.size() < 0.9 * waiting / rotation.size();
  }

  private void enqueue(Entry entry) {
    Line line = lines.get(entry.account());
    if (line == null) {
      line = new Line(entry.account());
      lines.put(line.account, line);
      rotation.add(line);
    }
    if (entry.continuesStream()) {
      line.entries.addFirst(entry);
    } else {
      line.entries.addLast(entry);
    }
    waiting++;
  }

  private void endTurn() {
    if (waiting == 0) {
      inTurn = false;
    } else {
      yieldedNanos = loop.nanoTime();
      // Unlike a task, a timer waits until what this turn wrote has left and the sockets are read.
      loop.schedule(Duration.ZERO, serve);
    }
  }

  private void serve() {
    long startNanos = loop.nanoTime();
    long nowNanos = startNanos;
    long sliceNanos = Math.clamp((startNanos - yieldedNanos) / 2, SLICE_NANOS, MAX_SLICE_NANOS);
    while (waiting > 0 && nowNanos - startNanos < sliceNanos) {
      Line line = rotation.element();
      if (line.creditNanos > 0) {
        waiting--;
        line.entries.remove().run();
        long tookNanos = loop.nanoTime() - nowNanos;
        nowNanos += tookNanos;
        line.creditNanos -= Math.min(tookNanos, SLICE_NANOS);
      }
      if (line.entries.isEmpty()) {
        lines.remove(rotation.remove().account);
      } else if (line.creditNanos <= 0) {
        line.creditNanos += QUANTUM_NANOS;
        rotation.add(rotation.remove());
      }
    }
    refusingNanos =
        Math.min(MAX_REFUSING_NANOS, refusingNanos + (nowNanos - startNanos) / REFUSAL_DIVISOR);
    endTurn();
  }
}
