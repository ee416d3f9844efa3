package dev.flotilla.object.session;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Holdings;
import dev.flotilla.limits.Tenant;

/**
 * The SQLite connections that outlast a turn, and are not those of idle streams: their requests
 * wait for a lock, a worker or a quorum, or have run for long. A brief turn has its first megabytes
 * free, since cores are few. These are many, so they take that memory from the statements' pool
 * too. They have shares of their own in it, so that a tenant's large statement keeps none of its
 * transactions from beginning. Thread-safe.
 */
final class KeptConnections {
  private static final Tenant ALL = Tenant.of(0);

  private final FairPool statements;
  private final Holdings kept = new Holdings();

  KeptConnections(FairPool statements) {
    this.statements = statements;
  }

  boolean hasRoom(Tenant tenant, long moreBytes, FairShare share) {
    return share.allows(kept.countedFor(tenant) + moreBytes, statements.free() - moreBytes);
  }

  /** Negative to give it back. */
  void add(Tenant tenant, long bytes) {
    kept.add(tenant, bytes);
    statements.overdraw(ALL, bytes);
  }

  long total() {
    return kept.total();
  }
}
