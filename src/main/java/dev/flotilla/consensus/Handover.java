package dev.flotilla.consensus;

import com.google.protobuf.Empty;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Membership;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Passes leadership on: to the preferred leader once that is stable, or to any fit voter if this
 * one is stopping, damaged or being removed.
 *
 * <p>The leader first lets its log drain, so that no proposal is left with an unknown outcome. It
 * then steps down before it tells the successor, whose votes are exempt from the lease. So the
 * lease has ended however late that message arrives.
 */
final class Handover {
  /** The pause after an attempt that ran out of time. */
  private static final int RETRY_TICKS = 50;

  private final Raft raft;
  private final Collection<Progress> followers;
  private @Nullable Progress successor;

  /** Until the attempt under way is given up, or else until the next one may start. */
  private int ticksLeft;

  Handover(Raft raft, Collection<Progress> followers) {
    this.raft = raft;
    this.followers = followers;
  }

  boolean isUnderWay() {
    return successor != null;
  }

  void tick() {
    if (ticksLeft > 0) {
      ticksLeft--;
    } else if (successor != null) {
      successor = null;
      ticksLeft = RETRY_TICKS;
    } else {
      successor = choose().orElse(null);
      ticksLeft = successor == null ? 0 : Timing.HANDOVER_TICKS;
    }
  }

  void completeIfReady(boolean hasServed) {
    long last = raft.log.lastIndex();
    boolean isDrained = !hasServed || raft.log.applied() == last;
    if (successor != null && successor.match() == last && isDrained) {
      raft.become(new Follower(raft, successor.follower()));
      raft.send(successor.follower(), raft.message().setTakeOver(Empty.getDefaultInstance()));
    }
  }

  private Optional<Progress> choose() {
    Membership membership = raft.log.membership();
    String preferred = membership.getPreferredLeader();
    boolean mustGo =
        raft.isLeaving()
            || raft.condition() != Condition.SOUND
            || !(membership.getTargetList().contains(raft.node.name())
                || Memberships.hasLearners(membership));
    if (!mustGo && (preferred.isEmpty() || preferred.equals(raft.node.name()))) {
      return Optional.empty();
    }
    return followers.stream()
        .filter(each -> Memberships.isVoter(membership, each.follower()))
        .filter(each -> membership.getTargetList().contains(each.follower()))
        .filter(each -> mustGo || each.follower().equals(preferred))
        .filter(each -> each.fitTicks() >= (mustGo ? 1 : Timing.STABLE_TICKS))
        .max(
            Comparator.comparing((Progress each) -> each.follower().equals(preferred))
                .thenComparingLong(Progress::match));
  }
}
