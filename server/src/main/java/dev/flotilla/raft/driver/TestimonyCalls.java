package dev.flotilla.raft.driver;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Confirmation;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.Progress;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.transport.Call;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.raft.Testimonies;
import dev.flotilla.wire.raft.TestimonyRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rounds that reads wait for, in one call to a peer for all of this node's shards. A
 * message costs far more than what it carries, so a leader asks no more followers than it needs,
 * and turns to others only when one is late. The figures are in journal/confirming-reads.md.
 */
final class TestimonyCalls {
  /** While a peer has yet to answer, the next call to it gathers rounds for this long at most. */
  private static final long GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** A peer is late once it has had this long, and twice its round trip. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1).toNanos();

  /** Heartbeats have long since made up for a call that takes longer. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private record Round(Member member, Confirmation confirmation, long number) {}

  private final Loop loop;
  private final Network network;
  private final Runnable send = this::send;
  private final List<Member> waiting = new ArrayList<>();
  private final List<Question> unsent = new ArrayList<>();

  /** By peer, the last question, unless it has ended. */
  private final Map<String, Question> open = new HashMap<>();

  private boolean isSendComing;
  private Loop.@Nullable Timer gapTimer;

  TestimonyCalls(NodeContext context) {
    this.loop = context.loop();
    this.network = context.network();
  }

  /** The member leads, and needs a round. */
  void join(Member member) {
    if (!member.awaitsTestimony) {
      member.awaitsTestimony = true;
      waiting.add(member);
      sendSoon();
    }
  }

  private void sendSoon() {
    if (!isSendComing && !waiting.isEmpty()) {
      isSendComing = true;
      loop.execute(send);
    }
  }

  private void send() {
    isSendComing = false;
    if (gapTimer != null) {
      gapTimer.cancel();
      gapTimer = null;
    }
    long now = loop.nanoTime();
    long soonestNanos = GAP_NANOS;
    int kept = 0;
    for (Member member : waiting) {
      long waitNanos = startRoundOrWait(member, now);
      member.awaitsTestimony = waitNanos > 0;
      if (member.awaitsTestimony) {
        waiting.set(kept++, member);
        soonestNanos = Math.min(soonestNanos, waitNanos);
      }
    }
    waiting.subList(kept, waiting.size()).clear();
    for (Question question : unsent) {
      open.put(question.peer, question);
      network.call(question.peer, question);
    }
    unsent.clear();
    if (kept > 0) {
      gapTimer = loop.schedule(Duration.ofNanos(soonestNanos), this::sendSoon);
    }
  }

  /** Returns how long the member must still wait for its witnesses' gaps, or 0. */
  private long startRoundOrWait(Member member, long now) {
    if (!(member.raft.role() instanceof Leader leader && leader.confirmation.needsRound())) {
      return 0;
    }
    List<Progress> witnesses = leader.confirmation.witnesses();
    for (Progress witness : witnesses) {
      Question last = open.get(witness.follower());
      if (last != null && now - last.sentNanos < GAP_NANOS) {
        return last.sentNanos + GAP_NANOS - now;
      }
    }
    Round round = new Round(member, leader.confirmation, leader.confirmation.startRound());
    for (Progress witness : witnesses) {
      questionFor(witness, now).rounds.add(round);
    }
    return 0;
  }

  private Question questionFor(Progress witness, long now) {
    for (Question question : unsent) {
      if (question.peer.equals(witness.follower())) {
        return question;
      }
    }
    unsent.add(new Question(witness, now));
    return unsent.getLast();
  }

  /** One call. */
  private final class Question implements Call {
    final String peer;
    final List<Round> rounds = new ArrayList<>();
    final long sentNanos;
    private final Loop.Timer lateness;

    Question(Progress witness, long now) {
      this.peer = witness.follower();
      this.sentNanos = now;
      this.lateness =
          loop.schedule(
              Duration.ofNanos(PATIENCE_NANOS + 2 * witness.roundTripNanos()), this::askOthers);
    }

    @Override
    public Method<?, ?> method() {
      return PeerCalls.TESTIFY;
    }

    @Override
    public long deadlineNanos() {
      return sentNanos + TIMEOUT_NANOS;
    }

    @Override
    public int requestBytes() {
      return rounds.size() * Integer.BYTES;
    }

    @Override
    public void writeRequest(Buffer out) {
      for (Round round : rounds) {
        WireWriter.number(out, TestimonyRequest.SHARDS_FIELD_NUMBER, round.member.shard());
      }
    }

    @Override
    public void onAnswer(Buffer bytes) throws IOException {
      Testimonies answer = Testimonies.parser().parseFrom(bytes.array(), 0, bytes.size());
      if (answer.getTestimoniesCount() != rounds.size()) {
        throw new IOException("it did not testify for each shard");
      }
      end();
      for (int i = 0; i < rounds.size(); i++) {
        Round round = rounds.get(i);
        round.confirmation.onTestimony(peer, round.number, answer.getTestimonies(i));
        round.member.advanceReads();
      }
    }

    @Override
    public void onFailure(Failure failure) {
      end();
      askOthers();
    }

    private void end() {
      lateness.cancel();
      open.remove(peer, this);
      sendSoon();
    }

    private void askOthers() {
      for (Round round : rounds) {
        round.confirmation.doubt(peer, round.number);
        round.member.advanceReads();
      }
      sendSoon();
    }
  }
}
