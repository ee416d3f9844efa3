package dev.flotilla.sim.fleet;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;

import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.order.Order;
import dev.flotilla.wire.raft.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Strikes a fleet with overlapping faults, one storm at a time.
 *
 * <p>It keeps to the fault model: in one storm only one site node, the victim, loses synced data,
 * and the fleet has caught up before the next storm. Control nodes and the central store may lose
 * anything at any time.
 */
final class Nemesis {
  private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);
  private static final List<Method<?, ?>> OVERRIDE_STEPS =
      List.of(
          ReplicaCalls.DESCRIBE_COPY, ReplicaCalls.FENCE, ReplicaCalls.APPOINT, BackupCalls.FEED);

  private final Fleet fleet;
  private final Operator operator;
  private final World world;
  private final SimNetwork network;
  private final MemoryCatalogStore store;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final Timetable timetable;

  /** The methods that have been seen on the network, and the one that sets off the next fault. */
  private final Set<Integer> methods = new LinkedHashSet<>();

  private int ambushedMethod;
  private Machine victim;
  private long meanGapMillis;
  private int struck;
  private boolean victimLostData;
  private boolean anotherRebooted;

  /** An override may do without a member, which gives up that disk, so no other may be lost. */
  private boolean sparesVictim;

  Nemesis(Fleet fleet, Operator operator, Set<Fault> faults) {
    this.operator = operator;
    this.fleet = fleet;
    this.world = fleet.world();
    this.network = world.network();
    this.store = fleet.store();
    this.random = world.random();
    this.faults = List.copyOf(faults);
    this.timetable = new Timetable(world);
    network.observe(this::onMessage);
  }

  int struck() {
    return struck;
  }

  void startStorm() {
    victim = any(machine -> !isCentral(machine));
    victimLostData = false;
    anotherRebooted = false;
    sparesVictim = false;
    meanGapMillis = random.nextLong(300, 1_800);
    strikeLater();
  }

  /** Cuts one node off for {@code duration}, and makes other faults rarer meanwhile. */
  void exile(Duration duration, boolean spareSites) {
    Machine exile = any(machine -> !spareSites || isCentral(machine));
    LOG.debug("Fault: {} is exiled", exile.name());
    meanGapMillis *= 3;
    timetable.undoAfter(duration, cutOff(machine -> machine == exile));
    if (faults.contains(Fault.OVERRIDE)) {
      // A second node goes before the exile has its votes back, so the sequencer heals shards.
      Machine second = any(machine -> !isCentral(machine));
      timetable.step(
          duration.minusSeconds(4),
          () -> timetable.undoAfter(late().plusSeconds(4), cutOff(machine -> machine == second)));
    }
  }

  /** Ends every fault. */
  void heal() {
    ambushedMethod = 0;
    timetable.end();
    world.machines().forEach(Nemesis::revive);
  }

  /** Whether the last storm may have left a shard that needs an {@link Operator}. */
  boolean mayNeedOperator() {
    return victimLostData && anotherRebooted;
  }

  /** The site node that lost synced data in the last storm, if any did. */
  Optional<String> lostDisk() {
    return victimLostData ? Optional.of(victim.name()) : Optional.empty();
  }

  /** Takes the whole central region away, until {@link #heal}. */
  void loseCentre() {
    LOG.debug("Fault: the centre is lost");
    world.machines().stream().filter(Nemesis::isCentral).forEach(Machine::powerLoss);
  }

  /**
   * Half of the faults wait in ambush for a kind of message, and hit one of its ends. That finds
   * the short windows inside rare exchanges, such as votes and snapshots.
   */
  private void strikeLater() {
    timetable.step(
        ofMillis((long) (random.nextExponential() * meanGapMillis)),
        () -> {
          if (methods.isEmpty() || random.nextBoolean()) {
            strike(any(_ -> true));
          } else {
            ambushedMethod = List.copyOf(methods).get(random.nextInt(methods.size()));
          }
          strikeLater();
        });
  }

  private void onMessage(Message message) {
    methods.add(message.method().number());
    if (message.method().number() == ambushedMethod && random.nextInt(3) == 0) {
      ambushedMethod = 0;
      Machine target = world.machine(random.nextBoolean() ? message.from() : message.to());
      timetable.step(
          Duration.ofNanos(random.nextLong(1L << random.nextInt(1, 24))), () -> strike(target));
    }
  }

  private void strike(Machine target) {
    Fault fault = faults.get(random.nextInt(faults.size()));
    LOG.debug("Fault: {} near {}, with the victim {}", fault, target.name(), victim.name());
    struck++;
    Machine control = isCentral(target) ? target : any(Nemesis::isCentral);
    switch (fault) {
      case CRASH -> stop(target, /* power= */ false);
      case POWER_LOSS -> stop(target, /* power= */ true);
      case PLANNED_RESTART -> restartInOrder(target);
      case BLACKOUT -> blackout();
      case PAUSE -> pause(target);
      case ISOLATE_NODE -> isolate(machine -> machine == target);
      case ISOLATE_SITE -> isolate(machine -> machine.node().distanceTo(target.node()) <= 1);
      case ISOLATE_REGIONS -> {
        List<String> regions = List.of(target.node().region(), any(_ -> true).node().region());
        isolate(machine -> regions.contains(machine.node().region()));
      }
      case STOPPED_CLOCK -> stopClock();
      case CUT_LINKS -> cutLinks(target);
      case BRIDGE_RESTART -> restartBridge();
      case LOSS ->
          timetable.during(() -> network.setLoss(random.nextDouble(0.3)), () -> network.setLoss(0));
      case DELAY ->
          timetable.during(
              () -> network.setDelay(random.nextDouble(0.3), timetable.upTo(2_000)),
              () -> network.setDelay(0, Duration.ZERO));
      case LONG_PAUSE -> {
        if (target.isUp()) {
          target.pause();
          timetable.undoAfter(late(), target::resume);
        }
      }
      case LATE_ORDERS ->
          timetable.during(
              () ->
                  network.deliverLate(message ->
                      message.body() instanceof Order && random.nextBoolean()
                          ? late()
                          : Duration.ZERO),
              () -> network.deliverLate(_ -> Duration.ZERO));
      case CLOCK_JUMP -> jumpClock(target);
      case SLOW_DISK ->
          timetable.during(
              () -> target.disk().setSyncTime(timetable.upTo(2_000)),
              () -> target.disk().setSyncTime(Duration.ofNanos(400_000)));
      case SLOW_WORKERS ->
          timetable.during(
              () -> target.setBackgroundTime(timetable.upTo(1_500)),
              () -> target.setBackgroundTime(Duration.ofNanos(200_000)));
      case FAILING_DISK ->
          timetable.during(
              () -> target.disk().setFailing(true),
              () -> {
                target.disk().setFailing(false);
                revive(target);
              });
      case EMPTY_DISK -> swapDisk(isCentral(target) ? target : victim, null);
      case OLD_DISK -> rollBack(isCentral(target) ? target : victim);
      case DAMAGED_PAGES -> {
        if (!sparesVictim) {
          victimLostData = true;
          fleet.damagePages(victim);
        }
      }
      case OLD_DISK_ALONE -> leaveOldDiskAlone();
      case OVERRIDE -> timetable.step(ofMillis(1_000), () -> override(target));
      case CENTRE_CUT_OFF -> isolate(Nemesis::isCentral);
      case SEQUENCER_PAUSE -> pause(control);
      case SEQUENCER_CRASH -> stop(control, random.nextBoolean());
      case STORE_DOWN -> timetable.during(() -> store.setDown(true), () -> store.setDown(false));
      case STORE_HUNG -> timetable.during(() -> store.setHung(true), () -> store.setHung(false));
      case STORE_SLOW ->
          timetable.during(
              () -> store.setDelay(timetable.upTo(2_000)), () -> store.setDelay(ofMillis(1)));
      case STORE_FLAKY ->
          timetable.during(
              () -> store.setFailureRate(random.nextDouble(0.6)), () -> store.setFailureRate(0));
      case STORE_OLD -> {
        var copy = store.copy();
        timetable.step(timetable.upTo(4_000), () -> store.restore(copy));
      }
      case STORE_EMPTY -> store.empty();
    }
  }

  private void stop(Machine machine, boolean power) {
    anotherRebooted |= power && machine != victim && !isCentral(machine);
    timetable.during(power ? machine::powerLoss : machine::crash, () -> revive(machine));
  }

  private void override(Machine target) {
    if (random.nextBoolean()) {
      timetable.undoAfter(late(), cutOff(machine -> machine == target));
    }
    network.dropIf(message -> message.body() instanceof Envelope);
    timetable.undoAfter(ofMillis(random.nextInt(1_600, 3_000)), () -> network.dropIf(_ -> false));
    timetable.step(
        ofMillis(random.nextInt(1_500, 2_500)),
        () -> {
          sparesVictim |= !victimLostData && random.nextBoolean();
          ambushedMethod = OVERRIDE_STEPS.get(random.nextInt(OVERRIDE_STEPS.size())).number();
          operator.overrideSome(/* needsAll= */ !sparesVictim);
        });
  }

  private void restartInOrder(Machine machine) {
    if (machine.isUp() && !machine.isPaused()) {
      BooleanSupplier stillDue = timetable.undoAtEnd(machine::restart);
      fleet
          .handOver(machine)
          .thenRun(() ->
              timetable.step(
                  Duration.ZERO,
                  () -> {
                    if (stillDue.getAsBoolean()) {
                      stop(machine, /* power= */ false);
                    }
                  }));
    }
  }

  private void blackout() {
    boolean power = random.nextBoolean();
    boolean all = random.nextBoolean();
    for (Machine machine : world.machines()) {
      if (all || random.nextBoolean()) {
        stop(machine, power);
      }
    }
  }

  private void pause(Machine machine) {
    if (machine.isUp()) {
      timetable.during(machine::pause, machine::resume);
    }
  }

  private void stopClock() {
    Machine unsteady = world.machine(Scenario.UNSTEADY);
    Duration stop = ofMillis(random.nextInt(3_000, 6_000));
    timetable.undoAfter(stop.plusSeconds(2), cutOff(it -> !it.node().isFarFrom(unsteady.node())));
    if (unsteady.isUp() && !unsteady.isPaused()) {
      unsteady.suspend();
      timetable.undoAfter(stop, unsteady::resume);
    }
  }

  private Duration late() {
    return ofMillis(random.nextInt(2_000, 9_000));
  }

  private void isolate(Predicate<Machine> inside) {
    timetable.undoSoon(cutOff(inside));
  }

  /** Gives what mends the cuts. */
  private Runnable cutOff(Predicate<Machine> inside) {
    List<Runnable> mends = new ArrayList<>();
    for (Machine from : world.machines()) {
      for (Machine to : world.machines()) {
        if (inside.test(from) != inside.test(to)) {
          mends.add(cut(from, to));
        }
      }
    }
    return () -> mends.forEach(Runnable::run);
  }

  private void cutLinks(Machine machine) {
    List<Runnable> mends = new ArrayList<>();
    for (Machine other : world.machines()) {
      if (other != machine && random.nextBoolean()) {
        mends.add(random.nextBoolean() ? cut(machine, other) : cut(other, machine));
      }
    }
    timetable.undoSoon(() -> mends.forEach(Runnable::run));
  }

  private void restartBridge() {
    Machine bridge = any(machine -> !isCentral(machine));
    Machine left = anyOther(bridge, bridge);
    Machine right = anyOther(bridge, left);
    timetable.undoSoon(cut(left, right));
    timetable.undoSoon(cut(right, left));
    timetable.step(ofMillis(random.nextInt(800, 2_000)), bridge::restart);
  }

  private Runnable cut(Machine from, Machine to) {
    network.cut(from.name(), to.name());
    return () -> network.mend(from.name(), to.name());
  }

  /** Two days ahead expires the history of a host's databases. */
  private void jumpClock(Machine machine) {
    Duration by = random.nextBoolean() ? timetable.upTo(600_000) : ofHours(random.nextInt(1, 72));
    machine.jumpWallClock(random.nextInt(3) == 0 ? by.negated() : by);
  }

  private void rollBack(Machine machine) {
    Image copy = machine.disk().synced();
    timetable.step(timetable.upTo(4_000), () -> swapDisk(machine, copy));
  }

  private void leaveOldDiskAlone() {
    Machine laggard = anyOther(victim, victim);
    Machine current = anyOther(victim, laggard);
    Image copy = random.nextInt(3) == 0 ? null : victim.disk().synced();
    laggard.crash();
    timetable.step(
        ofMillis(random.nextInt(200, 2_500)),
        () -> {
          swapDisk(victim, copy);
          revive(victim);
          revive(laggard);
          if (random.nextBoolean()) {
            isolate(machine -> machine == current);
          } else {
            stop(current, /* power= */ false);
          }
        });
  }

  /** A null {@code copy} is an empty disk. */
  private void swapDisk(Machine machine, Image copy) {
    if (sparesVictim && machine == victim) {
      return;
    }
    LOG.debug("Fault: {} gets an {} disk", machine.name(), copy == null ? "empty" : "old");
    victimLostData |= machine == victim;
    stop(machine, random.nextBoolean());
    if (copy == null) {
      machine.disk().wipe();
    } else {
      machine.disk().restore(copy);
    }
  }

  private Machine any(Predicate<Machine> which) {
    List<Machine> machines = world.machines().stream().filter(which).toList();
    return machines.get(random.nextInt(machines.size()));
  }

  private Machine anyOther(Machine one, Machine another) {
    return any(machine -> machine != one && machine != another && !isCentral(machine));
  }

  private static void revive(Machine machine) {
    if (!machine.isUp()) {
      LOG.debug("Restarting {}", machine.name());
      machine.restart();
    }
  }

  private static boolean isCentral(Machine machine) {
    return machine.node().has(Role.CONTROL);
  }
}
