package dev.flotilla.node.cpu;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Makes one worker's long requests give way. After each slice of CPU time a request goes to the
 * back of the {@link CpuQueue}, and within a slice it yields to whatever has woken meanwhile. A
 * short request only has the clock read. It belongs to its worker.
 */
final class TimeSlicer implements TurnRunners.Pace {
  static final Duration SLICE = Duration.ofMillis(1);

  /** The kernel may leave a thread that has just woken waiting for some milliseconds. */
  private static final long LOOK_NANOS = 200_000;

  /** A turn stops yielding once it has lasted this long, or a busy core would starve it. */
  private static final Duration YIELDING = SLICE.multipliedBy(2);

  /** A request that the limiter holds back must still notice its deadline. */
  private static final Duration LONGEST_SLEEP = Duration.ofMillis(100);

  /**
   * A request that has begun waits again once the next would have to wait this long, which is more
   * than one answer costs. A pipeline can build and drop any number of them.
   */
  private static final Duration MOST_DELAY = Duration.ofSeconds(3);

  private static final long NOT_READ = -1;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final CpuQueue cpuQueue;
  private final LargeMessageLimiter largeMessages;
  private final Runnable onLong;
  private final CpuMeter meter = new CpuMeter(System::nanoTime, THREADS::getCurrentThreadCpuTime);
  private Tenant tenant = Tenant.of(0);
  private long sliceStartNanos;
  private long sliceStartCpuNanos;
  private long yieldsUntilNanos;
  private CpuQueue.@Nullable Turn turn;
  private boolean hasRation;

  /** The loop's. */
  private long lastSeenNanos;

  // The loop reads these.
  private volatile long nextLookNanos;
  private volatile boolean inLine;

  /** {@code onLong} runs each time that a request joins the queue. */
  TimeSlicer(CpuQueue cpuQueue, LargeMessageLimiter largeMessages, Runnable onLong) {
    this.largeMessages = largeMessages;
    this.cpuQueue = cpuQueue;
    this.onLong = onLong;
  }

  TimeSlicer start(Tenant tenant) {
    this.tenant = tenant;
    meter.start();
    hasRation = false;
    sliceStartCpuNanos = NOT_READ;
    nextLookNanos = System.nanoTime() + LOOK_NANOS;
    return this;
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only waits depend on the yield, and no result.
  public void onProgress() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextLookNanos < 0) {
      return;
    }
    if (sliceStartCpuNanos == NOT_READ) {
      startSlice(nowNanos);
      yieldsUntilNanos = nowNanos;
    } else if (hasUsedSlice(nowNanos)) {
      startSlice(nowNanos);
      awaitTurn();
    } else if (nowNanos - yieldsUntilNanos < 0) {
      Thread.yield();
    }
    goOn();
  }

  /**
   * The queries that wait look again when they wake. The first to pass then runs up a new debt, so
   * an account's large answers are built one after another, and do not all hold memory at once.
   */
  @Override
  public boolean takeRation(long answerBytes) {
    Duration delay = largeMessages.delay(tenant);
    hasRation = delay.isZero() || (hasRation && delay.compareTo(MOST_DELAY) < 0);
    if (hasRation) {
      largeMessages.charge(tenant, answerBytes);
    } else {
      standAside();
      Uninterruptibles.sleepUninterruptibly(Comparators.min(delay, LONGEST_SLEEP));
      goOn();
    }
    return hasRation;
  }

  @Override
  public long takeCpuNanos() {
    return meter.take();
  }

  @Override
  public boolean tryOnSpareCore(Runnable task) {
    return cpuQueue.tryOnSpareCore(task);
  }

  private void startSlice(long nowNanos) {
    sliceStartNanos = nowNanos;
    sliceStartCpuNanos = THREADS.getCurrentThreadCpuTime();
  }

  /** The thread's clock takes a system call, and cannot be ahead of the ordinary one. */
  private boolean hasUsedSlice(long nowNanos) {
    return nowNanos - sliceStartNanos >= SLICE.toNanos()
        && THREADS.getCurrentThreadCpuTime() - sliceStartCpuNanos >= SLICE.toNanos();
  }

  private void standAside() {
    close();
    onLong.run();
    inLine = true;
  }

  private void goOn() {
    nextLookNanos = System.nanoTime() + LOOK_NANOS;
    inLine = false;
  }

  private void awaitTurn() {
    standAside();
    turn = cpuQueue.await(tenant);
    yieldsUntilNanos = System.nanoTime() + YIELDING.toNanos();
  }

  @Override
  public void close() {
    if (turn != null) {
      turn.close();
      turn = null;
    }
  }

  boolean isInLine() {
    return inLine;
  }

  /**
   * Whether the request has had no chance to give way since the last call. For the loop, whose
   * calls are a tick apart in which the process has run, so that a pause is not taken for silence.
   */
  boolean hasBeenSilent() {
    long before = lastSeenNanos;
    lastSeenNanos = nextLookNanos;
    return !inLine && lastSeenNanos == before;
  }
}
