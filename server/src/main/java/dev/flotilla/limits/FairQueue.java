package dev.flotilla.limits;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Work that waits for a loop or for a worker. Accounts take turns, each for the same cost.
 *
 * <p>An account's work goes in the order of its arrival, which keeps the longest wait short. But
 * one database has only a few places in that line, and the rest of its work waits aside for one of
 * those. So a database waits for its own backlog, and for little of any other's.
 *
 * <p>One thread uses it at a time, but for {@link #lengthFor}.
 */
public final class FairQueue<T> {
  /**
   * A database has this many places, and one more for each database in the line. So one that is
   * merely the busiest of many keeps its order with them.
   */
  private static final int PLACES = 4;

  private final class AccountLine {
    final Tenant newcomer;
    final Map<String, DatabaseLine> databases = new ConcurrentHashMap<>();

    /** Each place stands for whatever is first in its database's line when its turn comes. */
    final Deque<DatabaseLine> places = new ArrayDeque<>();

    /** The databases that have more work than places. */
    final Set<DatabaseLine> backlogged = new HashSet<>();

    long credit = quantum;

    /** The size of {@link #places}, for other threads. */
    volatile int length;

    AccountLine(long account) {
      this.newcomer = new Tenant(account, "no database");
    }

    int longest() {
      int aside = 0;
      for (DatabaseLine database : backlogged) {
        aside = Math.max(aside, database.aside);
      }
      return length + aside;
    }

    void givePlaces(DatabaseLine database) {
      int due = Math.min(database.items.size(), PLACES + databases.size());
      for (; database.places < due; database.places++) {
        places.addLast(database);
      }
      length = places.size();
      int aside = database.items.size() - database.places;
      if (aside != database.aside) {
        database.aside = aside;
        var _ = aside > 0 ? backlogged.add(database) : backlogged.remove(database);
      }
    }
  }

  private final class DatabaseLine {
    final AccountLine account;
    final Tenant tenant;
    final Deque<T> items = new ArrayDeque<>(1);
    int places;

    /** How many of its items have no place. */
    volatile int aside;

    DatabaseLine(AccountLine account, Tenant tenant) {
      this.account = account;
      this.tenant = tenant;
    }
  }

  private final long quantum;
  private final Map<Long, AccountLine> accounts = new ConcurrentHashMap<>();
  private final Deque<AccountLine> rotation = new ArrayDeque<>();
  private @Nullable AccountLine lastServed;
  private int size;

  /** An account's turn lasts until it has been charged {@code quantum}. It pays back any excess. */
  public FairQueue(long quantum) {
    this.quantum = quantum;
  }

  /** An urgent item passes its database's others. If there are none, it passes its account's. */
  public void add(Tenant tenant, T item, boolean isUrgent) {
    AccountLine account = accounts.get(tenant.account());
    if (account == null) {
      account = new AccountLine(tenant.account());
      accounts.put(tenant.account(), account);
      rotation.add(account);
    }
    DatabaseLine database = account.databases.get(tenant.database());
    if (database == null) {
      database = new DatabaseLine(account, tenant);
      account.databases.put(tenant.database(), database);
      if (isUrgent) {
        account.places.addFirst(database);
        database.places++;
      }
    }
    if (isUrgent) {
      database.items.addFirst(item);
    } else {
      database.items.addLast(item);
    }
    account.givePlaces(database);
    size++;
  }

  /** What {@link #poll} would give. */
  public @Nullable T peek(Predicate<Tenant> mayRun) {
    DatabaseLine database = next(mayRun);
    return database == null ? null : database.items.getFirst();
  }

  /**
   * Takes the next item whose tenant may run, or gives null. An account is passed over as a whole
   * if not even a new database of it may.
   */
  public @Nullable T poll(Predicate<Tenant> mayRun) {
    DatabaseLine database = next(mayRun);
    if (database == null) {
      return null;
    }
    AccountLine account = database.account;
    while (!rotation.getFirst().equals(account)) {
      rotation.addLast(rotation.removeFirst());
    }
    T item = database.items.removeFirst();
    account.places.removeFirstOccurrence(database);
    database.places--;
    account.givePlaces(database);
    if (database.items.isEmpty()) {
      account.databases.remove(database.tenant.database());
    }
    if (account.places.isEmpty()) {
      accounts.remove(database.tenant.account());
      rotation.removeFirst();
    }
    lastServed = account;
    size--;
    return item;
  }

  /** Charges the account of the item that was taken last. */
  public void charge(long cost) {
    requireNonNull(lastServed).credit -= cost;
    while (!rotation.isEmpty() && rotation.getFirst().credit <= 0) {
      rotation.getFirst().credit += quantum;
      rotation.addLast(rotation.removeFirst());
    }
  }

  int accounts() {
    return rotation.size();
  }

  public int size() {
    return size;
  }

  /** How many of its account's items a tenant's next one would wait for. Any thread may ask. */
  public int lengthFor(Tenant tenant) {
    AccountLine account = accounts.get(tenant.account());
    if (account == null) {
      return 0;
    }
    DatabaseLine database = account.databases.get(tenant.database());
    return account.length + (database == null ? 0 : database.aside);
  }

  /** How many of a database's items wait for a place. */
  public int asideOf(Tenant tenant) {
    AccountLine account = accounts.get(tenant.account());
    DatabaseLine database = account == null ? null : account.databases.get(tenant.database());
    return database == null ? 0 : database.aside;
  }

  /** The greatest {@link #lengthFor} any tenant. */
  public int longest() {
    int longest = 0;
    for (AccountLine account : rotation) {
      longest = Math.max(longest, account.longest());
    }
    return longest;
  }

  /** The length, at least 1, to which the longer lines must be cut for all to add up to a total. */
  int fairLength(int total) {
    int[] lengths = rotation.stream().mapToInt(AccountLine::longest).sorted().toArray();
    int left = total;
    for (int i = 0; i < lengths.length; i++) {
      int even = left / (lengths.length - i);
      if (lengths[i] > even) {
        return Math.max(1, even);
      }
      left -= lengths[i];
    }
    return Integer.MAX_VALUE;
  }

  private @Nullable DatabaseLine next(Predicate<Tenant> mayRun) {
    for (AccountLine account : rotation) {
      if (mayRun.test(account.newcomer)) {
        for (DatabaseLine database : account.places) {
          if (mayRun.test(database.tenant)) {
            return database;
          }
        }
      }
    }
    return null;
  }
}
