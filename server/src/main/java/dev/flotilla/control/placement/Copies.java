package dev.flotilla.control.placement;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.NamedHeir;
import dev.flotilla.wire.catalog.PendingOverride;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Stamp;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What the nodes that have answered hold of a shard, and what an override may make of that. */
public record Copies(Placement placement, Map<String, Copy> byNode) {
  /** A leader of an era that has ended does not count. It is about to step down. */
  public boolean haveLeader() {
    return byNode.values().stream()
        .anyMatch(copy -> copy.getKnowsLeader() && copy.getEra() >= placement.getEra());
  }

  /**
   * Whether an override would lose nothing, and yet these nodes can elect no leader without one.
   */
  public boolean needHealing(Stamp observed) {
    return !haveLeader() && proofOfNoLoss(observed).filter(NoLoss::isOnlyWay).isPresent();
  }

  /**
   * Like {@link #needHealing}, if two voters that could elect a leader do not, and may not reach
   * each other.
   */
  public boolean needThirdVote(Stamp observed) {
    return !haveLeader()
        && withoutHungDisks().missing(Shards.holders(placement)).isEmpty()
        && proofOfNoLoss(observed).filter(it -> it.heir().getLatest().getHealable()).isPresent();
  }

  /** The survey must have sought the entry that the witness has {@code observed}. */
  Optional<NoLoss> proofOfNoLoss(Stamp observed) {
    Copies able = withoutHungDisks();
    return able.best()
        .filter(_ -> byNode.values().stream().noneMatch(Copy::getHalted))
        .filter(node -> mayHave(of(node), observed))
        .map(node -> new NoLoss(able, of(node)))
        .filter(NoLoss::isProven);
  }

  /** An era above all that the catalog, these nodes and a backup that they have loaded know of. */
  public int nextEra(long wallMillis) {
    int last =
        byNode.values().stream()
            .mapToInt(copy -> Math.max(copy.getEra(), copy.getRestoredEra() - 1))
            .reduce(placement.getEra(), Math::max);
    return Shards.nextEra(last, wallMillis);
  }

  /** The placement that opens an override. */
  Placement.Builder inNextEra(PendingOverride accepted, long wallMillis) {
    Placement.Builder opened = placement.toBuilder();
    if (!accepted.getHeals()) {
      opened.clearIntactSinceEra();
    }
    return opened
        .setEra(nextEra(wallMillis))
        .setPending(
            accepted.toBuilder()
                .setLedEra(Shards.ledEra(placement))
                .clearHeirs()
                .addAllHeirs(placement.getPending().getHeirsList()));
  }

  /**
   * Whether every quorum has a disk here that is neither new nor known to be old, and that has the
   * {@code observed} entry. The survey must have sought that. This is weaker than a proof of no
   * loss, since one of those disks may have gone back unseen.
   */
  boolean showNoLoss(Stamp observed) {
    List<String> holders = Shards.holders(placement);
    long whole =
        withoutHungDisks().byNode.values().stream()
            .filter(it -> it.getMayVouch() && it.hasFound())
            .count();
    return observed.hasPosition()
        && Positions.eraOf(observed.getPosition()) >= Shards.ledEra(placement)
        && byNode.values().stream().noneMatch(Copy::getHalted)
        && whole >= Math.max(2, holders.size() - 1);
  }

  /** Lets the heir do without the sequencer. Its last era stands for its earlier ones. */
  public void nameHeir(Placement.Builder opened, long version) {
    String node = heir(opened.getPending());
    long incarnation = of(node).getIncarnation();
    List<NamedHeir> others =
        opened.getPending().getHeirsList().stream()
            .filter(it -> !it.getNode().equals(node) || it.getIncarnation() != incarnation)
            .toList();
    opened
        .getPendingBuilder()
        .clearHeirs()
        .addAllHeirs(others)
        .addHeirs(
            NamedHeir.newBuilder()
                .setEra(opened.getEra())
                .setNode(node)
                .setIncarnation(incarnation)
                .setLastTerm(of(node).getLast().getTerm())
                .setLife(of(node).getLivesOrDefault(node, 0))
                .setMayLose(!opened.getPending().getHeals())
                .setVersion(version));
  }

