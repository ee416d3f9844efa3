package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.limits.Tenant;
import java.util.function.ObjLongConsumer;

/**
 * Bytes of one kind that a socket holds. They follow it if a hello changes its tenant. All loops
 * share the budget, so it hears only of whole blocks. The rest is part of what a connection costs.
 */
final class Charge {
  private static final int BLOCK_BYTES = 4 << 10;

  private final ObjLongConsumer<Tenant> budget;
  private Tenant tenant = Budget.NOBODY;
  private long bytes;

  /** {@code budget} takes a negative amount back. */
  Charge(ObjLongConsumer<Tenant> budget) {
    this.budget = budget;
  }

  long bytes() {
    return bytes;
  }

  /** Negative to release them. */
  void add(long more) {
    long before = inBlocks();
    bytes += more;
    if (inBlocks() != before) {
      budget.accept(tenant, inBlocks() - before);
    }
  }

  void moveTo(Tenant other) {
    budget.accept(tenant, -inBlocks());
    tenant = other;
    budget.accept(tenant, inBlocks());
  }

  private long inBlocks() {
    return bytes - bytes % BLOCK_BYTES;
  }
}
