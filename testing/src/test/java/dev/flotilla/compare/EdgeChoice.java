package dev.flotilla.compare;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;

/** Chooses the edge for each query. */
final class EdgeChoice {
  private final int homes;
  private final int homeEdges;
  private final double remoteShare;
  private final boolean isBalanced;
  private final ThreadLocal<Multiset<Integer>> underWay =
      ThreadLocal.withInitial(ConcurrentHashMultiset::create);

  /**
   * @param homes how many of the edges, at most, are the home of databases
   * @param remoteShare the share of queries that enter at another site than their database's
   * @param isBalanced whether to act as a load balancer instead. With fixed shares, all the clients
   *     of a closed loop end up waiting at the slowest edge.
   */
  EdgeChoice(int homes, int homeEdges, double remoteShare, boolean isBalanced) {
    this.homes = homes;
    this.homeEdges = homeEdges;
    this.remoteShare = remoteShare;
    this.isBalanced = isBalanced;
  }

  int homeOf(Tenant tenant, int edges) {
    return tenant.number() % Math.min(homes, edges);
  }

  <T> CompletableFuture<T> send(Tenant tenant, int edges, IntFunction<CompletableFuture<T>> query) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (!isBalanced) {
      int away =
          random.nextDouble() < remoteShare
              ? random.nextInt(homeEdges, edges)
              : random.nextInt(homeEdges);
      return query.apply((homeOf(tenant, edges) + away) % edges);
    }
    Multiset<Integer> counts = underWay.get();
    int one = random.nextInt(edges);
    int other = (one + random.nextInt(1, edges)) % edges;
    int edge = counts.count(one) <= counts.count(other) ? one : other;
    counts.add(edge);
    return query.apply(edge).whenComplete((_, _) -> counts.remove(edge));
  }
}
