package dev.flotilla.sql.resource;

import dev.flotilla.limits.Tenant;
import dev.flotilla.storage.Store;

/** Whom a session's files are counted against, and how much room their disk has. */
public interface DiskUser {
  /** The database's account, whose other databases may use its connections. */
  long account();

  /** The tenant is asked only when a statement needs more than a modest amount of something. */
  default Tenant tenant() {
    return Tenant.of(account());
  }

  /** The room on the disk that takes scratch files and temporary files. */
  default Store.Room diskRoom() {
    return new Store.Room(Long.MAX_VALUE, Long.MAX_VALUE);
  }
}
