package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.FleetStatus;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Notebook;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.status.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks go back in ways that no member of a shard can see. Only the witnesses can. */
class WitnessTest {
  private final Fleet fleet = new Globe(1, 3, 1).boot(1);
  private final World world = fleet.world();
  private final Machine a = world.machine("site-1-a");
  private final Machine b = world.machine("site-2-a");
  private final Machine c = world.machine("site-3-a");
  private final List<Machine> hosts = List.of(a, b, c);
  private final List<Machine> centre =
      Stream.of("control-1", "control-2").map(world::machine).toList();
  private final Notebook notebook = new Notebook(fleet, new Client(fleet), a, "acme");

  @AfterEach
  void close() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOldDisksOfRebootedMachinesHaltTheShard(boolean withoutCentre) {
    if (withoutCentre) {
      centre.forEach(Machine::powerLoss);
    }
    Runnable setBack = copyDisks(List.of(a, b));
    writeWithoutCAndCrash();

    setBack.run();
    restartAndServeNothing(hosts);

    assertHalted();
  }

  @Test
  void twoOldDisksDoNotFollowTheLeaderThatTheyHadReplaced() {
    Machine deposed = world.machine(replicaOn(a).getLeader());
    List<Machine> others = hosts.stream().filter(it -> !it.equals(deposed)).toList();
    Runnable setBack = copyDisks(others);
    deposed.suspend();
    world.runFor(ofSeconds(4));
    assertThat(world.await(notebook.write(others.getFirst()))).isTrue();
    world.runFor(ofSeconds(2));
    others.forEach(Machine::crash);

    world.network().dropIf(it -> it.method().equals(ReplicaCalls.CHECK_OBSERVED_COMMIT));
    setBack.run();
    others.forEach(Machine::restart);
    deposed.resume();

    for (int i = 0; i < 3; i++) {
      assertThat(notebook.read(deposed).ok()).isFalse();
    }
  }

  @Test
  void silentWitnessesHoldNoRestartUpForLong() {
    centre.forEach(Machine::suspend);
    hosts.forEach(Machine::powerLoss);
    hosts.forEach(Machine::restart);
    world.runFor(ofSeconds(2));

    assertThat(isServed()).isTrue();
  }

