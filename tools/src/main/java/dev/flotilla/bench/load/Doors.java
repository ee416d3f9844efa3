package dev.flotilla.bench.load;

import dev.flotilla.bench.app.Database;
import dev.flotilla.client.ClusterFile;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Says at which edge, by its number, each request enters. Any thread may ask. */
public interface Doors {
  /** The edge nearest to the users of database number {@code index}. */
  int home(int index);

  /** An edge of another site for the remote share of requests, and {@code home} for the rest. */
  int homeOrElsewhere(int home, RandomGenerator random);

  /** Where a query of database number {@code index} enters. */
  int entry(int index, RandomGenerator random);

  /** The round trip that a query makes only because its database lives away. */
  long detourNanos(Database database);

  /** The round trips that a new database needs, up to its first read at the edge {@code entry}. */
  default long firstAnswerDetourNanos(int entry) {
    return 0;
  }

  /** For a cluster on one machine: every edge is some database's home, and none is far. */
  static Doors everywhere(List<ClusterFile.Edge> edges, double remoteShare) {
    return among(edges, edges.size(), remoteShare);
  }

  /** The same, but only the first {@code homes} edges are some database's home. */
  static Doors among(List<ClusterFile.Edge> edges, int homes, double remoteShare) {
    int[][] others = new int[edges.size()][];
    Arrays.setAll(others, home -> outside(edges, edges.get(home).site()));
    return new Doors() {
      @Override
      public int home(int index) {
        return index % homes;
      }

      @Override
      public int homeOrElsewhere(int home, RandomGenerator random) {
        return choose(home, others[home], remoteShare, random);
      }

      @Override
      public int entry(int index, RandomGenerator random) {
        return homeOrElsewhere(home(index), random);
      }

      @Override
      public long detourNanos(Database database) {
        return 0;
      }
    };
  }

  static int choose(int home, int[] others, double remoteShare, RandomGenerator random) {
    return random.nextDouble() < remoteShare ? others[random.nextInt(others.length)] : home;
  }

  /** The edges of the other sites, or all of them if there is no other site. */
  static int[] outside(List<ClusterFile.Edge> edges, String site) {
    int[] others =
        IntStream.range(0, edges.size())
            .filter(edge -> !edges.get(edge).site().equals(site))
            .toArray();
    return others.length > 0 ? others : IntStream.range(0, edges.size()).toArray();
  }
}
