package dev.flotilla.usage;

import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.BreakdownQuery.Order;
import dev.flotilla.wire.usage.DatabaseUsage;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Sums databases' usage, and keeps the first few in a query's order. Shards and edges both rank.
 */
public final class UsageRanking {
  private final BreakdownQuery query;
  private final Comparator<DatabaseUsage> order;

  /** The last in the order is at the head. */
  private final PriorityQueue<DatabaseUsage> first;

  private Usage sum = Usages.NONE;
  private boolean incomplete;

  public UsageRanking(BreakdownQuery query) {
    this.query = query;
    this.order =
        Comparator.<DatabaseUsage>comparingLong(it -> -count(it.getUsage(), query.getOrder()))
            .thenComparing(DatabaseUsage::getName)
            .thenComparing(DatabaseUsage::getId);
    this.first = new PriorityQueue<>(order.reversed());
  }

  /**
   * Joins the shards' answers to a query. The result has no moved databases apart.
   *
   * @param deleted the ids of those of {@link #unaccountedFor} that no longer exist
   */
  public static Breakdown join(
      BreakdownQuery query, List<Breakdown> ofShards, Set<String> deleted) {
    UsageRanking all = new UsageRanking(query);
    for (Breakdown part : ofShards) {
      all.sum = Usages.sum(all.sum, part.getSum());
      all.incomplete |= part.getIncomplete();
      part.getFirstList().forEach(all::rank);
    }
    joinMoved(ofShards).forEach(it -> all.add(deleted.contains(it.getId()) ? asDeleted(it) : it));
    Breakdown.Builder result = all.result();
    ofShards.stream()
        .filter(Breakdown::hasFolded)
        .map(Breakdown::getFolded)
        .reduce(Usages::sum)
        .ifPresent(result::setFolded);
    return result.build();
  }

  /**
   * The databases that have left the last shard that knows of them. They are on their way, or else
   * a restore or an override has made their next shard forget them.
   */
  public static List<DatabaseUsage> unaccountedFor(List<Breakdown> ofShards) {
    return joinMoved(ofShards).stream().filter(it -> it.getHasLeft() && !it.getDeleted()).toList();
  }

  private static DatabaseUsage asDeleted(DatabaseUsage database) {
    return database.toBuilder()
        .setDeleted(true)
        .setUsage(Usages.withSizes(database.getUsage(), Usages.NONE))
        .build();
  }

  /**
   * The ids of the databases that these answers may have twice. The shards must be asked again,
   * with those apart.
   */
  public static List<String> inDoubt(List<Breakdown> ofShards) {
    return joinMoved(ofShards).stream()
        .filter(DatabaseUsage::getMayBeRepeated)
        .map(DatabaseUsage::getId)
        .toList();
  }

  private static Collection<DatabaseUsage> joinMoved(List<Breakdown> ofShards) {
    Map<String, DatabaseUsage> moved = new HashMap<>();
    ofShards.stream()
        .flatMap(part -> part.getMovedList().stream())
        .sorted(Comparator.comparingLong(DatabaseUsage::getSequence))
        .forEach(stay -> moved.merge(stay.getId(), stay, UsageRanking::joinStays));
    moved.values().removeIf(it -> it.getCameLater() && !it.getDeleted());
    return moved.values();
  }

  /** Takes all of a database, since only its later stays may have its group's id. */
  public void add(DatabaseUsage database) {
    if (query.getGroupId().isEmpty() || query.getGroupId().equals(database.getGroupId())) {
      addToSum(database.getUsage());
      rank(database);
    } else if (database.getGroupId().isEmpty()) {
      leaveOut(database.getUsage());
    }
  }

  /** For usage of which it is not known whether it matches the query. */
  public void leaveOut(Usage usage) {
    incomplete |= !usage.equals(Usages.NONE);
  }

  public void addToSum(Usage usage) {
    sum = Usages.sum(sum, usage);
  }

  public Breakdown.Builder result() {
    return Breakdown.newBuilder()
        .setSum(sum)
        .setIncomplete(incomplete)
        .addAllFirst(first.stream().sorted(order).toList());
  }

  private void rank(DatabaseUsage database) {
    if (!query.hasAfter() || order.compare(database, query.getAfter()) > 0) {
      first.add(database);
      if (first.size() > query.getLimit()) {
        first.remove();
      }
    }
  }

  /** A stay that a move ended keeps its last sizes, which count until a later stay is heard of. */
  private static DatabaseUsage joinStays(DatabaseUsage earlier, DatabaseUsage later) {
    Usage repeated = repeatedBefore(later, earlier.getInAllPeriods());
    Usage counts = later.getUsage();
    Usage inAllPeriods = later.getInAllPeriods();
    if (!later.getWhole()) {
      counts = Usages.sum(counts, Usages.countsBeyond(earlier.getUsage(), repeated));
      inAllPeriods = Usages.replace(earlier.getInAllPeriods(), repeated, inAllPeriods);
    }
    DatabaseUsage atPeriodsEnd = later.getCameLater() ? earlier : later;
    return atPeriodsEnd.toBuilder()
        .setGroupId(earlier.getGroupId().isEmpty() ? later.getGroupId() : earlier.getGroupId())
        .setDeleted(earlier.getDeleted() || later.getDeleted())
        .setUsage(Usages.withSizes(counts, atPeriodsEnd.getUsage()))
        .setInAllPeriods(inAllPeriods)
        .build();
  }

  /**
   * What the stays before this one count twice. Those that format 2 stored may repeat the counts of
   * a database's first hour, which shows only in that they add up to more than it arrived with.
   */
  private static Usage repeatedBefore(DatabaseUsage stay, Usage ofEarlierStays) {
    return stay.hasInherited()
        ? Usages.countsBeyond(ofEarlierStays, stay.getInherited())
        : Usages.NONE;
  }

  private static long count(Usage usage, Order order) {
    return switch (order) {
      case NAME, UNRECOGNIZED -> 0;
      case WRITES -> usage.getWrites();
      case ROWS_WRITTEN -> usage.getRowsWritten();
      case ROWS_READ -> usage.getRowsRead();
      case REQUESTS -> usage.getRequests();
      case CPU -> usage.getCpuMicros();
      case EGRESS_BYTES -> usage.getEgressBytes();
      case STORAGE_BYTES -> usage.getStorageBytes();
      case HISTORY_BYTES -> usage.getHistoryBytes();
    };
  }
}
