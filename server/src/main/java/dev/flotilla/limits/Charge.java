package dev.flotilla.limits;

import java.util.function.ObjLongConsumer;

/**
 * The bytes of one kind that a holder has, and the tenant who pays for them. Many threads share a
 * pool, so it hears only of whole blocks. The rest is part of what the holder itself costs. One
 * thread uses it at a time.
 */
public final class Charge {
  private final int blockBytes;
  private final ObjLongConsumer<Tenant> pool;
  private Tenant tenant;
  private long bytes;

  /** {@code pool} takes a negative amount back. */
  public Charge(Tenant tenant, int blockBytes, ObjLongConsumer<Tenant> pool) {
    this.tenant = tenant;
    this.blockBytes = blockBytes;
    this.pool = pool;
  }

  public long bytes() {
    return bytes;
  }

  /** Negative to release them. */
  public void add(long more) {
    long before = inBlocks();
    bytes += more;
    if (inBlocks() != before) {
      pool.accept(tenant, inBlocks() - before);
    }
  }

  public void set(long wanted) {
    add(wanted - bytes);
  }

  public void moveTo(Tenant other) {
    long held = bytes;
    set(0);
    tenant = other;
    set(held);
  }

  private long inBlocks() {
    return bytes - bytes % blockBytes;
  }
}
