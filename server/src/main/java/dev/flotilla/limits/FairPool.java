package dev.flotilla.limits;

/** Something limited, of which each tenant may hold its {@link FairShare}. Thread-safe. */
public final class FairPool {
  private final long capacity;
  private final FairShare share;
  private final Holdings drawn = new Holdings();
  private volatile Runnable onChange = () -> {};

  /** A pool of bytes. */
  public FairPool(long bytes) {
    this(bytes, FairShare.TWO_THIRDS);
  }

  public FairPool(long capacity, FairShare share) {
    this.capacity = capacity;
    this.share = share;
  }

  /** The least pool of bytes in which one tenant can hold this much. */
  public static long sizeFor(long heldBytes) {
    return heldBytes + heldBytes / 2;
  }

  /** False, and nothing drawn, if the tenant would pass its share. */
  public synchronized boolean draw(Tenant tenant, long amount) {
    boolean fits = share.allows(drawn.countedFor(tenant) + amount, free() - amount);
    if (fits) {
      overdraw(tenant, amount);
    }
    return fits;
  }

  public boolean draw(long account, long amount) {
    return draw(Tenant.of(account), amount);
  }

  /** Whether the tenant is below its share. It may then {@link #overdraw}. */
  public boolean hasRoomFor(Tenant tenant) {
    return hasRoomFor(tenant, share);
  }

  /** The same, for a use that has a share of its own. */
  public boolean hasRoomFor(Tenant tenant, FairShare share) {
    // While most is free every tenant has room, which spares a query the look-up.
    return share.allows(totalDrawn() + 1, free())
        || share.allows(drawn.countedFor(tenant) + 1, free());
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

  long free() {
    return capacity - drawn.total();
  }
}
