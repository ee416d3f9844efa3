package dev.flotilla.faults;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Fault.Scope;
import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Micros;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.NodeEntry;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** What one fault works with: the fleet, its own random numbers, and the records of what it did. */
record Stage(
    Fleet fleet, RandomGenerator random, JsonLines<Fault> windows, Consumer<CleanStop> stops) {
  /** A step of a fault. */
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  Machine anyMachine(Predicate<Machine> which) {
    return any(fleet.machines(which));
  }

  Machine anyInSites() {
    return anyMachine(machine -> !machine.isCentral());
  }

  /** All the machines of one site other than the central one. */
  List<Machine> anySite() {
    String site = anyInSites().entry().site();
    return fleet.machines(machine -> machine.entry().site().equals(site));
  }

  /** The active sequencer, if an edge can say which it is. */
  Machine sequencer() {
    Machine guess = anyMachine(Machine::isCentral);
    String name = fleet.status().map(status -> status.path("sequencer").asText()).orElse("");
    return fleet.machines(machine -> machine.name().equals(name)).stream()
        .findFirst()
        .orElse(guess);
  }

  /** Sleeps for a random time between the two, in seconds. */
  void linger(double least, double most) throws InterruptedException {
    Thread.sleep((long) (1_000 * random.nextDouble(least, most)));
  }

  /** Logs a fault that stops no process, for as long as {@code action} runs. */
  void window(String description, Scope scope, Action action)
      throws IOException, InterruptedException {
    window(description, scope, List.of(), action);
  }

  /** The same, for one that breaks nothing but the machines' disks or links. */
  void window(String description, Scope scope, List<Machine> at, Action action)
      throws IOException, InterruptedException {
    window(description, scope, at, List.of(), action);
  }

  /** Lets {@code action} stop the machines, and then starts them again. */
  void outage(String description, List<Machine> machines, Action action)
      throws IOException, InterruptedException {
    List<Machine> inOrder = machines.stream().sorted(Comparator.comparing(Machine::name)).toList();
    inOrder.forEach(machine -> machine.owner.lock());
    try {
      for (Machine machine : machines) {
        if (!machine.isRunning()) {
          throw new IOException(machine + " has stopped by itself; see " + machine.log());
        }
      }
      window(
          description + " " + machines,
          scopeOf(machines),
          machines,
          machines,
          () -> {
            action.run();
            Fleet.start(machines);
          });
    } finally {
      inOrder.forEach(machine -> machine.owner.unlock());
    }
  }

  static void announce(String event) {
    System.out.printf("%s %s%n", Micros.timeOfDay(Micros.now()), event);
  }

  static Scope scopeOf(List<Machine> machines) {
    if (machines.stream().allMatch(Machine::isCentral)) {
      return Scope.CENTRE;
    }
    return machines.size() == 1 ? Scope.NODE : Scope.SITES;
  }

  private void window(
      String description, Scope scope, List<Machine> at, List<Machine> stopped, Action action)
      throws IOException, InterruptedException {
    long start = Micros.now();
    announce("begin " + description);
    try {
      action.run();
    } finally {
      windows.add(endingNow(description, scope, start, entries(at), entries(stopped)));
      announce("end   " + description);
    }
  }

  /** The record of a fault {@code at} some nodes, of which some were {@code stopped}. */
  static Fault endingNow(
      String description, Scope scope, long start, List<NodeEntry> at, List<NodeEntry> stopped) {
    List<String> edges = stopped.stream().map(Stage::edge).filter(it -> !it.isEmpty()).toList();
    List<Fault.Node> nodes =
        at.stream().map(it -> new Fault.Node(it.name(), it.site(), edge(it))).toList();
    return new Fault(description, scope, start, Micros.now(), edges, nodes);
  }

  private static List<NodeEntry> entries(List<Machine> machines) {
    return machines.stream().map(Machine::entry).toList();
  }

  static String edge(NodeEntry node) {
    return node.has(Role.EDGE) ? node.host() + ":" + node.httpPort() : "";
  }
}
