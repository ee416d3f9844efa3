package dev.flotilla.bench.space;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import com.google.common.util.concurrent.RateLimiter;
import dev.flotilla.bench.load.Lanes;
import dev.flotilla.bench.load.Terminal;
import dev.flotilla.client.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows whether space comes back. The live data stays the same size, so disk use should too. */
@Command(
    name = "churn",
    description =
        "Branch, rewrite and delete databases without pause, and follow the hosts' disk use. The"
            + " cluster must be on this machine.",
    showDefaultValues = true,
    sortOptions = false)
public final class Churn implements Callable<Integer> {
  private static final int SOURCE_ROWS = 5_000;
  private static final int SOURCE_REWRITE_ROWS = 20;
  private static final int BRANCH_REWRITE_ROWS = 100;
  private static final int LIVE_BRANCHES = 20;

  /** Then the source is deleted under its live branches, and a new one takes over. */
  private static final int BRANCHES_PER_SOURCE = 200;

  private static final Duration ROUND = Duration.ofMillis(500);

  /**
   * @param writtenMib the rows that have been written so far, which each replica has stored
   * @param diskMib the data folder of each host
   */
  record Reading(int minute, long branches, long writtenMib, List<Long> diskMib) {}

  record Figures(long repeatedCalls, List<Reading> readings) {}

  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--minutes", description = "How long to run.")
  int minutes = 60;

  @Option(names = "--sources", description = "Databases of 5 MB, each branched twice a second.")
  int sources = 8;

  @Option(names = "--history-seconds", description = "The account's history period.")
  int historySeconds = 60;

  @Option(names = "--keyed", description = "Give each change an idempotency key, kept for a day.")
  boolean keyed;

  private final LongAdder branches = new LongAdder();
  private final LongAdder writtenRows = new LongAdder();
  private volatile boolean stopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(minutes > 0 && sources > 0, "--minutes and --sources must be at least 1");
    ClusterFile cluster = terminal.cluster();
    List<Reading> readings = new ArrayList<>();
    try (TrialAccount tenant =
        new TrialAccount(cluster, Duration.ofSeconds(historySeconds), keyed)) {
      CompletableFuture<Void> lanes = Lanes.start(sources, lane -> churn(tenant, lane));
      for (int minute = 1; minute <= minutes && !lanes.isDone(); minute++) {
        Thread.sleep(Duration.ofMinutes(1));
        readings.add(
            new Reading(minute, branches.sum(), writtenRows.sum() >> 10, diskMib(cluster)));
        terminal.progress(readings.getLast().toString());
      }
      stopping = true;
      Lanes.await(lanes);
      terminal.printJson(new Figures(tenant.repeats(), readings));
    }
    return 0;
  }

  private void churn(TrialAccount tenant, int lane) {
    RandomGenerator random = new SplittableRandom(lane);
    RateLimiter pace = RateLimiter.create(1e3 / ROUND.toMillis());
    Queue<Stamps> live = new ArrayDeque<>();
    while (!stopping) {
      Stamps source = Stamps.fill(tenant.create(lane), SOURCE_ROWS);
      writtenRows.add(SOURCE_ROWS);
      for (int made = 0; made < BRANCHES_PER_SOURCE && !stopping; made++) {
        pace.acquire();
        source.rewrite(SOURCE_REWRITE_ROWS, random);
        Stamps branch = source.branch();
        branch.rewrite(BRANCH_REWRITE_ROWS, random);
        live.add(branch);
        branches.increment();
        writtenRows.add(SOURCE_REWRITE_ROWS + BRANCH_REWRITE_ROWS);
        if (live.size() > LIVE_BRANCHES) {
          retire(live.remove());
        }
      }
      retire(source);
    }
    live.forEach(Churn::retire);
  }

  private static void retire(Stamps stamps) {
    stamps.check();
    stamps.database().delete();
  }

  private static List<Long> diskMib(ClusterFile cluster) {
    return cluster.nodes().stream()
        .filter(node -> node.roles().contains("host"))
        .map(node -> sizeOf(new File(node.dataDir())) >> 20)
        .toList();
  }

  /** A file that is removed meanwhile counts as empty. */
  private static long sizeOf(File folder) {
    return Streams.stream(Files.fileTraverser().breadthFirst(folder)).mapToLong(File::length).sum();
  }
}
