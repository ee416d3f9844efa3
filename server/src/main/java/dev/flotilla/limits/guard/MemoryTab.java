package dev.flotilla.limits.guard;

import dev.flotilla.limits.Tenant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What has been allocated for one request, socket or transfer that has not ended. That bounds what
 * it can hold, whatever it claims. It refuses nothing, and only tells a {@link MemoryGuard} whom to
 * blame. One thread at a time may use it.
 */
public final class MemoryTab {
  private final MemoryGuard guard;
  private final MemoryProbe probe;
  private final Tabs tabs;

  private @Nullable Tenant tenant;
  private long heapBytes;

  /**
   * Added before the tab is rounded down to whole steps. It differs from tab to tab, so that many
   * small ones still add up to their true sum.
   */
  private long ditherBytes;

  // What the sums have of it.
  private long postedHeapBytes;
  private long postedSqliteBytes;

  MemoryTab(MemoryGuard guard, MemoryProbe probe, Tabs tabs) {
    this.guard = guard;
    this.probe = probe;
    this.tabs = tabs;
  }

  /** Until it has an owner, nothing is added. What it has goes with it to a new one. */
  public void chargeTo(Tenant owner) {
    if (!owner.equals(tenant)) {
      long keptBytes = heapBytes;
      clear();
      tenant = owner;
      add(keptBytes);
    }
  }

  public Optional<Tenant> tenant() {
    return Optional.ofNullable(tenant);
  }

  /** Whether its holder is to end, for its tenant's load or for its own part in its account's. */
  public boolean isBarred() {
    Blame barred = guard.barred;
    return !barred.isNobody() && tenant != null && barred.covers(tenant, heapBytes);
  }

  /** Call it before some work, and give the result to {@link #addSince} on the same thread. */
  public long mark() {
    return probe.allocatedBytes();
  }

  public void addSince(long mark) {
    addFrom(mark, passSince(mark));
  }

  /** The same within a {@link MemoryGuard.Work}, which already counts it as recent work. */
  public void addWithinWork(long mark) {
    addFrom(mark, mark() - mark);
  }

  private void addFrom(long mark, long bytes) {
    if (heapBytes == 0) {
      ditherBytes = mark % Tabs.STEP_BYTES;
    }
    add(bytes);
  }

  /** For work that keeps nothing, such as passing on a piece of a stream. Gives its bytes. */
  public long passSince(long mark) {
    long now = mark();
    if (tenant != null) {
      tabs.noteWork(tenant, mark, now);
    }
    return now - mark;
  }

  /** For what another thread has allocated, and handed over. */
  public void add(long bytes) {
    if (tenant != null) {
      heapBytes += bytes;
      long rounded = (heapBytes + ditherBytes) / Tabs.STEP_BYTES * Tabs.STEP_BYTES;
      tabs.addHeap(tenant, rounded - postedHeapBytes);
      postedHeapBytes = rounded;
    }
  }

  /** One of the holder's {@code parts} has ended, and takes an equal share with it. */
  public void dropOneOf(int parts) {
    add(-heapBytes / parts);
  }

  /** SQLite's memory is measured as it is freed too, so this is what the holder has now. */
  public void setSqliteBytes(long bytes) {
    if (tenant != null) {
      long rounded = bytes / Tabs.STEP_BYTES * Tabs.STEP_BYTES;
      tabs.addSqlite(tenant, rounded - postedSqliteBytes);
      postedSqliteBytes = rounded;
    }
  }

  /** The holder has ended, or rests. The tab is empty, and has no owner. */
  public void clear() {
    add(-heapBytes);
    setSqliteBytes(0);
    tenant = null;
  }
}
