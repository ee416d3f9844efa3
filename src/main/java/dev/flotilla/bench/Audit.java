package dev.flotilla.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.client.AccountClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The checks after a run: every write is still there, and each account was charged it once. */
final class Audit {
  /** How far the platform's promise lets usage lag. */
  static final Duration USAGE_LAG = Duration.ofSeconds(5);

  /**
   * Writes, over all accounts.
   *
   * @param made those known to have committed
   * @param doubtful those whose outcome is unknown, and that reading back did not find
   * @param counted what the accounts' usage says
   */
  record Writes(long made, long doubtful, long counted) {}

  private final Workers workers;
  private final Population population;
  private final Tally tally;

  Audit(Workers workers, Population population, Tally tally) {
    this.workers = workers;
    this.population = population;
    this.tally = tally;
  }

  /**
   * Call it once the load has stopped. What it finds wrong goes to the tally. It waits {@code
   * usageLag} out in full, because a double count can come late too.
   */
  Writes run(Duration usageLag) {
    long settledNanos = System.nanoTime() + usageLag.toNanos();
    workers.forEach(population.databases().size(), this::readBack);
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(settledNanos - System.nanoTime()));
    return compareUsage();
  }

  private CompletableFuture<?> readBack(int index) {
    Database database = population.database(index);
    CompletableFuture<?> done = completedFuture(null);
    for (int owner = 1; database.model.written() && owner <= App.OWNERS; owner++) {
      int listed = owner;
      done = done.thenCompose(_ -> readBack(index, listed));
    }
    return done;
  }

  private CompletableFuture<Void> readBack(int index, int owner) {
    Database database = population.database(index);
    return workers
        .retry(
            index,
            () -> new Query.Listing(database, owner).send(population.home(index)),
            verdict -> verdict instanceof Verdict.Failed)
        .thenAccept(verdict -> {
          if (verdict instanceof Verdict.Failed(String code, boolean _)) {
            throw new IllegalStateException("cannot read " + database.name + " back: " + code);
          }
          if (verdict instanceof Verdict.Wrong(String reason)) {
            tally.wrong(database.name + ", after the run: " + reason);
          }
        });
  }

  private Writes compareUsage() {
    AtomicLongMap<String> made = AtomicLongMap.create();
    AtomicLongMap<String> doubtful = AtomicLongMap.create();
    for (Database database : population.databases()) {
      made.addAndGet(database.account.slug(), database.model.committedWrites());
      doubtful.addAndGet(database.account.slug(), database.model.doubtfulWrites());
    }
    long countedInAll = 0;
    for (Account account : population.accounts()) {
      long least = made.addAndGet(account.slug(), account.setUpWrites().sum());
      long most = least + doubtful.addAndGet(account.slug(), account.doubtfulSetUpWrites().sum());
      AccountClient client = account.at(population.home(0));
      long counted = population.insist(0, client::usage).join().value().writes();
      if (counted < least || counted > most) {
        tally.wrong(
            "%s made %d to %d writes, but its usage says %d"
                .formatted(account.slug(), least, most, counted));
      }
      countedInAll += counted;
    }
    return new Writes(made.sum(), doubtful.sum(), countedInAll);
  }
}