  /** These hosts see just what they would after a power cut in a central outage. */
  @Test
  @ExpectedToFail("a leader lacks an acknowledged write")
  void oldDisksServeNothingThoughNoWitnessRemembersMore() {
    Runnable setBack = copyDisks(hosts);
    write();
    world.machines().forEach(Machine::crash);

    setBack.run();
    restartAndServeNothing(hosts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatIsRestoredWithItsMemoryHaltsTheShard(boolean withoutCentre) {
    if (withoutCentre) {
      centre.forEach(Machine::powerLoss);
    }
    loseWritesThatOnlyAHas();

    assertHalted();
  }

  @Test
  void theMemberThatHasTheLostWritesKeepsThemWhenItReturns() {
    loseWritesThatOnlyAHas();
    restart(List.of(a));
    assertHalted();

    overrideAll();

    assertThat(notebook.read(b).value()).containsExactlyElementsOf(notebook.confirmed());
  }

  @Test
  void aHaltOutlastsRestartsAndItsWitnesses() {
    loseWritesOnAllDisks();
    centre.forEach(this::wipe);
    hosts.forEach(Machine::powerLoss);

    restart(world.machines());

    assertHalted();
  }

  @Test
  void theLedgerHaltsTooAndTheStatusSaysWhy() {
    loseWritesOnAllDisks();

    FleetStatus status = status();
    assertThat(status.ready()).isFalse();
    assertThat(status.stuck().getFirst()).contains("has lost confirmed writes, and is halted");
    assertThat(status.stuck()).anyMatch(it -> it.contains("which a witness saw committed"));
    assertThat(status.shards())
        .filteredOn(it -> it.kind().equals("ledger") && it.leader() == null)
        .flatMap(FleetStatus.ShardState::replicas)
        .isNotEmpty()
        .allMatch(it -> it.role().equals("halted"));
  }

  @Test
  void anOverrideEndsTheHaltAndTheNewEraIsWitnessedInItsTurn() {
    loseWritesOnAllDisks();

    overrideAll();
    assertThat(notebook.read(b).value()).isEmpty();

    loseWritesOnAllDisks();
    assertHalted();
  }

  @Test
  void aHaltedMemberThatMissedTheOverrideRejoins() {
    loseWritesOnAllDisks();
    List<Integer> halted = leaderless();
    c.crash();
    halted.forEach(this::override);
    world.runFor(ofSeconds(3));
    write();

    restart(List.of(c));

    fleet.awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneControlNodeIsEnoughWithNoStoreAndNoSequencer(int emptied) {
    fleet.store().setDown(true);
    restart(centre);
    assertThat(status().sequencer()).isNull();
    Runnable setBack = copyDisks(hosts);
    write();
    world.machines().forEach(Machine::powerLoss);
    wipe(centre.get(emptied));

    setBack.run();
    restart(world.machines());

    assertHalted();
  }

  @Test
  void noQueryWaitsForTheWitnessesAndALongerHistoryDoesNotFoolThem() {
    Runnable setBack = copyDisks(hosts);
    write();
    world.machines().forEach(Machine::crash);
    setBack.run();
    restart(hosts);
    for (int i = 0; i < 4; i++) {
      write();
    }

    restart(centre);

    assertHalted();
  }

  @Test
  void witnessesWithOldAndEmptyDisksStopNoSoundShard() {
    Runnable setBack = copyDisks(centre);
    for (Machine host : hosts) {
      write();
      restart(List.of(host));
    }
    world.machines().forEach(Machine::powerLoss);
    setBack.run();
    wipe(centre.getLast());

    restart(world.machines());

    fleet.awaitHealth();
    assertThat(notebook.read(b).value()).containsExactlyElementsOf(notebook.confirmed());
  }

  @Test
  void aDeposedLeaderThatLacksAnObservedCommitStopsNothing() {
    Machine deposed = world.machine(replicaOn(a).getLeader());
    Machine other = deposed == b ? c : b;
    deposed.suspend();
    world.network().dropIf(it -> it.body() instanceof Envelope && it.to().equals(deposed.name()));
    List<ObservedCommit> seen = new ArrayList<>();
    world
        .network()
        .observe(message -> {
          if (message.body() instanceof ObservedCommit it && it.getShard() == notebook.shard()) {
            seen.add(it);
          }
        });
    world.runFor(ofSeconds(4));
    assertThat(world.await(notebook.write(other))).isTrue();

    deposed.resume();
    var check =
        deposed
            .context()
            .network()
            .call(deposed.name(), ReplicaCalls.CHECK_OBSERVED_COMMIT, seen.getLast(), ofSeconds(1));
    assertThat(world.awaitFailure(check)).hasMessageContaining("lacks that entry");

    world.network().dropIf(_ -> false);
    fleet.awaitHealth();
  }

  @Test
  void aMemberOfAnotherHistoryHaltsByItselfThoughItsLogSeemsToMatch() {
    fleet.blindRoutingWitnesses();
    centre.forEach(Machine::crash);
    Runnable restoreA = a.disk().copyWithMark();
    Runnable restoreB = b.disk().copyWithMark();
    restart(hosts);
    write();
    long term = replicaOn(c).getTerm();
    hosts.forEach(Machine::crash);
    restoreA.run();
    restoreB.run();
    restart(List.of(a, b));
    write();
    assertThat(replicaOn(a).getTerm()).as("the term of both histories").isEqualTo(term);

    restart(List.of(c));

    assertThat(replicaOn(c).getRole()).isEqualTo("halted");
    assertThat(notebook.read(c).ok()).as("an edge goes past the halted member").isTrue();
  }

  private void loseWritesThatOnlyAHas() {
    Runnable restoreSnapshot = b.disk().copyWithMark();
    writeWithoutCAndCrash();
    restoreSnapshot.run();
    restartAndServeNothing(List.of(b, c));
  }

  private void loseWritesOnAllDisks() {
    Runnable setBack = copyDisks(hosts);
    write();
    hosts.forEach(Machine::crash);
    setBack.run();
    restartAndServeNothing(hosts);
  }

  private void restartAndServeNothing(List<Machine> machines) {
    machines.forEach(Machine::restart);
    long end = world.nanos() + ofSeconds(10).toNanos();
    world.runUntil(() -> isServed() || world.nanos() > end);
    assertThat(isServed()).as("a leader lacks an acknowledged write").isFalse();
  }

  private boolean isServed() {
    return hosts.stream()
        .filter(Machine::isUp)
        .flatMap(it -> fleet.replicas(it).observedCommits().stream())
        .anyMatch(it -> it.getShard() == notebook.shard());
  }

  private void writeWithoutCAndCrash() {
    world.network().dropIf(it -> it.body() instanceof Envelope && it.to().equals(c.name()));
    write();
    hosts.forEach(Machine::crash);
    world.network().dropIf(_ -> false);
  }

  /** Makes five writes, and gives the witnesses the time to see them. */
  private void write() {
    for (int i = 0; i < 5; i++) {
      assertThat(world.await(notebook.write(a))).isTrue();
    }
    world.runFor(ofSeconds(2));
  }

  /** The result puts the copies back, with a reboot. */
  private static Runnable copyDisks(List<Machine> machines) {
    List<Image> copies = machines.stream().map(it -> it.disk().copy()).toList();
    return () -> machines.forEach(it -> it.disk().restore(copies.get(machines.indexOf(it))));
  }

  private void wipe(Machine machine) {
    machine.crash();
    machine.disk().wipe();
  }

  private void restart(List<Machine> machines) {
    machines.forEach(Machine::restart);
    world.runFor(ofSeconds(10));
  }

  private void overrideAll() {
    leaderless().forEach(this::override);
    fleet.awaitHealth();
  }

  private void override(int shard) {
    world.await(
        fleet.edge(b).management().fleet().override(shard, new Deadline(b.context().loop())));
  }

  private List<Integer> leaderless() {
    return status().shards().stream()
        .filter(it -> it.leader() == null)
        .map(FleetStatus.ShardState::shard)
        .toList();
  }

  private FleetStatus status() {
    return world.await(fleet.edge(b).management().fleet().status());
  }

  private ReplicaStatus replicaOn(Machine host) {
    return fleet.reports().get(host.name()).getReplicasList().stream()
        .filter(it -> it.getShard() == notebook.shard())
        .findFirst()
        .orElseThrow();
  }

  private void assertHalted() {
    Reply<List<Long>> reply = notebook.read(b);
    assertThat(reply.is(Code.UNAVAILABLE)).as("%s is a 503", reply).isTrue();
    assertThat(reply.failure()).hasMessageContaining("has lost confirmed writes");
    assertThat(world.await(notebook.write(b))).isFalse();
  }
}
