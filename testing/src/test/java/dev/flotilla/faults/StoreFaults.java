package dev.flotilla.faults;

import dev.flotilla.check.history.Fault.Scope;
import dev.flotilla.faults.Stage.Action;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/** Faults of PostgreSQL itself. Those of the links to it are in {@link NetworkFaults}. */
final class StoreFaults {
  private static final ReentrantLock OWNER = new ReentrantLock(/* fair= */ true);

  private StoreFaults() {}

  static void kill(Stage stage) throws IOException, InterruptedException {
    outage(stage, "kill the store", () -> stage.linger(0, 8));
  }

  /** For longer than the judges allow the sites to recover from earlier faults. */
  static void killCentre(Stage stage) throws IOException, InterruptedException {
    List<Machine> control = stage.fleet().machines(Machine::isCentral);
    outage(
        stage,
        "kill the store for long",
        () ->
            stage.outage(
                "kill for long",
                control,
                () -> {
                  for (Machine machine : control) {
                    machine.kill();
                  }
                  stage.linger(24, 26);
                }));
  }

  static void rollBack(Stage stage) throws IOException, InterruptedException {
    CentralStore store = stage.fleet().store();
    outage(stage, "kill the store to copy it", store::backUp);
    stage.linger(3, 10);
    outage(stage, "restore an old store", store::restoreBackUp);
  }

  static void wipe(Stage stage) throws IOException, InterruptedException {
    outage(stage, "empty the store", stage.fleet().store()::restoreEmpty);
  }

  /** For an action that holds a machine while it waits for the store, and so could deadlock. */
  static void sparing(Action action) throws IOException, InterruptedException {
    OWNER.lock();
    try {
      action.run();
    } finally {
      OWNER.unlock();
    }
  }

  private static void outage(Stage stage, String description, Action whileDown)
      throws IOException, InterruptedException {
    CentralStore store = stage.fleet().store();
    sparing(() ->
        stage.window(
            description,
            Scope.CENTRE,
            () -> {
              store.kill();
              whileDown.run();
              store.start();
            }));
  }
}
