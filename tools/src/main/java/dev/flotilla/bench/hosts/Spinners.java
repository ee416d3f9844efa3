package dev.flotilla.bench.hosts;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Two busy processes on each of a host's cores, which leave it a third of them. */
final class Spinners implements AutoCloseable {
  private static final int ON_EACH_CORE = 2;

  private final List<Process> processes = new ArrayList<>();

  /** Each has a session of its own, as the host has. They end by themselves after {@code time}. */
  void start(List<Integer> cores, Duration time) throws IOException {
    for (int i = 0; i < ON_EACH_CORE * cores.size(); i++) {
      String core = cores.get(i % cores.size()).toString();
      String seconds = Long.toString(time.toSeconds());
      String spin = "while :; do :; done";
      processes.add(
          new ProcessBuilder("setsid", "taskset", "-c", core, "timeout", seconds, "sh", "-c", spin)
              .start());
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
  }
}
