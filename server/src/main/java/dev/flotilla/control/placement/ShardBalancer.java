package dev.flotilla.control.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says where one shard should be next, given how all of them lie.
 *
 * <p>It cannot oscillate. A leader moves only to its home site, or within it to a host that leads
 * at least two fewer, and nothing else counts for that. A follower moves only to a better spread,
 * or else to a host that is still clearly the lighter one afterwards. So each step lowers one of
 * these measures and raises none before it: leaders away from home, the squares of the hosts'
 * leaders, the spread's cost, and the squares of the hosts' weights.
 */
final class ShardBalancer {
  private final Spread spread;
  private final long slack;

  /** Hosts may differ by {@code slack} in weight, or by a tenth if that is more. */
  ShardBalancer(Spread spread, long slack) {
    this.spread = spread;
    this.slack = slack;
  }

  /**
   * Replaces the first member that must go. It puts two members in one site only if none of the
   * hosts that are worth waiting for, in that member's place, would avoid that.
   */
  Optional<List<Node>> repair(
      List<Node> members,
      String home,
      Predicate<Node> mustGo,
      Function<Node, List<Node>> worthWaitingFor) {
    Node leaver = members.stream().filter(mustGo).findFirst().orElse(null);
    if (leaver == null) {
      return Optional.empty();
    }
    if (members.size() == 1) {
      return grow(members); // Raft cannot pass a shard from one lone member to another.
    }
    List<Node> rest = without(members, leaver);
    List<Node> staying = rest.stream().filter(mustGo.negate()).toList();
    String region = (staying.isEmpty() ? leaver : staying.getFirst()).region();
    boolean mayShareSite =
        worthWaitingFor.apply(leaver).stream()
            .noneMatch(it -> Spread.cost(region, staying, it) == 0);
    Optional<Node> follower =
        spread.follower(region, staying).filter(it -> mayShareSite || addsSite(staying, it));
    if (!leaver.equals(members.getFirst())) {
      return follower.map(newcomer -> with(rest, newcomer));
    }
    return spread
        .leader(home)
        .filter(host -> !rest.contains(host) && addsSite(staying, host))
        .or(() -> follower)
        .map(newcomer -> {
          Comparator<Node> order =
              comparing((Node it) -> !it.site().equals(home)).thenComparingInt(spread::leaders);
          return ledBy(Collections.min(with(staying, newcomer), order), with(rest, newcomer));
        });
  }

  /** One step towards a better place for a shard of this weight, if there is one worth taking. */
  Optional<List<Node>> improve(List<Node> members, String home, long weight) {
    return grow(members)
        .or(() -> moveLeader(members, home))
        .or(() -> followerMoves(members, weight).findFirst());
  }

  /** A step that puts the members in more sites, if there is one. */
  Optional<List<Node>> widen(List<Node> members, String home, long weight) {
    Predicate<List<Node>> isWider = next -> Spread.sites(next) > Spread.sites(members);
    return moveLeader(members, home)
        .filter(isWider)
        .or(() -> followerMoves(members, weight).filter(isWider).findFirst());
  }

  /** A shard that was founded in a fleet of one or two hosts has too few members. */
  private Optional<List<Node>> grow(List<Node> members) {
    return members.size() >= Shards.MEMBERS
        ? Optional.empty()
        : spread.follower(members.getFirst().region(), members).map(it -> with(members, it));
  }

  private Optional<List<Node>> moveLeader(List<Node> members, String home) {
    Node leader = members.getFirst();
    return spread
        .leader(home)
        .filter(
            it -> !leader.site().equals(home) || spread.leaders(it) + 1 < spread.leaders(leader))
        .map(successor -> {
          if (members.contains(successor)) {
            return ledBy(successor, members);
          }
          List<Node> all = with(members, successor);
          Node worst =
              Collections.max(
                  members,
                  comparingInt(it -> Spread.cost(successor.region(), without(all, it), it)));
          return ledBy(successor, without(all, worst));
        });
  }

  private Stream<List<Node>> followerMoves(List<Node> members, long weight) {
    return members.stream().skip(1).flatMap(it -> moveFollower(members, it, weight).stream());
  }

  private Optional<List<Node>> moveFollower(List<Node> members, Node follower, long weight) {
    String region = members.getFirst().region();
    List<Node> rest = without(members, follower);
    int cost = Spread.cost(region, rest, follower);
    long heavy = spread.weight(follower);
    long lightEnough = heavy - weight - Math.max(slack, heavy / 10);
    if (cost == 0 && spread.leastWeight(region) >= lightEnough) {
      return Optional.empty(); // Nearly always, which keeps a look at the whole fleet short.
    }
    Node best = spread.follower(region, rest).orElse(follower);
    int gain = cost - Spread.cost(region, rest, best);
    boolean isBetter = gain > 0 || (gain == 0 && spread.weight(best) < lightEnough);
    return isBetter ? Optional.of(with(rest, best)) : Optional.empty();
  }

  private static boolean addsSite(List<Node> members, Node newcomer) {
    return members.stream().noneMatch(it -> it.site().equals(newcomer.site()));
  }

  private static List<Node> ledBy(Node leader, List<Node> members) {
    return Stream.concat(Stream.of(leader), without(members, leader).stream()).toList();
  }

  private static List<Node> with(List<Node> members, Node newcomer) {
    return Stream.concat(members.stream(), Stream.of(newcomer)).toList();
  }

  private static List<Node> without(List<Node> members, Node leaver) {
    return members.stream().filter(node -> !node.equals(leaver)).toList();
  }
}
