package dev.flotilla.raft.driver;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Confirmation;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.Progress;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.raft.LeaderAck;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the rounds that reads wait for, in one call to a peer for all of this node's shards. A
 * message costs far more than what it carries, so a leader asks no more followers than it needs,
 * and turns to others only when one is late. The figures are in journal/confirming-reads.md.
 */
final class LeaderAckCalls {
  private static final List<Method<?, ?>> WAYS =
      List.of(
          PeerCalls.LEADER_ACK,
          PeerCalls.LEADER_ACK.on(Lane.BACK),
          PeerCalls.LEADER_ACK.on(Lane.REPLICATION),
          PeerCalls.LEADER_ACK.on(Lane.RECEIPT));

  private record Round(Member member, Confirmation confirmation, long number) {
    /** An answer can outlive its leader, and even the members of its shard. */
    boolean isCurrent() {
      return member.raft.role() instanceof Leader leader && leader.confirmation == confirmation;
    }
  }

  private final Loop loop;
  private final Network network;
  private final LeaderAckCodec codec = new LeaderAckCodec();
  private final Runnable send = this::send;
  private final List<Member> waiting = new ArrayList<>();
  private final List<AckRequest> unsent = new ArrayList<>();

  LeaderAckCalls(NodeContext context) {
    this.loop = context.loop();
    this.network = context.network();
  }

  /** The member leads, and needs a round. Those that join in one turn share their calls. */
  void join(Member member) {
    if (!member.awaitsAck) {
      member.awaitsAck = true;
      waiting.add(member);
      if (waiting.size() == 1) {
        loop.execute(send);
      }
    }
  }

  private void send() {
    for (Member member : waiting) {
      member.awaitsAck = false;
      if (member.raft.role() instanceof Leader leader && leader.confirmation.needsRound()) {
        Round round = new Round(member, leader.confirmation, leader.confirmation.startRound());
        if (!trySharePacket(round)) {
          for (Progress witness : leader.confirmation.witnesses()) {
            questionFor(witness, PeerCalls.LEADER_ACK).rounds.add(round);
          }
        }
      }
    }
    waiting.clear();
    for (AckRequest request : unsent) {
      network.call(request.peer, request);
    }
    unsent.clear();
  }

  /** Asks a follower to which a packet is leaving anyway, if its word is enough. */
  private boolean trySharePacket(Round round) {
    for (Progress witness : round.confirmation.soleWitnesses()) {
      for (Method<?, ?> way : WAYS) {
        if (network.isAboutToSend(witness.follower(), way.lane())) {
          questionFor(witness, way).rounds.add(round);
          return true;
        }
      }
    }
    return false;
  }

  private AckRequest questionFor(Progress witness, Method<?, ?> way) {
    for (AckRequest request : unsent) {
      if (request.peer.equals(witness.follower())) {
        return request;
      }
    }
    unsent.add(new AckRequest(witness, way));
    return unsent.getLast();
  }

  private final class AckRequest extends LeaderAckCall {
    final List<Round> rounds = new ArrayList<>();

    AckRequest(Progress witness, Method<?, ?> way) {
      super(loop, codec, way, witness.follower(), witness.roundTripNanos());
    }

    @Override
    int shardCount() {
      return rounds.size();
    }

    @Override
    int shardAt(int index) {
      return rounds.get(index).member.shard();
    }

    @Override
    void onAck(int index, LeaderAck ack) {
      Round round = rounds.get(index);
      if (round.isCurrent()) {
        round.confirmation.onAck(peer, round.number, ack);
      }
      round.member.advanceReads();
    }

    @Override
    void askOthers() {
      for (Round round : rounds) {
        round.confirmation.doubt(peer, round.number);
        round.member.advanceReads();
      }
    }
  }
}
