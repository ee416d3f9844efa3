package dev.flotilla.raft.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.raft.core.PublishedRole;
import dev.flotilla.raft.core.PublishedRole.Leading;
import dev.flotilla.raft.core.PublishedRole.Witness;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.LoopNetwork;
import dev.flotilla.wire.raft.LeaderAck;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has this node's leaders confirmed for the reads of one loop, to which it belongs.
 *
 * <p>The loop asks a follower itself, in one call for all its shards, if it has a connection to one
 * whose ack is enough. Otherwise, and as soon as that follower is late or refuses, the leader runs
 * one of its own rounds on the node's loop.
 */
public final class Confirmations {
  /** A read. It hears on this loop, in a later task. */
  public interface Waiter {
    void onConfirmed(boolean isLeader);
  }

  /**
   * Calls to a distant follower are half its round trip apart, up to this, and twice as far on a
   * busy node. Each wakes both nodes twice, and a read that waits that long anyway can wait a
   * little for company. A client with one read at a time never does. The figures are in
   * journal/query-links.md.
   */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  /** A shorter pause would cost more than it saves. */
  private static final long LEAST_PAUSE_NANOS = MAX_PAUSE_NANOS / 2;

  private final Loop loop;
  private final LoopNetwork network;
  private final IntFunction<@Nullable Member> members;
  private final Executor toNodeLoop;
  private final Executor fromNodeLoop;
  private final LeaderAckCodec codec = new LeaderAckCodec();
  private final Runnable send = this::send;

  /** The rounds of the next call. No read may join one that has left. */
  private final IntObjectMap<Round> byShard = new IntObjectHashMap<>();

  private final List<Round> unsent = new ArrayList<>();
  private final List<AckRequest> requests = new ArrayList<>();

  /** Each follower, once for each call that it is late with. */
  private final Multiset<String> late = HashMultiset.create();

  private long pausedUntilNanos;

  /** Any thread may use {@code members}. */
  public Confirmations(
      Loop loop, Loop nodeLoop, LoopNetwork network, IntFunction<@Nullable Member> members) {
    this.loop = loop;
    this.network = network;
    this.members = members;
    this.pausedUntilNanos = loop.nanoTime();
    if (loop.equals(nodeLoop)) {
      this.toNodeLoop = Runnable::run;
      this.fromNodeLoop = loop;
    } else {
      Bridge bridge = new Bridge(loop, nodeLoop);
      this.toNodeLoop = bridge::send;
      this.fromNodeLoop = bridge::sendBack;
    }
  }

  /** Whether this node leads the shard, in that era or a later one. */
  public boolean leads(int shard, int era) {
    Leading leading = leading(shard);
    return leading != null && leading.era() >= era;
  }

  /** Whether it leads, and is a quorum by itself or with the node that has given the ack. */
  public boolean isConfirmedBy(int shard, String node, LeaderAck ack) {
    Leading leading = leading(shard);
    return leading != null && (leading.isOwnQuorum() || leading.isConfirmedBy(node, ack));
  }

  private @Nullable Leading leading(int shard) {
    Member member = members.apply(shard);
    PublishedRole role = member == null ? null : member.raft.published();
    return role instanceof Leading leading ? leading : null;
  }

  /** See {@link Replica#confirmLeadership}. Call it only for a shard that this node has led. */
  public void confirm(int shard, Waiter waiter) {
    loop.checkOwner();
    Round round = byShard.get(shard);
    if (round == null) {
      round = new Round(shard);
      byShard.put(shard, round);
      unsent.add(round);
      if (unsent.size() == 1) {
        sendSoon();
      }
    }
    round.waiters.add(waiter);
  }

  private void sendSoon() {
    long leftNanos = pausedUntilNanos - loop.nanoTime();
    if (leftNanos > 0) {
      loop.schedule(Duration.ofNanos(leftNanos), send);
    } else {
      loop.execute(send);
    }
  }

  private void send() {
    for (Round round : unsent) {
      byShard.remove(round.shard);
      Leading leading = leading(round.shard);
      AckRequest request = leading == null ? null : requestAmong(leading.nearest());
      if (request == null) {
        round.askLeader();
      } else {
        request.rounds.add(round);
      }
    }
    unsent.clear();
    long pauseNanos = requests.isEmpty() ? 0 : MAX_PAUSE_NANOS;
    for (AckRequest request : requests) {
      network.call(request.peer, request);
      pauseNanos = Math.min(pauseNanos, request.roundTripNanos / 2);
    }
    requests.clear();
    if (pauseNanos >= LEAST_PAUSE_NANOS) {
      pausedUntilNanos = loop.nanoTime() + (loop.isNodeBusy() ? 2 * pauseNanos : pauseNanos);
    }
  }

  /** The choice prefers a call that is being made, and then a packet that is leaving anyway. */
  private @Nullable AckRequest requestAmong(List<Witness> witnesses) {
    for (AckRequest request : requests) {
      for (Witness witness : witnesses) {
        if (witness.name().equals(request.peer)) {
          return request;
        }
      }
    }
    Witness chosen = null;
    for (Witness witness : witnesses) {
      boolean isBetter = chosen == null || network.isAboutToSend(witness.name());
      if (isBetter && !late.contains(witness.name()) && network.isOpen(witness.name())) {
        chosen = witness;
      }
    }
    if (chosen == null) {
      return null;
    }
    requests.add(new AckRequest(chosen));
    return requests.getLast();
  }

  /** One shard's reads of one call. The follower's ack or the leader's round ends it. */
  private final class Round implements Completion {
    final int shard;
    final List<Waiter> waiters = new ArrayList<>(2);
    private boolean hasAskedLeader;
    private boolean isOver;

    Round(int shard) {
      this.shard = shard;
    }

    void askLeader() {
      if (!hasAskedLeader) {
        hasAskedLeader = true;
        toNodeLoop.execute(() -> requireNonNull(members.apply(shard)).confirmLeadership(this));
      }
    }

    @Override
    public void onDone() {
      fromNodeLoop.execute(() -> end(true));
    }

    @Override
    public void onFailed(Failure notLeader) {
      fromNodeLoop.execute(() -> end(false));
    }

    void end(boolean isLeader) {
      if (!isOver) {
        isOver = true;
        waiters.forEach(waiter -> waiter.onConfirmed(isLeader));
      }
    }
  }

  private final class AckRequest extends LeaderAckCall {
    final List<Round> rounds = new ArrayList<>();
    final long roundTripNanos;
    private boolean isLate;

    AckRequest(Witness witness) {
      super(loop, codec, PeerCalls.LEADER_ACK, witness.name(), witness.roundTripNanos());
      this.roundTripNanos = witness.roundTripNanos();
    }

    @Override
    int shardCount() {
      return rounds.size();
    }

    @Override
    int shardAt(int index) {
      return rounds.get(index).shard;
    }

    /** The leader counts itself as it is now, which is after the reads came. */
    @Override
    void onAck(int index, LeaderAck ack) {
      Round round = rounds.get(index);
      if (isConfirmedBy(round.shard, peer, ack)) {
        round.end(true);
      } else {
        round.askLeader();
      }
    }

    @Override
    void askOthers() {
      if (!isLate) {
        isLate = true;
        late.add(peer);
      }
      rounds.forEach(Round::askLeader);
    }

    @Override
    void onEnded() {
      if (isLate) {
        late.remove(peer);
      }
    }
  }
}
