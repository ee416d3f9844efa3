package dev.flotilla.control.commands;

import static java.util.Comparator.comparing;

import com.google.common.base.Functions;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.shard.AgreedClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The time at which a database is born: the sequencer's, as far as the hosts' clocks allow it. No
 * commit is dated before that, so if it were ahead, the commits until then could not be told apart.
 */
public final class BirthClock {
  private final Epoch epoch;
  private final AgreedClock agreed;
  private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
  private Predicate<String> isPresent = _ -> true;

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

  /** From now on it prefers the hosts that answer the host polls. */
  public void prefer(Predicate<String> isPresent) {
    this.isPresent = isPresent;
  }

  /**
   * Each site's first host comes before any site's second, so one site's loss leaves a majority.
   */
  private List<String> hosts() {
    List<Topology.Node> hosts = epoch.context.topology().active(Role.HOST);
    Multiset<String> sites = HashMultiset.create();
    Map<Topology.Node, Integer> rankInSite = Maps.toMap(hosts, host -> sites.add(host.site(), 1));
    return hosts.stream()
        .sorted(
            comparing((Topology.Node host) -> !isPresent.test(host.name()))
                .thenComparing(Functions.forMap(rankInSite)))
        .limit(Shards.MEMBERS)
        .map(Topology.Node::name)
        .toList();
  }

  public AgreedClock agreed() {
    return agreed;
  }

  /** The future is done unless the clock has yet to be compared, at first or after a jump ahead. */
  CompletableFuture<Void> settling() {
    CommitTime now = agreed.now();
    return firstCheck.isDone() && !AgreedClock.agree(now.earliestMillis(), now.latestMillis())
        ? agreed.settled(now, this::hosts, Duration.ZERO).thenAccept(_ -> {})
        : firstCheck;
  }

  long millis() {
    CommitTime now = agreed.now();
    return Math.clamp(epoch.context.loop().wallMillis(), now.earliestMillis(), now.latestMillis());
  }
}
