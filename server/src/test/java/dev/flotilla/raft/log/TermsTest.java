package dev.flotilla.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.raft.driver.LeaderLog;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Stamp;
import org.junit.jupiter.api.Test;

final class TermsTest {
  @Test
  void aCopyThatCameBySnapshotKnowsTheStampsOfEarlierTerms() {
    Rig rig = Rig.ofThree();
    Stamp first = leader(rig).appliedStamp();
    rig.machine("a").crash();
    rig.write(100);
    Stamp second = leader(rig).appliedStamp();
    rig.restartEmpty("a");
    rig.awaitAgreement("a", "b", "c");

    assertThat(second.getTermId()).isNotIn(first.getTermId(), Terms.NO_ID);
    assertThat(rig.tally("a").member.hasApplied(first)).isTrue();
    assertThat(rig.tally("a").member.hasApplied(second)).isTrue();
  }

  @Test
  void anEntryBeyondTheEndOfItsTermIsNeverOurs() {
    Rig rig = Rig.ofThree();
    Stamp last = leader(rig).appliedStamp();
    Position next = Positions.of(last.getPosition().getTerm(), last.getPosition().getIndex() + 1);
    Stamp lost = Terms.stamp(next, last.getTermId());
    assertThat(leader(rig).hasApplied(lost)).isFalse();

    rig.machine("a").crash();
    rig.write(5);
    assertThat(leader(rig).hasApplied(last)).isTrue();
    assertThat(leader(rig).hasApplied(lost)).isFalse();
  }

  @Test
  void aShardThatIsSetBackReachesTheSamePositionWithAnotherStamp() {
    Rig rig = new Rig(1, Rig.SMALL, "a");
    rig.found(Rig.SHARD, "a");
    rig.write(3);
    Stamp shared = leader(rig).appliedStamp();
    Machine machine = rig.machine("a");
    machine.crash();
    Image old = machine.disk().copy();
    machine.restart();
    rig.write(3);
    Stamp lost = leader(rig).appliedStamp();

    machine.powerLoss();
    machine.disk().restore(old);
    rig.history(Rig.SHARD).forgetAfter(3);
    machine.restart();
    rig.write(3);

    assertThat(leader(rig).appliedStamp().getPosition()).isEqualTo(lost.getPosition());
    assertThat(leader(rig).hasApplied(lost)).isFalse();
    assertThat(leader(rig).hasApplied(shared)).isTrue();

    rig.write(100);
    rig.runSeconds(1);
    LeaderLog cut = rig.driver("a").leaderLogs().getFirst();
    assertThat(cut.continues(lost.getPosition())).isFalse();
    assertThat(cut.termIdAt(lost.getPosition()).orElseThrow()).isNotEqualTo(lost.getTermId());
    assertThat(cut.termIdAt(shared.getPosition())).hasValue(shared.getTermId());
  }

  private static Replica leader(Rig rig) {
    return rig.tally(rig.awaitLeader()).member;
  }
}
