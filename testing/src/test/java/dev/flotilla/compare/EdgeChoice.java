package dev.flotilla.compare;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;

/** Chooses the edge for each query. */
final class EdgeChoice {
  private final int homeEdges;
  private final double remoteShare;
  private final boolean isBalanced;
  private final ThreadLocal<Multiset<Integer>> underWay =
      ThreadLocal.withInitial(ConcurrentHashMultiset::create);

  /**
   * @param remoteShare the share of queries that enter at another site than their database's
   * @param isBalanced whether to act as a load balancer instead. With fixed shares, all the clients
   *     of a closed loop end up waiting at the slowest edge.
   */
  EdgeChoice(int homeEdges, double remoteShare, boolean isBalanced) {
    this.homeEdges = homeEdges;
    this.remoteShare = remoteShare;
    this.isBalanced = isBalanced;
  }

  <T> CompletableFuture<T> send(int home, int edges, IntFunction<CompletableFuture<T>> query) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (!isBalanced) {
      int away =
          random.nextDouble() < remoteShare
              ? random.nextInt(homeEdges, edges)
              : random.nextInt(homeEdges);
      return query.apply((home + away) % edges);
    }
    Multiset<Integer> counts = underWay.get();
    int one = random.nextInt(edges);
    int other = (one + random.nextInt(1, edges)) % edges;
    int edge = counts.count(one) <= counts.count(other) ? one : other;
    counts.add(edge);
    return query.apply(edge).whenComplete((_, _) -> counts.remove(edge));
  }
}
