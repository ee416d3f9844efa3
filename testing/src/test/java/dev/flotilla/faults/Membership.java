package dev.flotilla.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.check.history.Fault.Scope;
import dev.flotilla.faults.Stage.Action;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Nodes and sites that come and go. A guest joins for each change, and has left by its end. Joining
 * and draining are not faults, so they excuse nothing but the drain of a control node.
 */
final class Membership {
  private static final ReentrantLock GUEST_ROOM = new ReentrantLock(/* fair= */ true);

  private interface Stay {
    void play(Machine guest) throws IOException, InterruptedException;
  }

  private Membership() {}

  /** The drain may begin before the guest has caught up, and the guest may crash during either. */
  static void addAndDrain(Stage stage, String site) throws IOException, InterruptedException {
    withGuest(
        stage,
        site,
        guest -> {
          stage.linger(0, 15);
          if (stage.random().nextBoolean()) {
            stage.fleet().register(guest, /* drain= */ true);
          }
          if (stage.random().nextBoolean()) {
            ProcessFaults.kill(stage, List.of(guest));
          }
          drain(stage, guest);
        });
  }

  /** The guest is lost with its disk, and is then drained. */
  static void drainTheDead(Stage stage) throws IOException, InterruptedException {
    withGuest(
        stage,
        stage.anyInSites().entry().site(),
        guest -> {
          stage.linger(5, 15);
          DiskFaults.losing(
              stage,
              () ->
                  stage.window(
                      "lose " + guest + " for good",
                      Scope.SITES,
                      List.of(guest),
                      () -> {
                        guest.kill();
                        drain(stage, guest);
                      }));
        });
  }

  /**
   * A founder is drained and removed, and joins again with an empty disk. That is not counted as a
   * lost disk, so another may be lost meanwhile.
   */
  static void replace(Stage stage) throws IOException, InterruptedException {
    Fleet fleet = stage.fleet();
    Machine founder = stage.anyInSites();
    Action emptyIt =
        () -> {
          founder.kill();
          founder.disk().wipe();
          fleet.remove(founder);
          fleet.register(founder, /* drain= */ false);
        };
    withGuest(
        stage,
        founder.entry().site(),
        guest -> {
          drain(stage, founder);
          StoreFaults.sparing(
              () -> stage.outage("remove, empty and add again", List.of(founder), emptyIt));
          drain(stage, guest);
        });
  }

  /** A new control node takes over from both founders, and hands back to them. */
  static void replaceCentre(Stage stage) throws IOException, InterruptedException {
    Fleet fleet = stage.fleet();
    List<Machine> founders = fleet.machines(Machine::isCentral);
    withGuest(
        stage,
        Layout.CENTRAL,
        guest -> {
          stage.linger(0, 5);
          for (Machine founder : founders) {
            stage.window("hand over from " + founder, Scope.CENTRE, () -> drain(stage, founder));
          }
          fleet.await(
              "elected " + guest, status -> status.path("sequencer").asText().equals(guest.name()));
          stage.linger(5, 15);
          for (Machine founder : founders) {
            fleet.register(founder, /* drain= */ false);
          }
          stage.window("hand over from " + guest, Scope.CENTRE, () -> drain(stage, guest));
        });
  }

  /** The stay must end with the guest drained. */
  private static void withGuest(Stage stage, String site, Stay stay)
      throws IOException, InterruptedException {
    Fleet fleet = stage.fleet();
    GUEST_ROOM.lock();
    try {
      Machine guest = fleet.newGuest(site);
      Stage.announce("add " + guest + " to " + site);
      fleet.register(guest, /* drain= */ false);
      Fleet.start(List.of(guest));
      stay.play(guest);
      guest.kill();
      guest.disk().wipe();
      fleet.remove(guest);
      Stage.announce("removed " + guest);
    } finally {
      GUEST_ROOM.unlock();
    }
  }

  private static void drain(Stage stage, Machine machine) throws IOException, InterruptedException {
    Stage.announce("drain " + machine);
    stage.fleet().register(machine, /* drain= */ true);
    stage.fleet().await("drained " + machine, status -> isDrained(status, machine));
  }

  private static boolean isDrained(JsonNode status, Machine machine) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(machine.name()))
        .anyMatch(node -> node.path("state").asText().equals("drained"));
  }
}
