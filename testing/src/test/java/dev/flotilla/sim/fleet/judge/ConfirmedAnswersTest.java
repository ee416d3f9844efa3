package dev.flotilla.sim.fleet.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.VoteReply;
import dev.flotilla.wire.raft.VoteRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whether the judge takes b's word for a, which leads term 2, after b had a part in term 3. */
final class ConfirmedAnswersTest {
  private static final int SHARD = 1020;

  @AutoClose private final OneShard rig = new OneShard();
  private final ConfirmedAnswers judge = new ConfirmedAnswers(rig.world);

  @BeforeEach
  void aLeads() {
    lead(rig.a, 2);
  }

  @Test
  void aCandidacyBindsUntilItsDiskIsLost() {
    stand();
    assertThat(takesTheWord()).isFalse();

    rig.b.crash();
    rig.b.restart();
    rig.runSeconds(1);
    assertThat(takesTheWord()).isFalse();

    loseTheDisk();
    assertThat(takesTheWord()).isTrue();
  }

  @Test
  void aCandidacyThatWasWonOutlastsItsDisk() {
    stand();
    lead(rig.b, 3);
    loseTheDisk();

    assertThat(takesTheWord()).isFalse();
  }

  @Test
  void aVoteForAnotherOutlastsItsDisk() {
    send(rig.b, inTerm(3).setVoteReply(VoteReply.newBuilder().setGranted(true)));
    loseTheDisk();

    assertThat(takesTheWord()).isFalse();
  }

  private void stand() {
    send(rig.b, inTerm(3).setVoteRequest(VoteRequest.getDefaultInstance()));
  }

  private void lead(Machine leader, long term) {
    RaftMessage.Builder message = inTerm(term);
    message.getHeartbeatBuilder();
    send(leader, message);
  }

  private void loseTheDisk() {
    OneShard.restartEmpty(rig.b);
    rig.runSeconds(1);
  }

  private static RaftMessage.Builder inTerm(long term) {
    return RaftMessage.newBuilder().setShard(SHARD).setTerm(term);
  }

  private void send(Machine from, RaftMessage.Builder message) {
    judge.onRaft(from.name(), rig.c.name(), message.build());
  }

  private boolean takesTheWord() {
    return judge.isTrue(
        rig.b.name(), rig.a.name(), SHARD, LeaderAck.newBuilder().setTerm(2).build());
  }
}
