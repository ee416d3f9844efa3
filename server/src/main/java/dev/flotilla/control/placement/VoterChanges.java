package dev.flotilla.control.placement;

import static dev.flotilla.catalog.RegionalQuorum.REGIONS_TO_SPARE_ONE;
import static dev.flotilla.catalog.RegionalQuorum.REGIONS_TO_SPARE_TWO;
import static dev.flotilla.control.placement.Spread.sites;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.RegionalQuorum;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Publisher;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Quorum;
import dev.flotilla.wire.catalog.Voters;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the voters equal to the active routing replicas that are not long away, but for any that
 * would make their site indispensable. With three or more regions, {@link RegionalQuorum} chooses a
 * few in each. A newcomer is nominated once it has caught up, and votes from the next entry on. One
 * that loses its vote stays a nominee, so a single entry gives it back. See {@link Quorums} for why
 * a change is safe.
 */
final class VoterChanges {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanges.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** With voters in fewer sites, the loss of one stops all changes. */
  private static final int ENOUGH = 3;

  /**
   * After a power cut the replicas wait for nearly all voters, so one that may be destroyed must
   * not stay a voter.
   */
  private static final Duration AWAY = Duration.ofSeconds(15);

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final Publisher publisher;

  /** By replica, since when it has not answered or counted, or its disk has hung. */
  private final Map<String, Long> silentSinceNanos = new HashMap<>();

