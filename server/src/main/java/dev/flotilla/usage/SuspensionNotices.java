package dev.flotilla.usage;

import dev.flotilla.catalog.AccountMap;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.usage.SuspensionNotice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The suspensions that the catalog has told of, and the ledger has not. They serve a node that is
 * cut off from an account's ledger shard, but not from the centre. Only the loop changes them.
 */
final class SuspensionNotices {
  private record Heard(SuspensionNotice notice, long nanos) {}

  private final Loop loop;
  private final Map<Long, Heard> byAccount = new ConcurrentHashMap<>();

  SuspensionNotices(Loop loop) {
    this.loop = loop;
  }

  static SuspensionNotice noticeOf(Entry entry) {
    Account account = entry.getAccount();
    return SuspensionNotice.newBuilder()
        .setAccount(account.getId())
        .setLedgerShard(account.getLedgerShard())
        .setSequence(entry.getSequence())
        .setSuspended(AccountMap.isSuspended(account))
        .build();
  }

  /** The end of a suspension is kept only to outweigh its notice, which others may still send. */
  void add(SuspensionNotice notice) {
    Heard earlier = byAccount.get(notice.getAccount());
    if (earlier == null
        ? notice.getSuspended()
        : earlier.notice.getSequence() < notice.getSequence()) {
      byAccount.put(notice.getAccount(), new Heard(notice, loop.nanoTime()));
    }
  }

  /** Drops those that were heard before a time, since the ledger shard's word now stands. */
  void drop(int ledgerShard, long beforeNanos) {
    byAccount
        .values()
        .removeIf(it -> it.notice.getLedgerShard() == ledgerShard && it.nanos - beforeNanos < 0);
  }

  /** The accounts that are suspended by these notices. */
  List<Long> accounts() {
    return byAccount.keySet().stream().filter(this::suspend).sorted().toList();
  }

  List<SuspensionNotice> of(int ledgerShard) {
    return byAccount.values().stream()
        .map(Heard::notice)
        .filter(it -> it.getLedgerShard() == ledgerShard)
        .toList();
  }

  /** For any thread. */
  boolean suspend(long account) {
    Heard heard = byAccount.isEmpty() ? null : byAccount.get(account);
    return heard != null && heard.notice.getSuspended();
  }
}
