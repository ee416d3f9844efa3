package dev.flotilla.limits;

import org.jspecify.annotations.Nullable;

/** Something limited, of which each tenant may hold its {@link FairShare}. Thread-safe. */
public final class FairPool {
  private final long capacity;
  private final FairShare share;
  private final @Nullable HeapPool parent;
  private final Holdings drawn = new Holdings();
  private volatile Runnable onChange = () -> {};

  /** A pool of bytes. */
  public FairPool(long bytes) {
    this(bytes, FairShare.TWO_THIRDS);
  }

  public FairPool(long capacity, FairShare share) {
    this(capacity, share, /* parent= */ null);
  }

  FairPool(long capacity, FairShare share, @Nullable HeapPool parent) {
    this.capacity = capacity;
    this.share = share;
    this.parent = parent;
    if (parent != null) {
      parent.adopt(drawn);
    }
  }

  /** The least pool of bytes in which one tenant can hold this much. */
  public static long sizeFor(long heldBytes) {
    return heldBytes + heldBytes / 2;
  }

  /** False, and nothing drawn, if the tenant would pass its share. */
  public synchronized boolean draw(Tenant tenant, long amount) {
    boolean fits = hasRoomFor(tenant, amount);
    if (fits) {
      overdraw(tenant, amount);
    }
    return fits;
  }

  public boolean draw(long account, long amount) {
    return draw(Tenant.of(account), amount);
  }

  /** Whether {@link #draw} would succeed. */
  public boolean hasRoomFor(Tenant tenant, long amount) {
    return share.allows(drawn.countedFor(tenant) + amount, free() - amount)
        && parentAdmits(tenant, amount);
  }

  /** Whether the tenant is below its share. It may then {@link #overdraw}. */
  public boolean hasRoomFor(Tenant tenant) {
    return hasRoomFor(tenant, share);
  }

  /** The same, for a use that has a share of its own. */
  public boolean hasRoomFor(Tenant tenant, FairShare share) {
    // While most is free every tenant has room, which spares a query the look-up.
    return (share.allows(totalDrawn() + 1, free())
            || share.allows(drawn.countedFor(tenant) + 1, free()))
        && parentAdmits(tenant, 0);
  }

  /**
   * Whether the tenant holds little, and so may go on though overdrafts have left it no share. Only
   * the parent bounds that.
   */
  public boolean hasReserveFor(Tenant tenant) {
    return drawn.countedFor(tenant) <= HeapPool.MODEST_BYTES && parentAdmits(tenant, 0);
  }

  private boolean parentAdmits(Tenant tenant, long amount) {
    return parent == null || parent.admits(tenant, amount, drawn);
  }

  /** Draws for work that has begun, and so cannot be refused. */
  public void overdraw(Tenant tenant, long amount) {
    drawn.add(tenant, amount);
    onChange.run();
  }

  public void overdraw(long account, long amount) {
    overdraw(Tenant.of(account), amount);
  }

  public void giveBack(Tenant tenant, long amount) {
    drawn.add(tenant, -amount);
    onChange.run();
  }

  public void giveBack(long account, long amount) {
    giveBack(Tenant.of(account), amount);
  }

  public long totalDrawn() {
    return drawn.total();
  }

  void watch(Runnable onChange) {
    this.onChange = onChange;
  }

  /** Of its own capacity. It is negative after overdrafts. */
  public long free() {
    return capacity - drawn.total();
  }
}
