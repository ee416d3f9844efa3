package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.raft.Appointment;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.Fence;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of the two voters fails while c, which has been away, has no vote. */
class HealingTest {
  private final OneShard shard = new OneShard();
  private final World world = shard.world;
  private final Machine a = shard.a;
  private final Machine b = shard.b;
  private final Machine c = shard.c;
  private final List<Machine> centre =
      world.machines().stream().filter(it -> it.node().has(Role.CONTROL)).toList();

  @BeforeEach
  void takeTheVoteOfC() {
    shard.write(3);
    c.crash();
    shard.runSeconds(20);
    shard.write(5);
    assertThat(shard.replica(b).orElseThrow().getMembersList()).doesNotContain(c.name());
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theShardGoesOnWithEveryWrite(boolean leaderFails) {
    Machine failed = leaderFails ? a : b;
    failed.crash();
    c.restart();
    shard.runSeconds(8);

    shard.write(1);
    failed.restart();
    shard.awaitThreeCopies();
    assertThat(shard.count()).isEqualTo(9);
  }

  @Test
  void aDatabaseWhoseMoveIsHeldUpStillAnswers() {
    world.network().dropIf(it -> it.method().name().equals("move.pull"));
    Edge edge = shard.fleet.edge(shard.client);
    int target =
        edge.shards().directory().known().stream()
            .filter(it -> !Shards.isLedger(it.getShard()) && it.getShard() != shard.number)
            .filter(it ->
                !it.getMembersList().contains(a.name()) && !it.getMembersList().contains(c.name()))
            .findFirst()
            .orElseThrow()
            .getShard();
    world.await(
        edge.management()
            .databases()
            .move(shard.account, "app", target, new Deadline(edge.context().loop())));
    a.crash();
    c.restart();
    shard.runSeconds(8);

    assertThat(shard.eraAt(b)).isPositive();
    assertThat(shard.count()).isEqualTo(8);
  }

  @Test
  void aBackupFromBeforeAHealingIsNotTakenForOneFromBeforeAnOverride() {
    a.crash();
    c.restart();
    shard.runSeconds(8);

    FeedQuery query = FeedQuery.newBuilder().setShard(shard.number).build();
    ShardFeed feed =
        world.await(
            shard
                .client
                .context()
                .network()
                .call(shard.sequencer().name(), BackupCalls.FEED, query, Duration.ofSeconds(1)));
    assertThat(shard.eraAt(b)).isPositive();
    assertThat(feed.getWholeSinceEra()).isZero();
  }

  @Test
  void alsoIfCReturnsEmpty() {
    a.crash();
    OneShard.restartEmpty(c);
    shard.runSeconds(8);

    assertThat(shard.count()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsIfTheVoterThatIsLeftHasAnOldDisk(boolean withItsMark) {
    b.crash();
    Image old = b.disk().copy();
    Runnable goBack = withItsMark ? b.disk().moveElsewhere() : () -> b.disk().restore(old);
    b.restart();
    shard.runSeconds(3);
    shard.write(5);
    a.crash();
    b.crash();
    goBack.run();
    b.restart();
    c.restart();
    shard.runSeconds(15);
    assertThat(world.awaitFailure(shard.countAt(shard.client))).hasMessageContaining("no leader");

    a.restart();
    shard.awaitThreeCopies();
    assertThat(shard.count()).isEqualTo(13);
  }

  @Test
  void theTwoVotersDoNotTakeTheOldEraUpAgain() {
    Image old = b.disk().copy();
    a.crash();
    c.restart();
    shard.runSeconds(8);
    shard.write(1);
    b.crash();
    b.disk().restore(old);
    world.network().isolate(a.name(), b.name());
    a.restart();
    b.restart();
    shard.runSeconds(15);
    assertThat(world.awaitFailure(shard.countAt(a))).hasMessageContaining("no leader");

    world.network().heal();
    shard.awaitThreeCopies();
    assertThat(shard.count()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotHideThatBothVotersHaveGoneBack(boolean onlyTheStandbyKnows) {
    shard.fleet.blindRoutingWitnesses();
    Image oldA = a.disk().copy();
    Image oldB = b.disk().copy();
    shard.write(5);
    shard.runSeconds(3);
    Stream.concat(centre.stream(), Stream.of(a, b)).forEach(Machine::powerLoss);
    a.disk().restore(oldA);
    b.disk().restore(oldB);
    Stream.of(a, b).forEach(Machine::restart);
    shard.runSeconds(10);
    assertThat(shard.count()).isEqualTo(8);
    a.crash();
    if (onlyTheStandbyKnows) {
      centre.getFirst().disk().wipe();
    }
    centre.getFirst().restart();
    c.restart();
    shard.runSeconds(20);
    assertThat(shard.eraAt(b) > 0).as("healed").isEqualTo(onlyTheStandbyKnows);

    centre.getLast().restart();
    a.restart();
    shard.runSeconds(10);

    assertThat(shard.fleet.reports().get(b.name()).getStuckList())
        .anyMatch(line -> line.startsWith("shard " + shard.number + " is halted"));
  }

  @Test
  void theyStillOutlastAPowerCutWithoutCAndTheCentre() {
    centre.forEach(Machine::crash);
    Stream.of(a, b).forEach(Machine::powerLoss);
    Stream.of(a, b).forEach(Machine::restart);
    shard.runSeconds(5);

    assertThat(shard.count()).isEqualTo(8);
  }

  @Test
  void createsThatAnEarlierSequencerCouldNotDeliverAreNotTakenForLost() {
    long cursor = shard.replica(b).orElseThrow().getFeedCursor();
    for (int i = 0; i < 100; i++) {
      NewDatabases.create(shard.fleet.edge(a), shard.account, NewDatabases.empty("db-" + i));
    }
    world
        .network()
        .observe(it -> {
          if (it.body() instanceof Follow follow && follow.getShard() == shard.number) {
            world.after(Duration.ZERO, a::crash);
          }
        });
    shard.runSeconds(3);
    shard.sequencer().restart();
    c.restart();
    shard.runSeconds(12);

    assertThat(shard.replica(b).orElseThrow().getFeedCursor()).isGreaterThan(cursor);
    assertThat(shard.fleet.reports().get(b.name()).getStuckList())
        .noneMatch(line -> line.contains("has lost the data"));
  }

  static Stream<Arguments> outages() {
    return Stream.of(ReplicaCalls.FENCE, ReplicaCalls.APPOINT, BackupCalls.FEED)
        .flatMap(
            step -> Stream.of(Arguments.of(step.name(), false), Arguments.of(step.name(), true)));
  }

  @ParameterizedTest
  @MethodSource("outages")
  void aHealingEndsThoughTheCentreIsLost(String step, boolean aReturns) {
    healUntilCentreIsLostAt(step);
    if (aReturns) {
      a.restart();
    }
    shard.runSeconds(8);

    shard.write(1);
    assertThat(shard.count()).isEqualTo(9);
    centre.forEach(Machine::restart);
    a.restart();
    shard.fleet.awaitHealth();
    assertThat(shard.count()).isEqualTo(9);
  }

  /** Only a has the last entry, which nobody has confirmed. */
  @ParameterizedTest
  @ValueSource(strings = {"process", "machine", "disk"})
  void itAlsoEndsIfTheHeirThenLosesIts(String part) {
    world.network().dropIf(it -> it.from().equals(a.name()) && it.to().equals(b.name()));
    var _ = shard.writeAt(shard.client);
    shard.runSeconds(3);
    assertThat(shard.replica(a).orElseThrow().getLogEntries())
        .isGreaterThan(shard.replica(b).orElseThrow().getLogEntries());
    a.crash();
    healUntilCentreIsLostAt(ReplicaCalls.FENCE.name());

    switch (part) {
      case "process" -> b.crash();
      case "machine" -> b.powerLoss();
      default -> OneShard.restartEmpty(b);
    }
    Stream.of(a, b).forEach(Machine::restart);
    shard.runSeconds(10);

    long kept = shard.count();
    assertThat(kept).isBetween(8L, 9L);
    shard.write(1);
    centre.forEach(Machine::restart);
    shard.fleet.awaitHealth();
    assertThat(shard.count()).isEqualTo(kept + 1);
  }

  @Test
  void theNextAttemptKeepsTheWritesOfOneThatWasNeverClosed() {
    Image old = b.disk().copy();
    healUntilCentreIsLostAt(ReplicaCalls.FENCE.name());
    shard.fleet.blindRoutingWitnesses();
    shard.runSeconds(8);
    shard.write(1);
    Stream.of(b, c).forEach(Machine::crash);
    b.disk().restore(old);

    Stream.concat(centre.stream(), Stream.of(a, b)).forEach(Machine::restart);
    shard.runSeconds(20);

    assertThat(world.awaitFailure(shard.countAt(a))).hasMessageContaining("no leader");
    c.restart();
    shard.fleet.awaitHealth();
    assertThat(shard.count()).isEqualTo(9);
  }

  @Test
  void soItDoesIfTheHeirReturnsToTheDiskThatWasNamed() {
    a.disk().setSyncTime(Duration.ofSeconds(2)); // So b gets the longer log.
    var _ = shard.writeAt(shard.client);
    shard.runSeconds(1);
    a.powerLoss();
    a.disk().setSyncTime(Duration.ofMillis(1));
    healUntilCentreIsLostAt(ReplicaCalls.FENCE.name());
    world
        .network()
        .dropIf(it ->
            it.body() instanceof HostPoll
                || ((it.body() instanceof Envelope || it.body() instanceof Appointment)
                    && it.to().equals(a.name())));
    b.crash();
    Runnable moveBack = b.disk().moveElsewhere();
    Stream.of(a, b).forEach(Machine::restart);
    shard.runSeconds(10);
    world.await(shard.writeAt(c)); // A dropped poll would break another edge's connection to c.
    long confirmed = world.await(shard.countAt(c));
    Stream.of(b, c).forEach(Machine::crash);
    moveBack.run();
    world.network().dropIf(_ -> false);

    Stream.concat(centre.stream(), Stream.of(b)).forEach(Machine::restart);
    shard.runSeconds(20);

    assertThat(world.awaitFailure(shard.countAt(a))).hasMessageContaining("no leader");
    c.restart();
    shard.fleet.awaitHealth();
    assertThat(shard.count()).isEqualTo(confirmed);
  }

  private void healUntilCentreIsLostAt(String step) {
    AtomicBoolean isDue = new AtomicBoolean();
    world
        .network()
        .dropIf(it -> {
          boolean isStep = it.method().name().equals(step);
          if (isStep && shardOf(it.body()) == shard.number) {
            isDue.set(true);
          }
          return isStep;
        });
    a.crash();
    c.restart();
    world.runUntil(isDue::get);
    centre.forEach(Machine::powerLoss);
    world.network().dropIf(_ -> false);
  }

  private static int shardOf(Object step) {
    return switch (step) {
      case Fence it -> it.getShard();
      case Appointment it -> it.getShard();
      case FeedQuery it -> it.getShard();
      default -> 0;
    };
  }

  @Test
  void aCutLinkBetweenTheTwoVotersIsHealed() {
    world.network().cut(a.name(), b.name());
    world.network().cut(b.name(), a.name());
    c.restart();
    shard.runSeconds(15);

    shard.write(1);
    assertThat(shard.count()).isEqualTo(9);
  }

  @Test
  void butNotWhileCIsAway() {
    world.network().cut(a.name(), b.name());
    world.network().cut(b.name(), a.name());
    shard.runSeconds(15);

    assertThat(shard.eraAt(b)).isZero();
  }

  static Stream<Arguments> faults() {
    return Stream.of("sequencer", "b", "c")
        .flatMap(victim ->
            Stream.of(ReplicaCalls.FENCE, ReplicaCalls.APPOINT)
                .flatMap(step ->
                    Stream.of(
                        Arguments.of(victim, step.name(), false),
                        Arguments.of(victim, step.name(), true))));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void aHealingThatIsCutShortEndsOnceAllAreBack(String victim, String step, boolean atAnswer) {
    Machine machine = victim.equals("b") ? b : victim.equals("c") ? c : shard.sequencer();
    AtomicInteger messages = new AtomicInteger();
    world
        .network()
        .observe(it -> {
          if (it.method().name().equals(step)
              && it.isAnswer() == atAnswer
              && messages.incrementAndGet() == 1) {
            world.after(Duration.ZERO, machine::powerLoss);
          }
        });
    a.crash();
    c.restart();
    world.runUntil(() -> !machine.isUp());
    machine.restart();
    a.restart();

    shard.fleet.awaitHealth();
    assertThat(shard.count()).isEqualTo(8);
  }
}
