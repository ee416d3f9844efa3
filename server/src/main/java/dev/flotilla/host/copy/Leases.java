package dev.flotilla.host.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.copy.LeaseSnapshot;
import dev.flotilla.wire.host.DataCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The revisions that exports read, for as long as their edges say so. The log has only that a
 * database has some lease. A leader that finds this mark, after a failover or a move, keeps all of
 * the database's history until every lease has had the time to be renewed.
 */
final class Leases {
  private record Lease(long version, long renewedNanos) {}

  private static final class OfDatabase {
    final Map<Long, Lease> byExport = new HashMap<>();

    /** Stands for the leases of an earlier leader. */
    @Nullable Lease inherited;

    /** As last proposed. */
    boolean isMarked;

    CompletableFuture<Void> logged = completedFuture(null);
  }

  private final Loop clock;
  private final ShardLeader leader;

  /** By the sequence number of the database's create. */
  private final Map<Long, OfDatabase> databases = new TreeMap<>();

  Leases(Loop clock, ShardLeader leader) {
    this.clock = clock;
    this.leader = leader;
  }

  /** Completes once a later leader is sure to know that the database has a lease. */
  CompletableFuture<Void> renew(LeaseSnapshot request) {
    long sequence = request.getSnapshot().getRoute().getSequence();
    long version = request.getSnapshot().getRevision().getVersion();
    OfDatabase database = of(sequence);
    database.byExport.put(request.getExport(), new Lease(version, clock.nanoTime()));
    if (!database.isMarked || database.logged.isCompletedExceptionally()) {
      database.isMarked = true;
      database.logged = leader.propose(DataCommand.newBuilder().setLeased(sequence));
    }
    return database.logged;
  }

  void end(LeaseSnapshot request) {
    OfDatabase database = databases.get(request.getSnapshot().getRoute().getSequence());
    if (database != null) {
      database.byExport.remove(request.getExport());
    }
  }

  /** The oldest version that an export is known to read, or a number above every version. */
  long oldestKnown(long sequence) {
    OfDatabase database = databases.get(sequence);
    return database == null
        ? Long.MAX_VALUE
        : database.byExport.values().stream()
            .mapToLong(Lease::version)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Whether an export that this leader has not heard from may read any version. */
  boolean mayHaveUnknown(long sequence) {
    return isMarked(sequence) && of(sequence).inherited != null;
  }

  void tick() {
    for (long sequence : List.copyOf(databases.keySet())) {
      OfDatabase database = of(sequence);
      database.byExport.values().removeIf(this::hasLapsed);
      if (database.inherited != null && hasLapsed(database.inherited)) {
        database.inherited = null;
      }
      if (!database.byExport.isEmpty() || database.inherited != null || !database.logged.isDone()) {
        continue;
      }
      if (isMarked(sequence)) {
        database.isMarked = false;
        database.logged = leader.propose(DataCommand.newBuilder().setUnleased(sequence));
      } else {
        databases.remove(sequence);
      }
    }
  }

  private OfDatabase of(long sequence) {
    return databases.computeIfAbsent(
        sequence,
        _ -> {
          OfDatabase database = new OfDatabase();
          database.isMarked = isMarked(sequence);
          database.inherited = database.isMarked ? new Lease(0, clock.nanoTime()) : null;
          return database;
        });
  }

  private boolean isMarked(long sequence) {
    return leader
        .state()
        .records
        .get(sequence)
        .filter(it -> it.getVolume().getLeased())
        .isPresent();
  }

  private boolean hasLapsed(Lease lease) {
    return clock.nanoTime() - lease.renewedNanos() > CopyCalls.LEASE_TIME.toNanos();
  }
}
