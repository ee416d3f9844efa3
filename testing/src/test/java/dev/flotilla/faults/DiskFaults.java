package dev.flotilla.faults;

import static java.util.Comparator.comparing;

import dev.flotilla.check.history.Fault.Scope;
import dev.flotilla.faults.Stage.Action;
import dev.flotilla.faults.Switches.Switch;
import dev.flotilla.fleet.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Faults of disks, kept within the fault model by a lock that is held until the fleet has healed.
 */
final class DiskFaults {
  /**
   * One disk at a time may lose what it had synced. A rebooted node cannot prove that it lost
   * nothing, so reboots may overlap each other, but not a loss.
   */
  private static final ReentrantReadWriteLock DOUBT = new ReentrantReadWriteLock(/* fair= */ true);

  private static final Lock LOSS = DOUBT.writeLock();
  private static final Lock REBOOT = DOUBT.readLock();

  private static final Duration NOTICE = Duration.ofSeconds(5);

  private DiskFaults() {}

  /** The disks are slow first, so that there is something unsynced to lose. */
  static void losePower(Stage stage, List<Machine> machines)
      throws IOException, InterruptedException {
    healing(
        stage,
        REBOOT,
        () ->
            stage.outage(
                "cut the power of",
                machines,
                () -> {
                  set(machines, Switch.SYNC_DELAY_MILLIS, stage.random().nextInt(20, 200));
                  stage.linger(0.3, 1);
                  for (Machine machine : machines) {
                    machine.signal("STOP");
                  }
                  for (Machine machine : machines) {
                    machine.losePower(stage.random());
                  }
                  set(machines, Switch.SYNC_DELAY_MILLIS, 0);
                  stage.linger(0, 4);
                }));
  }

  /** The others must be ready again while the site is still down. */
  static void loseSiteAndThenPower(Stage stage) throws IOException, InterruptedException {
    List<Machine> site = stage.anySite();
    List<Machine> others = stage.fleet().machines(machine -> !site.contains(machine));
    healing(
        stage,
        LOSS,
        () ->
            stage.outage(
                "lose " + site + ", and then the power of",
                stage.fleet().machines(),
                () -> {
                  for (Machine machine : site) {
                    machine.kill();
                  }
                  stage.linger(49, 51);
                  for (Machine machine : others) {
                    machine.signal("STOP");
                  }
                  for (Machine machine : others) {
                    machine.losePower(stage.random());
                  }
                  Fleet.start(others);
                  stage.fleet().await("recovered without " + site, _ -> true);
                }));
  }

  static void slow(Stage stage) throws IOException, InterruptedException {
    List<Machine> machine = List.of(stage.anyInSites());
    int millis = stage.random().nextInt(50, 2_000);
    stage.window(
        "slow the syncs of " + machine + " by " + millis + " ms",
        Scope.NODE,
        machine,
        () -> {
          set(machine, Switch.SYNC_DELAY_MILLIS, millis);
          stage.linger(3, 10);
          set(machine, Switch.SYNC_DELAY_MILLIS, 0);
        });
  }

  /** As on Linux, what the failed sync was to cover is gone, and later syncs succeed. */
  static void failSync(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.anyMachine(DiskFaults::isHost);
    stage.outage(
        "fail a sync on",
        List.of(machine),
        () -> {
          machine.switches().set(Switch.SYNC_FAILS, 1);
          machine.awaitExit(NOTICE);
          machine.kill();
          machine.switches().set(Switch.SYNC_FAILS, 0);
          machine.disk().dropUnsyncedWrites(stage.random());
        });
  }

  /** The node is also restarted once before there is room again. */
  static void fill(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.anyInSites();
    stage.outage(
        "fill the disk of",
        List.of(machine),
        () -> {
          machine.switches().set(Switch.DISK_FULL, 1);
          if (machine.awaitExit(NOTICE)) {
            machine.launch();
            machine.awaitExit(NOTICE);
          }
          machine.kill();
          machine.switches().set(Switch.DISK_FULL, 0);
        });
  }

  /** Replicas hold the same bytes, so their disks fill together. No node may stop for it. */
  static void nearlyFillAll(Stage stage) throws IOException, InterruptedException {
    List<Machine> hosts = stage.fleet().machines(DiskFaults::isHost);
    stage.window(
        "nearly fill the disks of " + hosts,
        Scope.ROOM,
        () -> {
          for (int mebibytes : new int[] {1_500, 200}) {
            set(hosts, Switch.FREE_MEBIBYTES, mebibytes);
            stage.linger(3, 6);
          }
          set(hosts, Switch.FREE_MEBIBYTES, 0);
        });
  }

  static void wipe(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.any(stage.fleet().machines());
    healing(
        stage,
        LOSS,
        () ->
            stage.outage(
                "empty the disk of",
                List.of(machine),
                () -> {
                  machine.kill();
                  machine.disk().wipe();
                }));
  }

  /** As the runbook allows, the next host is stopped as soon as the status is clean. */
  static void wipeAndStopNext(Stage stage) throws IOException, InterruptedException {
    List<Machine> members = membersOfAShard(stage);
    Machine wiped = members.get(0);
    Machine next = members.get(1);
    healing(
        stage,
        LOSS,
        () -> {
          stage.outage(
              "empty the disk of",
              List.of(wiped),
              () -> {
                wiped.kill();
                wiped.disk().wipe();
              });
          stage.fleet().await("shown a clean status", status -> status.path("stuck").isEmpty());
          stage.linger(0.2, 0.3); // For the workload to read it too.
          stage.outage(
              "kill, on a clean status,",
              List.of(next),
              () -> {
                next.kill();
                stage.linger(10, 12);
              });
        });
  }

