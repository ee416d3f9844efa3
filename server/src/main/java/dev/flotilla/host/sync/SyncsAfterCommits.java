package dev.flotilla.host.sync;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.host.ObjectRecord;
import java.time.Duration;

/**
 * libSQL syncs after a write, and throws that sync's refusal as the write's. We cannot tell which
 * replica has written, so each that we know may sync once after each commit, whatever the limits.
 */
final class SyncsAfterCommits {
  /** This wait outlasts a failover, and the client's tries. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int CALLS_IN_SYNC = 5;
  private static final int MAX_SYNCS = 4_096;

  private record Sync(long sequence, long version, int generation) {}

  private final Loop loop;
  private final ShardLeader leader;
  private final Cache<Sync, Integer> calls = Caches.bounded(MAX_SYNCS).build();

  SyncsAfterCommits(Loop loop, ShardLeader leader) {
    this.loop = loop;
    this.leader = leader;
  }

  boolean admit(ObjectRecord record, int generation) {
    var head = record.getVolume().getHead();
    long sequence = record.getDatabase().getRoute().getSequence();
    return loop.wallMillis() - head.getTimeMillis() < PATIENCE.toMillis()
        && !leader.state().syncSteps.of(sequence, generation).isEmpty()
        && calls.asMap().merge(new Sync(sequence, head.getVersion(), generation), 1, Integer::sum)
            <= CALLS_IN_SYNC;
  }
}
