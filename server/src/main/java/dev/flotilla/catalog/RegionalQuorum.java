package dev.flotilla.catalog;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Quorum;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses voters that outlast the loss of whole regions: any two of five or more, and any one of
 * three or four.
 *
 * <p>The result is an ordinary {@link Quorum}, in which every voter counts the same. Regions matter
 * only here. No region gets so many votes that the others could not do without it, and publishing
 * takes more votes than the regions that may be away have.
 */
public final class RegionalQuorum {
  /** Voters in this many regions outlast the loss of one. */
  public static final int REGIONS_TO_SPARE_ONE = 3;

  /** Voters in this many regions outlast the loss of two. */
  public static final int REGIONS_TO_SPARE_TWO = 5;

  /**
   * The most votes that the regions which may be away have together. Each such vote costs every
   * batch of entries one more message and sync before it is published.
   */
  private static final int MOST_VOTES_AWAY = 6;

  private RegionalQuorum() {}

  /**
   * Within a region, the votes go to replicas that are not away, then to as many sites as possible,
   * and then to the earliest of {@code replicas}. Those must span at least two regions.
   */
  public static Quorum choose(List<Node> replicas, Predicate<String> isAway) {
    List<List<Node>> regions =
        replicas.stream().collect(groupingBy(Node::region)).values().stream()
            .map(region -> bestFirst(region, isAway))
            .sorted(Comparator.<List<Node>>comparingInt(List::size).reversed())
            .toList();
    int spared = Math.min(2, (regions.size() - 1) / 2);
    // Two regions can spare neither, but an entry must still be in both.
    int outvoted = Math.max(1, spared);
    for (int most = Math.min(MOST_VOTES_AWAY / outvoted, regions.getFirst().size()); ; most--) {
      List<Node> voters = firstOfEach(regions, most);
      Quorum quorum = withWriteAbove(outvoted, most, voters);
      int mayBeAway = Math.max(1, firstOfEach(regions.subList(0, spared), most).size());
      if (most == 1 || voters.size() - mayBeAway >= Quorums.fence(quorum)) {
        return quorum;
      }
    }
  }

  /**
   * Publishing takes more votes than so many {@code regions} would have with {@code most} each. For
   * two regions, that also lets {@link Quorums#mayBeAbsent} cover the largest one.
   *
   * <p>Up to half of the voters, each further copy lets reads and elections spare one more voter.
   * So publishing takes no fewer votes than the sites call for, and one extra, which lets a voter
   * restart while the regions are away. With one voter in each region there is no extra, since
   * every entry would wait for a further region.
   */
  private static Quorum withWriteAbove(int regions, int most, List<Node> voters) {
    Quorum bySites = Quorums.among(voters);
    int needed = regions * most + 1;
    int wanted = Math.max(bySites.getWrite(), most == 1 ? needed : needed + 1);
    int half = (voters.size() + 1) / 2;
    return bySites.toBuilder().setWrite(Math.max(needed, Math.min(wanted, half))).build();
  }

  private static List<Node> firstOfEach(List<List<Node>> regions, int most) {
    return regions.stream().flatMap(region -> region.stream().limit(most)).toList();
  }

  private static List<Node> bestFirst(List<Node> region, Predicate<String> isAway) {
    record Candidate(Node node, boolean isAway, int placeInSite) {}
    Multiset<String> sites = HashMultiset.create();
    List<Candidate> candidates = new ArrayList<>();
    for (Node node : region) {
      candidates.add(new Candidate(node, isAway.test(node.name()), sites.add(node.site(), 1)));
    }
    candidates.sort(comparing(Candidate::isAway).thenComparingInt(Candidate::placeInSite));
    return candidates.stream().map(Candidate::node).toList();
  }
}
