package dev.flotilla.sql.resource;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
import java.util.function.Supplier;

/**
 * One session's use of something that the node has little of. A modest amount is always granted,
 * and only the excess is drawn from what all sessions share, so ordinary statements never touch the
 * shared counter. No tenant may draw more than twice what it leaves to the others, so the statement
 * that fails is one of the tenant that has taken the pool.
 */
public final class Allowance {
  private static final long DRAW_BYTES = 1 << 20;

  /** What the sessions of a node share. Thread-safe. */
  public static final class Pool {
    private final String use;
    private final SqlFailure.Code code;
    private final long modestBytes;
    private final long sessionBytes;
    private final FairPool shared;

    /** {@code use} completes the words "the limit on". */
    public Pool(
        String use, SqlFailure.Code code, long modestBytes, long sessionBytes, long nodeBytes) {
      this(use, code, modestBytes, sessionBytes, new FairPool(nodeBytes));
    }

    public Pool(
        String use, SqlFailure.Code code, long modestBytes, long sessionBytes, FairPool shared) {
      this.use = use;
      this.code = code;
      this.modestBytes = Math.min(modestBytes, sessionBytes);
      this.sessionBytes = sessionBytes;
      this.shared = shared;
    }

    public long modestBytes() {
      return modestBytes;
    }

    private void draw(Tenant tenant, long bytes) {
      if (!shared.draw(tenant, bytes)) {
        throw code.because(
            "the account's large statements have reached their part of this node's shared limit on "
                + use);
      }
    }

    private void giveBack(Tenant tenant, long bytes) {
      shared.giveBack(tenant, bytes);
    }
  }

  /** What stays drawn from a pool for memory that has left its session. Thread-safe. */
  public static final class Debt {
    private final Pool pool;
    private Tenant tenant = Tenant.of(0);
    private long bytes;
    private boolean closed;

    public Debt(Pool pool) {
      this.pool = pool;
    }

    public synchronized void repay() {
      if (bytes > 0) {
        pool.giveBack(tenant, bytes);
        bytes = 0;
      }
    }

    /** Call it before the next pipeline, when nothing is owed and no other thread has it. */
    public void open() {
      closed = false;
    }

    /** Repays it, and whatever is added later. */
    public synchronized void close() {
      closed = true;
      repay();
    }

    private synchronized void add(Tenant debtor, long more) {
      tenant = debtor;
      bytes += more;
      if (closed) {
        repay();
      }
    }
  }

  private final Pool pool;
  private final Supplier<Tenant> user;

  /** Who is charged for what has been drawn. */
  private Tenant tenant = Tenant.of(0);

  private long usedBytes;
  private long grantedBytes;

  /** {@code user} may change, since a connection serves one database after another. */
  public Allowance(Pool pool, Supplier<Tenant> user) {
    this.user = user;
    this.pool = pool;
    this.grantedBytes = pool.modestBytes;
  }

  /** Makes sure that this much more may be used, or throws. */
  public void require(long bytes) {
    long needed = usedBytes + bytes;
    if (needed <= grantedBytes) {
      return;
    }
    if (needed > pool.sessionBytes) {
      throw pool.code.because(
          "over the limit of %s on %s".formatted(SqlFailure.size(pool.sessionBytes), pool.use));
    }
    long granted = Math.min(needed + Math.min(needed, DRAW_BYTES), pool.sessionBytes);
    chargeTo(user.get());
    pool.draw(tenant, granted - grantedBytes);
    grantedBytes = granted;
  }

  private void chargeTo(Tenant next) {
    if (!next.equals(tenant)) {
      pool.shared.overdraw(next, grantedBytes - pool.modestBytes);
      pool.giveBack(tenant, grantedBytes - pool.modestBytes);
      tenant = next;
    }
  }

  /** As {@link #take}, but false where that would throw. */
  boolean tryTake(long bytes) {
    try {
      take(bytes);
      return true;
    } catch (SqlFailure _) {
      return false;
    }
  }

  /** Records use, or its end if negative. */
  public void add(long bytes) {
    usedBytes += bytes;
  }

  void take(long bytes) {
    require(bytes);
    add(bytes);
  }

  /** Moves the use beyond the modest amount to a debt of the same pool. */
  public void passTo(Debt debt) {
    long drawn = usedBytes - pool.modestBytes;
    if (drawn > 0) {
      usedBytes -= drawn;
      grantedBytes -= drawn;
      debt.add(tenant, drawn);
    }
  }

  /** Gives back to the pool what is no longer used. */
  public void trim() {
    long kept = Math.max(usedBytes, pool.modestBytes);
    if (kept < grantedBytes) {
      pool.giveBack(tenant, grantedBytes - kept);
      grantedBytes = kept;
    }
  }

  public long grantedBytes() {
    return grantedBytes;
  }

  /** The use beyond the modest amount. */
  public long usedOfPool() {
    return Math.max(0, usedBytes - pool.modestBytes);
  }

  public long usedBytes() {
    return usedBytes;
  }
}
