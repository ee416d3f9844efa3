package dev.flotilla.object;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.flotilla.runtime.Loop;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * A node's idle streams by account. Past their budget, the account whose streams hold the most
 * memory loses the one that has been idle for longest, so one that hoards them loses only its own.
 */
final class StreamShares {
  private static final class Share {
    /** Longest idle first. */
    final SequencedSet<Stream> streams = new LinkedHashSet<>();

    long bytes;
  }

  private final Loop loop;
  private final long budgetBytes;
  private final Map<Long, Share> shares = new LinkedHashMap<>();
  private int size;
  private long bytes;
  private boolean evictionDue;

  StreamShares(Loop loop, long budgetBytes) {
    this.loop = loop;
    this.budgetBytes = budgetBytes;
  }

  void add(Stream stream) {
    Share share = shares.computeIfAbsent(stream.account, _ -> new Share());
    share.streams.addLast(stream);
    share.bytes += stream.memoryBytes;
    bytes += stream.memoryBytes;
    size++;
    if (isOverBudget() && !evictionDue) {
      evictionDue = true;
      loop.execute(this::evict);
    }
  }

  void remove(Stream stream) {
    Share share = requireNonNull(shares.get(stream.account));
    share.streams.remove(stream);
    share.bytes -= stream.memoryBytes;
    bytes -= stream.memoryBytes;
    size--;
    if (share.streams.isEmpty()) {
      shares.remove(stream.account);
    }
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  private boolean isOverBudget() {
    return bytes > budgetBytes && size > 1;
  }

  private void evict() {
    while (isOverBudget()) {
      Share largest = Collections.max(shares.values(), comparingLong(share -> share.bytes));
      largest.streams.getFirst().expire.run();
    }
    evictionDue = false;
  }
}
