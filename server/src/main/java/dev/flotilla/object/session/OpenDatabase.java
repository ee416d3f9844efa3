package dev.flotilla.object.session;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.ShardPort;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.object.version.WorkingCopy;
import dev.flotilla.object.version.WriteLock;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.wire.catalog.Database;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an object that its connections use, on whichever thread they run. */
public final class OpenDatabase implements SqlThread.Subject {
  public final long account;
  public final Tenant tenant;

  /** The same by its name, as the guard of the node's memory knows it. */
  public final Tenant namedTenant;

  public final ShardPort shard;
  public final UsageGate usageGate;
  public final WorkingCopy pages;
  public final WriteLock lock;

  /** A change holds from the next statement on. */
  public volatile Database record;

  public final Activity activity;

  /**
   * The database has been queried since the clock's hand last passed. A lost update only puts it to
   * sleep.
   */
  public boolean used = true;

  /**
   * The database's size, as the {@link dev.flotilla.object.cache.CacheBalance} knows it. It belongs
   * to the loop.
   */
  public int countedPages;

  /** Why the object has ended. It is set before anyone hears of that delete, move or new leader. */
  public volatile @Nullable Failure stopped;

  /** A move or a restore holds its gate, so even a lone read that has passed there must not end. */
  public volatile boolean isGateShut;

  public OpenDatabase(Database record, ShardPort shard, WorkingCopy pages, FairPool nodeBacklog) {
    this.account = record.getAccount();
    this.tenant = new Tenant(account, record.getRoute().getId());
    this.namedTenant = new Tenant(account, record.getName());
    this.record = record;
    this.shard = shard;
    this.usageGate = shard.usageGate();
    this.pages = pages;
    this.lock = new WriteLock(pages, tenant, nodeBacklog);
    this.activity = new Activity(record, shard::onActive);
  }

  /**
   * The time of a commit that is made now. It is rounded up, and the commit is acknowledged only
   * once it has come. So a time that a client notes between two writes always tells them apart.
   */
  public CommitTime nextTime() {
    return shard.commitTime().plusMillis(1);
  }

  @Override
  public String id() {
    return tenant.database();
  }

  @Override
  public long account() {
    return account;
  }

  @Override
  public String name() {
    return record.getName();
  }

  @Override
  public List<String> replicas() {
    return shard.replicas();
  }
}
