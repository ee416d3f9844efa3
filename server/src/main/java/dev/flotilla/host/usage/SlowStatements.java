package dev.flotilla.host.usage;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.usage.SlowList;
import dev.flotilla.wire.usage.SlowQuery;
import dev.flotilla.wire.usage.SlowStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The slowest statements of each account that a leader has run in the last day. Thread-safe: only a
 * statement that was slow comes here.
 */
public final class SlowStatements implements LeaderFeature {
  private static final int MAX_ACCOUNTS = 256;
  private static final int PER_ACCOUNT = 20;
  private static final long KEPT_MILLIS = Duration.ofDays(1).toMillis();

  private final Loop clock;

  /** The account that has had none for longest is first. */
  private final SequencedMap<Long, List<SlowStatement>> byAccount = new LinkedHashMap<>();

  public SlowStatements(Loop clock) {
    this.clock = clock;
  }

  public static void serve(Network network, LocalLeaders<SlowStatements> statements) {
    network.serve(
        ShardCalls.SLOWEST,
        (_, query) -> completedFuture(statements.of(query.getShard()).list(query)));
  }

  public synchronized void add(Database database, String sql, long nanos, long rowsRead) {
    List<SlowStatement> kept = recent(database.getAccount());
    int known =
        Iterables.indexOf(
            kept, it -> it.getDatabase().equals(database.getName()) && it.getSql().equals(sql));
    SlowStatement.Builder runs =
        known < 0
            ? SlowStatement.newBuilder()
                .setDatabase(database.getName())
                .setGroup(database.getGroup())
                .setGroupId(database.getGroupId())
                .setSql(sql)
            : kept.remove(known).toBuilder();
    runs.setRuns(runs.getRuns() + 1)
        .setTotalNanos(runs.getTotalNanos() + nanos)
        .setLastAtMillis(clock.wallMillis());
    if (nanos > runs.getLongestNanos()) {
      runs.setLongestNanos(nanos).setRowsRead(rowsRead);
    }
    kept.add(runs.build());
    if (kept.size() > PER_ACCOUNT) {
      kept.remove(Collections.min(kept, comparingLong(SlowStatement::getLongestNanos)));
    }
    byAccount.putLast(database.getAccount(), kept);
    if (byAccount.size() > MAX_ACCOUNTS) {
      byAccount.pollFirstEntry();
    }
  }

  /** Once it has left the shard, nothing would tell that its name has passed to another. */
  @Override
  public synchronized void onDeleted(ObjectRecord last) {
    Database database = last.getDatabase();
    List<SlowStatement> kept = byAccount.get(database.getAccount());
    if (kept != null) {
      kept.removeIf(it -> it.getDatabase().equals(database.getName()));
    }
  }

  public synchronized SlowList list(SlowQuery query) {
    List<SlowStatement> kept = recent(query.getAccount());
    kept.removeIf(
        it -> !query.getDatabase().isEmpty() && !query.getDatabase().equals(it.getDatabase()));
    return SlowList.newBuilder().addAllStatements(kept).build();
  }

  private List<SlowStatement> recent(long account) {
    List<SlowStatement> kept = new ArrayList<>(byAccount.getOrDefault(account, List.of()));
    kept.removeIf(it -> clock.wallMillis() - it.getLastAtMillis() > KEPT_MILLIS);
    return kept;
  }
}
