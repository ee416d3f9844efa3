package dev.flotilla.check.workload;

import dev.flotilla.check.call.Hrana;
import dev.flotilla.check.history.Operation.Name;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives databases read regions, so that the other workloads' reads of them are answered by
 * outposts. In a fleet of one region that changes nothing. The calls are not judged.
 */
final class FarReading {
  private static final int PAUSE_MILLIS = 1_000;

  private FarReading() {}

  /** {@code owners} gives the account of a database, which may be deleted meanwhile. */
  static void run(Supplier<Name> next, Function<Name, CheckedAccount> owners, PhaseEnd end) {
    while (!end.passed()) {
      String regions =
          switch (ThreadLocalRandom.current().nextInt(6)) {
            case 0 -> null;
            case 1 -> "auto";
            default -> "all";
          };
      Name name = next.get();
      owners
          .apply(name)
          .configure(name, Hrana.JSON.createObjectNode().put("read_regions", regions));
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }
}
