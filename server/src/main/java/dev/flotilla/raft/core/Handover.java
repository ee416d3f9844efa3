package dev.flotilla.raft.core;

import com.google.protobuf.Empty;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Membership;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes leadership on: to the preferred leader once that is stable, or to any fit voter if this
 * one is stopping, damaged, outdated or being removed. A leader also makes way in {@link
 * Starvation}, and when its disk is nearly full.
 *
 * <p>The leader first lets its log drain, so that no proposal is left with an unknown outcome. It
 * then steps down before it tells the successor, for which no member holds its vote back.
 */
public final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
  private static final double GOLDEN_RATIO = 1.618034;

  /** The pause after an attempt that ran out of time. */
  private static final int RETRY_TICKS = 50;

  private final Raft raft;
  private final Collection<Progress> followers;
  private final Supplier<String> firstSuccessor;
  private @Nullable Progress successor;

  /** The follower that the state machine is preparing to hand over to. */
  private @Nullable Progress transferee;

  private BiConsumer<String, Runnable> preparation = (_, proceed) -> proceed.run();

  /** Until the attempt under way is given up, or else until the next one may start. */
  private int ticksLeft;

  private int leavingTicks;

  Handover(Raft raft, Collection<Progress> followers, Supplier<String> firstSuccessor) {
    this.firstSuccessor = firstSuccessor;
    this.raft = raft;
    this.followers = followers;
  }

  boolean isUnderWay() {
    return successor != null;
  }

  public boolean isUnderWayOrPrepared() {
    return successor != null || transferee != null;
  }

  /** Unless it is urgent, a hand-over waits until {@code preparation} runs what it is given. */
  public void prepareWith(BiConsumer<String, Runnable> preparation) {
    this.preparation = preparation;
  }

  /**
   * How long a preparation may yet take, which runs out only if this leader is being stopped. A
   * starved one always has little left, since it would wait in vain for its queue to empty.
   */
  public Duration timeLeft() {
    if (followers.stream().anyMatch(this::isRelief)) {
      return Timing.TICK.multipliedBy(Timing.RELIEF_TICKS - leavingTicks);
    }
    return leavingTicks == 0
        ? ChronoUnit.FOREVER.getDuration()
        : Timing.TICK.multipliedBy(raft.graceTicks - leavingTicks);
  }

  void tick() {
    if (raft.isOnlyLeaving() && leavingTicks++ == 0 && successor == null) {
      ticksLeft = 0;
    }
    if (ticksLeft > 0) {
      ticksLeft--;
    } else if (successor != null) {
      successor = null;
      ticksLeft = RETRY_TICKS;
    } else if (isUrgent()) {
      choose().ifPresent(this::begin);
    } else if (transferee == null) {
      transferee = choose().orElse(null);
      if (transferee != null) {
        preparation.accept(transferee.follower(), this::onPrepared);
      }
    }
  }

  private void onPrepared() {
    Progress prepared = transferee;
    transferee = null;
    if (prepared != null && successor == null && isFit(prepared, 1) && choose().isPresent()) {
      begin(prepared);
    } else if (successor == null && !mustGo()) {
      ticksLeft = RETRY_TICKS;
    }
  }

  private void begin(Progress chosen) {
    successor = chosen;
    ticksLeft = Timing.HANDOVER_TICKS + Timing.ticksOf(2L * nearestVoterMillis());
  }

  /** Each write waits this long anyway, and the log cannot drain any sooner. */
  private int nearestVoterMillis() {
    return followers.stream()
        .filter(each -> each.fitTicks() > 0)
        .filter(each -> Memberships.isVoter(raft.log.membership(), each.follower()))
        .mapToInt(each -> each.roundTrip.millis())
        .min()
        .orElse(0);
  }

  /** A sound leader that is being stopped has its time of grace. */
  private boolean isUrgent() {
    boolean hasTime =
        raft.isOnlyLeaving()
            && raft.condition() == Condition.SOUND
            && leavingTicks <= raft.graceTicks;
    return mustGo() && !hasTime;
  }

  private boolean mustGo() {
    return !raft.wantsToLead() || raft.condition() != Condition.SOUND;
  }

  void completeIfReady(boolean hasServed) {
    long last = raft.log.lastIndex();
    boolean isDrained = !hasServed || raft.log.applied() == last;
    if (successor != null && successor.match() == last && isDrained) {
      if (isRelief(successor)) {
        LOG.warn(
            "Giving shard {} to {}, since queries wait and this node gets only {}% of its CPU",
            raft.shard, successor.follower(), raft.starvation.cpuPercent);
        raft.starvation.onRelieved();
        raft.restFromLeading(); // A quota does not show while the node has little to do.
      }
      raft.become(new Follower(raft, successor.follower()));
      raft.send(successor.follower(), raft.message().setTakeOver(Empty.getDefaultInstance()));
    }
  }

  private Optional<Progress> choose() {
    Membership membership = raft.log.membership();
    String self = raft.node.name();
    List<String> staying = membership.getTargetList();
    if (mustGo()) {
      return best(_ -> true, 1);
    }
    if (Memberships.isDueToLeave(membership, self)) {
      return best(it -> staying.contains(it.follower()), 1);
    }
    if (raft.isCramped() && best(Progress::hasRoom, 1).isPresent()) {
      return best(Progress::hasRoom, 1);
    }
    String preferred = membership.getPreferredLeader();
    return best(it -> it.follower().equals(preferred) && it.hasAboutAsMuchRoom(), returnTicks())
        .or(() -> best(this::isRelief, 1));
  }

  /**
   * Each that is relieved rests for longer each time, so a shard that starves all soon stays put.
   */
  private boolean isRelief(Progress follower) {
    return follower.reliefTicks() >= Timing.STARVED_TICKS + spreadTicks();
  }

  /**
   * A cold leader would only wake databases that it must give up again. A warm one gives its shards
   * back by degrees.
   */
  private int returnTicks() {
    return raft.isCold() ? Timing.COLD_STABLE_TICKS : Timing.STABLE_TICKS + spreadTicks();
  }

  /** Multiples of the golden ratio lie evenly, whatever the stride of the shards' numbers. */
  private int spreadTicks() {
    return (int) (raft.shard * GOLDEN_RATIO % 1 * Timing.SPREAD_TICKS);
  }

  private boolean isFit(Progress follower, int ticks) {
    return follower.fitToLeadTicks() >= ticks
        && Memberships.isVoter(raft.log.membership(), follower.follower());
  }

  private Optional<Progress> best(Predicate<Progress> acceptable, int fitTicks) {
    Membership membership = raft.log.membership();
    return followers.stream()
        .filter(each -> isFit(each, fitTicks) && acceptable.test(each))
        .max(
            Comparator.comparing(
                    (Progress each) -> each.follower().equals(membership.getPreferredLeader()))
                .thenComparingLong(Progress::match)
                // So that the followers share the shards of a node that gives up all of them.
                .thenComparing(each -> each.follower().equals(firstSuccessor.get())));
  }
}
