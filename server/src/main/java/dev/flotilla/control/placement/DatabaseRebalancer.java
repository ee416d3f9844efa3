package dev.flotilla.control.placement;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.move.DatabaseLoad;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostSummary;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves databases out of shards that are too large, and off hosts that are hot. A database stays in
 * its site, near its users.
 *
 * <p>Nothing comes straight back. A shard sheds only above its limit, and takes only up to three
 * quarters of it. A hot host gives away at most two thirds of its lead over the coolest, and a
 * database that has moved for its load then rests.
 */
public final class DatabaseRebalancer {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseRebalancer.class);
  private static final int MAX_MOVES = 32;

  /** How many times the policy's patience a database rests after it has moved for its load. */
  private static final int REST = 60;

  /**
   * A slow copy. A shard's figures are not trusted until its move could have ended at this pace.
   */
  private static final long BYTES_PER_MILLI = 10_000;

  /** Starts to move a database. */
  public interface Mover {
    CompletableFuture<?> move(long account, String name, int shard);
  }

  private record Name(long account, String name) {}

  private final Epoch epoch;
  private final HostReports hostReports;
  private final Policy policy;
  private final Mover mover;
  private final IntFunction<String> homeSite;
  private final Map<Integer, Long> unsettledUntil = new HashMap<>();
  private final Map<Name, Long> restingUntil = new HashMap<>();
  private Map<String, Long> hotSince = Map.of();

  DatabaseRebalancer(
      Epoch epoch,
      HostReports hostReports,
      Policy policy,
      Mover mover,
      IntFunction<String> homeSite) {
    this.homeSite = homeSite;
    this.epoch = epoch;
    this.hostReports = hostReports;
    this.policy = policy;
    this.mover = mover;
  }

  /** Call it after a host poll. */
  void review() {
    long now = epoch.nanoTime();
    unsettledUntil.values().removeIf(until -> now - until >= 0);
    restingUntil.values().removeIf(until -> now - until >= 0);
    ListMultimap<String, HostSummary> sites = LinkedListMultimap.create();
    for (Node host : epoch.context.topology().active(Role.HOST)) {
      HostSummary summary = hostReports.summary(host.name());
      if (summary != null && hostReports.isSteady(host.name())) {
        sites.put(host.site(), summary);
      }
    }
    Map<String, Long> stillHot = new HashMap<>();
    Multimaps.asMap(sites)
        .forEach((site, hosts) -> {
          shrink(site, hosts);
          cool(site, hosts, stillHot);
        });
    hotSince = stillHot;
  }

  private void shrink(String site, List<HostSummary> hosts) {
    for (ShardLoad source : shards(site, hosts).toList()) {
      if (source.getBytes() <= policy.shardBytes() || !isSettled(source)) {
        continue;
      }
      long bytes = source.getBytes();
      for (DatabaseLoad database : source.getLargestList()) {
        if (bytes > policy.fullBytes() && move(database, source, shards(site, hosts))) {
          bytes -= database.getBytes();
        }
      }
    }
  }

  private void cool(String site, List<HostSummary> hosts, Map<String, Long> stillHot) {
    long mean = hosts.stream().mapToLong(DatabaseRebalancer::requests).sum() / hosts.size();
    Iterator<HostSummary> coolestFirst =
        hosts.stream().sorted(comparingLong(DatabaseRebalancer::requests)).iterator();
    for (HostSummary host : hosts) {
      if (requests(host) >= policy.hotRequestsPerSecond() && requests(host) > mean + mean / 3) {
        long since = hotSince.getOrDefault(host.getHost(), epoch.nanoTime());
        boolean due = epoch.nanoTime() - since >= policy.patience().toNanos();
        if (!due || !shed(site, host, coolestFirst.next())) {
          stillHot.put(host.getHost(), since);
        }
      }
    }
  }

  /** Moves the hottest database that narrows the gap between two hosts by enough to matter. */
  private boolean shed(String site, HostSummary hot, HostSummary cool) {
    record Choice(ShardLoad shard, DatabaseLoad database) {}
    long gap = requests(hot) - requests(cool);
    if (!Stream.of(hot, cool)
        .flatMap(it -> it.getShardsList().stream())
        .allMatch(this::isSettled)) {
      return false;
    }
    List<Choice> choices =
        shards(site, List.of(hot))
            .flatMap(shard -> shard.getHottestList().stream().map(it -> new Choice(shard, it)))
            .sorted(comparingLong(choice -> -choice.database().getRequestsPerSecond()))
            .toList();
    for (Choice choice : choices) {
      DatabaseLoad database = choice.database();
      Name name = new Name(database.getAccount(), database.getName());
      long requests = database.getRequestsPerSecond();
      if (requests > gap / 20
          && requests <= gap * 2 / 3
          && !restingUntil.containsKey(name)
          && move(database, choice.shard(), shards(site, List.of(cool)))) {
        restingUntil.put(name, epoch.nanoTime() + REST * policy.patience().toNanos());
        return true;
      }
    }
    return false;
  }

  /** Moves a database to the smallest of {@code targets}, if it fits there. */
  private boolean move(DatabaseLoad database, ShardLoad source, Stream<ShardLoad> targets) {
    ShardLoad target =
        targets
            .filter(it ->
                isSettled(it)
                    && !it.getShortOfDisk()
                    && it.getBytes() + database.getBytes() <= policy.fullBytes())
            .min(comparingLong(ShardLoad::getBytes))
            .orElse(null);
    if (target == null || unsettledUntil.size() >= 2 * MAX_MOVES) {
      return false;
    }
    long until =
        epoch.nanoTime()
            + policy.patience().plusMillis(database.getBytes() / BYTES_PER_MILLI).toNanos();
    unsettledUntil.merge(source.getShard(), until, Math::max);
    unsettledUntil.put(target.getShard(), until);
    epoch.after(
        mover.move(database.getAccount(), database.getName(), target.getShard()),
        _ -> LOG.info("Relieving shard {} by a move to {}", source.getShard(), target.getShard()),
        refusal -> LOG.info("Shard {} cannot shed: {}", source.getShard(), refusal.getMessage()));
    return true;
  }

  /** The shards that these hosts lead, but for those that are away from their home site. */
  private Stream<ShardLoad> shards(String site, List<HostSummary> hosts) {
    return hosts.stream()
        .flatMap(host -> host.getShardsList().stream())
        .filter(shard -> homeSite.apply(shard.getShard()).equals(site));
  }

  private boolean isSettled(ShardLoad shard) {
    return !unsettledUntil.containsKey(shard.getShard());
  }

  private static long requests(HostSummary host) {
    return host.getShardsList().stream().mapToLong(ShardLoad::getRequestsPerSecond).sum();
  }
}
