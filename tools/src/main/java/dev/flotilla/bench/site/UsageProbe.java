package dev.flotilla.bench.site;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.App;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Query;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Doors;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Times single writes from their acknowledgement until their account's usage shows them. Nothing
 * else writes in that account, and one write is under way at a time. The time includes the round
 * trip to the ledger that reads the count, and up to one pause between two reads.
 */
final class UsageProbe {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration REST = Duration.ofMillis(500);

  private final Workers workers;
  private final Doors doors;
  private final Account account;
  private final List<Database> databases;
  private final Consumer<Sample> samples;
  private final RandomGenerator random = new SplittableRandom();

  UsageProbe(Workers workers, Doors doors, Population own, Consumer<Sample> samples) {
    this.workers = workers;
    this.doors = doors;
    this.account = own.accounts().getFirst();
    this.databases = own.databases();
    this.samples = samples;
  }

  /** Probes until it is interrupted. */
  void run() throws InterruptedException {
    while (true) {
      Thread.sleep(REST);
      Database database = databases.get(random.nextInt(databases.size()));
      if (Query.anyWrite(database, random).send(edge()).join() instanceof Verdict.Right) {
        long acknowledgedNanos = System.nanoTime();
        while (counted() < made()) {
          Thread.sleep(PAUSE);
        }
        samples.accept(
            new Sample(Sample.Kind.USAGE_LAG, database.name, acknowledgedNanos, Verdict.RIGHT));
      } else {
        settle(database);
      }
    }
  }

  /** A write in doubt must be found out, or its count would later pass for another's. */
  private void settle(Database database) {
    for (int owner = 1; owner <= App.OWNERS; owner++) {
      int listed = owner;
      workers
          .retry(
              0,
              () -> new Query.Listing(database, listed).send(edge()),
              Verdict.Failed.class::isInstance)
          .join();
    }
  }

  private long made() {
    return account.setUpWrites().sum()
        + databases.stream().mapToLong(database -> database.model.committedWrites()).sum();
  }

  private long counted() {
    Reply<AccountClient.Usage> reply = account.at(edge()).usage().join();
    return reply.ok() ? reply.value().writes() : 0;
  }

  private EdgeClient edge() {
    return workers.edge(0, doors.home(0));
  }
}
