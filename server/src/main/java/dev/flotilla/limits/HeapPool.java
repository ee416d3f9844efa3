package dev.flotilla.limits;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The parent of a node's pools of heap. Each child shares its own ceiling among tenants, but those
 * ceilings add up to more than the heap, so a child also asks here. An account may hold three times
 * what is left free, in all children together. Thread-safe.
 *
 * <p>It adds up its children when it is asked, and is told of nothing. So a query writes to nothing
 * more that threads share, and two children may let one draw each into the same room.
 */
public final class HeapPool {
  /** One of the pools. */
  public interface Child {
    long total();

    long heldBy(long account);
  }

  /** The children that no one object of a node owns, since each shard's leader draws on them. */
  public enum Use {
    /** What listeners may yet ask to be told of. */
    NOTICES(128),
    /** What the copies of hot databases may yet catch up from. */
    RECENT_COMMITS(128),
    /** The host's own SQL on snapshots, and the files that it makes. */
    SCRATCH(512);

    private final long bytes;

    Use(long mib) {
      this.bytes = mib << 20;
    }
  }

  /** A database that holds no more of a child is not what has filled the heap. */
  public static final long MODEST_BYTES = 1 << 20;

  /** Nor is an account that holds no more of all children together. */
  private static final long MODEST_ACCOUNT_BYTES = 4 << 20;

  private final long capacityBytes;
  private final long reserveBytes;
  private final List<Child> children = new CopyOnWriteArrayList<>();
  private final Map<Use, FairPool> byUse = new EnumMap<>(Use.class);

  /** Modest accounts may pass the capacity by {@code reserveBytes} in all. */
  public HeapPool(long capacityBytes, long reserveBytes) {
    this.capacityBytes = capacityBytes;
    this.reserveBytes = reserveBytes;
    for (Use use : Use.values()) {
      byUse.put(use, newChild(use.bytes, FairShare.TWO_THIRDS));
    }
  }

  public FairPool childFor(Use use) {
    return requireNonNull(byUse.get(use));
  }

  /** A pool that refuses what either it or this one has no room for. */
  public FairPool newChild(long bytes, FairShare share) {
    return new FairPool(bytes, share, this);
  }

  /** Counts a pool that has rules of its own. It must ask {@link #admits} too. */
  public void adopt(Child child) {
    children.add(child);
  }

  /** Counts what is bounded and shared out elsewhere. It only leaves the others less room. */
  public void count(LongSupplier bytes) {
    adopt(
        new Child() {
          @Override
          public long total() {
            return bytes.getAsLong();
          }

          @Override
          public long heldBy(long account) {
            return 0;
          }
        });
  }

  /**
   * Whether a tenant may take {@code moreBytes}.
   *
   * @param holdings those of the child that it would draw on
   */
  public boolean admits(Tenant tenant, long moreBytes, Holdings holdings) {
    if (holdings.total() + moreBytes <= MODEST_BYTES) {
      return true;
    }
    long all = total() + moreBytes;
    long free = capacityBytes - all;
    if (FairShare.THREE_QUARTERS.allows(all, free)) {
      return true;
    }
    long own = heldBy(tenant.account()) + moreBytes;
    if (own <= MODEST_ACCOUNT_BYTES) {
      return free + reserveBytes >= 0;
    }
    boolean isQuiet = holdings.heldBy(tenant) + moreBytes <= MODEST_BYTES;
    return (isQuiet ? FairShare.SEVEN_EIGHTHS : FairShare.THREE_QUARTERS).allows(own, free);
  }

  public long total() {
    long total = 0;
    for (int i = 0; i < children.size(); i++) {
      total += children.get(i).total();
    }
    return total;
  }

  private long heldBy(long account) {
    return children.stream().mapToLong(child -> child.heldBy(account)).sum();
  }
}