  /**
   * The named heir, if the proof or the consent still holds for it. A node that has returned since
   * may have as good a log, or a longer one whose end was never committed. If the heir has rebooted
   * or lost its disk, and every member answers, the best copy stands in.
   */
  String confirmHeir(NamedHeir named) {
    requireEnough();
    Optional<String> heir =
        hasSameDisk(named)
            ? Optional.of(named.getNode())
            : best().filter(_ -> missing(Shards.holders(placement)).isEmpty());
    return heir.filter(node -> mayBeginEra(of(node)) && endsInLastTerm(of(node), named))
        .orElseThrow(() -> Code.CONFLICT.because("the copies have changed since the survey"));
  }

  /**
   * A lost disk may hold an earlier heir's first entry. Both logs must end in one leader's term, so
   * that two such entries at one index follow the same history. No heir lacks a committed term.
   */
  private static boolean endsInLastTerm(Copy heir, NamedHeir named) {
    return heir.getLast().getTerm() == Math.max(named.getLastTerm(), heir.getCommit().getTerm());
  }

  private boolean mayBeginEra(Copy heir) {
    return Positions.eraOf(heir.getLast()) < placement.getEra()
        && isOfUse(heir)
        && rivals(heir, byNode.keySet())
            .noneMatch(it -> Positions.isBefore(heir.getLast(), it.getCommit()))
        && (new NoLoss(this, heir).isProven() || isAcceptedAsBest(heir));
  }

  /**
   * The old era may have committed more since the survey, on nodes that the operator counted on.
   */
  private boolean isAcceptedAsBest(Copy heir) {
    PendingOverride accepted = placement.getPending();
    return new Consent(this, accepted).covers(heir)
        && rivals(heir, accepted.getCountedOnList())
            .filter(this::isOfUse)
            .noneMatch(it -> Positions.isBefore(heir.getLast(), it.getLast()));
  }

  /** A copy that lacks the entry which the operator sought has a history that is being given up. */
  private Stream<Copy> rivals(Copy heir, Collection<String> nodes) {
    return nodes.stream().map(this::of).filter(it -> it.hasFound() || !heir.hasFound());
  }

  /**
   * Whether an attempt that was never closed may have confirmed writes in an era after this one.
   * Its heir would show that unless it has restarted. So would one of all the members, since a
   * write is on two.
   */
  boolean mayHaveServedAfter(long era) {
    List<NamedHeir> heirs =
        placement.getPending().getHeirsList().stream().filter(it -> it.getEra() > era).toList();
    boolean wouldShow =
        missing(Shards.holders(placement)).isEmpty() || heirs.stream().allMatch(this::hasRunSince);
    return !heirs.isEmpty()
        && (!wouldShow
            || byNode.values().stream().anyMatch(it -> Positions.eraOf(it.getLast()) > era));
  }

  /** Otherwise it may have been on another disk meanwhile, and had a stand-in. */
  private boolean hasRunSince(NamedHeir heir) {
    return hasSameDisk(heir)
        && of(heir.getNode()).getInLatestLife()
        && of(heir.getNode()).getLivesOrDefault(heir.getNode(), 0) == heir.getLife();
  }

  private boolean hasSameDisk(NamedHeir heir) {
    Copy copy = byNode.get(heir.getNode());
    return copy != null && copy.getIncarnation() == heir.getIncarnation();
  }

  /** If a founding is cut short, only a founder's copy will do to go on from. */
  PendingOverride.Builder consentToFounding() {
    return PendingOverride.newBuilder()
        .setLeast(Positions.startOfEra(Shards.ledEra(placement) + 1L))
        .setLostRegion(placement.getPending().getLostRegion());
  }

  /** What an operator accepts who overrides the shard now: the loss of all that these lack. */
  public PendingOverride consent() {
    Position least = best().map(node -> of(node).getLast()).orElse(Position.getDefaultInstance());
    PendingOverride earlier = placement.getPending();
    PendingOverride.Builder accepted = PendingOverride.newBuilder();
    best().map(this::of).filter(Copy::hasFound).map(Copy::getFound).ifPresent(accepted::setSought);
    return accepted
        .setLeast(least)
        .addAllCountedOn(withoutHungDisks().byNode.keySet())
        .setFoundsEmpty(earlier.getFoundsEmpty() && !Positions.isBefore(least, earlier.getLeast()))
        .build();
  }

  /**
   * The node whose copy the shard is to go on from.
   *
   * @throws Failure {@code CONFLICT}, with what the operator can do, if too few nodes can take part
   *     or more would be lost than has been accepted
   */
  public String heir(PendingOverride accepted) {
    requireEnough();
    Consent consent = new Consent(this, accepted);
    return withoutHungDisks()
        .best()
        .filter(node -> consent.isEnough(of(node)))
        .filter(node -> consent.holds() || new NoLoss(this, of(node)).isProven())
        .orElseThrow(() -> refusal("a node that may have the best copy cannot take part"));
  }

