package dev.flotilla.sql.resource;

import dev.flotilla.limits.Tenant;

/** Whom a session's files are counted against, and how much room their disk has. */
public interface DiskUser {
  /** The database's account, whose other databases may use its connections. */
  long account();

  /** It is asked only when a statement needs more than a modest amount of something. */
  default Tenant tenant() {
    return Tenant.of(account());
  }

  /** What the disk that takes scratch files and temporary files tries to keep free. */
  default long diskReserveBytes() {
    return 0;
  }

  /** What that disk has free above its reserve. It may be negative. */
  default long spareDiskBytes() {
    return Long.MAX_VALUE;
  }
}
