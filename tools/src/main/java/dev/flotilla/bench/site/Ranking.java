package dev.flotilla.bench.site;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.load.Audience;
import dev.flotilla.bench.load.Popularity;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.client.ClusterFile;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One site's part of one ranking of the whole fleet's databases. Every site draws all of the
 * fleet's arrivals, and keeps those of its own users.
 *
 * <p>The first indexes are the shared databases, which are the same at every site: the most popular
 * ones, and as many that drift will bring to the top. Their remote share of queries enters at all
 * the other sites. The rest of the ranking is dealt out to the sites, edge by edge.
 */
final class Ranking implements Audience {
  private final Popularity popularity;
  private final List<ClusterFile.Edge> edges;
  private final String site;
  private final int databases;
  private final double remote;

  /** For each shared database, the site that it lives at. */
  private final String[] homes;

  /** For each shared database, the share of its queries that enter at this site. */
  private final double[] entering;

  /** For each edge, its place among this site's edges, or -1. */
  private final int[] places;

  private final int ownEdges;

  Ranking(List<ClusterFile.Edge> edges, String site, Workload workload, int shared) {
    checkArgument(
        shared >= 0 && shared <= workload.databases / 2,
        "--shared must be from 0 to half of --databases");
    this.popularity = new Popularity(workload.databases, workload.zipf, workload.drift);
    this.edges = edges;
    this.site = site;
    this.databases = workload.databases;
    this.remote = workload.remote;
    this.ownEdges = edgesOf(site);
    List<ClusterFile.Edge> own = edges.stream().filter(it -> it.site().equals(site)).toList();
    this.places = edges.stream().mapToInt(own::indexOf).toArray();
    this.homes =
        new SplittableRandom(shared)
            .ints(shared, 0, edges.size())
            .mapToObj(edge -> edges.get(edge).site())
            .toArray(String[]::new);
    this.entering = IntStream.range(0, shared).mapToDouble(this::shareEntering).toArray();
  }

  int shared() {
    return homes.length;
  }

  /** The site that a shared database lives at. */
  String home(int index) {
    return homes[index];
  }

  /** How many databases only this site queries. Their indexes follow the shared ones. */
  int own() {
    return Math.ceilDiv(databases - shared(), edges.size()) * ownEdges;
  }

  @Override
  public int draw(RandomGenerator random, double seconds) {
    int slot = (popularity.draw(random, seconds) + shared() / 2) % databases;
    if (slot < shared()) {
      return random.nextDouble() < entering[slot] ? slot : ELSEWHERE;
    }
    int dealt = slot - shared();
    int place = places[dealt % places.length];
    return place < 0 ? ELSEWHERE : shared() + dealt / places.length * ownEdges + place;
  }

  private double shareEntering(int index) {
    return home(index).equals(site)
        ? 1 - remote
        : remote * ownEdges / (edges.size() - edgesOf(home(index)));
  }

  private int edgesOf(String name) {
    return (int) edges.stream().filter(edge -> edge.site().equals(name)).count();
  }
}