  /**
   * An override can do without one node at most. While a shard moves, any two of its old and new
   * members may be a quorum, and would go on in the old era. Only all of them together can tell
   * that no copy is left.
   */
  public void requireEnough() {
    Copies able = withoutHungDisks();
    if (!able.haveMajorityOf(placement.getMembersList())
        || able.missing(Shards.holders(placement)).size() > 1) {
      throw refusal("too few of its members can take part");
    }
    if (areAllEmpty() && !missing(Shards.holders(placement)).isEmpty()) {
      throw refusal("no member that is up has a copy");
    }
  }

  /** The latest of the committed entries that copies have halted for lack of. */
  Optional<Stamp> lacked() {
    return byNode.values().stream()
        .filter(Copy::hasLacked)
        .map(Copy::getLacked)
        .max(comparing(Stamp::getPosition, Positions.ORDER));
  }

  Copy of(String node) {
    return requireNonNull(byNode.get(node));
  }

  List<String> missing(Collection<String> nodes) {
    return nodes.stream().filter(node -> !byNode.containsKey(node)).toList();
  }

  public boolean areAllEmpty() {
    return byNode.values().stream().allMatch(Copy::getEmpty);
  }

  /** As if the survey had sought no entry. */
  Copies withoutFinds() {
    return new Copies(
        placement, Maps.transformValues(byNode, it -> it.toBuilder().clearFound().build()));
  }

  Copies withoutHungDisks() {
    return new Copies(placement, Maps.filterValues(byNode, copy -> !copy.getDiskHung()));
  }

  private Failure refusal(String reason) {
    List<String> absent = missing(Shards.holders(placement));
    List<String> hung = withoutHungDisks().missing(byNode.keySet());
    StringBuilder advice = new StringBuilder();
    if (!hung.isEmpty()) {
      advice.append("stop %s, whose disk hangs, and ".formatted(String.join(" and ", hung)));
    }
    if (!absent.isEmpty()) {
      advice.append(
          "start %s, with an empty folder if need be, and "
              .formatted(String.join(" and ", absent)));
    }
    advice.append(
        areAllEmpty()
            ? "restore the shard if it has a backup, since an override may found it empty"
            : "repeat the override");
    return Code.CONFLICT.because(
        "shard %s still has no leader, since %s; %s"
            .formatted(placement.getShard(), reason, advice));
  }

  private boolean haveMajorityOf(List<String> nodes) {
    return 2 * missing(nodes).size() < nodes.size();
  }

  /**
   * A copy that has the entry for which others have halted comes first, since their logs may be
   * longer. Between equal logs a sound state decides, and then the order of the placement.
   */
  private Optional<String> best() {
    return Shards.holders(placement).stream()
        .filter(node -> byNode.containsKey(node) && isOfUse(of(node)))
        .max(
            comparing(
                this::of,
                comparing(Copy::hasFound)
                    .thenComparing(Copy::getLast, Positions.ORDER)
                    .thenComparing(Copies::isSound)));
  }

  /**
   * A log with no state is of use only if it continues the log of a sound copy. Its base is
   * committed, so every log of that history that ends no earlier has it.
   */
  private boolean isOfUse(Copy copy) {
    return copy.getCondition() != Condition.ABSENT
        || byNode.values().stream()
            .anyMatch(other ->
                isSound(other)
                    && wholeSinceEra(other) == wholeSinceEra(copy)
                    && !Positions.isBefore(other.getLast(), copy.getBase()));
  }

  /** The era that the last override or restore of this copy's history began. */
  static long wholeSinceEra(Copy copy) {
    return copy.getLatest().hasHealedFrom()
        ? copy.getLatest().getHealedFrom()
        : Positions.eraOf(copy.getLast());
  }

  /** False if the copy lacks an entry that the witness has seen, and no operator has given up. */
  private static boolean mayHave(Copy copy, Stamp observed) {
    return !observed.hasPosition()
        || copy.hasFound()
        || Positions.eraOf(observed.getPosition()) < wholeSinceEra(copy);
  }

  private static boolean isSound(Copy copy) {
    return copy.getCondition() == Condition.SOUND;
  }
}
