package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.limits.Tenant;

/** Bytes of requests that a socket holds. They follow it if a hello changes its tenant. */
final class Charge {
  private final Budget budget;
  private Tenant tenant = Budget.NOBODY;
  private long bytes;

  Charge(Budget budget) {
    this.budget = budget;
  }

  long bytes() {
    return bytes;
  }

  /** Negative to release them. */
  void add(long more) {
    bytes += more;
    budget.holdRequest(tenant, more);
  }

  void moveTo(Tenant other) {
    budget.releaseRequest(tenant, bytes);
    tenant = other;
    budget.holdRequest(tenant, bytes);
  }
}
