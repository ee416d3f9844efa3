package dev.flotilla.bench.site;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import dev.flotilla.client.ClusterFile;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * How many connections each of a site's threads may open to an edge. The site's own edges share
 * half of the process's descriptors. The other edges of its region, which stand in for those, share
 * an eighth, and so do all the rest.
 */
final class ConnectionBudget implements ToIntFunction<URI> {
  /** With too few, an excess waits in the generator and is not refused by the edge. */
  private static final int MOST = 2_048;

  /** By each edge's host and port. */
  private final Map<String, Integer> limits = new HashMap<>();

  ConnectionBudget(List<ClusterFile.Edge> edges, String site, int threads, long descriptors) {
    List<ClusterFile.Edge> own = edges.stream().filter(it -> it.site().equals(site)).toList();
    Map<Boolean, List<ClusterFile.Edge>> isNear =
        edges.stream()
            .filter(it -> !own.contains(it))
            .collect(partitioningBy(it -> it.region().equals(own.getFirst().region())));
    share(descriptors / 2 / threads, own);
    isNear.values().forEach(others -> share(descriptors / 8 / threads, others));
  }

  private void share(long connections, List<ClusterFile.Edge> edges) {
    for (ClusterFile.Edge edge : edges) {
      limits.put(edge.url().getRawAuthority(), Math.clamp(connections / edges.size(), 1, MOST));
    }
  }

  /** {@code url} is that of the first request to an edge, so it may have a path. */
  @Override
  public int applyAsInt(URI url) {
    return requireNonNull(limits.get(url.getRawAuthority()));
  }
}
