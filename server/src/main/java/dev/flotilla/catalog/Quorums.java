package dev.flotilla.catalog;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.catalog.Quorum;
import dev.flotilla.wire.catalog.Voters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Which routing replicas must take part in a step, by one log. While its last {@link Voters} entry
 * is not known to be published, a step needs the old voters and the new ones.
 *
 * <p>A node whose log is behind cannot be misled. The entry that replaces its voters was published
 * among them, so any read quorum shows it that entry. It must therefore judge the answers only
 * after it has taken the best of their logs.
 */
public record Quorums(List<Quorum> all) {
  /**
   * The rule is about sites, but counting replicas keeps it true when only one of a site's replicas
   * has an entry: so many replicas span W sites, whichever they are. In one site or two, that could
   * need every replica for a write or for a read, so there it yields to sparing any one.
   *
   * <p>A log that names no voters yet was written by this rule, so the rule must never change.
   */
  public static Quorum among(List<Node> replicas) {
    Map<String, Long> perSite = replicas.stream().collect(groupingBy(Node::site, counting()));
    long inFewerSites =
        perSite.values().stream()
            .sorted(Comparator.reverseOrder())
            .limit(sitesToPublish(replicas, perSite.size()) - 1)
            .mapToLong(Long::longValue)
            .sum();
    int write = Math.toIntExact(inFewerSites + 1);
    return Quorum.newBuilder()
        .addAllVoters(replicas.stream().map(Node::name).sorted().toList())
        .setWrite(replicas.size() < 3 ? write : Math.clamp(write, 2, replicas.size() - 1))
        .build();
  }

  /**
   * The replicas that can vote without making one of three or more sites indispensable. It leaves
   * out the last ones of the sites that have too many.
   */
  public static List<Node> outlastingAnySite(List<Node> replicas) {
    List<Node> voters = new ArrayList<>(replicas);
    while (true) {
      Map<String, Long> perSite = voters.stream().collect(groupingBy(Node::site, counting()));
      long most = perSite.values().stream().max(Long::compare).orElse(0L);
      if (perSite.size() < 3 || voters.size() - most >= fence(among(voters))) {
        return voters;
      }
      voters.remove(
          voters.reversed().stream()
              .filter(it -> perSite.getOrDefault(it.site(), 0L) == most)
              .findFirst()
              .orElseThrow());
    }
  }

  /** W: a majority of the sites, or enough to outlive the largest region if that is fewer. */
  private static long sitesToPublish(List<Node> replicas, int sites) {
    Map<String, Long> perRegion =
        replicas.stream()
            .map(node -> Map.entry(node.region(), node.site()))
            .distinct()
            .collect(groupingBy(Map.Entry::getKey, counting()));
    return Math.min(sites / 2 + 1, Collections.max(perRegion.values()) + 1);
  }

  static Quorums of(Voters voters, boolean published) {
    boolean joint = !published && voters.hasPrevious();
    return new Quorums(
        joint ? List.of(voters.getPrevious(), voters.getCurrent()) : List.of(voters.getCurrent()));
  }

  /** Among so many voters, one holds every published entry. */
  public static int read(Quorum quorum) {
    return quorum.getVotersCount() - quorum.getWrite() + 1;
  }

  /** A read quorum that is also a majority, so that two sequencers never win the same epoch. */
  public static int fence(Quorum quorum) {
    return Math.max(read(quorum), quorum.getWrite());
  }

  /** Whether the voters can go on without any one of them. */
  public static boolean hasSpare(Quorum quorum) {
    return quorum.getVotersCount() > fence(quorum);
  }

  /**
   * How many voters a recovery may do without when all others are in doubt, as after a power cut.
   * That is under half of the copies of an entry, so one of the others may have lost its disk.
   */
  public static int mayBeAbsent(Quorum quorum) {
    return (quorum.getWrite() - 1) / 2;
  }

  public static long count(Quorum quorum, Predicate<String> takesPart) {
    return quorum.getVotersList().stream().filter(takesPart).count();
  }

  public boolean isVoter(String replica) {
    return all.stream().anyMatch(each -> each.getVotersList().contains(replica));
  }

  /** The sequencer asks this for every call. */
  public boolean canWrite(Predicate<String> takesPart) {
    for (Quorum each : all) {
      int lacking = each.getWrite();
      for (int i = 0; lacking > 0 && i < each.getVotersCount(); i++) {
        lacking -= takesPart.test(each.getVoters(i)) ? 1 : 0;
      }
      if (lacking > 0) {
        return false;
      }
    }
    return true;
  }

  public boolean canRead(Predicate<String> takesPart) {
    return all.stream().allMatch(each -> count(each, takesPart) >= read(each));
  }

  public boolean canFence(Predicate<String> takesPart) {
    return all.stream().allMatch(each -> count(each, takesPart) >= fence(each));
  }

  /** The highest value that enough voters have reached to publish it. */
  public long written(ToLongFunction<String> progress) {
    long written = Long.MAX_VALUE;
    for (Quorum each : all) {
      long[] sorted = new long[each.getVotersCount()];
      Arrays.setAll(sorted, i -> progress.applyAsLong(each.getVoters(i)));
      Arrays.sort(sorted);
      written = Math.min(written, sorted[sorted.length - each.getWrite()]);
    }
    return written;
  }

  /** The voters that can be called. */
  public List<Node> voters(Topology topology) {
    return all.stream()
        .flatMap(each -> each.getVotersList().stream())
        .distinct()
        .filter(name -> topology.state(name) != State.REMOVED)
        .map(topology::node)
        .toList();
  }

  /**
   * The voters, and the replicas that do not vote, from which a log that is far behind can learn.
   */
  public List<Node> replicas(Topology topology) {
    return Stream.concat(topology.with(Role.ROUTING).stream(), voters(topology).stream())
        .distinct()
        .toList();
  }
}
