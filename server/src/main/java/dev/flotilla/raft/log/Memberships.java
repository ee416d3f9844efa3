package dev.flotilla.raft.log;

import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Questions about a membership, and the single steps that take it to its target. */
public final class Memberships {
  private Memberships() {}

  /** The highest value that a quorum of the voters has reached. */
  public static long reachedByQuorum(Membership membership, ToLongFunction<String> ofVoter) {
    long[] values = new long[membership.getVotersCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = ofVoter.applyAsLong(membership.getVoters(i));
    }
    Arrays.sort(values);
    long byMajority = values[(values.length - 1) / 2];
    return membership.getStayersCount() == 0
        ? byMajority
        : Math.max(
            byMajority,
            membership.getStayersList().stream().mapToLong(ofVoter).min().orElseThrow());
  }

  public static boolean isQuorum(Membership membership, Predicate<String> takesPart) {
    return membership.getVotersCount() > 0
        && reachedByQuorum(membership, voter -> takesPart.test(voter) ? 1 : 0) == 1;
  }

  public static boolean isVoter(Membership membership, String node) {
    return membership.getVotersList().contains(node);
  }

  public static boolean includes(Membership membership, String node) {
    return isVoter(membership, node) || membership.getTargetList().contains(node);
  }

  /** The voters, and then the learners. */
  public static List<String> everyone(Membership membership) {
    return Stream.concat(membership.getVotersList().stream(), learners(membership)).toList();
  }

  /**
   * The members, one of which knows of each promise that {@code node} has made under this
   * membership or the next. The other voters suffice where there are two of them. But one of two
   * voters can promote the nominee, and then form quorums with it, unknown to the other.
   */
  public static List<String> recoveryPeers(Membership membership, String node) {
    List<String> recoveryPeers = new ArrayList<>(membership.getVotersList());
    if (recoveryPeers.remove(node)
        && recoveryPeers.size() < 2
        && !membership.getNominee().isEmpty()) {
      recoveryPeers.add(membership.getNominee());
    }
    return recoveryPeers;
  }

  public static Membership retargeted(Membership now, ChangeMembers wish) {
    if (wish.getVersion() < now.getTargetVersion()) {
      return now;
    }
    List<String> target = wish.getMembersList();
    Membership next =
        now.toBuilder()
            .clearTarget()
            .addAllTarget(target)
            .setTargetVersion(wish.getVersion())
            .setPreferredLeader(wish.getPreferredLeader())
            .setNominee(target.contains(now.getNominee()) ? now.getNominee() : "")
            .build();
    return next.equals(now) ? now : next.toBuilder().setChanging(true).build();
  }

  /** The voter's place, from 0, in an order of the voters that {@code rotation} shifts. */
  public static int turnOf(Membership membership, long rotation, String node) {
    long before = membership.getVotersList().stream().filter(it -> it.compareTo(node) < 0).count();
    return Math.floorMod(before + rotation, Math.max(1, membership.getVotersCount()));
  }

  private static boolean hasLearners(Membership membership) {
    return learners(membership).findAny().isPresent();
  }

  public static boolean isNewer(Membership a, Membership b) {
    return Positions.isBefore(b.getPosition(), a.getPosition());
  }

  /**
   * The next membership on the way to the target, if the group is ready for one. It differs by at
   * most one voter, so any two quorums of the old and the new one meet. A leader never removes
   * itself. A learner is nominated before it is promoted, so that the old voters know whom to add
   * to their {@link #recoveryPeers}.
   *
   * <p>A voter leaves only when its replacement has caught up. A live one leaves after the
   * promotion, and until then the two that stay are a quorum too, since leaver and newcomer may
   * share a site. A silent one leaves before it, because a group of four with one member dead would
   * stop if the newcomer failed too.
   *
   * <p>A voter that is long away becomes a learner, while two others remain, and is promoted again
   * when it returns. A member that restarts must hear from every voter, so after a power cut the
   * two would otherwise wait for one that may be destroyed.
   *
   * <p>The last step changes nobody. Until it is committed, the leader alone may know that the one
   * before it was, and a member that restarts may still need to hear from those who have left.
   */
  public static Optional<Membership> nextStep(
      Membership now,
      String leader,
      Predicate<String> isFit,
      Predicate<String> isSilent,
      Predicate<String> isAway,
      BiPredicate<String, String> sharesSite) {
    // After an override a learner may lead, and it then promotes itself.
    Predicate<String> isFitOrLeads = node -> node.equals(leader) || isFit.test(node);
    return towardTarget(now, leader, isFitOrLeads, isSilent, sharesSite)
        .or(() -> withoutAbsentee(now, isAway))
        .map(step -> step.toBuilder().setChanging(true).build())
        .or(() ->
            Optional.of(now)
                .filter(Membership::getChanging)
                .map(it -> it.toBuilder().clearChanging().build()))
        .filter(step -> isQuorum(step, isSilent.negate()));
  }

