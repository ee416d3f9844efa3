package dev.flotilla.raft.driver;

import static java.util.stream.Collectors.partitioningBy;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Follower;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.Pacing;
import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out what the cores have decided, once for each turn of the loop: one sync for all shards,
 * one envelope for each peer, and then a slice of applying.
 */
public final class RaftDriver {
  /** Queries wait for a slice of applying, spilling or checkpointing, so it ends after this. */
  static final long SLICE_NANOS = Duration.ofNanos(500_000).toNanos();

  /**
   * A backlog gets as many slices in a turn as the loop's other work took, up to this. After a
   * restart that work is mostly queries which wait for the backlog, and it would starve it.
   */
  private static final int MAX_SLICES = 200;

  private record Written(Member member, long term, long index) {}

  public final Pacing pacing = new Pacing();

  final Rounds rounds = new Rounds();
  final LeaderAckCalls acks;

  private final NodeContext context;
  private final int applyBytes;
  private final long startNanos;
  private final Runnable turn = this::run;
  private final Outbox early = new Outbox();
  private List<Member> awake = new ArrayList<>();
  private List<Member> running = new ArrayList<>();

  private final List<Member> nextRound = new ArrayList<>();
  private boolean isTurnComing;
  private int slicesInNextTurn = 1;
  private long yieldedNanos;
  private Loop.@Nullable Timer roundTimer;
  private long roundDue;

  /** Members with work left over. They wait until the loop has looked at its sockets. */
  private final Set<Member> unfinished = new LinkedHashSet<>();

  public RaftDriver(NodeContext context, Tuning tuning) {
    this.context = context;
    this.acks = new LeaderAckCalls(context);
    this.applyBytes = tuning.applyBytes();
    this.startNanos = context.loop().nanoTime();
  }

  /** The cores' time. It starts at 0, so it can be compared without fear of overflow. */
  public long now() {
    return context.loop().nanoTime() - startNanos;
  }

  public void wake(Member member) {
    if (!member.isAwake) {
      member.isAwake = true;
      awake.add(member);
      turnSoon();
    }
  }

  /** The member has proposals to append. */
  void joinRound(Member member) {
    if (!member.isInRound) {
      member.isInRound = true;
      nextRound.add(member);
    }
    if (isTurnComing) {
      return;
    }
    long delayNanos = rounds.delayNanos(now(), /* syncsAnyway= */ false);
    if (delayNanos == 0) {
      turnSoon();
    } else {
      turnAfter(delayNanos);
    }
  }

  /** Completes once the members that are awake now have been written and synced. */
  public CompletableFuture<Void> nextSync() {
    return CompletableFuture.supplyAsync(context.store()::sync, context.loop())
        .thenCompose(synced -> synced);
  }

  /** Logs now, and not in the next turn, all that the cores have decided. */
  void writeNow() {
    writeAndSend(awake);
  }

  private void turnSoon() {
    if (!isTurnComing) {
      isTurnComing = true;
      context.loop().execute(turn);
    }
  }

  private void turnAfter(long nanos) {
    long due = now() + nanos;
    if (roundTimer != null && due < roundDue - SLICE_NANOS) {
      cancelRoundTimer();
    }
    if (roundTimer == null) {
      roundDue = due;
      roundTimer =
          context
              .loop()
              .schedule(
                  Duration.ofNanos(nanos),
                  () -> {
                    roundTimer = null;
                    turnSoon();
                  });
    }
  }

  private void cancelRoundTimer() {
    if (roundTimer != null) {
      roundTimer.cancel();
      roundTimer = null;
    }
  }

  private void startRoundIfDue() {
    boolean syncsAnyway = false;
    for (Member member : awake) {
      syncsAnyway |= member.raft.log.hasUnwritten();
    }
    long now = now();
    long delayNanos = rounds.delayNanos(now, syncsAnyway);
    if (delayNanos > 0) {
      turnAfter(rounds.delayNanos(now, /* syncsAnyway= */ false));
      return;
    }
    cancelRoundTimer();
    rounds.onRound(now);
    for (Member member : nextRound) {
      member.isInRound = false;
      member.appendProposals();
      wake(member);
    }
    nextRound.clear();
  }

  private void run() {
    if (!nextRound.isEmpty()) {
      startRoundIfDue();
    }
    isTurnComing = false;
    List<Member> members = awake;
    awake = running;
    running = members;
    for (Member member : members) {
      member.isAwake = false;
    }
    writeAndSend(members);
    applySlice(members);
    members.clear();
    pacing.giveTurns(now());
  }

  private void writeAndSend(List<Member> members) {
    Batch batch = new Batch();
    Outbox late = new Outbox();
    List<Written> written = new ArrayList<>();
    for (Member member : members) {
      Raft raft = member.raft;
      if (raft.drain(batch, early, late) && !(raft.role() instanceof Follower)) {
        written.add(new Written(member, raft.term(), raft.log.lastIndex()));
      }
    }
    // A leader's entries travel while its own disk works.
    early.send(context.network());
    context.store().write(batch);
    if (!written.isEmpty() || !late.isEmpty()) {
      Store store = context.store();
      Futures.on(
          context.loop(),
          written.isEmpty() && late.isUnhurried() ? store.syncUnhurried() : store.sync(),
          _ -> onSynced(written, late));
    }
  }

  private void onSynced(List<Written> written, Outbox late) {
    late.send(context.network());
    for (Written each : written) {
      each.member.raft.onSynced(each.term, each.index, now());
      each.member.settle();
    }
  }

  /**
   * Each member gets a share of the first slice, so a long backlog does not hold up a short one.
   */
  private void applySlice(List<Member> members) {
    int busy = 0;
    for (Member member : members) {
      busy += member.hasBacklog() ? 1 : 0;
    }
    int shares = Math.max(1, busy);
    int bytes = Math.max(1, applyBytes / shares);
    for (Member member : members) {
      boolean hadBacklog = member.hasBacklog();
      member.apply(bytes, SLICE_NANOS / shares);
      if (member.hasBacklog()
          || member.raft.log.shouldSpill()
          || (member.raft.role() instanceof Leader leader
              && (leader.canSendMore() || (hadBacklog && leader.isHandingOver())))) {
        continueLater(member);
      }
    }
    if (slicesInNextTurn > 1) {
      applyMore(members, slicesInNextTurn - 1);
    }
    slicesInNextTurn = 1;
    yieldedNanos = now();
  }

  /**
   * Queries wait only for leaders, so those go first. The others get all the time that is left,
   * since a follower that stays behind fills the memory that the node's logs share.
   */
  private void applyMore(List<Member> members, int slices) {
    long deadline = now() + slices * SLICE_NANOS;
    Map<Boolean, List<Member>> byLeading =
        members.stream()
            .filter(Member::hasBacklog)
            .collect(partitioningBy(member -> member.raft.role() instanceof Leader));
    for (List<Member> behind : List.of(byLeading.get(true), byLeading.get(false))) {
      for (int i = 0; i < behind.size() && now() < deadline; i++) {
        int bytes = Math.max(1, slices * applyBytes / behind.size());
        behind.get(i).apply(bytes, (deadline - now()) / (behind.size() - i));
      }
    }
  }

  private void continueLater(Member member) {
    if (unfinished.isEmpty()) {
      context
          .loop()
          .schedule(
              Duration.ZERO,
              () -> {
                slicesInNextTurn = Math.clamp((now() - yieldedNanos) / SLICE_NANOS, 1, MAX_SLICES);
                unfinished.forEach(this::wake);
                unfinished.clear();
              });
    }
    unfinished.add(member);
  }
}
