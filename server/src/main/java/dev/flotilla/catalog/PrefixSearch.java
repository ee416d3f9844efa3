package dev.flotilla.catalog;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.search.AccountSearch;
import dev.flotilla.wire.search.DatabaseSearch;
import dev.flotilla.wire.search.Found;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Finds accounts and databases by the start of their names, in the background. It reads only the
 * published entries and waits for no round, so it works in any outage but may be a moment behind.
 */
public final class PrefixSearch {
  /** The keys that one search may visit: under 100 ms of a background thread. */
  static final int MAX_STEPS = 20_000;

  private final NodeContext context;
  private final Space space;

  public PrefixSearch(NodeContext context, Space space) {
    this.context = context;
    this.space = space;
  }

  public CompletableFuture<Found> accounts(AccountSearch search) {
    return context.offload(() -> findAccounts(search));
  }

  public CompletableFuture<Found> databases(DatabaseSearch search) {
    return context.offload(() -> findDatabases(search));
  }

  /** The ids of the suspended accounts. It reads every account. */
  public CompletableFuture<List<Long>> suspendedAccounts() {
    return context.offload(this::findSuspended);
  }

  private List<Long> findSuspended() {
    List<Long> found = new ArrayList<>();
    try (View.Scan scan = resume(CatalogKeys.slug(""), ByteString.EMPTY)) {
      while (scan.next()) {
        Account account = Records.parse(Entry.parser(), scan.value()).getAccount();
        if (AccountMap.isSuspended(account)) {
          found.add(account.getId());
        }
      }
    }
    return found;
  }

  private Found findAccounts(AccountSearch search) {
    Found.Builder found = Found.newBuilder();
    try (View.Scan scan = resume(CatalogKeys.slug(search.getSlugPrefix()), search.getCursor())) {
      while (scan.next()) {
        if (found.getAccountsCount() == search.getLimit()) {
          return found.setCursor(ByteString.copyFrom(scan.key())).build();
        }
        Account account = Records.parse(Entry.parser(), scan.value()).getAccount();
        if (account.getState() != AccountState.DELETED) {
          found.addAccounts(account);
        }
      }
    }
    return found.build();
  }

  /**
   * Names are sorted within their accounts, so a search of all accounts leaps from the matches of
   * one to those of the next. Its cost follows the number of accounts, not of databases.
   */
  private Found findDatabases(DatabaseSearch search) {
    String prefix = search.getNamePrefix();
    byte[] range =
        search.getAccount() == 0
            ? CatalogKeys.NAMES
            : CatalogKeys.database(search.getAccount(), prefix);
    Found.Builder found = Found.newBuilder();
    try (View.Scan scan = resume(range, search.getCursor())) {
      boolean more = scan.next();
      for (int step = 0; more; step++) {
        byte[] key = scan.key();
        if (step == MAX_STEPS || found.getDatabasesCount() == search.getLimit()) {
          found.setCursor(ByteString.copyFrom(key));
          break;
        }
        long account =
            Longs.fromByteArray(Arrays.copyOfRange(key, CatalogKeys.NAMES.length, key.length));
        byte[] first = CatalogKeys.database(account, prefix);
        if (Arrays.compareUnsigned(key, first) < 0) {
          more = scan.seek(first);
        } else if (Arrays.compareUnsigned(key, Key.after(first)) >= 0) {
          more = scan.seek(CatalogKeys.database(account + 1, prefix));
        } else {
          Entry entry = Records.parse(Entry.parser(), scan.value());
          if (Changes.isLiveDatabase(entry) && isWanted(Changes.database(entry), search)) {
            found.addDatabases(Changes.database(entry));
          }
          more = (search.getId().isEmpty() || found.getDatabasesCount() == 0) && scan.next();
        }
      }
    }
    return withOwners(found);
  }

  private static boolean isWanted(Database database, DatabaseSearch search) {
    return (!search.hasParent() || Changes.isBranchOf(database, search.getParent()))
        && (search.getId().isEmpty() || search.getId().equals(database.getRoute().getId()));
  }

  private Found withOwners(Found.Builder found) {
    found.getDatabasesList().stream()
        .map(Database::getAccount)
        .distinct()
        .map(id -> Records.get(context.store(), space, CatalogKeys.account(id), Entry.parser()))
        .filter(Objects::nonNull)
        .forEach(entry -> found.addAccounts(entry.getAccount()));
    return found.build();
  }

  /** The keys that start with {@code prefix}, from the cursor if that is among them. */
  private View.Scan resume(byte[] prefix, ByteString cursor) {
    byte[] from = cursor.startsWith(ByteString.copyFrom(prefix)) ? cursor.toByteArray() : prefix;
    return context.store().scan(space, from, Key.after(prefix));
  }
}
