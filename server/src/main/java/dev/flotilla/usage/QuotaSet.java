package dev.flotilla.usage;

import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.Standing;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * One ledger shard's accounts that are over their storage limits, and the {@link Standing} of each
 * that has one, with its latest changes. The version comes from that shard's log, so every copy
 * gives the same set for the same version.
 */
public final class QuotaSet {
  /** A node that has missed more changes than this is sent the whole set. */
  public static final int RECENT_CHANGES = 4_096;

  private record Change(long version, long account, boolean ofStanding) {}

  private final int ledgerShard;
  private final Set<Long> accounts = new LinkedHashSet<>();
  private final Map<Long, Standing> standings = new LinkedHashMap<>();
  private long version;

  /** Every change after the version {@link #recentSince}, oldest first. */
  private final Deque<Change> recent = new ArrayDeque<>();

  private long recentSince;

  public QuotaSet(int ledgerShard) {
    this.ledgerShard = ledgerShard;
  }

  public long version() {
    return version;
  }

  public boolean contains(long account) {
    return accounts.contains(account);
  }

  public Standing standing(long account) {
    return standings.getOrDefault(account, Standing.getDefaultInstance());
  }

  public void reset(long newVersion, Collection<Long> over, Map<Long, Standing> all) {
    standings.clear();
    standings.putAll(all);
    version = newVersion;
    recentSince = newVersion;
    recent.clear();
    accounts.clear();
    accounts.addAll(over);
  }

  public void change(long newVersion, long account, boolean over) {
    if (over) {
      accounts.add(account);
    } else {
      accounts.remove(account);
    }
    note(new Change(newVersion, account, /* ofStanding= */ false));
  }

  public void change(long newVersion, long account, Standing standing) {
    if (standing.equals(Standing.getDefaultInstance())) {
      standings.remove(account);
    } else {
      standings.put(account, standing);
    }
    note(new Change(newVersion, account, /* ofStanding= */ true));
  }

  private void note(Change change) {
    version = change.version();
    recent.add(change);
    if (recent.size() > RECENT_CHANGES) {
      recentSince = recent.remove().version();
    }
  }

  /**
   * Takes another copy's answer to this one's version, unless it is older, as a deposed leader's
   * may be. An account that has changed and changed back is recorded too, for the sake of a node
   * that heard of the first change elsewhere.
   */
  void follow(QuotaUpdate update) {
    if (update.getVersion() <= version) {
      return;
    }
    if (update.getWhole()) {
      reset(update.getVersion(), update.getOverList(), update.getStandingsMap());
    } else {
      update
          .getStandingsMap()
          .forEach((account, standing) -> change(update.getVersion(), account, standing));
      update.getOverList().forEach(account -> change(update.getVersion(), account, true));
      update.getNoLongerOverList().forEach(account -> change(update.getVersion(), account, false));
    }
  }

  public QuotaUpdate since(long known) {
    QuotaUpdate.Builder update =
        QuotaUpdate.newBuilder().setLedgerShard(ledgerShard).setVersion(version);
    if (known == 0 || known < recentSince) {
      return update.setWhole(true).addAllOver(accounts).putAllStandings(standings).build();
    }
    for (Change change : recent.reversed()) {
      if (change.version() <= known) {
        break;
      }
      if (change.ofStanding()) {
        update.putStandings(change.account(), standing(change.account()));
      } else if (accounts.contains(change.account())) {
        update.addOver(change.account());
      } else {
        update.addNoLongerOver(change.account());
      }
    }
    return update.build();
  }
}
