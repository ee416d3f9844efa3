package dev.flotilla.sim.fleet;

import ch.qos.logback.classic.Level;
import dev.flotilla.sim.Logs;
import dev.flotilla.sim.fleet.Simulation.Summary;
import dev.flotilla.sim.fleet.judge.Check;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    subcommands = {Planter.class, Census.class},
    mixinStandardHelpOptions = true,
    description = "Runs whole fleets under faults, one for each seed. Exits with 1 if any fails.")
public final class Simulate implements Callable<Integer> {
  private static final long SEEDS_BETWEEN_REPORTS = 10_000;

  @Option(names = "--from", description = "The first seed (${DEFAULT-VALUE}).")
  private long from = 1;

  @Option(names = "--seeds", description = "How many seeds to run (${DEFAULT-VALUE}).")
  private long seeds = 1_000;

  @Option(names = "--threads", description = "How many to run at once (one for each core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many (${DEFAULT-VALUE}).")
  private int maxFailures = 10;

  @Option(names = "--replay", paramLabel = "SEED", description = "Run one seed, and log it.")
  private Long replay;

  @Option(names = "--messages", description = "With --replay, also log every message.")
  private boolean messages;

  @Option(names = "--reshaping", description = "Run only the seeds that add and drain nodes.")
  private boolean reshaping;

  @Option(names = "--set-backs", description = "Give each seed only a run that sets disks back.")
  private boolean setBacks;

  @Option(names = "--read-regions", description = "Give each seed only a run with read regions.")
  private boolean readRegions;

  @Option(names = "--backups", description = "Give each seed only a run with a backup.")
  private boolean backups;

  @Option(names = "--memory", description = "Give each seed only a run that is short of memory.")
  private boolean memory;

  private final long startNanos = System.nanoTime();
  private long clean;
  private long failed;
  private long events;
  private long simulatedNanos;
  private long calls;
  private long successes;
  private long faults;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() {
    if (replay != null) {
      Logs.show(messages ? Level.TRACE : Level.DEBUG);
      System.out.println(run(replay));
      return 0;
    }
    Logs.hide();
    AtomicLong next = new AtomicLong(from);
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(() -> work(next));
      }
    }
    report();
    return failed == 0 ? 0 : 1;
  }

  /**
   * One seed in eight also has a run that sets disks back, and another one with read regions. Its
   * summary leaves that out.
   */
  static Summary run(long seed, boolean onlySetBack, boolean onlyReadRegions) {
    if (onlyReadRegions) {
      return Simulation.runWithReadRegions(seed);
    }
    if (onlySetBack) {
      return SetBack.run(seed);
    }
    Summary summary = Simulation.run(seed);
    if (seed % 8 == 0) {
      SetBack.run(seed);
    } else if (seed % 8 == 4) {
      Simulation.runWithReadRegions(seed);
    }
    return summary;
  }

  private Summary run(long seed) {
    if (memory) {
      return Simulation.runShortOfMemory(seed);
    }
    return backups ? Simulation.runWithBackup(seed) : run(seed, setBacks, readRegions);
  }

  private void work(AtomicLong next) {
    for (long seed; !hasEnough() && (seed = next.getAndIncrement()) < from + seeds; ) {
      try {
        if (!reshaping || Simulation.reshapes(seed)) {
          onClean(run(seed));
        }
      } catch (RuntimeException | Error thrown) {
        onFailed(seed, thrown);
      }
    }
  }

  private synchronized boolean hasEnough() {
    return failed >= maxFailures;
  }

  private synchronized void onClean(Summary run) {
    events += run.events();
    simulatedNanos += run.nanos();
    calls += run.calls();
    successes += run.successes();
    faults += run.faults();
    if (++clean % SEEDS_BETWEEN_REPORTS == 0 && clean < seeds) {
      report();
    }
  }

  private synchronized void onFailed(long seed, Throwable thrown) {
    failed++;
    Throwable cause = thrown.getCause() == null ? thrown : thrown.getCause();
    String what = cause instanceof Check.Violation ? cause.getMessage() : "EXCEPTION: " + cause;
    System.out.printf("seed %d fails %s%n", seed, what.replaceAll("\\s+", " "));
  }

  private void report() {
    System.out.printf(
        "%,d seeds clean and %,d failed in %,d s: %,.1f simulated hours, %,d events, %,d faults,"
            + " %,d calls of which %,d succeeded%n",
        clean,
        failed,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        simulatedNanos / 3.6e12,
        events,
        faults,
        calls,
        successes);
  }
}
