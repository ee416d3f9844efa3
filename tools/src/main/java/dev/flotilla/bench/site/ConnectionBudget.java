package dev.flotilla.bench.site;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.flotilla.client.ClusterFile;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * How many connections each of a site's threads may open to an edge. The site's own edges share
 * half of the process's descriptors, and all the others a quarter.
 */
final class ConnectionBudget implements ToIntFunction<URI> {
  /** With too few, an excess waits in the generator and is not refused by the edge. */
  private static final int MOST = 2_048;

  private final Set<String> own;
  private final int toOwn;
  private final int toOther;

  ConnectionBudget(List<ClusterFile.Edge> edges, String site, int threads, long descriptors) {
    this.own =
        edges.stream()
            .filter(edge -> edge.site().equals(site))
            .map(edge -> edge.url().getRawAuthority())
            .collect(toUnmodifiableSet());
    this.toOwn = share(descriptors / 2 / threads, own.size());
    this.toOther = share(descriptors / 4 / threads, edges.size() - own.size());
  }

  private static int share(long connections, int edges) {
    return Math.clamp(connections / Math.max(1, edges), 1, MOST);
  }

  /** {@code url} is that of the first request to an edge, so it may have a path. */
  @Override
  public int applyAsInt(URI url) {
    return own.contains(url.getRawAuthority()) ? toOwn : toOther;
  }
}
