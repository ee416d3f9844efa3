package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.flotilla.fleet.Role;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.raft.Envelope;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sequencer or a member fails at each message of an override. */
class OverrideCrashTest {
  private static final List<Method<?, ?>> STEPS =
      List.of(
          ReplicaCalls.DESCRIBE_COPY,
          ReplicaCalls.FENCE,
          ReplicaCalls.APPOINT,
          ShardCalls.FOUND,
          BackupCalls.FEED);

  /** A step is a call to each of the three members, and their answers. */
  private static final int STEP = 6;

  /** The new leader's call to the sequencer, and the answer. */
  private static final int CLOSING = 2;

  private final OneShard shard = new OneShard();
  private int messagesLeft;
  private Runnable fault = () -> {};
  private int writes;

  static Stream<Arguments> faults() {
    return Stream.of("sequencer", "a", "b", "c")
        .flatMap(victim -> Stream.of(arguments(victim, false), arguments(victim, true)));
  }

  @BeforeEach
  void watch() {
    shard.world.network().observe(this::onMessage);
  }

  @AfterEach
  void close() {
    shard.close();
  }

  /** Only an override that fails in its survey needs the operator a second time. */
  @ParameterizedTest
  @MethodSource("faults")
  void itEndsWithEveryWriteOfTheBestCopy(String victim, boolean losesPower) {
    for (int message = 1; message <= 3 * STEP + CLOSING; message++) {
      leaveTheLastWritesOnlyOnA();

      overrideAndFailAt(message, victim, losesPower);
      if (message <= STEP) {
        shard.world.await(shard.override());
      }

      shard.awaitThreeCopies();
      assertThat(shard.count()).as("after a fault at message %s", message).isEqualTo(writes);
    }
  }

  @Test
  void onceItIsPublishedItNeedsNoCentre() {
    for (int message = STEP + 1; message <= 3 * STEP + CLOSING; message++) {
      leaveTheLastWritesOnlyOnA();

      overrideAndLoseCentreAt(message);

      assertThat(shard.count()).as("after a loss at message %s", message).isEqualTo(writes);
      centre().forEach(Machine::restart);
      shard.runSeconds(10);
      shard.awaitThreeCopies();
    }
  }

  /** The operator has given up the writes from before the order, and none from after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatItsEraConfirmsWithoutTheCentreIsNotGivenUp(boolean isDiskWiped) {
    leaveTheLastWritesOnlyOnA();
    var old = shard.a.disk().copy();
    overrideAndLoseCentreAt(STEP + 1);
    shard.c.crash();
    shard.write(5);

    Stream.of(shard.a, shard.b).forEach(Machine::crash);
    shard.a.disk().restoreUnderMark(old);
    shard.b.disk().wipe();
    if (isDiskWiped) {
      shard.a.disk().wipe();
    }
    Stream.concat(Stream.of(shard.a, shard.b, shard.c), centre()).forEach(Machine::restart);
    shard.runSeconds(30);

    assertThat(shard.world.awaitFailure(shard.countAt(shard.client)))
        .hasMessageContaining("no leader");
    assertThat(shard.fleet.reports().get(shard.sequencer().name()).getStuckList())
        .anyMatch(it -> it.contains("repeat the override"));
    shard.world.await(shard.override());
    assertThat(shard.count()).isEqualTo(writes);
  }

  /** Otherwise a later attempt could find no disk that knows of the era's writes. */
  @Test
  void itServesWithoutTheCentreOnlyOnceEveryNodeThatWasCountedOnHasTheEra() {
    leaveTheLastWritesOnlyOnA();
    messagesLeft = 3 * STEP;
    fault = () -> Stream.concat(centre(), Stream.of(shard.c)).forEach(Machine::crash);
    shard.override();
    shard.runSeconds(15);
    assertThat(shard.world.awaitFailure(shard.writeAt(shard.client)).code())
        .isEqualTo(Code.UNAVAILABLE);

    shard.c.restart();
    shard.runSeconds(10);

    assertThat(shard.count()).isEqualTo(writes);
  }

  @ParameterizedTest
  @MethodSource("faults")
  void aFoundingAnewCanBeRepeated(String victim, boolean losesPower) {
    shard.write(1);
    for (int message = 1; message <= 2 * STEP + CLOSING; message++) {
      Stream.of(shard.a, shard.b, shard.c).forEach(OneShard::restartEmpty);
      shard.runSeconds(3);

      overrideAndFailAt(message, victim, losesPower);
      shard.world.await(shard.override());

      assertThat(shard.world.awaitFailure(shard.countAt(shard.client)))
          .hasMessageContaining("has lost its data");
    }
  }

