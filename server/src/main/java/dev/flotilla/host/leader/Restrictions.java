package dev.flotilla.host.leader;

import dev.flotilla.host.disk.DiskWatch;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.object.port.ShardPort.LargeCommit;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.Restriction.Kind;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.placer.DiskReport.Pressure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decides whether a shard's databases may grow, or be written at all. Any thread may ask. */
public final class Restrictions implements CommitObserver {
  private static final Restriction DISK_CRITICAL =
      new Restriction(
          Kind.ONLY_DELETES,
          "a disk that holds the database is almost full, so it takes only reads and deletes "
              + "until there is room again");
  private static final Restriction DISK_IN_RESERVE =
      new Restriction(
          Kind.NO_GROWTH,
          "a disk that holds the database is nearly full, so it cannot grow until there is room "
              + "again");
  private static final Restriction DISK_SHORT =
      new Restriction(
          Kind.ONLY_DELETES,
          "a disk that holds the database is short of room, and the account is writing fast; "
              + "try again in a few seconds");
  private static final Restriction HISTORY_HELD =
      new Restriction(
          Kind.ONLY_DELETES,
          "the account's history is far over its bound, and an open transaction, an export or a "
              + "move still needs it; writes resume when that ends");
  private static final Restriction OVER_LIMIT =
      new Restriction(
          Kind.NO_GROWTH,
          "the account is over its storage limit, so its databases cannot grow; "
              + "delete some data or raise the limit");

  /** An account with this much lately in the log writes about half as much a second. */
  private static final long HEAVY_BYTES = 2 << 20;

  /** A smaller commit is not counted, so that most cost nothing here. */
  private static final long NOTABLE_BYTES = 8 << 10;

  private final Quotas quotas;
  private final DiskWatch disks;
  private final Replica replica;
  private final ShardState state;

  /** By account. Each tick halves it. */
  private final Map<Long, Long> writtenBytes = new ConcurrentHashMap<>();

  private volatile List<String> members;
  private volatile Set<Long> holdingHistory = Set.of();

  public Restrictions(Quotas quotas, DiskWatch disks, Replica replica, ShardState state) {
    this.quotas = quotas;
    this.disks = disks;
    this.state = state;
    this.replica = replica;
    this.members = replica.members();
  }

  /** The strictest that holds for the account's databases, or null. */
  public @Nullable Restriction on(long account) {
    Pressure pressure = disks.among(members);
    if (pressure == Pressure.CRITICAL) {
      return DISK_CRITICAL;
    }
    // The accounts that fill the disk are refused first, which mostly spares the others.
    if (pressure != Pressure.NONE && writtenBytes.getOrDefault(account, 0L) >= HEAVY_BYTES) {
      return DISK_SHORT;
    }
    if (!holdingHistory.isEmpty() && holdingHistory.contains(account)) {
      return HISTORY_HELD;
    }
    if (quotas.isOverLimit(account)) {
      return OVER_LIMIT;
    }
    return pressure == Pressure.IN_RESERVE ? DISK_IN_RESERVE : null;
  }

  /** The storage limit counts here even under a stricter restriction. */
  public @Nullable Restriction onGrowth(long account) {
    Restriction strictest = quotas.isOverLimit(account) ? OVER_LIMIT : on(account);
    return strictest != null && strictest.kind() == Kind.NO_GROWTH ? strictest : null;
  }

  /** Throws if the account's databases may not take a commit that writes whole pages. */
  public void checkWrite(long account, boolean grows) {
    Restriction restriction = on(account);
    if (restriction != null && (grows || restriction.kind() == Kind.ONLY_DELETES)) {
      throw Code.BLOCKED.because(restriction.reason());
    }
  }

  /** Whether a replica is too short of room for what could as well go to another shard. */
  public boolean isShortOfDisk() {
    return disks.among(members) != Pressure.NONE;
  }

  public boolean isOutOfDisk() {
    return disks.isInReserve(members);
  }

  public boolean claimDisk(Object sender, LargeCommit commit) {
    return disks.claim(sender, members, commit);
  }

  /** The bytes of history that the shard's disks have room for. */
  public long historyAllowance() {
    return disks.historyAllowance(DiskWatch.Share.of(replica, state));
  }

  /** Refuses the writes of these accounts, whose history is far too large and cannot be cut yet. */
  public void setHoldingHistory(Set<Long> accounts) {
    holdingHistory = Set.copyOf(accounts);
  }

  @Override
  public void onCommit(long account, CommitEntry commit) {
    long bytes = commit.command().size();
    if (bytes >= NOTABLE_BYTES) {
      writtenBytes.merge(account, bytes, Long::sum);
    }
  }

  @Override
  public void tick() {
    writtenBytes.replaceAll((_, bytes) -> bytes / 2);
    writtenBytes.values().removeIf(bytes -> bytes < NOTABLE_BYTES);
    members = replica.members();
  }
}
