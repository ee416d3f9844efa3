package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Pacer;
import dev.flotilla.bench.measure.StoreMeter;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows whether one large, careless tenant gets exact usage on time, and leaves orphans. */
@Command(
    name = "big-tenant",
    description =
        "One account writes to all its databases while it creates them. 30%% of the creates are"
            + " repeated or cut off, and the sequencer is killed meanwhile.")
public final class BigTenant extends Scenario {
  /**
   * Databases, counted three ways.
   *
   * @param orphans the objects that shards hold beyond the databases that are listed
   */
  record Databases(long listed, long inUsage, long objects, long orphans) {}

  record Counter(long made, long inUsage) {}

  /**
   * @param usageLag from a write's acknowledgement until a poll of usage has shown it
   */
  record Figures(
      Map<String, Integer> creates,
      int sequencerKills,
      Databases databases,
      Counter writes,
      Counter rowsWritten,
      Waits.Summary usageLag,
      StoreMeter.Window store,
      List<String> wrongAnswers) {}

  @Mixin StoreMeter store = new StoreMeter();

  @Option(names = "--seconds", description = "The time over which the creates are spread.")
  int seconds = 80;

  @Option(names = "--sequencer-kills", description = "How often to kill the sequencer.")
  int sequencerKills = 3;

  BigTenant() {
    workload.accounts = 1;
  }

  @Override
  Outcome run(Stage stage) throws IOException, InterruptedException, SQLException {
    checkArgument(seconds > 0, "--seconds must be at least 1");
    Account account = stage.population().accounts().getFirst();
    Tally tally = new Tally(workload.timeout());
    FlakyCreates creates = new FlakyCreates(stage.workers(), stage.population(), account, tally);
    TenantWrites writes = new TenantWrites(stage.workers(), stage.population(), account, tally);
    long objectsBefore = objects(stage.fleet().status());
    StoreMeter.Reading start = store.read();

    terminal.progress("Creating " + workload.databases + " databases, and writing to them");
    AtomicInteger next = new AtomicInteger();
    AtomicLong createNanos = new AtomicLong(System.nanoTime());
    long gapNanos = Duration.ofSeconds(seconds).toNanos() / workload.databases;
    Pacer creating =
        new Pacer(
            stage.workers().thread(0).loop(),
            () -> createNanos.addAndGet(gapNanos),
            _ -> {
              int index = next.getAndIncrement();
              return index < workload.databases
                  ? creates.create(index).thenCompose(id -> writes.adopt(index, id))
                  : completedFuture(null);
            });
    Pacer writing =
        new Pacer(
            stage.workers().thread(1).loop(),
            Pacer.poisson(System.nanoTime(), workload.rate, new SplittableRandom(workload.seed)),
            _ -> writes.writeAny());
    long endNanos = createNanos.get() + gapNanos * workload.databases;
    creating.start();
    writing.start();
    CompletableFuture<Waits.Summary> lag = writes.measureLagUntil(endNanos);
    killSequencers(stage.fleet(), endNanos);
    creating.stop().join();
    writing.stop().join();
    Waits.Summary usageLag = lag.join();
    StoreMeter.Window operations = store.since(start);

    terminal.progress("Counting");
    stage.fleet().awaitHealth();
    Thread.sleep(Audit.USAGE_LAG);
    writes.readBack();
    AccountClient client = account.at(stage.population().home(0));
    AccountClient.Usage usage = client.usage().join().value();
    long listed = checkList(client.listDatabases().join().value(), writes.ids(), tally);
    long objects = objects(stage.fleet().status()) - objectsBefore;
    if (usage.writes() != writes.transactions() || usage.rowsWritten() != writes.rows()) {
      tally.wrong("usage is not what was written");
    }
    if (usage.databases() != listed || objects != listed) {
      tally.wrong("the list, usage and the shards disagree on the number of databases");
    }
    Tally.Summary findings = tally.summary();
    return new Outcome(
        new Figures(
            creates.counts(),
            sequencerKills,
            new Databases(listed, usage.databases(), objects, objects - listed),
            new Counter(writes.transactions(), usage.writes()),
            new Counter(writes.rows(), usage.rowsWritten()),
            usageLag,
            operations,
            findings.wrongExamples()),
        findings.wrongAnswers());
  }

  /** Each kill cuts off the creates that are between the store, the feed and their shards. */
  private void killSequencers(LocalFleet fleet, long endNanos)
      throws IOException, InterruptedException {
    for (int left = sequencerKills; left > 0; left--) {
      Thread.sleep(Duration.ofNanos((endNanos - System.nanoTime()) / (left + 1)));
      fleet.awaitHealth();
      List<Node> sequencer = List.of(fleet.node(fleet.status().required("sequencer").asText()));
      fleet.kill(sequencer);
      fleet.start(sequencer);
    }
    while (System.nanoTime() - endNanos < 0) {
      Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
    }
  }

  /** The list must have each database once, with its id, and besides them only abandoned ones. */
  private long checkList(List<AccountClient.Database> list, Map<String, String> ids, Tally tally) {
    Map<String, String> unlisted = new HashMap<>(ids);
    for (AccountClient.Database database : list) {
      if (!unlisted.remove(database.name(), database.id())
          && !database.name().startsWith(FlakyCreates.ABANDONED_PREFIX)) {
        tally.wrong("the list has " + database + ", which no create gave");
      }
    }
    unlisted.keySet().forEach(name -> tally.wrong("the list lacks " + name));
    return list.size();
  }

  private static long objects(JsonNode status) {
    return LocalFleet.dataShards(status).mapToLong(s -> s.required("databases").asLong()).sum();
  }
}
