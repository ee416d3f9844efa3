package dev.flotilla.raft;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Topologies;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.placer.FleetNodes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class KnownBugsTest {
  /** What {@link Tally} throws. */
  private static final String LOST = "a leader lacks an acknowledged write";

  private final Rig rig = Rig.ofThree(1, Rig.small(Duration.ofSeconds(20)));

  @Test
  @ExpectedToFail(LOST)
  void aNodeWithEveryRoleServesNothingFromItsDiskOfAFleetOfOne() {
    String first = "site-1-a";
    List<String> all = List.of(first, "site-2-a", "site-3-a");
    Rig grown = new Rig(1, Rig.SMALL, Topologies.fleet(3, 1, 1));
    grown.found(SHARD, first);
    grown.write(3);
    Image old = grown.machine(first).disk().copy();
    grown.moveTo(SHARD, all);
    grown.write(3);
    all.forEach(host -> grown.machine(host).crash());

    // The central store was on that disk too, so the sequencer knows only the first host.
    FleetNodes nodes =
        FleetNodes.newBuilder().addAllNodes(Topologies.fleet(1, 1, 1).records()).build();
    grown
        .world
        .context("central-a")
        .network()
        .serve(FleetCalls.NODES, (_, _) -> CompletableFuture.completedFuture(nodes));
    grown.machine(first).disk().restore(old);
    grown.machine(first).setFleetFile(Topologies.fleet(1, 1, 1));
    grown.machine(first).restart();

    grown.runSeconds(20);
    assertThat(grown.leader()).isEmpty();
  }

  @Test
  @ExpectedToFail("the sound copy")
  void aFlippedRecordDoesNotSpreadWhenBothOtherCopiesNeedASnapshot() {
    rig.machine("c").crash();
    rig.write(1_000);
    rig.runSeconds(3);
    byte[] key = Tally.slotKey(SHARD, 0);
    ByteString sound = rig.state("a", SHARD).get(ByteString.copyFrom(key));
    byte[] flipped = sound.toByteArray();
    flipped[0] ^= 1;
    rig.world.context("a").store().write(new Batch().put(Space.STATE, key, flipped));
    rig.restartEmpty("b");
    rig.machine("c").restart();

    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.state("c", SHARD).get(ByteString.copyFrom(key)))
        .as("the sound copy")
        .isEqualTo(sound);
  }
}
