package dev.flotilla.host.sync;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.sync.SyncStep;
import dev.flotilla.wire.sync.WalPlace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Lets the syncs that may follow a statement pass the rate limits and quotas.
 *
 * <p>libSQL syncs after each statement, and throws that sync's refusal as the statement's. After a
 * {@code BEGIN}, its app would then write on in a transaction that it knows nothing of. We cannot
 * tell which replica has sent a statement, so no replica's calls may use up another's.
 */
final class SyncsAfterStatements {
  /** This wait outlasts a failover, and the client's tries. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int CALLS_IN_SYNC = 5;
  private static final int MAX_SYNCS = 4_096;

  private record Sync(long sequence, long version, int generation) {}

  private final Loop loop;
  private final ShardLeader leader;
  private final Cache<Sync, Integer> calls = Caches.bounded(MAX_SYNCS).build();

  SyncsAfterStatements(Loop loop, ShardLeader leader) {
    this.loop = loop;
    this.leader = leader;
  }

  /**
   * While a database is awake, a replica may always hear that it lacks nothing, which costs no more
   * than a refusal. Each replica that we know may fetch each version once. The others share what
   * the database's requests have earned.
   */
  boolean admit(ObjectRecord record, SyncSource source, WalPlace place) {
    var head = record.getVolume().getHead();
    long sequence = source.route.getSequence();
    Optional<DatabaseObject> awake = leader.awake(sequence);
    List<SyncStep> steps = leader.state().syncSteps.of(sequence, place.getGeneration());
    boolean lacksNothing =
        steps.stream()
            .anyMatch(it -> it.getEnd().equals(place) && it.getContent().equals(source.latest()));
    if (awake.isPresent() && lacksNothing) {
      return true;
    }
    boolean isInUse =
        awake.isPresent() || loop.wallMillis() - head.getTimeMillis() < PATIENCE.toMillis();
    Sync sync = new Sync(sequence, head.getVersion(), place.getGeneration());
    return (isInUse
            && !steps.isEmpty()
            && calls.asMap().merge(sync, 1, Integer::sum) <= CALLS_IN_SYNC)
        || awake.filter(DatabaseObject::takeOwedSyncCall).isPresent();
  }
}