  /** Whether {@code voter} is to leave before any other step is taken. */
  public static boolean isDueToLeave(Membership membership, String voter) {
    return !membership.getTargetList().contains(voter)
        && (membership.getStayersCount() > 0
            ? !membership.getStayersList().contains(voter)
            : !hasLearners(membership));
  }

  /** Whether the voters are the target, and every disk that has this membership can tell so. */
  public static boolean isAtRest(Membership membership) {
    return !membership.getChanging()
        && membership.getVotersCount() == membership.getTargetCount()
        && membership.getTargetList().containsAll(membership.getVotersList());
  }

  private static Optional<Membership> towardTarget(
      Membership now,
      String leader,
      Predicate<String> isFit,
      Predicate<String> isSilent,
      BiPredicate<String, String> sharesSite) {
    List<String> due = leavers(now).filter(node -> isDueToLeave(now, node)).toList();
    if (!due.isEmpty()) {
      return preferring(isSilent, due.stream().filter(node -> !node.equals(leader)))
          .map(node -> without(now, node));
    }
    if (now.getStayersCount() > 0) {
      return Optional.of(now.toBuilder().clearStayers().build());
    }
    if (now.getNominee().isEmpty()) {
      return learners(now)
          .filter(isFit)
          .findFirst()
          .map(node -> now.toBuilder().setNominee(node).build());
    }
    if (!isFit.test(now.getNominee())) {
      // It may never catch up, as on a full disk, and must not keep the others from their votes.
      return learners(now).filter(isFit).findAny().map(_ -> now.toBuilder().clearNominee().build());
    }
    Optional<String> silentLeaver = leavers(now).filter(isSilent).findFirst();
    if (silentLeaver.isPresent() && now.getVotersCount() > 2) {
      return Optional.of(without(now, silentLeaver.get()));
    }
    Membership.Builder next = now.toBuilder().addVoters(now.getNominee()).clearNominee();
    if (now.getVotersCount() == 3) {
      preferring(node -> sharesSite.test(node, now.getNominee()), leavers(now))
          .ifPresent(leaver -> next.addAllStayers(without(now, leaver).getVotersList()));
    }
    return Optional.of(next.build());
  }

  private static Optional<String> preferring(Predicate<String> isBetter, Stream<String> nodes) {
    return nodes.min(Comparator.comparing(isBetter.negate()::test));
  }

  private static Optional<Membership> withoutAbsentee(Membership now, Predicate<String> isAway) {
    if (!now.getNominee().isEmpty() && isAway.test(now.getNominee())) {
      return Optional.of(now.toBuilder().clearNominee().build());
    }
    return now.getVotersList().stream()
        .filter(node -> now.getVotersCount() > 2 && isAway.test(node))
        .findFirst()
        .map(node -> without(now, node));
  }

  public static Stream<String> learners(Membership membership) {
    return membership.getTargetList().stream().filter(node -> !isVoter(membership, node));
  }

  private static Stream<String> leavers(Membership membership) {
    return membership.getVotersList().stream()
        .filter(node -> !membership.getTargetList().contains(node));
  }

  /**
   * The stayers must first stop being a quorum if one of them is to go, or it would miss the next.
   */
  private static Membership without(Membership membership, String leaver) {
    if (membership.getStayersList().contains(leaver)) {
      return membership.toBuilder().clearStayers().build();
    }
    List<String> rest =
        membership.getVotersList().stream().filter(node -> !node.equals(leaver)).toList();
    return membership.toBuilder().clearStayers().clearVoters().addAllVoters(rest).build();
  }
}
