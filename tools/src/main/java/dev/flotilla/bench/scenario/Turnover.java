package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Pacer;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.StoreMeter;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.Reply;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The catalog's peak: databases are created at a steady rate, and as many of the oldest deleted.
 */
@Command(
    name = "turnover",
    description = "Create empty databases, then create and delete them at a steady rate.")
public final class Turnover extends Scenario {
  private static final Duration WARM_UP = Duration.ofSeconds(10);

  /**
   * @param databases in the whole fleet, those of earlier runs included
   */
  record Figures(
      long databases,
      double filledPerSecond,
      double createsPerSecond,
      Tally.Summary traffic,
      double storeOperationsPerSecond) {}

  @Mixin StoreMeter store = new StoreMeter();

  @Option(names = "--creates", description = "Creates a second, and as many deletes.")
  double creates = 6_000;

  @Option(names = "--seconds", description = "How long to measure.")
  int seconds = 60;

  @Override
  Outcome run(Stage stage) throws InterruptedException, SQLException {
    checkArgument(
        workload.databases > creates * (seconds + WARM_UP.toSeconds()) * 1.05,
        "--databases must be more than the run will delete");
    store.read();
    terminal.progress("Creating " + workload.databases + " databases");
    long startNanos = System.nanoTime();
    stage.workers().forEach(workload.databases, index -> fillIn(stage, index));
    double filledPerSecond = workload.databases / ((System.nanoTime() - startNanos) / 1e9);

    terminal.progress("Creating and deleting");
    Tally tally = new Tally(workload.timeout());
    List<Pacer> pacers = new ArrayList<>();
    for (int thread = 0; thread < stage.workers().count(); thread++) {
      pacers.add(pacer(stage, thread, tally));
    }
    pacers.forEach(Pacer::start);
    Thread.sleep(WARM_UP);
    tally.begin();
    StoreMeter.Reading start = store.read();
    Thread.sleep(Duration.ofSeconds(seconds));
    pacers.stream().map(Pacer::stop).toList().forEach(CompletableFuture::join);
    StoreMeter.Window window = store.since(start);

    long databases =
        LocalFleet.dataShards(stage.fleet().status())
            .mapToLong(shard -> shard.required("databases").asLong())
            .sum();
    Tally.Summary traffic = tally.summary();
    double operations = window.operations() / window.seconds();
    return new Outcome(
        new Figures(databases, filledPerSecond, creates, traffic, operations),
        traffic.wrongAnswers());
  }

  /** A repeat that finds its name taken proves that an earlier try succeeded. */
  private CompletableFuture<?> fillIn(Stage stage, int index) {
    return stage
        .workers()
        .retry(
            index, () -> create(stage, index, index), reply -> reply.refused() || reply.unknown())
        .thenAccept(reply -> checkArgument(reply.ok() || reply.status() == 409, reply.message()));
  }

  private Pacer pacer(Stage stage, int thread, Tally tally) {
    int threads = stage.workers().count();
    AtomicInteger next = new AtomicInteger(thread);
    LongSupplier schedule =
        Pacer.poisson(
            System.nanoTime(), creates / threads, new SplittableRandom(workload.seed + thread));
    return new Pacer(
        stage.workers().thread(thread).loop(),
        schedule,
        dueNanos -> {
          tally.sentLate(System.nanoTime() - dueNanos);
          int old = next.getAndAdd(threads);
          int young = workload.databases + old;
          String name = Population.name(old);
          return CompletableFuture.allOf(
              create(stage, thread, young)
                  .thenAccept(
                      reply -> tally.accept(sample(Sample.Kind.CREATE, young, dueNanos, reply))),
              owner(stage, thread, old)
                  .deleteDatabase(name, "")
                  .thenAccept(
                      reply -> tally.accept(sample(Sample.Kind.DELETE, old, dueNanos, reply))));
        });
  }

  private static Sample sample(Sample.Kind kind, int index, long dueNanos, Reply<?> reply) {
    return new Sample(kind, Population.name(index), dueNanos, Verdict.ofStatus(reply));
  }

  private static CompletableFuture<Reply<AccountClient.Created>> create(
      Stage stage, int thread, int index) {
    return owner(stage, thread, index).createDatabase(Population.name(index), Account.GROUP, "");
  }

  private static AccountClient owner(Stage stage, int thread, int index) {
    List<Account> accounts = stage.population().accounts();
    return accounts.get(index % accounts.size()).at(stage.workers().edge(thread, index));
  }
}
