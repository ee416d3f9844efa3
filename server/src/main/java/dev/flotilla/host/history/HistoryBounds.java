package dev.flotilla.host.history;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import com.google.common.math.LongMath;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.pages.History;
import dev.flotilla.pages.Page;
import dev.flotilla.wire.host.ObjectRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Works out whose history goes once a shard has more than its allowance. Each account has a bound,
 * and what accounts keep beyond theirs goes first. The largest are cut down to one level, so small
 * histories stay whole. A cut goes to three quarters, so that cuts come in bulk.
 */
final class HistoryBounds {
  /** Beyond the base that every account has, it may keep this many times its storage. */
  private static final int TIMES_STORAGE = 4;

  /**
   * And this many times what one database has given up, so that a drop or restore can be undone.
   */
  private static final int TIMES_FREED = 2;

  /** A database's history, in bytes. */
  record Holder(long sequence, long bytes) {}

  private static final class Account {
    final List<Holder> holders = new ArrayList<>();
    long storageBytes;
    long mostFreeBytes;
    long historyBytes;
  }

  private final long baseBytes;
  private final Map<Long, Account> accounts = new HashMap<>();

  HistoryBounds(long baseBytes) {
    this.baseBytes = baseBytes;
  }

  /** {@code mostPagesInUse} is by the database's history, and is asked only if that is large. */
  void add(ObjectRecord record, IntSupplier mostPagesInUse) {
    if (ObjectRecords.isTemplate(record) || ObjectRecords.isFrozen(record)) {
      return;
    }
    Account account =
        accounts.computeIfAbsent(record.getDatabase().getAccount(), _ -> new Account());
    long bytes = History.bytes(record.getVolume());
    long storageBytes = ShardState.storageBytes(record.getVolume());
    int peakPages = bytes > baseBytes / 4 ? mostPagesInUse.getAsInt() : 0;
    long mostBytes =
        (long) Math.max(record.getVolume().getHead().getPageCount(), peakPages) * Page.BYTES;
    account.storageBytes += storageBytes;
    account.mostFreeBytes = Math.max(account.mostFreeBytes, mostBytes - storageBytes);
    account.historyBytes += bytes;
    if (bytes > 0) {
      account.holders.add(new Holder(sequenceOf(record), bytes));
    }
  }

  /** Whether it has a whole bound more than either its bound or the allowance would leave it. */
  boolean isFarOver(long id, long allowanceBytes) {
    Account account = accounts.get(id);
    return account != null
        && account.historyBytes - boundOf(account) > Math.max(boundOf(account), allowanceBytes);
  }

  /** The databases that must give history up, each with the bytes that it may keep. */
  List<Holder> cuts(long allowanceBytes) {
    if (each(it -> it.historyBytes).sum() <= allowanceBytes) {
      return List.of();
    }
    long accountLevel = level(each(this::withinBound), allowanceBytes);
    ToLongFunction<Account> share = it -> Math.min(withinBound(it), accountLevel);
    long spareBytes = Math.max(0, afterCut(allowanceBytes) - each(share).sum());
    long extraLevel =
        fill(each(it -> it.historyBytes - share.applyAsLong(it)).toArray(), spareBytes);
    List<Holder> cuts = new ArrayList<>();
    for (Account account : accounts.values()) {
      long keeps = LongMath.saturatedAdd(share.applyAsLong(account), extraLevel);
      long level = fill(account.holders.stream().mapToLong(Holder::bytes).toArray(), keeps);
      for (Holder holder : account.holders) {
        if (holder.bytes() > level) {
          cuts.add(new Holder(holder.sequence(), level));
        }
      }
    }
    return cuts;
  }

  private LongStream each(ToLongFunction<Account> bytes) {
    return accounts.values().stream().mapToLong(bytes);
  }

  private long boundOf(Account account) {
    return LongMath.saturatedAdd(
        baseBytes, TIMES_STORAGE * account.storageBytes + TIMES_FREED * account.mostFreeBytes);
  }

  private long withinBound(Account account) {
    long bound = boundOf(account);
    return account.historyBytes > bound ? afterCut(bound) : account.historyBytes;
  }

  private static long level(LongStream sizes, long bound) {
    long[] all = sizes.toArray();
    return LongStream.of(all).sum() > bound ? fill(all, afterCut(bound)) : Long.MAX_VALUE;
  }

  private static long afterCut(long bound) {
    return bound / 4 * 3;
  }

  /** The level to cut the sizes down to, so that they add up to at most {@code total}. */
  private static long fill(long[] sizes, long total) {
    Arrays.sort(sizes);
    for (int i = 0; i < sizes.length; i++) {
      long share = total / (sizes.length - i);
      if (sizes[i] > share) {
        return share;
      }
      total -= sizes[i];
    }
    return Long.MAX_VALUE;
  }
}
