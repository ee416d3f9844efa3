package dev.flotilla.node.cpu;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.limits.FairQueue;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Holdings;
import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Strain;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.runtime.netty.NettyLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run SQL. There are many more than cores, so that no query waits for the end of a
 * long one. But a query usually takes less time than waking a thread, so one worker takes a whole
 * turn's queries, and another joins only when the queue has stalled or stays long.
 *
 * <p>Tasks wait in a {@link FairQueue}, and a tenant's may hold only its share of the threads. Long
 * requests take turns, as their {@link TimeSlicer}s have them. Those that cannot be made to are
 * demoted, to weigh as much as one thread together. So any number of either leaves the loop its
 * part of the core.
 *
 * <p>Only the loop gives it tasks. The host bounds the queue, by bounding the requests it admits.
 */
public final class SqlWorkers implements TurnRunners {
  /** A node with many cores has more. */
  public static final int LEAST_THREADS = 96;

  /** When no worker has come for a task in this long, those at work have heavy ones. */
  private static final long STALL_NANOS = 500_000;

  private static final int MAX_STALL_STEPS = 2;

  /** How often the loop looks at a queue that is not empty. */
  private static final Duration WATCH = Duration.ofMillis(1);

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final ThreadLocal<Worker> SELF = new ThreadLocal<>();

  private record Queued(Runnable task, Tenant tenant, long nanos) {}

  private final NettyLoop loop;
  private final ThreadFactory threads;
  private final int maxThreads;
  private final LargeMessageLimiter largeMessages;

  /** With this patience, long requests are offered a quarter of a core however busy it is. */
  private final CpuQueue cpuQueue = new CpuQueue(CORES, TimeSlicer.SLICE.multipliedBy(4));

  // The loop's.
  private boolean dispatchDue;
  private boolean watching;

  // Guarded by the lock.
  private final ReentrantLock lock = new ReentrantLock();
  private final FairQueue<Queued> tasks = new FairQueue<>(/* quantum= */ 1);
  private final Deque<Condition> sleepers = new ArrayDeque<>();
  private final List<Worker> workers = new ArrayList<>();
  private final Strain strain = new Strain();
  private final Holdings busy = new Holdings();
  private final Predicate<Tenant> hasRoom = this::hasRoomFor;

  /** The loop has stopped watching the tasks, since all of them wait for their tenants' shares. */
  private boolean awaitsRoom;

  /** How many workers will soon come for a task. A worker with a long task does not count. */
  private int awake;

  private long progressNanos;
  private boolean isClosed;

  public SqlWorkers(NettyLoop loop, int maxThreads, long stackBytes) {
    this.loop = loop;
    this.largeMessages = new LargeMessageLimiter(loop::nanoTime, CORES);
    this.threads = Thread.ofPlatform().name("sql-", 1).daemon().stackSize(stackBytes).factory();
    this.maxThreads = maxThreads;
  }

  public SqlWorkers measuredBy(MeterRegistry metrics) {
    metrics.gauge("flotilla.sql.workers.busy", busy, Holdings::total);
    metrics.gauge("flotilla.sql.workers.waiting", this, SqlWorkers::inLine);
    return this;
  }