  VoterChanges(Epoch epoch, Sequencer sequencer) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.publisher = sequencer.publisher();
  }

  void start() {
    if (epoch.log.map().fleet().voters() == null) {
      Quorum founders = Quorums.among(epoch.context.topology().with(Role.ROUTING));
      publish(null, Voters.newBuilder().setCurrent(founders));
    } else {
      long published = epoch.log.published().getSequence();
      epoch.after(PERIOD, () -> review(published));
    }
  }

  void describe(NodeStatus.Builder status) {
    // Until a change is published, the old voters are still needed.
    List<Quorum> quorums = epoch.log.map().fleet().quorums().all();
    boolean hasSpare = quorums.stream().allMatch(Quorums::hasSpare);
    Entry latest = epoch.log.map().fleet().voters();
    Voters now = latest == null ? Voters.getDefaultInstance() : latest.getVoters();
    List<Node> active = epoch.context.topology().active(Role.ROUTING);
    List<String> wanted = choose(now, active).getVotersList();
    if (!quorums.stream().allMatch(each -> each.equals(choose(now, nodes(each))))) {
      status.addChanges("the catalog's voters are being spread over the sites");
    }
    for (Node replica : active) {
      String name = replica.name();
      if (quorums.stream().allMatch(voters -> voters.getVotersList().contains(name))
          || (isNominee(now, name) && !wanted.contains(name))) {
        continue;
      }
      if (!hasSpare) {
        status.addStuck(
            name
                + " has no vote until it has the catalog, and no other routing replica can be"
                + " spared");
      }
      if (!isAway(name) || publisher.held(name) == 0) {
        status.addChanges(name + " is joining: it votes once it has copied the catalog");
      }
    }
  }

  private List<Node> nodes(Quorum quorum) {
    return quorum.getVotersList().stream().map(epoch.context.topology()::node).toList();
  }

  /** A replica has caught up if it holds the entry {@code recent}. */
  private void review(long recent) {
    Entry latest = requireNonNull(epoch.log.map().fleet().voters());
    Voters now = latest.getVoters();
    Predicate<String> ready = it -> publisher.isFit(it) && publisher.held(it) >= recent;
    noteSilence();
    Quorum next = next(now, ready);
    List<String> nominees =
        epoch.context.topology().active(Role.ROUTING).stream()
            .map(Node::name)
            .filter(it -> ready.test(it) || isVoter(now, it) || isNominee(now, it))
            .filter(it -> !next.getVotersList().contains(it))
            .sorted()
            .toList();
    if (next.equals(now.getCurrent()) && nominees.equals(now.getNomineesList())) {
      start();
    } else {
      LOG.info("The catalog's voters are to be {}, with {} next", next.getVotersList(), nominees);
      publish(
          latest,
          Voters.newBuilder()
              .setPrevious(now.getCurrent())
              .setCurrent(next)
              .addAllNominees(nominees));
    }
  }

  private Quorum next(Voters now, Predicate<String> ready) {
    List<Node> active = epoch.context.topology().active(Role.ROUTING);
    List<Node> wanted =
        active.stream()
            .filter(node ->
                isVoter(now, node.name())
                    || (isNominee(now, node.name()) && publisher.isFit(node.name())))
            .toList();
    int leastRegions = Math.min(leastRegions(active), regions(nodes(now.getCurrent())));
    if (sites(wanted) < Math.min(ENOUGH, sites(active)) || regions(wanted) < leastRegions) {
      return now.getCurrent();
    }
    List<Node> staying = withThirdRegion(now, withoutThoseAway(wanted, leastRegions), wanted);
    // With more away, the fault is likelier in the centre's own links.
    Quorum ideal = choose(now, active);
    boolean fewAway =
        nodes(ideal).stream().filter(staying::contains).count() >= Quorums.fence(ideal)
            && sites(staying) > 1;
    Quorum all = choose(now, wanted);
    // An unpublished change binds every later sequencer, so the new voters must be able to act.
    Quorum next =
        fewAway && isBetterWithout(all, choose(now, staying)) ? choose(now, staying) : all;
    return Quorums.count(next, ready) >= Quorums.fence(next) ? next : now.getCurrent();
  }

  /**
   * How many regions the voters must go on spanning. With five, any two may be away even if others
   * have only just returned. With two, no entry is published within one region.
   */
  private static int leastRegions(List<Node> active) {
    if (regions(active) >= REGIONS_TO_SPARE_TWO) {
      return REGIONS_TO_SPARE_TWO;
    }
    return regions(active) >= REGIONS_TO_SPARE_ONE ? 2 : 1;
  }

  /** A region that is away as a whole stays if there would be too few regions without it. */
  private List<Node> withoutThoseAway(List<Node> replicas, int leastRegions) {
    List<Node> staying = new ArrayList<>(replicas);
    staying.removeIf(node -> isAway(node.name()));
    for (Node replica : replicas) {
      Predicate<Node> inRegion = it -> it.region().equals(replica.region());
      if (staying.stream().noneMatch(inRegion) && regions(staying) < leastRegions) {
        replicas.stream().filter(inRegion).forEach(staying::add);
      }
    }
    return staying;
  }

  /**
   * A third region that is away keeps one vote, if a power cut would not wait for that. It can then
   * stand in for either of the others once it is back, though no sequencer has seen it return.
   */
  private List<Node> withThirdRegion(Voters now, List<Node> staying, List<Node> replicas) {
    if (regions(staying) >= REGIONS_TO_SPARE_ONE) {
      return staying;
    }
    return replicas.stream()
        .map(replica -> Stream.concat(staying.stream(), Stream.of(replica)).toList())
        .filter(
            more -> regions(more) == REGIONS_TO_SPARE_ONE && outlastsPowerCut(choose(now, more)))
        .findFirst()
        .orElse(staying);
  }

  private boolean outlastsPowerCut(Quorum quorum) {
    return Quorums.count(quorum, this::isAway) <= Quorums.mayBeAbsent(quorum);
  }

  private static int regions(List<Node> nodes) {
    return Math.toIntExact(nodes.stream().map(Node::region).distinct().count());
  }

  /**
   * Voters that have no spare stop for good if one of them is destroyed, even once the absent ones
   * are back. That risk is taken only if a power cut would otherwise stop them for good.
   */
  private boolean isBetterWithout(Quorum all, Quorum present) {
    return Quorums.hasSpare(present) || !outlastsPowerCut(all);
  }

  /**
   * Where a site or a region has too many, those that vote keep their votes unless they are away.
   */
  private Quorum choose(Voters now, List<Node> replicas) {
    List<Node> bestFirst =
        replicas.stream()
            .sorted(
                comparing((Node it) -> isAway(it.name()))
                    .thenComparing(it -> !isVoter(now, it.name())))
            .toList();
    boolean byRegions =
        regions(epoch.context.topology().active(Role.ROUTING)) >= REGIONS_TO_SPARE_ONE
            && regions(replicas) > 1;
    return byRegions
        ? RegionalQuorum.choose(bestFirst, this::isAway)
        : Quorums.among(Quorums.outlastingAnySite(bestFirst));
  }

  private static boolean isVoter(Voters voters, String replica) {
    return voters.getCurrent().getVotersList().contains(replica);
  }

  private static boolean isNominee(Voters voters, String replica) {
    return voters.getNomineesList().contains(replica);
  }

  private void noteSilence() {
    for (Node replica : epoch.context.topology().with(Role.ROUTING)) {
      if (publisher.isFit(replica.name())) {
        silentSinceNanos.remove(replica.name());
      } else {
        silentSinceNanos.putIfAbsent(replica.name(), epoch.nanoTime());
      }
    }
  }

  private boolean isAway(String replica) {
    return epoch.nanoTime() - silentSinceNanos.getOrDefault(replica, epoch.nanoTime())
        > AWAY.toNanos();
  }

  private void publish(@Nullable Entry earlier, Voters.Builder voters) {
    voters.setPublished(epoch.log.published().getSequence());
    Entry entry = sequencer.append(Sequencer.replacing(earlier).setVoters(voters));
    epoch.after(sequencer.settling(entry), _ -> start());
  }
}
