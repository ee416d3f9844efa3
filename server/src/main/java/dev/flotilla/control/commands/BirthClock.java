package dev.flotilla.control.commands;

import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.shard.AgreedClock;
import java.util.List;

/**
 * The time at which a database is born: the sequencer's, as far as the hosts' clocks allow it. No
 * commit is dated before that, so if it were ahead, the commits until then could not be told apart.
 */
public final class BirthClock {
  private final Epoch epoch;
  private final AgreedClock agreed;

  public BirthClock(Epoch epoch) {
    this.epoch = epoch;
    this.agreed = new AgreedClock(epoch.context, 0);
  }

  public void start() {
    List<String> hosts =
        epoch.context.topology().active(Role.HOST).stream()
            .limit(Shards.MEMBERS)
            .map(Topology.Node::name)
            .toList();
    epoch.after(agreed.check(hosts), _ -> epoch.after(AgreedClock.PERIOD, this::start));
  }

  public AgreedClock agreed() {
    return agreed;
  }

  long millis() {
    CommitTime now = agreed.now();
    return Math.clamp(epoch.context.loop().wallMillis(), now.earliestMillis(), now.latestMillis());
  }
}
