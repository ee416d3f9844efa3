package dev.flotilla.limits.guard;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.flotilla.limits.Tenant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who is held to have filled the memory. All are named at once, since a heap can fill in less time
 * than a second round would take.
 *
 * @param suspects the accounts whose load is on several databases. It may be about to reach others,
 *     so each request or socket of theirs is blamed as soon as it is heavy.
 * @param accounts those whose databases are all blamed. What an account does apart from any
 *     database is blamed only for its own weight, so that its owner can still end a flood.
 */
record Blame(Set<Tenant> tenants, Set<Long> suspects, Set<Long> accounts, boolean suspectsAll) {
  static final Blame NOBODY = new Blame(Set.of(), Set.of(), Set.of(), false);
  static final Blame ALL_THAT_IS_HEAVY = new Blame(Set.of(), Set.of(), Set.of(), true);

  /** A load on fewer databases is not spread, even if the account has no other busy one. */
  private static final int SPREAD_DATABASES = 16;

  /** Lighter requests fill a heap slowly enough for another round. */
  private static final long HEAVY_BYTES = 256 << 10;

  private static final int NAMED_IN_LOG = 5;

  /**
   * Blames the heaviest accounts, and in each the heaviest databases. It blames a whole account if
   * those are most of its busy ones, since its load would only move on to others.
   *
   * @param modestBytes an account with less is not blamed
   */
  static Blame of(Map<Tenant, Long> weights, Set<Tenant> busy, long modestBytes) {
    Map<Long, Map<Tenant, Long>> byAccount =
        weights.entrySet().stream()
            .collect(
                groupingBy(
                    it -> it.getKey().account(), toMap(Map.Entry::getKey, Map.Entry::getValue)));
    Map<Long, Long> totals = Map.copyOf(Maps.transformValues(byAccount, Blame::sum));
    Map<Long, Long> busyCounts =
        Sets.union(weights.keySet(), busy).stream()
            .collect(groupingBy(Tenant::account, counting()));
    ImmutableSet.Builder<Long> suspects = ImmutableSet.builder();
    ImmutableSet.Builder<Long> accounts = ImmutableSet.builder();
    ImmutableSet.Builder<Tenant> tenants = ImmutableSet.builder();
    for (long account :
        heaviest(Maps.filterValues(totals, it -> it >= modestBytes), Long::compare)) {
      List<Tenant> heavy =
          heaviest(byAccount.getOrDefault(account, Map.of()), comparing(Tenant::database));
      tenants.addAll(heavy);
      if (heavy.size() > 1) {
        suspects.add(account);
      }
      if (heavy.size() >= SPREAD_DATABASES
          && 2L * heavy.size() > busyCounts.getOrDefault(account, 0L)) {
        accounts.add(account);
      }
    }
    return new Blame(tenants.build(), suspects.build(), accounts.build(), false);
  }

  /** The fewest that make up nine tenths. */
  private static <K> List<K> heaviest(Map<K, Long> weights, Comparator<K> amongEquals) {
    long leftBytes = sum(weights) / 10 * 9;
    List<Map.Entry<K, Long>> sorted = new ArrayList<>(weights.entrySet());
    sorted.sort(
        Map.Entry.<K, Long>comparingByValue()
            .reversed()
            .thenComparing(Map.Entry.comparingByKey(amongEquals)));
    List<K> taken = new ArrayList<>();
    for (int i = 0; leftBytes > 0; i++) {
      taken.add(sorted.get(i).getKey());
      leftBytes -= sorted.get(i).getValue();
    }
    return taken;
  }

  static long sum(Map<?, Long> weights) {
    return weights.values().stream().mapToLong(Long::longValue).sum();
  }

  boolean isNobody() {
    return tenants.isEmpty() && !suspectsAll;
  }

  boolean covers(Tenant tenant) {
    return tenants.contains(tenant)
        || (accounts.contains(tenant.account()) && !tenant.database().isEmpty());
  }

  /** Whether it covers one request or socket of the tenant's, with so much on its tab. */
  boolean covers(Tenant tenant, long heapBytes) {
    return covers(tenant)
        || (heapBytes >= HEAVY_BYTES && (suspectsAll || suspects.contains(tenant.account())));
  }

  boolean includes(Blame other) {
    return other.tenants.stream().allMatch(this::covers);
  }

  Blame and(Blame other) {
    return new Blame(
        Sets.union(tenants, other.tenants).immutableCopy(),
        Sets.union(suspects, other.suspects).immutableCopy(),
        Sets.union(accounts, other.accounts).immutableCopy(),
        suspectsAll || other.suspectsAll);
  }

  /** For the log. */
  @Override
  public String toString() {
    if (isNobody()) {
      return "nobody";
    }
    Iterable<String> names =
        Iterables.transform(
            Iterables.limit(tenants, NAMED_IN_LOG), it -> it.account() + "/" + it.database());
    return "databases %s (%s in all), heavy requests of accounts %s, and all of accounts %s"
        .formatted(names, tenants.size(), suspectsAll ? "[all]" : suspects, accounts);
  }
}
