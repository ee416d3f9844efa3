package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;

/** Bytes of requests that a socket holds. They follow it if a hello changes its account. */
final class Charge {
  private final Budget budget;
  private long account = Budget.NOBODY;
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
    budget.holdRequest(account, more);
  }

  void moveTo(long other) {
    budget.releaseRequest(account, bytes);
    account = other;
    budget.holdRequest(account, bytes);
  }
}
