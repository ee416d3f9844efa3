package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.pages.VolumeState;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.host.DataCommand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Logs that most of a shard's clocks have leapt ahead. Its commits may be dated early by that much,
 * which hosts that come later must know too.
 */
final class SlowSpellWatch {
  private static final Duration PERIOD = Duration.ofSeconds(10);

  private final Loop loop;
  private final ShardLeader leader;
  private final HistoryClock clock;
  private long askedNanos;
  private List<String> members;

  /** The time for commits less the monotonic clock, as of which the log has every leap. */
  private long loggedOffsetMillis;

  SlowSpellWatch(Loop loop, ShardLeader leader, HistoryClock clock) {
    this.loop = loop;
    this.leader = leader;
    this.clock = clock;
    this.askedNanos = loop.nanoTime() - PERIOD.toNanos();
    this.members = leader.replicas();
    // The last leader may have left any leap unlogged.
    this.loggedOffsetMillis = clock.provenMillis() - monotonicMillis();
  }

  /** See {@link ShardLeader#millisBeforeUnloggedLeaps}. */
  long millisBeforeUnloggedLeaps() {
    return monotonicMillis() + Math.min(offsetMillis(), loggedOffsetMillis);
  }

  /** It asks those who were members at its last run, since new ones have seen no leap. */
  CompletableFuture<?> run() {
    long offset = offsetMillis();
    loggedOffsetMillis = Math.min(loggedOffsetMillis, offset);
    List<String> witnesses = members;
    members = leader.replicas();
    if (leader.state().summary().getDatabases() == 0) {
      loggedOffsetMillis = offset;
      return completedFuture(null);
    }
    if (!isDue() && members.equals(witnesses)) {
      return completedFuture(null);
    }
    askedNanos = loop.nanoTime();
    return clock
        .ask(witnesses)
        .thenCompose(readings ->
            readings
                .slowSpellBeyond(leader.state().summary().getSlowSpellsList())
                .filter(_ -> !leader.hasEnded())
                .map(spell -> leader.propose(DataCommand.newBuilder().setSlowSpell(spell)))
                .orElseGet(() -> completedFuture(null)))
        .thenRun(() -> loggedOffsetMillis = offset);
  }

  /** Clocks are mostly put right together, so it asks at each tick after this host's has leapt. */
  private boolean isDue() {
    return loop.nanoTime() - askedNanos >= PERIOD.toNanos()
        || !clock.hasBeenSteadyFor(PERIOD)
        || VolumeState.isBehind(loggedOffsetMillis, offsetMillis());
  }

  private long offsetMillis() {
    return leader.commitTime().earliestMillis() - monotonicMillis();
  }

  private long monotonicMillis() {
    return loop.nanoTime() / 1_000_000;
  }
}
