package dev.flotilla.faults;

import dev.flotilla.check.history.Fault.Scope;
import dev.flotilla.check.history.Micros;
import dev.flotilla.faults.Switches.Switch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Faults of processes and their clocks. */
final class ProcessFaults {
  /** A request may wait 30 s for a lock. {@link CleanStop} judges whether there was such a one. */
  private static final Duration LONGEST_STOP = Duration.ofSeconds(45);

  private static final List<Long> JUMPS_SECONDS = List.of(3L, 90L, 6 * 3_600L);

  private ProcessFaults() {}

  static void kill(Stage stage, List<Machine> machines) throws IOException, InterruptedException {
    stage.outage(
        "kill",
        machines,
        () -> {
          for (Machine machine : machines) {
            machine.kill();
          }
          stage.linger(0, 6);
        });
  }

  /** Some pauses are shorter than two heartbeats, and some are longer than an election. */
  static void pause(Stage stage, List<Machine> machines) throws IOException, InterruptedException {
    stage.outage(
        "pause",
        machines,
        () -> {
          for (Machine machine : machines) {
            machine.signal("STOP");
          }
          stage.linger(0.2, stage.random().nextBoolean() ? 2 : 10);
          for (Machine machine : machines) {
            machine.signal("CONT");
          }
        });
  }

  static void restartCleanly(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.any(stage.fleet().machines());
    stage.outage(
        "restart cleanly",
        List.of(machine),
        () -> {
          long start = Micros.now();
          machine.signal("TERM");
          if (!machine.awaitExit(LONGEST_STOP)) {
            throw new IOException(machine + " does not stop on SIGTERM");
          }
          String edge = Stage.edge(machine.entry());
          stage.stops().accept(new CleanStop(machine.name(), edge, start, Micros.now()));
        });
  }

  static void jumpClock(Stage stage) throws IOException, InterruptedException {
    Machine machine = stage.any(stage.fleet().machines());
    long seconds = stage.any(JUMPS_SECONDS) * (stage.random().nextBoolean() ? 1 : -1);
    stage.window(
        "move the clock of %s by %d s".formatted(machine, seconds),
        Scope.CLOCK,
        () -> {
          machine.switches().set(Switch.CLOCK_OFFSET_SECONDS, seconds);
          stage.linger(3, 12);
          machine.switches().set(Switch.CLOCK_OFFSET_SECONDS, 0);
        });
  }
}
