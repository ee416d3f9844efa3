package dev.flotilla.raft.core;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ComparisonChain;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.flotilla.raft.core.PublishedRole.Following;
import dev.flotilla.raft.core.PublishedRole.Leading;
import dev.flotilla.raft.core.PublishedRole.Witness;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.Membership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a leader learns that no other member has been elected. It numbers rounds, which its followers
 * answer with a {@link LeaderAck}, or in reply to a heartbeat. Time decides only who is asked, and
 * never what is confirmed, since a clock can stand still.
 */
public final class Confirmation {
  private record Choice(List<Progress> witnesses, List<Progress> sole) {}

  /** A {@link Leading}, and what it was made from. */
  private record Made(Leading leading, Choice choice, Membership members, int livesChanges) {}

  private final Raft raft;
  private final Map<String, Progress> followers;

  /** The followers that have been late with an ack or refused one, and have not answered since. */
  private final Set<String> doubted = new HashSet<>();

  private @Nullable Choice choice;
  private @Nullable Made made;
  private long lastRound;
  private boolean isWanted;
  private volatile long confirmedRound;

  Confirmation(Raft raft, Map<String, Progress> followers) {
    this.raft = raft;
    this.followers = followers;
  }

  /** What a replica can say now. */
  static PublishedRole roleOf(Raft replica) {
    if (replica.role() instanceof Leader leader) {
      return leader.confirmation.leading();
    }
    if (!(replica.role() instanceof Follower follower && follower.follows(follower.leader()))
        || replica.log.membership().getLivesOrDefault(replica.node.name(), 0) > replica.life()) {
      return Following.NOBODY;
    }
    return new Following(
        follower.leader(),
        LeaderAck.newBuilder()
            .setTerm(replica.term())
            .setLife(replica.life())
            .setLeadersLife(replica.hardState.lives.of(follower.leader()))
            .build());
  }

  /**
   * Gives a round that is still to be sent. Once a quorum has answered it, no other member had been
   * elected by the time of this call.
   */
  public long askRound() {
    isWanted = true;
    return lastRound + 1;
  }

  /** A lone voter has every round confirmed beforehand. For any thread. */
  public boolean isConfirmed(long round) {
    return round <= confirmedRound;
  }

  /** Whether it shows, with no round, that no other member had been elected when it was given. */
  public boolean isConfirmedBy(String node, LeaderAck ack) {
    return leading().isConfirmedBy(node, ack);
  }

  /** What somebody else would need to hear from a node, to the same end. See {@link #meets}. */
  public Optional<LeaderAck> neededFrom(String node) {
    return Optional.ofNullable(leading().needed().get(node));
  }

  /** Neither end may be on a disk that the other knows it to have left behind. */
  public static boolean meets(LeaderAck given, LeaderAck needed) {
    return given.getTerm() == needed.getTerm()
        && given.getLife() >= needed.getLife()
        && given.getLeadersLife() <= needed.getLeadersLife();
  }

  /** Whether somebody waits for a round that has not been started, and there is anyone to ask. */
  public boolean needsRound() {
    return isWanted && !witnesses().isEmpty();
  }

  public long startRound() {
    isWanted = false;
    return ++lastRound;
  }

  /**
   * Whom to ask: the nearest voters that make a quorum. It is empty while too many are doubted, and
   * reads then wait for a late answer or a heartbeat's.
   */
  public List<Progress> witnesses() {
    return choice().witnesses;
  }

  /** The voters that are as near as any, and of which one could be asked in place of those. */
  public List<Progress> soleWitnesses() {
    return choice().sole;
  }

