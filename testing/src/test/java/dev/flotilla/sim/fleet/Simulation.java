package dev.flotilla.sim.fleet;

import dev.flotilla.fleet.Topology;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.judge.Audit;
import dev.flotilla.sim.fleet.judge.BackupPromises;
import dev.flotilla.sim.fleet.judge.Check;
import dev.flotilla.sim.fleet.judge.ConfirmedAnswers;
import dev.flotilla.sim.fleet.judge.FeedInvariants;
import dev.flotilla.sim.fleet.judge.MoveInvariants;
import dev.flotilla.sim.fleet.judge.RaftInvariants;
import dev.flotilla.sim.fleet.judge.RoutingPromises;
import dev.flotilla.sim.fleet.workload.Life;
import dev.flotilla.sim.fleet.workload.Management;
import dev.flotilla.sim.fleet.workload.Tenant;
import dev.flotilla.sim.fleet.workload.Transactions;
import dev.flotilla.sim.fleet.workload.Workload;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's run: a fleet starts from nothing, works through one or two storms of faults, and after
 * each one must heal and pass an audit.
 */
public final class Simulation implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);

  /** What a clean run did. Two runs of one seed give the same. */
  public record Summary(
      long events, long nanos, long calls, long successes, int faults, long traceHash) {}

  private final Scenario scenario;
  private final Reshaping reshaping;
  private final Fleet fleet;
  private final World world;
  private final RandomGenerator random;
  private final Client client;
  private final Workload workload;
  private final Operator operator;
  private final Nemesis nemesis;
  private final Reshaper reshaper;
  private final Audit audit;
  private final MoveInvariants moves;

  private Simulation(long seed, Scenario scenario) {
    this.scenario = scenario;
    this.reshaping = reshaping(seed, scenario);
    this.world = new World(seed, reshaping.everyNode(), Scenario.LIMITS);
    this.random = world.random();
    this.fleet = new Fleet(world, scenario, reshaping.policy());
    this.client = new Client(fleet);
    Management management = new Management(fleet, client, FeedInvariants.watch(world));
    Transactions transactions = new Transactions(fleet, client);
    this.workload = new Workload(fleet, client, management, transactions, scenario);
    this.operator = new Operator(fleet);
    this.nemesis = new Nemesis(fleet, operator, scenario.faults());
    this.reshaper = new Reshaper(fleet, client, reshaping);
    this.audit = new Audit(fleet, management, transactions);
    this.moves = new MoveInvariants(fleet);
    RaftInvariants.watch(fleet);
    ConfirmedAnswers.watch(fleet, client);
    RoutingPromises.watch(fleet.world());
  }

  /** Throws an {@link AssertionError} if a check fails or a node has a bug. */
  static Summary run(long seed) {
    return run(seed, scenario(seed));
  }

  /** The same, on a fleet of several regions whose databases are given read regions. */
  static Summary runWithReadRegions(long seed) {
    return run(seed, Scenario.drawWithReadRegions(new SplittableRandom(~seed)));
  }

  /**
   * The same, on a fleet whose backup has faults too. It ends with the loss of every host's disk.
   * The checks compare dates, so no clock jumps. In half of the runs the stores are cold.
   */
  public static Summary runWithBackup(long seed) {
    Scenario scenario = scenario(seed);
    scenario.faults().remove(Fault.CLOCK_JUMP);
    scenario.faults().add(Fault.PLANNED_RESTART);
    try (Simulation simulation = new Simulation(seed, scenario);
        FleetBackup backup = FleetBackup.draw(simulation.fleet)) {
      return simulation.runWith(backup);
    }
  }

  /** The same, on nodes whose memory fills, so that they bar tenants and shed what those hold. */
  static Summary runShortOfMemory(long seed) {
    Scenario scenario = scenario(seed);
    scenario.faults().add(Fault.PLANNED_RESTART);
    try (Simulation simulation = new Simulation(seed, scenario)) {
      return simulation.runWith(new MemorySqueeze(simulation.world));
    }
  }

  private Summary runWith(MemorySqueeze squeeze) {
    LOG.debug("{}, {}", scenario, reshaping);
    fleet.bootWithClientLoops();
    fleet.awaitHealth();
    squeeze.start();
    storm();
    squeeze.heal();
    recover();
    return summary();
  }

  private Summary runWith(FleetBackup backup) {
    LOG.debug("{}, {}", scenario, reshaping);
    BackupPromises promises = new BackupPromises(fleet, backup);
    if (random.nextBoolean()) {
      world.machines().forEach(it -> it.disk().fetchTime = Duration.ofMillis(10));
    }
    fleet.boot();
    fleet.awaitHealth();
    for (int storms = scenario.isLong() ? 1 : 2; storms > 0; storms--) {
      backup.startStorm();
      storm();
      backup.heal();
      recover();
      String name = "storm-" + storms;
      workload.tenants().forEach(it -> audit.makeCheckpoints(it, name));
      promises.requireRestores();
    }
    switch (random.nextInt(4)) {
      case 0, 1 -> promises.requireExpiry();
      case 2 -> promises.requireHealing();
      default -> {}
    }
    var checkpoints = workload.tenants().stream().map(audit::checkpointsOf).toList();
    promises.loseHostsAndRestore();
    recover();
    var restored = workload.tenants().stream().map(audit::checkpointsOf).toList();
    Check.BACKUP_RESTORES.require(
        restored.equals(checkpoints), "%s came back as %s", checkpoints, restored);
    promises.requireRestores();
    return summary();
  }

  private static Summary run(long seed, Scenario scenario) {
    try (Simulation simulation = new Simulation(seed, scenario)) {
      return simulation.run();
    }
  }

  static boolean reshapes(long seed) {
    return !reshaping(seed, scenario(seed)).isEmpty();
  }

  private static Scenario scenario(long seed) {
    return Scenario.draw(new SplittableRandom(~seed));
  }

  private static Reshaping reshaping(long seed, Scenario scenario) {
    return Reshaping.draw(new SplittableRandom(seed).split(), scenario);
  }

  @Override
  public void close() {
    fleet.close();
  }

  private Summary run() {
    LOG.debug("{}, {}", scenario, reshaping);
    if (scenario.hasReadRegions()) {
      world.network().setLatency(Simulation::unevenLatencyNanos);
    }
    fleet.bootWithClientLoops();
    // The other runs have faults from the first instant, while shards are being founded.
    if (scenario.sparesSites() || random.nextInt(5) > 0) {
      fleet.awaitHealth();
      workload.start();
      world.runFor(Duration.ofMillis(random.nextInt(1_500)));
    }
    for (int storms = !scenario.isLong() && random.nextInt(4) == 0 ? 2 : 1; storms > 0; storms--) {
      storm();
      recover();
    }
    audit.requireLimitWorks(random.nextBoolean() ? nemesis::loseCentre : () -> {});
    return summary();
  }

  private Summary summary() {
    return new Summary(
        world.events(),
        world.nanos(),
        client.calls(),
        client.successes(),
        nemesis.struck(),
        world.traceHash());
  }

  /** One region hears of a commit long before another. */
  private static long unevenLatencyNanos(Topology.Node from, Topology.Node to) {
    if (!from.isFarFrom(to)) {
      return from.equals(to) ? 5_000 : 1_000_000;
    }
    return Stream.of(from, to).anyMatch(it -> it.region().equals("region-0"))
        ? 30_000_000
        : 5_000_000;
  }

  private void storm() {
    boolean hasSettled = fleet.healthySince() != Life.NEVER;
    if (!scenario.sparesSites()) {
      fleet.expectTrouble();
    }
    workload.start();
    nemesis.startStorm();
    reshaper.start(hasSettled);
    if (scenario.isLong()) {
      Duration exile = Duration.ofSeconds(random.nextInt(30, 50));
      nemesis.exile(exile, scenario.sparesSites());
      world.runFor(exile);
    }
    // A drain takes longer than most storms.
    world.runFor(Duration.ofMillis(random.nextInt(4_000, reshaping.isEmpty() ? 12_000 : 30_000)));
    LOG.debug("Healing");
    nemesis.heal();
    world.runFor(Duration.ofMillis(random.nextInt(1_500)));
    workload.stop();
    if (nemesis.mayNeedOperator()) {
      world.runFor(Operator.DELAY);
      operator.overrideStuckShards();
    }
    nemesis.lostDisk().ifPresent(operator::watchOverridesOn);
  }

  private void recover() {
    reshaper.finish();

    if (random.nextBoolean()) {
      nemesis.loseCentre();
      drain();
      workload.tenants().forEach(audit::requireQueriesWork);
      nemesis.heal();
      if (nemesis.mayNeedOperator()) { // The outage may have refused an override.
        world.runFor(Operator.DELAY);
        operator.overrideStuckShards();
      }
    }
    drain();
    fleet.awaitHealth();
    for (int i = 0; i < 100 && workload.askAgain(); i++) {
      drain();
    }
    client.awaitOrphanedChanges();
    moves.awaitEnds();
    fleet.awaitHealth();
    workload.tenants().forEach(Tenant::judge);
    workload.tenants().forEach(audit::requireExactBooks);
    workload.tenants().forEach(Tenant::judge);
  }

  private void drain() {
    world.runUntil(workload::isIdle);
  }
}
