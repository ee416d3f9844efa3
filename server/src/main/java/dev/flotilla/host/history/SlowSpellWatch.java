package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.host.DataCommand;
import java.time.Duration;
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

  SlowSpellWatch(Loop loop, ShardLeader leader, HistoryClock clock) {
    this.loop = loop;
    this.leader = leader;
    this.clock = clock;
    this.askedNanos = loop.nanoTime() - PERIOD.toNanos();
  }

  /** Clocks are mostly put right together, so it asks at each tick after this host's has leapt. */
  CompletableFuture<?> run() {
    long now = loop.nanoTime();
    if (leader.state().summary().getDatabases() == 0
        || (now - askedNanos < PERIOD.toNanos() && clock.hasBeenSteadyFor(PERIOD))) {
      return completedFuture(null);
    }
    askedNanos = now;
    return clock
        .ask(leader.replicas())
        .thenCompose(readings ->
            readings
                .slowSpellBeyond(leader.state().summary().getSlowSpellsList())
                .filter(_ -> !leader.hasEnded())
                .map(spell -> leader.propose(DataCommand.newBuilder().setSlowSpell(spell)))
                .orElseGet(() -> completedFuture(null)));
  }
}
