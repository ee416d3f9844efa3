package dev.flotilla.bench.space;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.RateLimiter;
import dev.flotilla.bench.load.Lanes;
import dev.flotilla.bench.load.Terminal;
import dev.flotilla.bench.measure.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures what a branch costs: by its source's size, by its depth, and in bulk from a template.
 */
@Command(
    name = "branches",
    description = "Time branches of large sources under writes, deep chains, and templates.",
    showDefaultValues = true,
    sortOptions = false)
public final class Branching implements Callable<Integer> {
  private static final int WARM_UP_BRANCHES = 500;
  private static final int WRITES_PER_SECOND = 200;
  private static final int CHAIN_ROWS = 5_000;
  private static final int READS = 2_000;
  private static final int TEMPLATE_ROWS = 1_000;

  record BySize(int sourceMb, long writesMeanwhile, Waits.Summary branchToFirstAnswer) {}

  /**
   * Each read is of a random row of a new branch, so its first ones find nothing in SQLite's cache.
   */
  record ByDepth(int depth, Waits.Summary read, Waits.Summary scan) {}

  /**
   * @param byShard where a sample of the databases was born
   */
  record Bulk(double perSecond, Map<Integer, Long> byShard) {}

  record Figures(
      List<BySize> sizes,
      List<ByDepth> depths,
      Bulk empty,
      Bulk fromTemplate,
      long repeatedCalls) {}

  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--source-mb", split = ",", description = "The sizes of the sources.")
  List<Integer> sourceMb = List.of(40, 1_000);

  @Option(names = "--branches", description = "Branches to time of each source, one at a time.")
  int branches = 1_000;

  @Option(names = "--depth", description = "The length of the chain of branches.")
  int depth = 1_000;

  @Option(
      names = "--creates",
      description = "Databases to create in bulk, empty and from a template.")
  int creates = 30_000;

  @Option(names = "--clients", description = "Creates in flight at once.")
  int clients = 384;

  private final RandomGenerator random = new SplittableRandom(1);

  @Override
  public Integer call() throws IOException {
    checkArgument(
        Stream.concat(sourceMb.stream(), Stream.of(branches, depth, creates, clients))
            .allMatch(count -> count > 0),
        "every size and count must be at least 1");
    try (TrialAccount tenant =
        new TrialAccount(terminal.cluster(), Duration.ofDays(1), /* keyed= */ true)) {
      List<BySize> sizes = sourceMb.stream().map(size -> bySize(tenant, size)).toList();
      List<ByDepth> depths = byDepth(tenant);
      TrialAccount.Handle template = Stamps.fill(tenant.create(0), TEMPLATE_ROWS).database();
      terminal.progress("Creating in bulk");
      bulk(template::branch);
      bulk(tenant::create);
      Bulk empty = bulk(tenant::create);
      Bulk fromTemplate = bulk(template::branch);
      template.delete();
      terminal.printJson(new Figures(sizes, depths, empty, fromTemplate, tenant.repeats()));
    }
    return 0;
  }

  /** A counter that the writer raises shows which of its writes each branch holds. */
  private BySize bySize(TrialAccount tenant, int sizeMb) {
    terminal.progress("Branching a source of " + sizeMb + " MB");
    TrialAccount.Handle source = Stamps.fill(tenant.create(0), sizeMb * 1_000).database();
    AtomicLong acknowledged = new AtomicLong();
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> writer =
        Lanes.start(
            1,
            _ -> {
              RateLimiter pace = RateLimiter.create(WRITES_PER_SECOND);
              RandomGenerator rows = new SplittableRandom(2);
              while (!done.get()) {
                pace.acquire();
                source.write(
                    "UPDATE stamps SET stamp = stamp + 1 WHERE id IN (0, ?)",
                    rows.nextLong(sizeMb * 1_000L));
                acknowledged.incrementAndGet();
              }
            });
    Waits waits = new Waits();
    for (int i = -WARM_UP_BRANCHES; i < branches; i++) {
      long before = acknowledged.get();
      long startNanos = System.nanoTime();
      TrialAccount.Handle branch = source.branch(Math.abs(i));
      long after = acknowledged.get() + 1;
      long held = branch.number("SELECT stamp FROM stamps WHERE id = 0");
      if (i >= 0) {
        waits.add(System.nanoTime() - startNanos);
      }
      checkState(
          before <= held && held <= after,
          "wrong answer: a branch holds %s writes, not %s to %s",
          held,
          before,
          after);
      branch.delete();
    }
    done.set(true);
    Lanes.await(writer);
    source.delete();
    return new BySize(sizeMb, acknowledged.get(), waits.summary());
  }

  /** Every link of the chain rewrites some rows, and is deleted once it has been branched. */
  private List<ByDepth> byDepth(TrialAccount tenant) {
    terminal.progress("Making a chain of " + depth + " branches");
    Stamps root = Stamps.fill(tenant.create(0), CHAIN_ROWS);
    Stamps tip = root.branch();
    for (int level = 2; level < depth; level++) {
      tip.rewrite(4, random);
      Stamps next = tip.branch();
      tip.database().delete();
      tip = next;
    }
    readBranchesOf(root, 1);
    List<ByDepth> figures = List.of(readBranchesOf(root, 1), readBranchesOf(tip, depth));
    root.database().delete();
    tip.database().delete();
    return figures;
  }

  private ByDepth readBranchesOf(Stamps source, int level) {
    Waits reads = new Waits();
    Waits scans = new Waits();
    for (int round = 0; round < READS / 100; round++) {
      Stamps branch = source.branch();
      for (int i = 0; i < 100; i++) {
        time(reads, () -> branch.read(random));
      }
      time(scans, branch::check);
      branch.database().delete();
    }
    return new ByDepth(level, reads.summary(), scans.summary());
  }

  /** The clients take turns among the edges. */
  private Bulk bulk(IntFunction<TrialAccount.Handle> create) {
    TrialAccount.Handle[] made = new TrialAccount.Handle[creates];
    long startNanos = System.nanoTime();
    inParallel(i -> made[i] = create.apply(i));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<Integer, Long> byShard =
        IntStream.generate(() -> random.nextInt(creates))
            .limit(1_000)
            .mapToObj(i -> made[i].shard())
            .collect(Collectors.groupingBy(shard -> shard, TreeMap::new, Collectors.counting()));
    inParallel(i -> made[i].delete());
    return new Bulk(creates / seconds, byShard);
  }

  private void inParallel(IntConsumer task) {
    AtomicInteger next = new AtomicInteger();
    Lanes.await(
        Lanes.start(
            clients,
            _ -> {
              for (int i = next.getAndIncrement(); i < creates; i = next.getAndIncrement()) {
                task.accept(i);
              }
            }));
  }

  private static void time(Waits waits, Runnable work) {
    long startNanos = System.nanoTime();
    work.run();
    waits.add(System.nanoTime() - startNanos);
  }
}
