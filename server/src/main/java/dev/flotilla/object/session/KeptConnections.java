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

  /** An account has room for a few usual connections, whatever others have overdrawn. */
  private static final long MODEST_BYTES = 1 << 20;

  /** A database that keeps no more, which is one connection of any size, has the largest share. */
  private static final long QUIET_BYTES = 10 << 20;

  /** What the long turns of one database's workers can overdraw, which its siblings pass. */
  private static final long OVERDRAFT_BYTES = 256 << 20;

  private final FairPool statements;
  private final Holdings kept = new Holdings();

  KeptConnections(FairPool statements) {
    this.statements = statements;
  }

  boolean hasRoom(Tenant tenant, long moreBytes, FairShare share) {
    long free = statements.free() - moreBytes;
    long ofAccount = kept.heldBy(tenant.account()) + moreBytes;
    return share.allows(kept.countedFor(tenant) + moreBytes, free)
        || ofAccount <= MODEST_BYTES
        || (kept.heldBy(tenant) + moreBytes <= QUIET_BYTES
            && FairShare.SEVEN_EIGHTHS.allows(ofAccount, free + OVERDRAFT_BYTES));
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
