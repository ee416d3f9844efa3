package dev.flotilla.sim.fleet.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BirthTimeTest {
  private Fleet fleet = new Globe(1, 3, 1).boot(1);
  private World world = fleet.world();

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void aFastSequencerDatesADatabaseByTheHostsClocks() {
    List.of("control-1", "control-2").forEach(it -> world.machine(it).jumpWallClock(ofMinutes(10)));

    assertABirthIsOnTime();
  }

  @Test
  void aSequencerWhoseClockHasJustJumpedAheadComparesItFirst() {
    fleet.awaitHealth();
    world.runFor(ofSeconds(5));
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    List.of("control-1", "control-2").forEach(it -> world.machine(it).jumpWallClock(ofMinutes(10)));

    assertABirthIsOnTime(edge, account);
  }

  @Test
  void andSoDoesAFastOneThatHasJustTakenOver() {
    fleet.awaitHealth();
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    List.of("control-1", "control-2").forEach(it -> world.machine(it).jumpWallClock(ofMinutes(10)));
    world.runFor(ofSeconds(5));

    world.network().setLatency((from, to) -> ofMillis(isFar(from) || isFar(to) ? 50 : 1).toNanos());
    List<CompletableFuture<Database>> creates = new ArrayList<>();
    for (String name : List.of("control-1", "control-2")) {
      var _ = fleet.handOver(world.machine(name));
      for (int i = 0; i < 400; i++) {
        creates.add(NewDatabases.create(edge, account, NewDatabases.empty(name + "-" + i)));
        world.runFor(ofMillis(5));
      }
      world.machine(name).crash();
      world.machine(name).restart();
      world.runFor(ofSeconds(10));
    }

    assertThat(creates)
        .filteredOn(it -> !it.isCompletedExceptionally())
        .hasSizeGreaterThan(400)
        .allMatch(it -> it.resultNow().getCreatedAtMillis() < edge.context().loop().wallMillis());
  }

  @Test
  void andItDatesAnExpiryByThemToo() {
    List.of("control-1", "control-2").forEach(it -> world.machine(it).jumpWallClock(ofMinutes(10)));
    world.runFor(ofSeconds(5));
    Edge edge = fleet.edge(world.machine("site-1-a"));
    NewDatabase brief =
        new NewDatabase(
            "app",
            Optional.empty(),
            "",
            NewDatabases.empty("app").configuration(),
            Optional.empty(),
            ofSeconds(5));

    Database born = world.await(NewDatabases.create(edge, newAccount(edge), brief));

    assertThat(born.getExpiry().getAtMillis())
        .as("time of expiry")
        .isCloseTo(born.getCreatedAtMillis() + 5_000, within(1_000L));
  }

  @Test
  void oneSlowHostDoesNotBackdateItWhileAnotherIsDown() {
    fleet.awaitHealth();
    world.machine("site-2-a").jumpWallClock(ofMinutes(-10));
    world.machine("site-3-a").crash();

    assertABirthIsOnTime();
  }

  @Test
  void aBranchThatIsDatedEarlyHasNoPastFromBeforeItsContent() {
    fleet.awaitHealth();
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    world.runFor(ofSeconds(30));
    Instant before = World.wallTime(world.nanos()).minusSeconds(5);
    world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    world.machines().forEach(it -> it.jumpWallClock(ofSeconds(-20)));
    world.runFor(ofSeconds(5));

    Database branch =
        world.await(NewDatabases.create(edge, account, NewDatabases.branch("copy", "", "app")));

    assertThat(branch.getCreatedAtMillis()).isLessThan(before.toEpochMilli());
    NewDatabase past = NewDatabases.restore("past", "", "copy", before);
    assertThat(world.awaitFailure(NewDatabases.create(edge, account, past)).code())
        .isEqualTo(Code.BAD_REQUEST);
  }

  @Test
  void aJumpIsComparedWhileTheFirstSiteIsDown() {
    assertAJumpIsComparedWithout("site-1");
  }

  @Test
  void andWhileTheLastIs() {
    assertAJumpIsComparedWithout("site-4");
  }

  @Test
  void aRegionWhoseClocksAreAllFastGivesNoPastWhileOthersContradictThem() {
    fleet.close();
    fleet = new Globe(2, 3, 1).boot(1);
    world = fleet.world();
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    Database app = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    List<String> region = List.of("site-1-a", "site-2-a", "site-3-a");
    // Steps this small pass for no jump, as when a time server drifts.
    drift(region, 400);
    world.await(Demand.write(edge, app));
    world.runFor(ofSeconds(5));

    NewDatabase past =
        NewDatabases.restore("past", "", "app", World.wallTime(world.nanos()).minusSeconds(2));
    assertThat(world.awaitFailure(NewDatabases.create(edge, account, past)))
        .hasMessageContaining("ms apart");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, -400})
  void norOnceTheyHaveBeenPutRight(int stepMillis) {
    List<String> region = List.of("site-1-a", "site-2-a", "site-3-a");
    Spell spell = writeWhileWrong(region, stepMillis);
    region.forEach(it -> world.machine(it).restart());
    world.runFor(ofSeconds(20));
    Edge edge = fleet.edge(world.machine("site-1-a"));

    assertThat(world.awaitFailure(spell.branch(edge, ofMillis(5L * stepMillis))))
        .hasMessageContaining("ms off");
    world.await(spell.branch(edge, ofSeconds(60)));
  }

  @Test
  void norIfARebootHasPutThemRight() {
    int stepMillis = 400;
    List<String> region = List.of("site-1-a", "site-2-a", "site-3-a");
    Spell spell = driftAndWrite(region, stepMillis);
    for (String node : region) {
      world.machine(node).crash();
      world.machine(node).jumpWallClock(ofMillis(-30L * stepMillis));
    }
    region.forEach(it -> world.machine(it).restart());
    world.runFor(ofSeconds(90));
    Edge edge = fleet.edge(world.machine("site-1-a"));

    assertThat(world.awaitFailure(spell.branch(edge, ofMillis(5L * stepMillis))))
        .hasMessageContaining("it is not known which writes");
    world.await(spell.branch(edge, ofSeconds(60)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceTheDatabaseHasLeftThoseHosts(boolean whileTheyAreWrong) {
    List<String> region = List.of("site-1-a", "site-2-a", "site-3-a");
    Spell spell = whileTheyAreWrong ? driftAndWrite(region, 400) : writeWhileWrong(region, 400);
    Edge edge = fleet.edge(world.machine("site-4-a"));
    Database far = world.await(NewDatabases.create(edge, spell.account, NewDatabases.empty("far")));
    Deadline now = new Deadline(edge.context().loop());
    world.await(
        edge.management().databases().move(spell.account, "app", far.getRoute().getShard(), now));
    world.runFor(ofSeconds(70));

    assertThat(world.awaitFailure(spell.branch(edge, ofSeconds(2)))).hasMessageContaining("ms off");
    world.await(spell.branch(edge, ofSeconds(60)));
  }

  @Test
  void whatAHostHasNotedAtLevelFiveGoesIntoTheLogsOfItsShards() {
    fleet.awaitHealth();
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    Database app = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    world.runFor(ofSeconds(30));
    world.await(Demand.write(edge, app));
    Spell spell = new Spell(account, World.wallTime(world.nanos()));
    long millis = spell.written.toEpochMilli();
    byte[] key = "wrong_clocks".getBytes(UTF_8);
    byte[] note =
        ByteBuffer.allocate(24)
            .putLong(millis - 9_000)
            .putLong(millis + 9_000)
            .putLong(7_000)
            .array();

    for (Batch batch :
        List.of(new Batch().put(Space.STORE, key, note), new Batch().delete(Space.STORE, key))) {
      fleet.edges().forEach(it -> it.context().store().write(batch));
      fleet.edges().forEach(it -> it.context().store().sync());
      world.runFor(ofSeconds(2));
      fleet.edges().forEach(Machine::restart);
      world.runFor(ofSeconds(20));

      assertThat(
              world.awaitFailure(spell.branch(fleet.edge(world.machine("site-1-a")), ofSeconds(2))))
          .hasMessageContaining("7000 ms off");
    }
  }

  @Test
  void butClocksElsewhereThatWereWrongLeaveNoDoubt() {
    Spell spell =
        writeWhileWrong(List.of("control-1", "control-2", "site-4-a", "site-5-a", "site-6-a"), 400);

    world.await(spell.branch(fleet.edge(world.machine("site-1-a")), ofSeconds(2)));
  }

  @Test
  void norDoesARestartAfterThat() {
    Spell spell =
        writeWhileWrong(List.of("control-1", "control-2", "site-4-a", "site-5-a", "site-6-a"), 400);
    world.machines().forEach(it -> it.restart());
    world.runFor(ofSeconds(20));

    world.await(spell.branch(fleet.edge(world.machine("site-1-a")), ofSeconds(2)));
  }

  private record Spell(Claims.Api account, Instant written) {
    CompletableFuture<Database> branch(Edge edge, Duration after) {
      return NewDatabases.create(
          edge, account, NewDatabases.restore("past", "", "app", written.plus(after)));
    }
  }

  /** The clocks drift 12 s off, and back. */
  private Spell writeWhileWrong(List<String> nodes, int stepMillis) {
    Spell spell = driftAndWrite(nodes, stepMillis);
    drift(nodes, -stepMillis);
    world.runFor(ofSeconds(30));
    return spell;
  }

  private Spell driftAndWrite(List<String> nodes, int stepMillis) {
    fleet.close();
    fleet = new Globe(2, 3, 1).boot(1);
    world = fleet.world();
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    Database app = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    drift(nodes, stepMillis);
    world.await(Demand.write(edge, app));
    return new Spell(account, World.wallTime(world.nanos()));
  }

  private void drift(List<String> nodes, int stepMillis) {
    for (int step = 0; step < 30; step++) {
      nodes.forEach(it -> world.machine(it).jumpWallClock(ofMillis(stepMillis)));
      world.runFor(ofSeconds(3));
    }
  }

  @Test
  void aWrongClockThatTheSequencerSharesWithOneHostRefusesNoPast() {
    Edge edge = fleet.edge(world.machine("site-1-a"));
    Claims.Api account = newAccount(edge);
    Database app = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    List<String> together = List.of("control-1", "control-2", "site-3-a");
    for (String node : together) {
      var record = world.machine(node).node().toRecord().setHost("shared");
      world
          .machines()
          .forEach(it ->
              it.context()
                  .roster()
                  .adopt(record.setRevision(1_000).setSequence(1_000_000).build()));
      world.machine(node).jumpWallClock(ofMinutes(10));
    }
    world.runFor(ofSeconds(12));
    world.await(Demand.write(edge, app));
    world.runFor(ofSeconds(5));

    NewDatabase past =
        NewDatabases.restore("past", "", "app", World.wallTime(world.nanos()).minusSeconds(2));
    assertThat(world.await(NewDatabases.create(edge, account, past)).hasSeed()).isTrue();
  }

  private void assertAJumpIsComparedWithout(String site) {
    fleet.close();
    fleet = new Globe(1, 4, 2).boot(1);
    world = fleet.world();
    fleet.awaitHealth();
    Edge edge = fleet.edge(world.machine("site-3-a"));
    Claims.Api account = newAccount(edge);
    List.of("-a", "-b").forEach(node -> world.machine(site + node).crash());
    world.runFor(ofSeconds(6));
    List.of("control-1", "control-2").forEach(it -> world.machine(it).jumpWallClock(ofMinutes(10)));

    assertABirthIsOnTime(edge, account);
  }

  /** Two of the hosts whose clocks a sequencer asks for. */
  private static boolean isFar(Topology.Node node) {
    return List.of("site-2-a", "site-3-a").contains(node.name());
  }

  private Claims.Api newAccount(Edge edge) {
    Deadline now = new Deadline(edge.context().loop());
    Account made =
        world.await(
            edge.management()
                .accounts()
                .create("org", OptionalLong.empty(), OptionalLong.empty(), now));
    return new Claims.Api(made.getId(), "org", made.getLedgerShard());
  }

  private void assertABirthIsOnTime() {
    world.runFor(ofSeconds(5));
    Edge edge = fleet.edge(world.machine("site-1-a"));
    assertABirthIsOnTime(edge, newAccount(edge));
  }

  private void assertABirthIsOnTime(Edge edge, Claims.Api account) {
    Database born = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));

    assertThat(born.getCreatedAtMillis())
        .as("time of birth")
        .isCloseTo(edge.context().loop().wallMillis(), within(1_000L));
  }
}
