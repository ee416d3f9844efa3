package dev.flotilla.raft.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.raft.Rig;
import dev.flotilla.sim.Machine;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.ReplicaRecord;
import org.junit.jupiter.api.Test;

class FormatTest {
  @Test
  void aReplicaOfANewerFormatIsRefused() {
    Rig rig = Rig.ofThree(1, Rig.SMALL);
    Machine machine = rig.machine("a");
    machine.crash();
    byte[] record = ReplicaRecord.newBuilder().setFormat(99).build().toByteArray();
    machine.disk().tamper(new Batch().put(Space.LOG, RaftKeys.record(1234), record));

    assertThatThrownBy(
            () -> {
              machine.restart();
              rig.runSeconds(1);
            })
        .hasStackTraceContaining("shard 1234 was stored by a later release");
  }
}
