package dev.flotilla.control.placement;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.Comparators;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.move.DatabaseLoad;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves databases to the region that their queries mostly come from, as their hosts report it. One
 * that has moved then rests, for twice as long each time, so users who take turns in two regions do
 * not have it passed back and forth.
 */
final class Proximity {
  private static final Logger LOG = LoggerFactory.getLogger(Proximity.class);
  private static final Duration FIRST_REST = Duration.ofMinutes(10);

  /** Short enough that a database can follow the day. */
  private static final Duration LONGEST_REST = Duration.ofHours(6);

  private static final int REMEMBERED_DATABASES = 200_000;

  /** After each host poll. A move is three entries of the feed. */
  private static final int MOVES_AT_ONCE = 200;

  /**
   * A slow copy. A shard sheds no more while its moves would need over {@link #BACKLOG} at this
   * pace.
   */
  private static final long BYTES_PER_MILLI = 10_000;

  private static final Duration BACKLOG = Duration.ofSeconds(10);

  private record Name(long account, String name) {}

  private record Rest(Duration length, long untilNanos) {}

  private final Epoch epoch;
  private final HostReports hostReports;
  private final Policy policy;
  private final ShardChooser chooser;
  private final DatabaseRebalancer.Mover mover;
  private final Cache<Name, Rest> rests = Caches.bounded(REMEMBERED_DATABASES).build();
  private final Map<Integer, Long> busyUntilNanos = new HashMap<>();

  Proximity(
      Epoch epoch,
      HostReports hostReports,
      Policy policy,
      ShardChooser chooser,
      DatabaseRebalancer.Mover mover) {
    this.epoch = epoch;
    this.hostReports = hostReports;
    this.policy = policy;
    this.chooser = chooser;
    this.mover = mover;
  }

  /**
   * Call it after a host poll. A database that is passed over is reported again within a minute.
   */
  void review() {
    busyUntilNanos.values().removeIf(until -> epoch.nanoTime() - until >= 0);
    int begun = 0;
    for (Node host : epoch.context.topology().active(Role.HOST)) {
      HostSummary summary = hostReports.summary(host.name());
      for (ShardLoad source : summary == null ? List.<ShardLoad>of() : summary.getShardsList()) {
        for (DatabaseLoad database : source.getDistantList()) {
          begun += begun < MOVES_AT_ONCE && move(database, source.getShard()) ? 1 : 0;
        }
      }
    }
  }

  private boolean move(DatabaseLoad database, int source) {
    long now = epoch.nanoTime();
    long freeNanos = busyUntilNanos.getOrDefault(source, now);
    Name name = new Name(database.getAccount(), database.getName());
    Rest last = rests.getIfPresent(name);
    if (freeNanos - now > BACKLOG.toNanos() || (last != null && last.untilNanos() - now > 0)) {
      return false;
    }
    OptionalInt target = target(database, source);
    if (target.isEmpty()) {
      return false;
    }
    Duration length =
        last == null ? FIRST_REST : Comparators.min(last.length().multipliedBy(2), LONGEST_REST);
    rests.put(name, new Rest(length, now + length.toNanos()));
    busyUntilNanos.put(
        source, freeNanos + Duration.ofMillis(database.getBytes() / BYTES_PER_MILLI).toNanos());
    epoch.after(
        mover.move(name.account(), name.name(), target.getAsInt()),
        _ -> epoch.context.metrics().counter("flotilla.moves.toward.users").increment(),
        refusal -> onRefused(name, last, refusal));
    return true;
  }

  /** A pinned database is refused for good, and so rests like one that has moved. */
  private void onRefused(Name name, @Nullable Rest earlier, Failure refusal) {
    LOG.debug("{} stays where it is: {}", name, refusal.getMessage());
    if (refusal.code().forClients() == Code.UNAVAILABLE) {
      rests.asMap().compute(name, (_, _) -> earlier);
    }
  }

  private OptionalInt target(DatabaseLoad database, int source) {
    Topology topology = epoch.context.topology();
    String region = topology.regionOf(database.getUsersSite());
    IntPredicate inRegion =
        shard -> {
          Entry placed = epoch.log.map().placementEntries().get(shard);
          return placed != null
              && topology.regionOf(placed.getPlacement().getHomeSite()).equals(region);
        };
    return inRegion.test(source)
        ? OptionalInt.empty()
        : chooser.wellAndNear(
            database.getUsersSite(),
            inRegion.and(
                shard -> hostReports.bytes(shard) + database.getBytes() <= policy.fullBytes()));
  }
}
