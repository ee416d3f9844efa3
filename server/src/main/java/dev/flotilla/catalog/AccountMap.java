package dev.flotilla.catalog;

import static java.util.Objects.requireNonNull;

import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the catalog's map that is about accounts and their groups. */
public final class AccountMap {
  /** The group that every account is born with. It has no entry until it is changed. */
  public static final String DEFAULT_GROUP = "default";

  private final Subjects subjects;

  AccountMap(Subjects subjects) {
    this.subjects = subjects;
  }

  /** Whether an account is being deleted, or has been. */
  public static boolean isGoing(Account account) {
    return account.getState() == AccountState.DELETING
        || account.getState() == AccountState.DELETED;
  }

  /** Whether hosts are to refuse an account's requests. */
  public static boolean isSuspended(Account account) {
    return account.getState() == AccountState.SUSPENDED
        || account.getState() == AccountState.DELETING;
  }

  /** The last entry about an account, which may have been deleted. */
  public @Nullable Entry account(long id) {
    return subjects.latest(CatalogKeys.account(id));
  }

  public @Nullable Entry account(String slug) {
    return subjects.latest(CatalogKeys.slug(slug));
  }

  /** The deleted accounts that have had an account's slug, the latest first. */
  public LongStream predecessors(long id) {
    return LongStream.iterate(predecessor(id), earlier -> earlier != 0, this::predecessor);
  }

  private long predecessor(long id) {
    Entry entry = account(id);
    return entry == null ? 0 : entry.getAccount().getPredecessor();
  }

  /** The last entry about a group. */
  public @Nullable Entry groupEntry(long account, String name) {
    return subjects.latest(CatalogKeys.group(account, name));
  }

  /** A group that is alive, given that its account is. */
  public @Nullable Group group(long account, String name) {
    Entry entry = groupEntry(account, name);
    if (entry != null) {
      return entry.hasGroupCreated() ? Changes.group(entry) : null;
    }
    return name.equals(DEFAULT_GROUP)
        ? Group.newBuilder().setAccount(account).setName(name).build()
        : null;
  }

  /** The default group, and then the others in order of name. */
  public List<Group> groups(long account) {
    byte[] prefix = CatalogKeys.group(account, "");
    Stream<Group> others =
        subjects.range(prefix, Entry::hasGroupCreated, Integer.MAX_VALUE).stream()
            .map(Changes::group)
            .filter(group -> !group.getName().equals(DEFAULT_GROUP));
    return Stream.concat(Stream.ofNullable(group(account, DEFAULT_GROUP)), others).toList();
  }

  /** Every group that has a location, of every account. */
  public List<Group> pinnedGroups() {
    return subjects
        .range(
            CatalogKeys.GROUPS,
            it -> !it.getGroupCreated().getLocation().isEmpty(),
            Integer.MAX_VALUE)
        .stream()
        .map(Changes::group)
        .toList();
  }

  /**
   * Every account that has a region, and is not deleted. Each is read again, since release 0.4.0
   * does not keep this index up to date.
   */
  public List<Account> pinnedAccounts() {
    return subjects.range(CatalogKeys.PINNED_ACCOUNTS, _ -> true, Integer.MAX_VALUE).stream()
        .map(indexed -> requireNonNull(account(indexed.getAccount().getId())).getAccount())
        .filter(it -> it.getState() != AccountState.DELETED)
        .toList();
  }

  /** The sequence number of the last entry about an account or any of its groups, or 0. */
  public long lastChange(long account) {
    List<Entry> groups =
        subjects.range(CatalogKeys.group(account, ""), _ -> true, Integer.MAX_VALUE);
    return Stream.concat(Stream.ofNullable(account(account)), groups.stream())
        .mapToLong(Entry::getSequence)
        .max()
        .orElse(0);
  }
}
