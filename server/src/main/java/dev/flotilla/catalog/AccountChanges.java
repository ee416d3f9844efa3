package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Entry;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which accounts the latest published entries have changed, so that an edge need not ask about each
 * of the others. It vouches only for a run of entries with no gap.
 */
final class AccountChanges {
  private static final int MAX_CHANGES = 256;
  private static final long NOTHING = Long.MAX_VALUE;

  private final NavigableMap<Long, Long> accountsBySequence = new TreeMap<>();

  /** This list has the changes of every entry after this one, up to {@link #last}. */
  private long wholeAfter = NOTHING;

  private long last;

  void onPublished(Entry entry) {
    if (entry.getSequence() == last + 1) {
      wholeAfter = Math.min(wholeAfter, last);
    } else {
      clear();
    }
    last = entry.getSequence();
    switch (entry.getChangeCase()) {
      case ACCOUNT -> add(entry.getAccount().getId());
      case GROUP_CREATED -> add(entry.getGroupCreated().getAccount());
      case GROUP_DELETED -> add(entry.getGroupDeleted().getAccount());
      default -> {}
    }
  }

  /** Empty if it cannot tell. */
  Optional<Collection<Long>> between(long after, long published) {
    if (after == published) {
      return Optional.of(List.of());
    }
    return wholeAfter <= after && after < last && last == published
        ? Optional.of(accountsBySequence.tailMap(after, false).values())
        : Optional.empty();
  }

  void clear() {
    accountsBySequence.clear();
    wholeAfter = NOTHING;
  }

  private void add(long account) {
    accountsBySequence.put(last, account);
    if (accountsBySequence.size() > MAX_CHANGES) {
      wholeAfter = accountsBySequence.firstKey();
      accountsBySequence.remove(wholeAfter);
    }
  }
}