  @Test
  void itLosesNoMoreThanTheOperatorHasAccepted() {
    leaveTheLastWritesOnlyOnA();
    messagesLeft = STEP + 1;
    fault = shard.a::crash;
    shard.override();
    shard.runSeconds(30);
    shard.sequencer().restart();
    shard.runSeconds(30);

    assertThat(shard.world.awaitFailure(shard.countAt(shard.client)))
        .hasMessageContaining("no leader");
    assertThat(shard.fleet.reports().get(shard.sequencer().name()).getStuckList())
        .anyMatch(it -> it.contains("the best copy") && it.contains("start " + shard.a.name()));

    shard.world.await(shard.override());
    assertThat(shard.count()).isEqualTo(writes - 1);
  }

  /**
   * An order that provably loses nothing is carried out as a healing, which keeps no consent. The
   * proof then fails, since the heir may have served with the absent member from another disk.
   */
  @Test
  @ExpectedToFail("no leader")
  void oneThatLosesNothingEndsThoughItsHeirRestartsWhileAMemberIsAway() {
    overrideWithoutCAndRestartTheHeir();

    assertThat(shard.count()).isEqualTo(1);
  }

  @Test
  void aRepeatEndsThatOneWithEveryWrite() {
    overrideWithoutCAndRestartTheHeir();

    shard.world.await(shard.override());

    assertThat(shard.count()).isEqualTo(1);
  }

  @Test
  void onceNoCopyIsLeftTheStatusPointsToTheBackup() {
    leaveTheLastWritesOnlyOnA();
    messagesLeft = STEP + 1;
    fault = () -> Stream.of(shard.a, shard.c).forEach(OneShard::restartEmpty);
    shard.override();
    shard.runSeconds(15);

    assertThat(shard.fleet.reports().get(shard.sequencer().name()).getStuckList())
        .anyMatch(line -> line.contains("restore the shard if it has a backup"))
        .noneMatch(line -> line.contains("repeat the override"));
  }

  private void overrideWithoutCAndRestartTheHeir() {
    shard.write(1);
    shard.c.powerLoss();
    shard.world.network().dropIf(it -> it.body() instanceof Envelope);
    shard.runSeconds(3);
    // The survey is three calls and two answers.
    messagesLeft = STEP;
    fault = shard.a::restart;
    shard.override();
    shard.world.runUntil(() -> messagesLeft <= 0);
    shard.world.network().dropIf(_ -> false);
    shard.runSeconds(60);
  }

  private void overrideAndLoseCentreAt(int message) {
    messagesLeft = message;
    fault = () -> centre().forEach(Machine::crash);
    shard.override();
    shard.runSeconds(8);
    assertThat(centre()).noneMatch(Machine::isUp);
  }

  private Stream<Machine> centre() {
    return shard.world.machines().stream().filter(it -> it.node().has(Role.CONTROL));
  }

  private void overrideAndFailAt(int message, String victim, boolean losesPower) {
    Machine machine =
        switch (victim) {
          case "a" -> shard.a;
          case "b" -> shard.b;
          case "c" -> shard.c;
          default -> shard.sequencer();
        };
    messagesLeft = message;
    fault = losesPower ? machine::powerLoss : machine::crash;
    shard.override();
    shard.world.runUntil(() -> !machine.isUp());
    shard.runSeconds(1);
    machine.restart();
    shard.runSeconds(4);
  }

  /** Then c is on a disk that it knows to be old, and b has nothing, so the two wait for ever. */
  private void leaveTheLastWritesOnlyOnA() {
    shard.write(1);
    shard.runSeconds(2);
    var old = shard.c.disk().copy();
    shard.write(1);
    writes += 2;
    OneShard.restartEmpty(shard.b);
    shard.c.crash();
    shard.c.disk().restoreUnderMark(old);
    shard.c.restart();
    shard.runSeconds(3);
  }

  private void onMessage(Message message) {
    boolean isSequencers =
        Stream.of(message.from(), message.to())
            .anyMatch(node -> shard.world.machine(node).node().has(Role.CONTROL));
    if (isSequencers && STEPS.contains(message.method()) && --messagesLeft == 0) {
      shard.world.after(Duration.ZERO, fault);
    }
  }
}
