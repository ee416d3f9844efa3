package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.OneShard;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A shard's era is the one that the catalog has published, whatever its members' disks say. */
class CatalogEraTest {
  private final OneShard shard = new OneShard();
  private final Machine a = shard.a;
  private final Machine b = shard.b;
  private final Machine c = shard.c;

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void hostsElectNoLeaderOfAnEarlierEra() {
    overrideAndKeepOnlyDisksFromBefore();
    a.restart();
    c.restart();
    shard.runSeconds(10);

    assertThat(rolesOfAAndC()).doesNotContain("leader");
    assertThat(shard.world.awaitFailure(shard.countAt(a)).code()).isEqualTo(Code.UNAVAILABLE);

    b.restart();
    shard.awaitThreeCopies();
    assertThat(shard.count()).isEqualTo(8);
  }

  @Test
  void norDoTheyIfOnlyAWitnessIsInReach() {
    overrideAndKeepOnlyDisksFromBefore();
    List<String> two = List.of(a.name(), c.name());
    shard
        .world
        .network()
        .dropIf(it ->
            two.contains(it.from()) != two.contains(it.to())
                && !it.method().equals(ReplicaCalls.RECALL_OBSERVED_COMMITS));

    a.restart();
    c.restart();
    shard.runSeconds(10);

    assertThat(rolesOfAAndC()).doesNotContain("leader");
  }

  @Test
  void norIfNobodyIs() {
    overrideAndKeepOnlyDisksFromBefore();
    shard.world.network().isolate(a.name(), c.name());

    a.restart();
    c.restart();
    shard.runSeconds(10);

    assertThat(rolesOfAAndC()).doesNotContain("leader");
    assertThat(shard.fleet.reports().get(a.name()).getStuckList())
        .anyMatch(it -> it.contains("waits to hear from " + b.name()));
  }

  /** With a's left disk they are a quorum, and all see just what a plain restart would show. */
  @Test
  @ExpectedToFail("not to contain")
  void norIfTheRoutingReplicasInReachHaveMissedTheOverrideToo() {
    List<Machine> unaware =
        shard.fleet.edges().stream()
            .filter(it -> !List.of(a, b, c, shard.client).contains(it))
            .limit(2)
            .toList();
    overrideAndKeepOnlyDisksFromBefore(unaware);
    List<Machine> side = Stream.concat(Stream.of(a, c), unaware.stream()).toList();
    shard.world.network().isolate(side.stream().map(Machine::name).toArray(String[]::new));

    side.forEach(Machine::restart);
    shard.runSeconds(10);

    assertThat(rolesOfAAndC()).doesNotContain("leader");
  }

  @Test
  void aPlainRestartBesideAMemberThatIsDownNeedsOnlyTheRoutingReplicas() {
    shard.write(3);
    shard.world.machine("control-1").crash();
    shard.world.machine("control-2").crash();
    b.crash();
    a.restart();
    c.restart();
    shard.runSeconds(2);

    assertThat(rolesOfAAndC()).contains("leader");
    assertThat(shard.count()).isEqualTo(3);
  }

  @Test
  void andOneOfAllMembersNeedsNobodyElse() {
    shard.write(3);
    shard.world.network().isolate(a.name(), b.name(), c.name());
    List.of(a, b, c).forEach(Machine::restart);
    shard.runSeconds(3);

    assertThat(shard.world.await(shard.countAt(a))).isEqualTo(3);
  }

  @Test
  void anEdgeDeposesOneWhoseHostsHaveNotHeardFromTheCatalog() {
    // With b's disk from before too, nobody whom they hear from knows of the override.
    Runnable setBackB = b.disk().copyWithMark();
    overrideAndKeepOnlyDisksFromBefore();
    setBackB.run();
    shard.world.network().isolate(a.name(), b.name(), c.name());
    List.of(a, b, c).forEach(Machine::restart);
    shard.runSeconds(10);
    b.crash();
    shard.runSeconds(5);
    assertThat(rolesOfAAndC()).contains("leader");

    shard.world.network().heal();

    assertThat(shard.world.awaitFailure(shard.countAt(shard.client)).code())
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(rolesOfAAndC()).doesNotContain("leader");
  }

  @Test
  void anOverrideIsCalledOffIfOnlyTheSequencerCannotReachAMember() {
    shard.write(3);
    var old = c.disk().copy();
    shard.runSeconds(5);
    shard.write(5);
    c.crash();
    c.disk().restoreUnderMark(old);
    OneShard.restartEmpty(b);
    c.restart();
    shard.world.network().cut(shard.sequencer().name(), a.name());
    shard.runSeconds(5);

    assertThat(shard.world.awaitFailure(shard.override()))
        .hasMessageContainingAll(a.name(), "nothing was changed");
    assertThat(Stream.of(a, b, c).map(shard::eraAt)).containsOnly(0L);
  }

  private void overrideAndKeepOnlyDisksFromBefore() {
    overrideAndKeepOnlyDisksFromBefore(List.of());
  }

  /** The machine that a has left still has its mark, so a trusts that disk. */
  private void overrideAndKeepOnlyDisksFromBefore(List<Machine> alsoDown) {
    shard.write(3);
    c.crash();
    a.crash();
    Runnable moveBack = a.disk().moveElsewhere();
    a.restart();
    shard.runSeconds(8);
    alsoDown.forEach(Machine::crash);
    shard.world.await(shard.override());
    shard.write(5);
    shard.runSeconds(3);
    a.crash();
    b.crash();
    moveBack.run();
  }

  private List<String> rolesOfAAndC() {
    return Stream.of(a, c).map(it -> shard.replica(it).orElseThrow().getRole()).toList();
  }
}
