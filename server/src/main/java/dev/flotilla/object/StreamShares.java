package dev.flotilla.object;

import static java.util.Objects.requireNonNull;

import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Loop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's idle streams by tenant. Past their budget, the account whose streams hold the most
 * memory loses one: the longest idle of its database that holds the most. So a database that hoards
 * them loses only its own.
 */
final class StreamShares {
  private static final class AccountShare {
    /** Among equals, the database that has had streams for longest comes first. */
    final NavigableSet<Share> largestFirst =
        new TreeSet<>(
            Comparator.<Share>comparingLong(share -> -share.bytes)
                .thenComparingLong(share -> share.serial));

    long bytes;
  }

  private static final class Share {
    final long serial;

    /** Longest idle first. */
    final SequencedSet<Stream> streams = new LinkedHashSet<>(2);

    long bytes;

    Share(long serial) {
      this.serial = serial;
    }
  }

  private final Loop loop;
  private final long budgetBytes;
  private final Map<Long, AccountShare> accounts = new LinkedHashMap<>();
  private final Map<Tenant, Share> shares = new HashMap<>();
  private long serials;
  private int size;
  private long bytes;
  private boolean evictionDue;

  /** The part of {@link #bytes} that is on the heap, for any thread. */
  private final AtomicLong heapBytes = new AtomicLong();

  StreamShares(Loop loop, HeapPool heap, long budgetBytes) {
    heap.count(heapBytes::get);
    this.loop = loop;
    this.budgetBytes = budgetBytes;
  }

  void add(Stream stream) {
    Share share = shares.computeIfAbsent(stream.tenant, _ -> new Share(serials++));
    share.streams.addLast(stream);
    if (stream.connection != null) {
      stream.connection.onIdle();
    }
    resize(stream.tenant, share, stream.memoryBytes);
    heapBytes.setRelease(heapBytes.getPlain() + stream.heapBytes());
    size++;
    if (isOverBudget() && !evictionDue) {
      evictionDue = true;
      loop.execute(this::evict);
    }
  }

  void remove(Stream stream) {
    Share share = requireNonNull(shares.get(stream.tenant));
    share.streams.remove(stream);
    if (stream.connection != null) {
      stream.connection.keep();
    }
    resize(stream.tenant, share, -stream.memoryBytes);
    heapBytes.setRelease(heapBytes.getPlain() - stream.heapBytes());
    size--;
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  private void resize(Tenant tenant, Share share, long moreBytes) {
    AccountShare account = accounts.computeIfAbsent(tenant.account(), _ -> new AccountShare());
    account.largestFirst.remove(share);
    share.bytes += moreBytes;
    account.bytes += moreBytes;
    bytes += moreBytes;
    if (share.streams.isEmpty()) {
      shares.remove(tenant);
    } else {
      account.largestFirst.add(share);
    }
    if (account.largestFirst.isEmpty()) {
      accounts.remove(tenant.account());
    }
  }

  private boolean isOverBudget() {
    return bytes > budgetBytes && size > 1;
  }

  private void evict() {
    while (isOverBudget()) {
      AccountShare largest =
          Collections.max(accounts.values(), Comparator.comparingLong(it -> it.bytes));
      largest.largestFirst.getFirst().streams.getFirst().expire.run();
    }
    evictionDue = false;
  }
}
