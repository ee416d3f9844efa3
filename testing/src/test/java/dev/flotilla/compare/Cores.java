package dev.flotilla.compare;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Path;

/** Consecutive cores of this machine. */
record Cores(int first, int count) {
  /** As {@code taskset} takes them. */
  String list() {
    return first + "-" + (first + count - 1);
  }

  /** Keeps this process's threads to these cores, and those that it starts later. */
  void pinThisProcess() throws IOException {
    pin(ProcessHandle.current().pid());
  }

  void pin(long pid) throws IOException {
    taskset("-acp", "" + pid);
  }

  void pinCompilers(long pid) throws IOException {
    for (Path thread : Cpu.compilers(ProcessHandle.of(pid).orElseThrow())) {
      taskset("-cp", thread.getFileName().toString());
    }
  }

  private void taskset(String options, String id) throws IOException {
    Process taskset =
        new ProcessBuilder("taskset", options, list(), id)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    checkState(taskset.onExit().join().exitValue() == 0, "cannot run on cores %s", list());
  }
}
