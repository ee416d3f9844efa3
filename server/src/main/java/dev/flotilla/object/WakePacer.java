package dev.flotilla.object;

import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Passes the first turns of a lost host's databases to the workers by degrees. Hundreds wake at
 * once, and would take the core from the databases that this host served before. The pace is set by
 * a timer, which a busy loop runs late, so it slows down as the loop falls behind. It belongs to
 * the loop. See journal/losing-a-host.md.
 */
final class WakePacer {
  private static final Duration STEP = Duration.ofMillis(1);

  /** So that a failover still ends within a second. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  private record Wake(Tenant database, long sinceNanos, List<Runnable> turns) {}

  private final Loop loop;
  private final TurnRunners workers;
  private final SequencedMap<Tenant, Wake> line = new LinkedHashMap<>();
  private boolean isStepping;

  WakePacer(Loop loop, TurnRunners workers) {
    this.loop = loop;
    this.workers = workers;
  }

  Executor of(Tenant database) {
    return turn -> {
      line.computeIfAbsent(database, _ -> new Wake(database, loop.nanoTime(), new ArrayList<>()))
          .turns
          .add(turn);
      if (!isStepping) {
        step();
      }
    };
  }

  /** Wakes one database for each core, and those that have waited long enough. */
  private void step() {
    isStepping = !line.isEmpty();
    if (isStepping) {
      loop.schedule(STEP, this::step);
    }
    for (int woken = 0; !line.isEmpty() && (woken < workers.cores() || isOverdue()); woken++) {
      Wake first = line.sequencedValues().removeFirst();
      first.turns.forEach(workers.of(first.database)::execute);
    }
  }

  private boolean isOverdue() {
    return loop.nanoTime() - line.sequencedValues().getFirst().sinceNanos >= MAX_WAIT_NANOS;
  }
}
