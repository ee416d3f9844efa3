package dev.flotilla.bench;

import dev.flotilla.client.ClusterFile;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Says at which edge, by its number, each request enters. Any thread may ask. */
interface Doors {
  /** The edge nearest to the users of database number {@code index}. */
  int home(int index);

  /** An edge of another site than {@code home}'s, or any edge if there is no other site. */
  int elsewhere(int home, RandomGenerator random);

  /** Whether the databases' own places make a share of the queries remote, so all enter at home. */
  boolean hasDatabasesAway();

  /** The round trip that a query makes only because its database lives away. */
  long detourNanos(Database database);

  /** For a cluster on one machine: every edge is some database's home, and none is far. */
  static Doors everywhere(List<ClusterFile.Edge> edges) {
    int[][] others = new int[edges.size()][];
    Arrays.setAll(others, home -> outside(edges, edges.get(home).site()));
    return new Doors() {
      @Override
      public int home(int index) {
        return index % edges.size();
      }

      @Override
      public int elsewhere(int home, RandomGenerator random) {
        return others[home][random.nextInt(others[home].length)];
      }

      @Override
      public boolean hasDatabasesAway() {
        return false;
      }

      @Override
      public long detourNanos(Database database) {
        return 0;
      }
    };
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
