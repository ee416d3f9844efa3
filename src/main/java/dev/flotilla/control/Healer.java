package dev.flotilla.control;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the members that are lost for good, a few shards at a time.
 *
 * <p>The wanted members are published before the shard hears of them, so whichever sequencer comes
 * next finishes the same change. The shard itself adds the newcomer as a learner first.
 */
final class Healer {
  private static final Logger LOG = LoggerFactory.getLogger(Healer.class);
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CHANGES = 2;

  private final Term term;
  private final Sequencer sequencer;
  private final Duration lostAfter;

  /** Since when each member has missed every roll call. */
  private final Map<String, Long> absentSinceNanos = new TreeMap<>();

  private boolean tooManyAbsent;

  Healer(Term term, Sequencer sequencer, Duration lostAfter) {
    this.term = term;
    this.sequencer = sequencer;
    this.lostAfter = lostAfter;
  }

  void start() {
    term.after(PERIOD, () -> term.after(Roll.call(term.context), this::heal));
  }

  void describe(NodeStatus.Builder status) {
    for (String host : absentSinceNanos.keySet()) {
      if (isLost(host)) {
        status.addStuck(
            tooManyAbsent
                ? host + " is lost, but so many hosts are silent that none is being replaced"
                : host
                    + " is lost; each of its shards needs a leader and a spare host to replace it");
      }
    }
  }

  private void heal(Roll roll) {
    List<Entry> placed = List.copyOf(term.log.map().placementEntries().values());
    noteAbsences(roll, placed);
    Spread spread = new Spread(roll.hosts(), term.log.map().placements());
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    // Changes that are under way come first, so that they count against the limit.
    for (Entry entry : placed.stream().sorted(comparing(Healer::isIdle)).toList()) {
      Placement placement = entry.getPlacement();
      if (steps.size() < MAX_CHANGES && !sequencer.courier().isStuck(placement.getShard())) {
        List<String> wanted = withOneReplaced(target(placement), spread, roll);
        if (!wanted.equals(target(placement))) {
          LOG.warn("Moving shard {} to {}, since a member is lost", placement.getShard(), wanted);
          steps.add(
              publish(
                  entry, placement.toBuilder().clearWantedMembers().addAllWantedMembers(wanted)));
        } else if (!isIdle(entry)) {
          steps.add(drive(entry, roll));
        }
      }
    }
    term.after(CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new)), _ -> start());
  }

  private void noteAbsences(Roll roll, List<Entry> placed) {
    List<String> absent =
        placed.stream()
            .flatMap(entry -> target(entry.getPlacement()).stream())
            .distinct()
            .filter(member -> !roll.answered(member))
            .toList();
    absentSinceNanos.keySet().retainAll(absent);
    absent.forEach(member -> absentSinceNanos.putIfAbsent(member, term.nanoTime()));
    // Then the fault is more likely in the central region's own links.
    tooManyAbsent = 3 * roll.answering().size() < 2 * roll.hosts().size();
  }

  private boolean isLost(String member) {
    Long since = absentSinceNanos.get(member);
    return since != null && term.nanoTime() - since >= lostAfter.toNanos();
  }

  private List<String> withOneReplaced(List<String> members, Spread spread, Roll roll) {
    String lost = members.stream().filter(this::isLost).findFirst().orElse(null);
    if (lost == null || tooManyAbsent) {
      return members;
    }
    List<Node> staying = roll.answering().stream().filter(n -> members.contains(n.name())).toList();
    Node spare =
        staying.isEmpty() ? null : spread.replacement(staying, roll.answering()).orElse(null);
    return members.stream()
        .map(it -> spare != null && it.equals(lost) ? spare.name() : it)
        .toList();
  }

  /** Repeats the wish to the shard, and publishes the new members once it has come true. */
  private CompletableFuture<Void> drive(Entry entry, Roll roll) {
    Placement placement = entry.getPlacement();
    List<String> wanted = placement.getWantedMembersList();
    String preferred =
        roll.hosts().stream()
            .filter(
                host -> wanted.contains(host.name()) && host.site().equals(placement.getHomeSite()))
            .map(Node::name)
            .min(comparingInt(wanted::indexOf))
            .orElse("");
    ChangeMembers change =
        ChangeMembers.newBuilder()
            .setShard(placement.getShard())
            .addAllMembers(wanted)
            .setPreferredLeader(preferred)
            .build();
    Placement.Builder done =
        placement.toBuilder().clearMembers().addAllMembers(wanted).clearWantedMembers();
    CompletableFuture<Void> step = new CompletableFuture<>();
    term.after(
        sequencer
            .courier()
            .client()
            .call(change.getShard(), ReplicaCalls.CHANGE_MEMBERS, change, TIMEOUT),
        members -> {
          if (members.getSettled()) {
            publish(entry, done).thenRun(() -> step.complete(null));
          } else {
            step.complete(null);
          }
        },
        _ -> step.complete(null));
    return step;
  }

  private CompletableFuture<Void> publish(Entry earlier, Placement.Builder placement) {
    return sequencer.settling(
        sequencer.append(Sequencer.replacing(earlier).setPlacement(placement)));
  }

  private static boolean isIdle(Entry entry) {
    return entry.getPlacement().getWantedMembersCount() == 0;
  }

  private static List<String> target(Placement placement) {
    return placement.getWantedMembersCount() == 0
        ? placement.getMembersList()
        : placement.getWantedMembersList();
  }
}
