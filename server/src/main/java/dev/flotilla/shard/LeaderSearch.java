package dev.flotilla.shard;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.shard.Detour;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes one call to a shard's leader, which it finds by redirect among the members. It resends only
 * when the last sending is known to have done nothing. Once ended, it can be started again.
 */
public abstract class LeaderSearch {
  /** How long a call looks for a leader. It covers an election, with a split vote or two. */
  private static final long SEARCH_NANOS = Duration.ofSeconds(5).toNanos();

  /** A member that took this long to turn a call away was leading, so the search starts anew. */
  private static final long HELD_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext context;
  private final Method<?, ?> method;
  private final Leaders leaders;
  private final ShardClient.Directory directory;

  private int shard;
  private long deadlineNanos;
  private long searchStartNanos;
  private int membersTried;
  private boolean redirected;

  // The last sending.
  private String node = "";
  private long sentNanos;

  /** The follower that it went through, or empty. */
  private String through = "";

  /** The members that could not be reached. */
  private final Set<String> unreachable = new HashSet<>();

  /** What a member that has halted said, or empty. */
  private String halt = "";

  protected LeaderSearch(ShardClient client, Method<?, ?> method) {
    this.method = method;
    this.context = client.context;
    this.leaders = client.leaders;
    this.directory = client.directory();
  }

  /** Sends the call, which leads to {@link #onAnswered} or {@link #onFailed}. */
  protected abstract void send(String node, long leftNanos);

  /** The same, by {@link Detours#call}, once it has added the request. */
  protected abstract void sendByDetour(String follower, Detour.Builder detour, long leftNanos);

  /** Ends the call with a failure of {@link ShardClient#call}. */
  protected abstract void giveUp(Failure failure);

  public final void start(int shard, long nowNanos, long deadlineNanos) {
    startSentTo("", shard, nowNanos, deadlineNanos);
    begin(nowNanos);
  }

  /**
   * Starts with a sending that the caller makes itself. Only this may be called on another loop.
   */
  public final void startSentTo(String member, int shard, long nowNanos, long deadlineNanos) {
    this.shard = shard;
    this.unreachable.clear();
    this.halt = "";
    this.searchStartNanos = nowNanos;
    this.deadlineNanos = deadlineNanos;
    this.membersTried = 0;
    this.redirected = false;
    this.node = member;
    this.through = "";
    this.sentNanos = nowNanos;
  }

  public final void onAnswered() {
    context.loop().checkOwner();
    leaders.onFound(shard, node);
    if (!through.isEmpty()) {
      leaders.onDetour(node, through);
    }
  }

  public final void onFailed(Failure failure) {
    context.loop().checkOwner();
    boolean wasDirect = through.isEmpty();
    if (!wasDirect && (failure.code() == Code.UNREACHABLE || failure.mayHaveApplied())) {
      leaders.forgetDetour(node);
    }
    if (failure.code() != Code.NOT_LEADER && failure.code() != Code.UNREACHABLE) {
      if (failure.mayHaveApplied()) {
        leaders.forget(shard, node);
      } else if (failure.code().httpStatus() < 500) {
        onAnswered();
      }
      giveUp(failure);
      return;
    }
    long now = context.loop().nanoTime();
    if (failure.code() == Code.UNREACHABLE && wasDirect && Detours.allow(method)) {
      unreachable.add(node);
      String follower = leaders.detourTo(node);
      if (follower != null && !isOutOfTime()) {
        sendThrough(follower, node, now);
        return;
      }
    }
    leaders.forget(shard, node);
    String hint = failure.leader();
    if (failure.redirect() == Advice.HALTED) {
      halt = failure.getMessage();
    }
    if (failure.code() == Code.NOT_LEADER && now - sentNanos > HELD_NANOS) {
      searchStartNanos = now;
    }
    if (isOutOfTime()) {
      giveUp(noLeader());
    } else if (wasDirect
        && isCutOff(hint)
        && now - searchStartNanos >= Detours.patience(method).toNanos()) {
      sendThrough(node, hint, now);
    } else if (!redirected && !hint.equals(node) && context.topology().isInService(hint)) {
      // One redirect at a time, because during an election two members can name each other.
      redirected = true;
      sendTo(hint, now);
    } else {
      tryNextMember();
    }
  }

  /** After a pause between passes over the members. */
  final void resume() {
    if (isOutOfTime()) {
      giveUp(noLeader());
    } else {
      begin(context.loop().nanoTime());
    }
  }

  final boolean isOutOfTime() {
    long now = context.loop().nanoTime();
    return now - searchStartNanos >= SEARCH_NANOS || deadlineNanos - now <= Leaders.PAUSE.toNanos();
  }

  private void begin(long nowNanos) {
    context.loop().checkOwner();
    membersTried = 0;
    redirected = false;
    String leader = leaders.of(shard);
    if (leader == null) {
      tryNextMember();
    } else if (context.topology().isActive(leader)) {
      sendTo(leader, nowNanos);
    } else {
      sendIfStillMember(leader);
    }
  }

  /**
   * The leader may have been drained since it last answered, and a machine that is off is slow to
   * fail.
   */
  private void sendIfStillMember(String leader) {
    withPlacement(placement -> {
      if (placement.getMembersList().contains(leader)) {
        sendTo(leader, context.loop().nanoTime());
      } else {
        leaders.forget(shard, leader);
        tryNextMember();
      }
    });
  }

  private void sendTo(String member, long nowNanos) {
    node = member;
    through = "";
    sentNanos = nowNanos;
    send(member, deadlineNanos - nowNanos);
  }

  private boolean isCutOff(String leader) {
    return unreachable.contains(leader) && !node.equals(context.name());
  }

  private void sendThrough(String follower, String leader, long nowNanos) {
    node = leader;
    through = follower;
    sentNanos = nowNanos;
    Detour.Builder detour = Detour.newBuilder().setLeader(node).setMethod(method.number());
    sendByDetour(follower, detour, deadlineNanos - nowNanos);
  }

  private void tryNextMember() {
    redirected = false;
    withPlacement(placement -> {
      if (membersTried < placement.getMembersCount()) {
        sendTo(placement.getMembers(membersTried++), context.loop().nanoTime());
      } else if (halt.isEmpty()) {
        leaders.await(shard, this);
      } else {
        giveUp(noLeader());
      }
    });
  }

  private void withPlacement(Consumer<Placement> next) {
    directory
        .placement(shard)
        .whenComplete((placement, thrown) ->
            context
                .loop()
                .runOrHalt(
                    thrown == null
                        ? () -> next.accept(placement)
                        : () -> giveUp(Failure.of(thrown))));
  }

  private Failure noLeader() {
    return Code.UNAVAILABLE.because(
        halt.isEmpty() ? "shard " + shard + " has no leader within reach" : halt);
  }
}
