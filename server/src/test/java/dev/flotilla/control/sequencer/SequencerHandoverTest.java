package dev.flotilla.control.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.Control;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.RotateGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A term that ends by plan leaves no call in doubt, and the next one begins at once. */
class SequencerHandoverTest {
  private static final Duration SLOW_SYNC = Duration.ofMillis(20);
  private static final Duration CALL_PERIOD = Duration.ofMillis(2);

  /** For how long an edge asks again before it refuses a create. */
  private static final Duration EDGES_SEARCH = Duration.ofMillis(1_800);

  @Test
  void theSequencerRenewsItsTermForAReplicaThatLostItsDisk() {
    assertRenews(CatalogRig.started());
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_200})
  void aStopAnswersNoRotationThatTheBackupLacks(int uploadMillis) {
    CatalogRig rig = CatalogRig.started();
    String node = rig.sequencer();
    Control control = rig.control(node);
    AtomicBoolean isStored = new AtomicBoolean();
    // As the uploader, it gives up when its term ends.
    control.backUpRevocationsWith(_ -> {
      CompletableFuture<Void> over = new CompletableFuture<>();
      control.activeEpoch().orElseThrow().onEnd(_ -> over.complete(null));
      rig.world
          .context(node)
          .loop()
          .schedule(
              Duration.ofMillis(uploadMillis),
              () -> {
                isStored.set(!over.isDone());
                over.complete(null);
              });
      return over.thenApply(_ -> isStored.get());
    });
    var rotate = RotateGroup.newBuilder().setAccount(rig.account.getId()).setName("default");
    var answer = rig.call(node, ControlCalls.ROTATE_GROUP, rotate.build());
    rig.world.runFor(Duration.ofMillis(100));

    rig.stop(node);

    if (uploadMillis < 500) {
      rig.world.await(answer);
      assertThat(isStored).isTrue();
    } else {
      assertThat(rig.world.awaitFailure(answer).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void inThatTheSecondControlNodeDoesNotWaitForTheFirst() {
    CatalogRig rig = CatalogRig.started();
    Machine first = rig.world.machine(rig.controls.getFirst());
    first.powerLoss();
    rig.awaitHealth();
    first.restart();
    rig.runSeconds(2);

    assertThat(rig.sequencer()).isEqualTo(rig.controls.getLast());
    assertRenews(rig);
  }

  @ParameterizedTest
  @MethodSource("gapsInMillis")
  void aSecondReplicaMayWarnBetweenTwoTerms(int gapMillis) {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 2, 2), 3_000).withAccount();
    List<Machine> replicas = rig.replicas.stream().map(rig.world::machine).toList();
    replicas.forEach(replica -> replica.disk().setSyncTime(SLOW_SYNC));
    replicas.get(0).powerLoss();
    replicas.get(1).powerLoss();
    rig.runSeconds(12);
    long epoch = rig.status(rig.sequencer()).getSequencerEpoch();
    replicas.get(0).restart();
    rig.world.after(Duration.ofMillis(gapMillis), replicas.get(1)::restart);

    assertThat(failuresOfCreates(rig, 2_000)).isSubsetOf(Code.NOT_LEADER);
    assertThat(rig.status(rig.sequencer()).getSequencerEpoch()).isGreaterThan(epoch);
  }

  @Test
  void aSequencerThatStopsHandsOverToTheFirstStandbyThatIsUp() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 1, 3), 3_000).withAccount();
    rig.replicas.forEach(replica -> rig.world.machine(replica).disk().setSyncTime(SLOW_SYNC));
    assertThat(rig.sequencer()).isEqualTo(rig.controls.getFirst());
    rig.world.machine(rig.controls.get(1)).crash();
    rig.world.after(Duration.ofMillis(100), () -> rig.stop(rig.controls.getFirst()));
    List<CompletableFuture<Database>> open = sendCreates(rig, 50);
    rig.world.runFor(Duration.ofMillis(500));

    assertThat(rig.findSequencer()).contains(rig.controls.getLast());
    assertThat(open).allMatch(CompletableFuture::isDone);
    assertThat(failures(rig, open)).isSubsetOf(Code.NOT_LEADER);
    Machine stopping = rig.world.machine(rig.controls.getFirst());
    assertThat(stopping.isUp()).as("it outlasts the edges' search for its successor").isTrue();
    rig.world.runFor(Duration.ofMillis(1_500));
    assertThat(stopping.isUp()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aStandbyThatIsCutOffFromMostSitesIsPassedOver(int sites) {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 1, 3), 3_000).withAccount();
    rig.replicas
        .subList(0, sites)
        .forEach(replica -> rig.world.network().cut(rig.controls.get(1), replica));
    rig.runSeconds(3);
    rig.stop(rig.controls.getFirst());
    rig.world.runFor(Duration.ofMillis(500));

    assertThat(rig.findSequencer()).contains(rig.controls.getLast());
  }

  @ParameterizedTest
  @MethodSource("gapsInMillis")
  void aStopDuringARenewalStillHandsOver(int gapMillis) {
    CatalogRig rig = CatalogRig.started();
    rig.runSeconds(1);
    rig.replicas.forEach(replica -> rig.world.machine(replica).disk().setSyncTime(SLOW_SYNC));
    rig.world.machine("site-1-a").powerLoss();
    rig.world.machine("site-1-a").restart();
    rig.world.runFor(Duration.ofMillis(gapMillis));
    rig.stop(rig.controls.getFirst());
    rig.world.runFor(Duration.ofMillis(900));

    assertThat(rig.findSequencer()).contains(rig.controls.getLast());
    assertThat(rig.status(rig.controls.getFirst()).hasSequencerEpoch()).isFalse();
  }

  @Test
  void aReplicaThatIsSlowToCatchUpWarnsTheSequencerOfTheMoment() {
    CatalogRig rig = CatalogRig.started();
    rig.fillLog();
    rig.world.machine("site-2-a").disk().setSyncTime(SLOW_SYNC);
    Machine emptied = rig.world.machine("site-1-a");
    emptied.powerLoss();
    emptied.disk().wipe();
    emptied.restart();
    rig.world.runFor(Duration.ofMillis(500));
    rig.stop(rig.controls.getFirst());
    rig.runSeconds(1);

    assertThat(rig.sequencer()).isEqualTo(rig.controls.getLast());
    assertThat(failuresOfCreates(rig, 3_000)).containsOnly(Code.NOT_LEADER);
  }

  @Test
  void theVacancyIsShorterThanAnEdgesSearchWhereTheSitesAreFarAway() {
    CatalogRig rig = CatalogRig.started();
    long oneWay = Duration.ofMillis(250).toNanos();
    rig.world.network().setLatency((from, to) -> from.site().equals(to.site()) ? 100_000 : oneWay);
    rig.runSeconds(10);
    assertThat(rig.sequencer()).isEqualTo(rig.controls.getFirst());

    long start = rig.world.nanos();
    rig.stop(rig.controls.getFirst());
    rig.world.runUntil(() -> rig.findSequencer().equals(Optional.of(rig.controls.getLast())));

    assertThat(Duration.ofNanos(rig.world.nanos() - start))
        .as("time with no sequencer")
        .isLessThan(EDGES_SEARCH);
  }

  static IntStream gapsInMillis() {
    return IntStream.rangeClosed(0, 25).map(step -> 20 * step);
  }

  private static void assertRenews(CatalogRig rig) {
    String sequencer = rig.sequencer();
    long epoch = rig.status(sequencer).getSequencerEpoch();
    rig.world.machine("site-2-a").disk().setSyncTime(SLOW_SYNC);
    Machine emptied = rig.world.machine("site-1-a");
    emptied.powerLoss();
    emptied.disk().wipe();
    emptied.restart();

    AtomicInteger vacantMillis = new AtomicInteger();
    for (int millis = 0; millis < 2_000; millis++) {
      rig.world.after(
          Duration.ofMillis(millis),
          () -> vacantMillis.addAndGet(rig.control(sequencer).activeEpoch().isEmpty() ? 1 : 0));
    }

    assertThat(failuresOfCreates(rig, 1_000)).isSubsetOf(Code.NOT_LEADER).hasSizeLessThan(150);
    assertThat(vacantMillis.get()).as("less than an ordinary takeover needs").isBetween(1, 299);
    assertThat(rig.status(sequencer).getSequencerEpoch()).isEqualTo(epoch + 1);
  }

  private static List<Code> failuresOfCreates(CatalogRig rig, int count) {
    List<CompletableFuture<Database>> creates = sendCreates(rig, count);
    rig.runSeconds(4);
    rig.awaitHealth();
    return failures(rig, creates);
  }

  private static List<CompletableFuture<Database>> sendCreates(CatalogRig rig, int count) {
    String sequencer = rig.sequencer();
    List<CompletableFuture<Database>> creates = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      creates.add(
          rig.call(sequencer, ControlCalls.CREATE_DATABASE, rig.creating("app-" + i).build()));
      rig.world.runFor(CALL_PERIOD);
    }
    return creates;
  }

  private static List<Code> failures(CatalogRig rig, List<CompletableFuture<Database>> creates) {
    return creates.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(create -> rig.world.awaitFailure(create).code())
        .toList();
  }
}
