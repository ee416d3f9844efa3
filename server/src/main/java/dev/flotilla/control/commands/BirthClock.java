package dev.flotilla.control.commands;

import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.shard.AgreedClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The time at which a database is born: the sequencer's, as far as the hosts' clocks allow it. No
 * commit is dated before that, so if it were ahead, the commits until then could not be told apart.
 */
public final class BirthClock {
  private final Epoch epoch;
  private final AgreedClock agreed;
  private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();

  public BirthClock(Epoch epoch) {
    this.epoch = epoch;
    this.agreed = new AgreedClock(epoch.context, 0);
  }

  public void start() {
    epoch.after(
        agreed.check(hosts()),
        _ -> {
          firstCheck.complete(null);
          epoch.after(AgreedClock.PERIOD, this::start);
        });
  }

  private List<String> hosts() {
    return epoch.context.topology().active(Role.HOST).stream()
        .limit(Shards.MEMBERS)
        .map(Topology.Node::name)
        .toList();
  }

  public AgreedClock agreed() {
    return agreed;
  }

  /** It is done unless the clock has yet to be compared, at first or after a jump ahead. */
  CompletableFuture<Void> settling() {
    return firstCheck.isDone()
        ? agreed.settled(agreed.now(), this::hosts, Duration.ZERO).thenAccept(_ -> {})
        : firstCheck;
  }

  long millis() {
    CommitTime now = agreed.now();
    return Math.clamp(epoch.context.loop().wallMillis(), now.earliestMillis(), now.latestMillis());
  }
}
