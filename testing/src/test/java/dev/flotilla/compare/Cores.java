package dev.flotilla.compare;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;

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
    Process taskset =
        new ProcessBuilder("taskset", "-acp", list(), "" + pid)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    checkState(taskset.onExit().join().exitValue() == 0, "cannot run on cores %s", list());
  }
}