  @SuppressWarnings("ReferenceEquality") // It runs in most turns, and a new one is rare.
  private Leading leading() {
    Membership members = raft.log.membership();
    int livesChanges = raft.hardState.lives.changes();
    if (made == null
        || made.choice != choice()
        || made.members != members
        || made.livesChanges != livesChanges) {
      Map<String, LeaderAck> needed =
          Maps.toMap(Sets.filter(followers.keySet(), this::isQuorumWith), this::expectedOf);
      List<Witness> nearest =
          soleWitnesses().stream()
              .map(it -> new Witness(it.follower(), it.roundTripNanos()))
              .toList();
      boolean isOwnQuorum = isQuorumWith(raft.node.name());
      made =
          new Made(
              new Leading(raft.term(), isOwnQuorum, needed, nearest),
              choice(),
              members,
              livesChanges);
    }
    return made.leading;
  }

  private Choice choice() {
    if (choice == null) {
      choice = choose();
    }
    return choice;
  }

  /** Takes what a node said when it was asked after the start of {@code round}. */
  public void onAck(String node, long round, LeaderAck ack) {
    Progress progress = followers.get(node);
    if (progress != null && counts(node, ack)) {
      progress.onAck(round);
      onAnswerFrom(node);
    } else {
      doubt(node, round);
    }
  }

  /** A node has given no ack for {@code round}, so others are to be asked. */
  public void doubt(String node, long round) {
    if (followers.containsKey(node) && doubted.add(node)) {
      choice = null;
    }
    isWanted |= !isConfirmed(round);
  }

  /** A follower has answered a round, and its {@link Progress} knows. */
  void onAnswerFrom(String node) {
    if (doubted.remove(node)) {
      choice = null;
    }
    count();
  }

  /** Call it when the members, or the distances to them, may have changed. */
  void review() {
    doubted.retainAll(followers.keySet());
    choice = null;
    count();
  }

  private boolean counts(String node, LeaderAck ack) {
    return meets(ack, expectedOf(node));
  }

  private LeaderAck expectedOf(String node) {
    return LeaderAck.newBuilder()
        .setTerm(raft.term())
        .setLife(raft.hardState.lives.of(node))
        .setLeadersLife(raft.life())
        .build();
  }

  private boolean isQuorumWith(String node) {
    return Memberships.isQuorum(
        raft.log.membership(), voter -> voter.equals(node) || voter.equals(raft.node.name()));
  }

  private void count() {
    confirmedRound =
        Memberships.reachedByQuorum(
            raft.log.membership(),
            voter ->
                voter.equals(raft.node.name())
                    ? Long.MAX_VALUE
                    : requireNonNull(followers.get(voter)).round());
  }

  /**
   * Among equally near voters, the names after the leader's come first. So a node's shards mostly
   * ask the same peer, in one call, and different leaders ask different peers.
   */
  private int compareNearness(Progress one, Progress other) {
    String self = raft.node.name();
    return ComparisonChain.start()
        .compare(one.roundTrip.millis(), other.roundTrip.millis())
        .compareFalseFirst(one.follower().compareTo(self) < 0, other.follower().compareTo(self) < 0)
        .compare(one.follower(), other.follower())
        .result();
  }

  private Choice choose() {
    List<Progress> nearestFirst = new ArrayList<>();
    for (Progress each : followers.values()) {
      if (Memberships.isVoter(raft.log.membership(), each.follower())
          && !doubted.contains(each.follower())) {
        nearestFirst.add(each);
      }
    }
    nearestFirst.sort(this::compareNearness);
    List<String> quorum = new ArrayList<>(List.of(raft.node.name()));
    for (Progress next : nearestFirst) {
      quorum.add(next.follower());
      if (Memberships.isQuorum(raft.log.membership(), quorum::contains)) {
        return new Choice(
            List.copyOf(nearestFirst.subList(0, quorum.size() - 1)), soleAmong(nearestFirst));
      }
    }
    return new Choice(List.of(), List.of());
  }

  private List<Progress> soleAmong(List<Progress> nearestFirst) {
    List<Progress> sole = new ArrayList<>();
    for (Progress each : nearestFirst) {
      if (each.roundTrip.millis() == nearestFirst.getFirst().roundTrip.millis()
          && isQuorumWith(each.follower())) {
        sole.add(each);
      }
    }
    return List.copyOf(sole);
  }
}
