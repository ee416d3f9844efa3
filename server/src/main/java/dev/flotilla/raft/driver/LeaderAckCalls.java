package dev.flotilla.raft.driver;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Confirmation;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.Progress;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Call;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.raft.LeaderAck;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the rounds that reads wait for, in one call to a peer for all of this node's shards. A
 * message costs far more than what it carries, so a leader asks no more followers than it needs,
 * and turns to others only when one is late. The figures are in journal/confirming-reads.md.
 */
final class LeaderAckCalls {
  /** A peer is late once it has had this long, and twice its round trip. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1).toNanos();

  /** Heartbeats have long since made up for a call that takes longer. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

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
  private final List<Question> unsent = new ArrayList<>();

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
    for (Question question : unsent) {
      network.call(question.peer, question);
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

  private Question questionFor(Progress witness, Method<?, ?> way) {
    for (Question question : unsent) {
      if (question.peer.equals(witness.follower())) {
        return question;
      }
    }
    unsent.add(new Question(witness, way));
    return unsent.getLast();
  }

  /** One call. */
  private final class Question implements Call {
    final String peer;
    final List<Round> rounds = new ArrayList<>();
    private final Method<?, ?> way;
    private final long deadlineNanos = loop.nanoTime() + TIMEOUT_NANOS;
    private Loop.Timer lateness;

    Question(Progress witness, Method<?, ?> way) {
      this.way = way;
      this.peer = witness.follower();
      this.lateness =
          loop.schedule(
              Duration.ofNanos(PATIENCE_NANOS + 2 * witness.roundTripNanos()), this::lookOnceMore);
    }

    @Override
    public Method<?, ?> method() {
      return way;
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    @Override
    public int requestBytes() {
      return rounds.size() * Integer.BYTES;
    }

    @Override
    public void writeRequest(Buffer out) {
      for (Round round : rounds) {
        LeaderAckCodec.writeQuestion(out, round.member.shard());
      }
    }

    @Override
    public void onAnswer(Buffer bytes) throws IOException {
      List<LeaderAck> answer = codec.readAnswer(bytes);
      if (answer.size() != rounds.size()) {
        throw new IOException("it gave no ack for each shard");
      }
      lateness.cancel();
      for (int i = 0; i < rounds.size(); i++) {
        Round round = rounds.get(i);
        if (round.isCurrent()) {
          round.confirmation.onAck(peer, round.number, answer.get(i));
        }
        round.member.advanceReads();
      }
    }

    @Override
    public void onFailure(Failure failure) {
      lateness.cancel();
      askOthers();
    }

    /** On a busy loop the answer is often in the socket, and a timer waits until that is read. */
    private void lookOnceMore() {
      lateness = loop.schedule(Duration.ZERO, this::askOthers);
    }

    private void askOthers() {
      for (Round round : rounds) {
        round.confirmation.doubt(peer, round.number);
        round.member.advanceReads();
      }
    }
  }
}