  private long inLine() {
    lock.lock();
    try {
      return workers.stream().filter(worker -> worker.slicer.isInLine()).count();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public int cores() {
    return CORES;
  }

  @Override
  public long strainNanos() {
    lock.lock();
    try {
      return strain.nanos(loop.nanoTime());
    } finally {
      lock.unlock();
    }
  }

  @Override
  public Executor of(Tenant tenant) {
    return task -> add(new Queued(task, tenant, loop.nanoTime()));
  }

  @Override
  public boolean isFreeFor(Tenant tenant) {
    lock.lock();
    try {
      return busy.total() + tasks.size() < CORES && hasRoomFor(tenant);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void onBriefQuery(long account, String database) {
    largeMessages.onQuery(account, database, loop.nanoTime());
  }

  @Override
  public Pace pace() {
    Worker worker = requireNonNull(SELF.get());
    Queued task = requireNonNull(worker.current);
    largeMessages.onQuery(task.tenant(), task.nanos());
    return worker.slicer.start(task.tenant());
  }

  @Override
  public void demoteIfSilent(Thread thread) {
    lock.lock();
    try {
      for (Worker worker : workers) {
        if (worker.thread.equals(thread) && !worker.demoted && worker.isSilent()) {
          worker.stepAside();
          worker.demoted = true;
          List<Worker> demoted = workers.stream().filter(it -> it.demoted).toList();
          demoted.forEach(it -> requireNonNull(it.niceness).shareWith(demoted.size()));
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Ends the threads, once the loop has ended. False if a task outlasts the patience. */
  public boolean tryClose(Duration patience) {
    List<Worker> all;
    lock.lock();
    try {
      isClosed = true;
      all = List.copyOf(workers);
      while (!sleepers.isEmpty()) {
        sleepers.pop().signal();
      }
    } finally {
      lock.unlock();
    }
    all.forEach(worker -> Uninterruptibles.joinUninterruptibly(worker.thread, patience));
    return all.stream().noneMatch(worker -> worker.thread.isAlive());
  }

  private void add(Queued queued) {
    lock.lock();
    try {
      tasks.add(queued.tenant(), queued, /* isUrgent= */ false);
    } finally {
      lock.unlock();
    }
    if (!dispatchDue) {
      dispatchDue = true;
      loop.atEndOfTurn(() -> {
        dispatchDue = false;
        dispatch();
      });
    }
  }

  private void dispatch() {
    if (wakeIfNeeded() && !watching) {
      watching = true;
      loop.schedule(
          WATCH,
          () -> {
            watching = false;
            dispatch();
          });
    }
  }

  /** Whether tasks may be left waiting behind others. */
  private boolean wakeIfNeeded() {
    long now = loop.nanoTime();
    lock.lock();
    try {
      Queued first = tasks.peek(hasRoom);
      if (first == null) {
        awaitsRoom = tasks.size() > 0;
        return false;
      }
      boolean stalled = awake == 0 || now - progressNanos > stallNanos();
      boolean behind = awake < CORES - 1 && now - first.nanos() > 2 * WATCH.toNanos();
      if ((stalled || behind) && (!sleepers.isEmpty() || workers.size() < maxThreads)) {
        wakeOne(now);
        return tasks.size() > 1;
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /**
   * With more workers than cores, they may only be waiting for one. Each further worker then takes
   * time from the loop, so it has to be wanted for four times as long.
   */
  private long stallNanos() {
    return STALL_NANOS << (2 * Math.clamp(awake - (long) CORES, 0, MAX_STALL_STEPS));
  }

  /** The one that slept last, whose stack and caches are warm. */
  private void wakeOne(long now) {
    awake++;
    progressNanos = now;
    if (sleepers.isEmpty()) {
      Worker worker = new Worker();
      workers.add(worker);
      worker.thread.start();
    } else {
      sleepers.pop().signal();
    }
  }

  /**
   * A database's first task has a larger share, so it starts even beside many that have taken
   * theirs.
   */
  private boolean hasRoomFor(Tenant tenant) {
    long free = maxThreads - busy.total();
    if (FairShare.THIRD.allows(busy.total() + 1, free)) {
      return true;
    }
    FairShare share = busy.heldBy(tenant) == 0 ? FairShare.HALF : FairShare.THIRD;
    return share.allows(busy.countedFor(tenant) + 1, free);
  }

  private final class Worker {
    final Thread thread = threads.newThread(this::work);
    final TimeSlicer slicer = new TimeSlicer(cpuQueue, largeMessages, this::stepAside);
    private final Condition bed = lock.newCondition();

    // Guarded by the lock.
    @Nullable Niceness niceness;
    @Nullable Queued current;
    boolean demoted;
    private boolean aside;

    boolean isSilent() {
      return current != null && slicer.hasBeenSilent();
    }

    /** Stops counting as awake, until its task ends. */
    void stepAside() {
      lock.lock();
      try {
        awake -= aside ? 0 : 1;
        aside = true;
      } finally {
        lock.unlock();
      }
    }

    private void work() {
      LoopCores.leave();
      SELF.set(this);
      Niceness own = new Niceness();
      for (Queued next; (next = take(own)) != null; ) {
        next.task().run();
      }
    }

    /** Null at the end, or once it has been demoted: only a new thread has the usual priority. */
    private @Nullable Queued take(Niceness own) {
      lock.lock();
      try {
        niceness = own;
        if (current != null) {
          busy.add(current.tenant(), -1);
          current = null;
        }
        if (demoted || awaitsRoom) {
          awaitsRoom = false;
          loop.execute(SqlWorkers.this::dispatch);
        }
        if (demoted) {
          workers.remove(this);
          return null;
        }
        awake += aside ? 1 : 0;
        aside = false;
        current = awaitTask();
        if (current == null) {
          return null;
        }
        busy.add(current.tenant(), 1);
        progressNanos = loop.nanoTime();
        strain.onWaited(progressNanos - current.nanos(), progressNanos);
        return current;
      } finally {
        lock.unlock();
      }
    }

    private @Nullable Queued awaitTask() {
      while (!isClosed) {
        Queued next = tasks.poll(hasRoom);
        if (next != null) {
          tasks.charge(1);
          return next;
        }
        sleep();
      }
      return null;
    }

    private void sleep() {
      awake--;
      sleepers.push(bed);
      while (sleepers.contains(bed)) {
        bed.awaitUninterruptibly();
      }
    }
  }
}
