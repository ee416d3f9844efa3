package dev.flotilla.edge.manage;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import dev.flotilla.limits.Tenant;
import dev.flotilla.wire.status.DatabaseWaits;
import dev.flotilla.wire.status.Waits;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Adds up waits: of single queries for a loop, of loops for an edge, and of edges for a fleet. */
public final class WaitTally {
  /** More than a fleet lists, since a database's queries may be spread over many edges. */
  private static final int LISTED = 2 * BusiestDatabases.LISTED;

  private final int[] waitingByAge = new int[Latencies.BOUNDS.size()];
  private final Map<Tenant, DatabaseWaits.Builder> databases = new HashMap<>();
  private double oldestMillis;

  public static WaitTally of(Collection<Waits> parts) {
    WaitTally tally = new WaitTally();
    for (Waits part : parts) {
      for (int bucket = 0; bucket < part.getWaitingByAgeCount(); bucket++) {
        tally.waitingByAge[bucket] += part.getWaitingByAge(bucket);
      }
      tally.oldestMillis = Math.max(tally.oldestMillis, part.getOldestMillis());
      for (DatabaseWaits it : part.getDatabasesList()) {
        tally.add(
            new Tenant(it.getAccount(), it.getName()),
            it.getWaiting(),
            it.getAnswered(),
            it.getAnsweredMillis(),
            it.getLongestMillis());
      }
    }
    return tally;
  }

  public void addWaiting(Tenant tenant, long ageNanos) {
    waitingByAge[Latencies.bucketOf(ageNanos)]++;
    oldestMillis = Math.max(oldestMillis, ageNanos / 1e6);
    add(tenant, /* waiting= */ 1, /* answered= */ 0, /* answeredMillis= */ 0, ageNanos / 1e6);
  }

  public void addAnswered(Tenant tenant, long waitNanos) {
    add(tenant, /* waiting= */ 0, /* answered= */ 1, waitNanos / 1e6, waitNanos / 1e6);
  }

  /**
   * The summary keeps only the databases with the most queries, and those with the longest waits.
   */
  public Waits summary() {
    Stream<DatabaseWaits.Builder> listed =
        Stream.of(
                comparingInt(DatabaseWaits.Builder::getAnswered),
                comparingDouble(DatabaseWaits.Builder::getLongestMillis))
            .flatMap(order ->
                databases.values().stream().collect(Comparators.greatest(LISTED, order)).stream());
    return Waits.newBuilder()
        .addAllWaitingByAge(Ints.asList(waitingByAge))
        .setOldestMillis(oldestMillis)
        .addAllDatabases(listed.map(DatabaseWaits.Builder::build).distinct().toList())
        .build();
  }

  DatabaseWaits ofDatabase(Tenant tenant) {
    return databases.getOrDefault(tenant, DatabaseWaits.newBuilder()).build();
  }

  private void add(
      Tenant tenant, int waiting, int answered, double answeredMillis, double longestMillis) {
    DatabaseWaits.Builder sum =
        databases.computeIfAbsent(
            tenant,
            _ ->
                DatabaseWaits.newBuilder().setAccount(tenant.account()).setName(tenant.database()));
    sum.setWaiting(sum.getWaiting() + waiting)
        .setAnswered(sum.getAnswered() + answered)
        .setAnsweredMillis(sum.getAnsweredMillis() + answeredMillis)
        .setLongestMillis(Math.max(sum.getLongestMillis(), longestMillis));
  }
}
