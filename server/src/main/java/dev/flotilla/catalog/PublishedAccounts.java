package dev.flotilla.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.runtime.Caches;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accounts and their groups without the tail. Every edge asks about its busy accounts again and
 * again, so the answers are kept until an entry changes them.
 */
public final class PublishedAccounts {
  private static final int CACHED_ACCOUNTS = 20_000;
  private static final int CACHED_GROUPS = 100_000;

  private final AccountMap stored;
  private final AccountChanges changes = new AccountChanges();
  private final Cache<Long, @Nullable Entry> accounts = Caches.bounded(CACHED_ACCOUNTS).build();
  private final Cache<Long, List<Group>> groups =
      Caches.weighed(CACHED_GROUPS, (Long _, List<Group> list) -> 1 + list.size()).build();

  private Consumer<Entry> onAccountEntry = _ -> {};

  PublishedAccounts(AccountMap stored) {
    this.stored = stored;
  }

  public @Nullable Entry account(long id) {
    return accounts.get(id, stored::account);
  }

  public @Nullable Entry account(String slug) {
    return stored.account(slug);
  }

  /** As {@link AccountMap#groups}. */
  public List<Group> groups(long account) {
    return groups.get(account, stored::groups);
  }

  /** As {@link AccountMap#lastChange}. */
  public long lastChange(long account) {
    return stored.lastChange(account);
  }

  /** The accounts that have changed after an entry, up to the published end. Empty if unknown. */
  public Optional<Collection<Long>> changedBetween(long after, long published) {
    return changes.between(after, published);
  }

  public void onAccountEntry(Consumer<Entry> listener) {
    onAccountEntry = listener;
  }

  void onPublished(Entry entry) {
    if (entry.hasAccount()) {
      onAccountEntry.accept(entry);
    }
    changes.onPublished(entry);
    forget(entry);
  }

  /** Call it in the turn in which the store gains or loses the entry's subjects. */
  void forget(Entry entry) {
    switch (entry.getChangeCase()) {
      case ACCOUNT -> accounts.invalidate(entry.getAccount().getId());
      case GROUP_CREATED -> groups.invalidate(entry.getGroupCreated().getAccount());
      case GROUP_DELETED -> groups.invalidate(entry.getGroupDeleted().getAccount());
      default -> {}
    }
  }

  void clear() {
    changes.clear();
    accounts.invalidateAll();
    groups.invalidateAll();
  }
}
