package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.judge.Check.LOSS_IS_LOUD;
import static dev.flotilla.sim.fleet.judge.Check.PROGRESS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.flotilla.control.placement.Policy;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.fleet.Role;
import dev.flotilla.raft.StoredReplica;
import dev.flotilla.sim.Disk;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Simulation.Summary;
import dev.flotilla.sim.fleet.judge.Histories;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's run beyond the fault model. After a storm, most or all of a shard's machines go back
 * to copies that were made during it. No shard may then serve without what it had confirmed a
 * moment before, none may halt without a fork, and overrides must bring all of them back.
 */
final class SetBack implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SetBack.class);

  /** In a healthy fleet, every control node has stored an observed commit of a commit by then. */
  private static final Duration WITNESSED_AFTER = ofMillis(1_500);

  /** How far a shard's leader has come, and through which terms. */
  private record Reach(long index, List<Stamp> openings) {
    boolean includes(Reach earlier) {
      return index >= earlier.index
          && earlier.openings.equals(
              openings.stream()
                  .filter(it -> it.getPosition().getIndex() <= earlier.index)
                  .toList());
    }
  }

  private final Fleet fleet;
  private final World world;
  private final RandomGenerator random;
  private final Client client;
  private final Nemesis nemesis;
  private final Histories histories;

  /** Each with the numbers that it must have, or else answer 503. */
  private final Map<Notebook, Set<Long>> notebooks = new LinkedHashMap<>();

  /** By machine, what puts an old copy of it back. */
  private final Map<Machine, Runnable> copies = new LinkedHashMap<>();

  private boolean isWriting = true;

  private SetBack(long seed) {
    Scenario scenario = Scenario.draw(new SplittableRandom(~seed));
    LOG.debug("A set-back of {}", scenario);
    this.world = new World(seed, scenario.topology(), Scenario.LIMITS);
    this.random = world.random();
    this.fleet = new Fleet(world, scenario, Policy.DEFAULT.withLostAfter(scenario.hostLostAfter()));
    this.client = new Client(fleet);
    this.histories = new Histories(world);
    Set<Fault> faults = EnumSet.of(Fault.CRASH);
    faults.addAll(scenario.faults());
    // The storms lose no synced data, so only the set-back calls for an operator.
    faults.removeAll(Fault.NEED_THREE_SITES);
    this.nemesis = new Nemesis(fleet, new Operator(fleet), faults);
  }

  static Summary run(long seed) {
    try (SetBack run = new SetBack(seed)) {
      return run.run();
    }
  }

  @Override
  public void close() {
    fleet.close();
  }

  private Summary run() {
    fleet.bootWithClientLoops();
    fleet.awaitHealth();
    for (Machine edge : fleet.edges()) {
      notebooks.put(new Notebook(fleet, client, edge, edge.name()), Set.of());
    }
    writeNowAndThen(1 << random.nextInt(4, 11));
    copyMachinesInStorm();

    Map<Integer, Reach> witnessed = reaches();
    notebooks.replaceAll((notebook, _) -> notebook.confirmed());
    isWriting = random.nextBoolean();
    world.runFor(WITNESSED_AFTER);
    setBack();
    requireNoSilentLoss(witnessed);

    repair();
    requireWritesLast();
    return new Summary(
        world.events(),
        world.nanos(),
        client.calls(),
        client.successes(),
        nemesis.struck() + 1,
        world.traceHash());
  }

  private void writeNowAndThen(int meanGapMillis) {
    if (isWriting) {
      any(List.copyOf(notebooks.keySet())).write(fleet.anyEdge());
    }
    world.after(
        ofMillis((long) (random.nextExponential() * meanGapMillis)),
        () -> writeNowAndThen(meanGapMillis));
  }

  private void copyMachinesInStorm() {
    int stormMillis = random.nextInt(1_000, 8_000);
    int together = random.nextBoolean() ? random.nextInt(stormMillis) : -1;
    for (Machine machine : world.machines()) {
      Duration at = ofMillis(together >= 0 ? together : random.nextInt(stormMillis));
      world.after(at, () -> copies.put(machine, copy(machine.disk())));
    }
    storm(ofMillis(stormMillis));
  }

  private void storm(Duration length) {
    isWriting = true;
    nemesis.startStorm();
    world.runFor(length);
    nemesis.heal();
    world.runFor(ofMillis(random.nextInt(1_500)));
    isWriting = false;
    // Messages that the storm held back still arrive for some seconds.
    world.runFor(ofSeconds(3));
    fleet.awaitHealth();
  }

  private Runnable copy(Disk disk) {
    Image image = disk.synced();
    return switch (random.nextInt(8)) {
      case 0 -> () -> disk.restoreUnderMark(image);
      case 1, 2, 3 -> () -> disk.restore(image);
      default -> disk.copyWithMark();
    };
  }

  /** One control node keeps its disk. Any node may be down for the next seconds. */
  private void setBack() {
    List<Machine> victims = new ArrayList<>();
    any(replicas("leader"))
        .getValue()
        .getMembersList()
        .forEach(it -> victims.add(world.machine(it)));
    Collections.shuffle(victims, random);
    if (victims.size() > 2 && random.nextBoolean()) {
      victims.removeLast();
    }
    List<Machine> controls =
        world.machines().stream().filter(it -> it.node().has(Role.CONTROL)).toList();
    if (controls.size() > 1 && random.nextBoolean()) {
      Machine control = any(controls);
      victims.add(control);
      if (random.nextBoolean()) {
        copies.put(control, control.disk()::wipe);
      }
    }
    // In some runs the copies are as new as the disks, so that nothing is lost.
    boolean losesNothing = random.nextInt(8) == 0;
    LOG.debug("Fault: {} go back", victims.stream().map(Machine::name).toList());
    for (Machine machine : world.machines()) {
      if (victims.contains(machine) || random.nextBoolean()) {
        machine.crash();
        world.after(ofMillis(random.nextInt(random.nextBoolean() ? 500 : 8_000)), machine::restart);
      }
    }
    victims.forEach(it -> (losesNothing ? copy(it.disk()) : copies.get(it)).run());
    isWriting = random.nextBoolean();
    world.runFor(ofSeconds(13));
    isWriting = false;
  }

  /** A leader that has only just been elected gets the time in which a witness must find it. */
  private void requireNoSilentLoss(Map<Integer, Reach> witnessed) {
    Set<Integer> silent = lackingLeaders(witnessed);
    world.runFor(WITNESSED_AFTER);
    silent.retainAll(lackingLeaders(witnessed));
    LOSS_IS_LOUD.require(silent.isEmpty(), "the leaders of %s lack committed entries", silent);
    notebooks.forEach((notebook, due) -> {
      if (!isWholeOrRefused(notebook, due)) {
        world.runFor(WITNESSED_AFTER);
        LOSS_IS_LOUD.require(
            isWholeOrRefused(notebook, due), "shard %s lacks confirmed writes", notebook.shard());
      }
    });
  }

  private boolean isWholeOrRefused(Notebook notebook, Set<Long> due) {
    Reply<List<Long>> reply = notebook.read(fleet.anyEdge());
    return reply.ok() ? reply.value().containsAll(due) : reply.isTransient();
  }

  private Set<Integer> lackingLeaders(Map<Integer, Reach> witnessed) {
    Map<Integer, Reach> lacking = reaches();
    lacking
        .entrySet()
        .removeIf(it -> it.getValue().includes(witnessed.getOrDefault(it.getKey(), it.getValue())));
    return lacking.keySet();
  }

  /** Follows the runbook: overrides each shard with no leader, and empties a lone halted copy. */
  private void repair() {
    for (int round = 0;
        round < 12 && new Health(world, fleet.reports()).ailment().isPresent();
        round++) {
      Set<Integer> leaderless = new TreeSet<>();
      fleet
          .reports()
          .values()
          .forEach(it -> it.getReplicasList().forEach(r -> leaderless.add(r.getShard())));
      leaderless.removeAll(reaches().keySet());
      for (int shard : leaderless) {
        world.await(
            client.call(
                fleet.anyEdge(),
                "override " + shard,
                Client.OTHER_DEADLINE,
                edge ->
                    edge.management()
                        .fleet()
                        .override(shard, new Deadline(edge.context().loop()))));
      }
      if (leaderless.isEmpty() && !replicas("halted").isEmpty()) {
        Machine host = world.machine(replicas("halted").getFirst().getKey());
        LOG.debug("The operator empties {}", host.name());
        host.crash();
        host.disk().wipe();
        host.restart();
      }
      world.runFor(ofSeconds(6));
    }
    fleet.awaitHealth();
  }

  /** The repaired fleet is sound again, so it keeps its writes through one more storm. */
  private void requireWritesLast() {
    world.runFor(WITNESSED_AFTER);
    histories.forgetForks();
    notebooks.replaceAll((notebook, _) -> notebook.confirmed());
    storm(ofMillis(random.nextInt(3_000)));
    notebooks.forEach((notebook, earlier) -> {
      Set<Long> due = notebook.confirmed();
      due.removeAll(earlier);
      Reply<List<Long>> reply = notebook.read(fleet.anyEdge());
      PROGRESS.require(reply.ok() && reply.value().containsAll(due), "%s", reply);
    });
  }

  private Map<Integer, Reach> reaches() {
    Map<Integer, Reach> reaches = new TreeMap<>();
    for (var leader : replicas("leader")) {
      int shard = leader.getValue().getShard();
      var stored = new StoredReplica(world.machine(leader.getKey()).disk().copy(), shard);
      reaches.put(shard, new Reach(leader.getValue().getAppliedIndex(), stored.openings()));
    }
    return reaches;
  }

  /** Each with the name of its node. */
  private List<Map.Entry<String, ReplicaStatus>> replicas(String role) {
    return fleet.reports().entrySet().stream()
        .flatMap(node ->
            node.getValue().getReplicasList().stream().map(it -> Map.entry(node.getKey(), it)))
        .filter(replica -> replica.getValue().getRole().equals(role))
        .toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
