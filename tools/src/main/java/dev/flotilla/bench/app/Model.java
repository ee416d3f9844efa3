package dev.flotilla.bench.app;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What the generator knows of one database: bounds on each item's number of entries. Writes only
 * append, so they commute, and the bounds hold however requests overlap or end. A read must see at
 * least what was known when it was sent, and at most what had been sent when it was answered.
 * Thread-safe.
 */
public final class Model {
  /** Each item is seeded with this many entries. */
  private static final int SEEDED = 1;

  private static final class Item {
    /** The seed, and the writes that were acknowledged. */
    int acknowledged = SEEDED;

    /** The most entries that are known to be committed. */
    int least = SEEDED;

    /** The seed, and the writes that were sent and not refused. */
    int most = SEEDED;
  }

  private final boolean shared;

  /** By id. Most databases are never written, and most items never are. */
  private final Map<Integer, Item> items = HashMap.newHashMap(0);

  private Model(boolean shared) {
    this.shared = shared;
  }

  static Model exclusive() {
    return new Model(false);
  }

  /** Of a database that other generators write too, so that a count has no upper bound. */
  public static Model shared() {
    return new Model(true);
  }

  /** Every owner of each block that has been written to. */
  public synchronized List<Integer> ownersToReadBack() {
    return items.keySet().stream()
        .map(item -> (item - 1) / App.ITEMS * App.OWNERS)
        .distinct()
        .flatMap(before -> IntStream.rangeClosed(before + 1, before + App.OWNERS).boxed())
        .toList();
  }

  synchronized int least(int item) {
    Item known = items.get(item);
    return known == null ? SEEDED : known.least;
  }

  synchronized int most(int item) {
    if (shared) {
      return Integer.MAX_VALUE;
    }
    Item known = items.get(item);
    return known == null ? SEEDED : known.most;
  }

  /** Takes note of a count in an answer. False if no correct database could have given it. */
  synchronized boolean observe(int item, int leastWhenSent, long entries) {
    if (entries < leastWhenSent || entries > most(item)) {
      return false;
    }
    if (entries > least(item)) {
      item(item).least = (int) entries;
    }
    return true;
  }

  synchronized void writeSent(int item) {
    item(item).most++;
  }

  synchronized void writeAcknowledged(int item) {
    Item known = item(item);
    known.acknowledged++;
    known.least = Math.max(known.least, known.acknowledged);
  }

  /** False if some answer has already shown that write. */
  synchronized boolean writeRefused(int item) {
    Item known = item(item);
    known.most--;
    return known.least <= most(item);
  }

  /** This generator's writes that are known to be committed. */
  public long committedWrites() {
    return sum(item -> known(item) - SEEDED);
  }

  /** The writes, of any generator, that an answer has shown. */
  public long writesSeen() {
    return sum(item -> item.least - SEEDED);
  }

  /** The writes that may be committed, but that no answer has shown. */
  public long doubtfulWrites() {
    return sum(item -> item.most - known(item));
  }

  private int known(Item item) {
    return shared ? item.acknowledged : item.least;
  }

  private synchronized long sum(ToLongFunction<Item> count) {
    return items.values().stream().mapToLong(count).sum();
  }

  private Item item(int id) {
    return items.computeIfAbsent(id, _ -> new Item());
  }
}
