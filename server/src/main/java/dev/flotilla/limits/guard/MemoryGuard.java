package dev.flotilla.limits.guard;

import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * The last defence, as the roles see it. They tell it for whom they work, ask it who is barred, and
 * leave with it what they can give up. A {@link MemoryWatch} decides, and with none nobody is ever
 * barred. Thread-safe.
 *
 * <p>A tenant's database is given by its name, on a host too, so that both roles speak of the same.
 */
public final class MemoryGuard {
  /** For what has changed nothing. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // A failure has no stack trace.
  public static final Failure REFUSAL =
      Code.OVERLOADED.because(
          "this node is short of memory, and the database or its account has taken most of it");

  /** Long work on a thread of its own, whose allocation is read while it runs. */
  public final class Work implements AutoCloseable {
    private final Tenant tenant;
    private final Thread thread = Thread.currentThread();
    private long mark = probe.allocatedBytes();
    private boolean hasEnded;

    private Work(Tenant tenant) {
      this.tenant = tenant;
    }

    private synchronized void note() {
      if (!hasEnded) {
        long now = probe.allocatedBytes(thread);
        tabs.noteWork(tenant, mark, now);
        mark = now;
      }
    }

    @Override
    public synchronized void close() {
      running.remove(this);
      note();
      hasEnded = true;
    }
  }

  final MemoryProbe probe;
  final Tabs tabs = new Tabs();
  final List<Runnable> caches = new CopyOnWriteArrayList<>();
  final List<Shedder> ofBarred = new CopyOnWriteArrayList<>();
  final List<Shedder> ofIdle = new CopyOnWriteArrayList<>();
  volatile Blame barred = Blame.NOBODY;

  private final Set<Work> running = ConcurrentHashMap.newKeySet();

  public MemoryGuard(MemoryProbe probe) {
    this.probe = probe;
  }

  public boolean bars(Tenant tenant) {
    Blame now = barred;
    return !now.isNobody() && now.covers(tenant);
  }

  /** The same, for a caller that would have to make a tenant for every query. */
  public boolean bars(long account, String database) {
    return !barred.isNobody() && bars(new Tenant(account, database));
  }

  /** Throws {@link #REFUSAL} if the tenant is barred. */
  public void admit(Tenant tenant) {
    if (bars(tenant)) {
      throw REFUSAL;
    }
  }

  public MemoryTab newTab() {
    return new MemoryTab(this, probe, tabs);
  }

  /** A peer's answer has come for the tenant. It counts as work that was done for it here. */
  public void noteReceived(Tenant tenant, int bytes) {
    tabs.noteWork(tenant, 0, bytes);
  }

  /** Close the result on the same thread. */
  public Work beginWork(Tenant tenant) {
    Work work = new Work(tenant);
    running.add(work);
    return work;
  }

  /** Runs a tenant's long work on this thread, unless it has been barred while that waited. */
  public <T> T runFor(Tenant tenant, Supplier<T> work) {
    admit(tenant);
    try (Work _ = beginWork(tenant)) {
      return work.get();
    }
  }

  /** {@code clear} is run on any thread, whenever the heap is short. */
  public void addCache(Runnable clear) {
    caches.add(clear);
  }

  /**
   * While anyone is barred, {@code listSteps} is asked now and then how to end what they hold. It
   * and its steps run on {@code loop}, with other tasks between them.
   */
  public void addHoldings(Loop loop, Supplier<List<Runnable>> listSteps) {
    ofBarred.add(new Shedder(loop, listSteps));
  }

  /** The same, for what no client would miss. It is asked when no tab explains a shortage. */
  public void addIdleHoldings(Loop loop, Supplier<List<Runnable>> listSteps) {
    ofIdle.add(new Shedder(loop, listSteps));
  }

  void noteRunningWork() {
    running.forEach(Work::note);
  }
}