  /** The host stays away until others have taken its place, if the fleet has any to spare. */
  static void loseHost(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.anyMachine(DiskFaults::isHost);
    boolean spare = stage.fleet().machines(DiskFaults::isHost).size() > 3;
    String member = '"' + machine.name() + '"';
    healing(
        stage,
        LOSS,
        () ->
            stage.outage(
                "lose the host",
                List.of(machine),
                () -> {
                  machine.kill();
                  machine.disk().wipe();
                  stage.linger(10, 14);
                  if (spare) {
                    stage
                        .fleet()
                        .await(
                            "replaced " + machine,
                            status ->
                                !status
                                    .path("shards")
                                    .findValues("members")
                                    .toString()
                                    .contains(member));
                  }
                }));
  }

  static void rollBack(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.any(stage.fleet().machines());
    healing(
        stage,
        LOSS,
        () -> {
          Disk old = copy(stage, machine);
          stage.linger(2, 8);
          stage.outage(
              "restore an old disk on",
              List.of(machine),
              () -> {
                machine.kill();
                machine.disk().restore(old);
              });
        });
  }

  /**
   * Two members of a shard acknowledge writes that the third misses. Then one forgets them and the
   * other goes down, so the two that are left are a majority which must not serve.
   */
  static void forgetWhileWitnessIsDown(Stage stage) throws IOException, InterruptedException {
    List<Machine> members = membersOfAShard(stage);
    Machine forgetful = members.get(0);
    Machine witness = members.get(1);
    List<Link> laggard = NetworkFaults.allLinks(stage, List.of(members.get(2)));
    boolean empty = stage.random().nextBoolean();
    healing(
        stage,
        LOSS,
        () -> {
          Disk old = copy(stage, forgetful);
          stage.outage(
              (empty ? "empty" : "roll back") + " the first, with only the second current, of",
              members,
              () -> {
                laggard.forEach(link -> link.cuts.incrementAndGet());
                stage.linger(3, 5);
                witness.kill();
                forgetful.kill();
                forgetful.disk().restore(old);
                if (empty) {
                  forgetful.disk().wipe();
                }
                for (Link link : laggard) {
                  link.reset();
                  link.cuts.decrementAndGet();
                }
                Fleet.start(List.of(forgetful));
                stage.linger(4, 8);
              });
        });
  }

  /**
   * The node must notice damage in what it reads, and replace its store by itself. Damage in a
   * block that nothing has read yet would outlast the fault, so in the end the disk is replaced.
   */
  static void corrupt(Stage stage, String ending) throws IOException, InterruptedException {
    Machine machine = stage.anyInSites();
    healing(
        stage,
        LOSS,
        () ->
            stage.outage(
                "corrupt the " + ending + " files of",
                List.of(machine),
                () -> {
                  machine.kill();
                  machine.disk().corrupt(ending, stage.random());
                  Fleet.start(List.of(machine));
                  if (ending.equals(".sst")) {
                    if (machine.awaitExit(NOTICE.multipliedBy(2))) {
                      throw new IOException(machine + " gave up on its corrupt store");
                    }
                    machine.kill();
                    machine.disk().wipe();
                  }
                }));
  }

  private static Disk copy(Stage stage, Machine machine) throws IOException, InterruptedException {
    List<Disk> copy = new ArrayList<>();
    stage.outage(
        "pause to copy the disk of",
        List.of(machine),
        () -> {
          machine.signal("STOP");
          stage.linger(0.05, 0.1);
          copy.add(machine.disk().copy());
          machine.signal("CONT");
        });
    return copy.getFirst();
  }

  /** In random order. Other hosts stand in for a guest, or if no edge can say. */
  private static List<Machine> membersOfAShard(Stage stage) {
    List<Machine> hosts = new ArrayList<>(stage.fleet().machines(DiskFaults::isHost));
    Collections.shuffle(hosts, stage.random());
    double draw = stage.random().nextDouble();
    stage
        .fleet()
        .status()
        .map(status -> status.path("shards"))
        .map(shards -> shards.path((int) (draw * shards.size())).path("members"))
        .map(members -> members.valueStream().map(member -> member.asText()).toList())
        .ifPresent(members -> hosts.sort(comparing(host -> !members.contains(host.name()))));
    return hosts.subList(0, 3);
  }

  private static boolean isHost(Machine machine) {
    return machine.entry().has(Role.HOST);
  }

  private static void set(List<Machine> machines, Switch which, long value) throws IOException {
    for (Machine machine : machines) {
      machine.switches().set(which, value);
    }
  }

  /** Runs a fault that loses a disk. */
  static void losing(Stage stage, Action fault) throws IOException, InterruptedException {
    healing(stage, LOSS, fault);
  }

  private static void healing(Stage stage, Lock lock, Action fault)
      throws IOException, InterruptedException {
    lock.lock();
    try {
      fault.run();
      stage.fleet().awaitCaughtUp();
    } finally {
      lock.unlock();
    }
  }
}
