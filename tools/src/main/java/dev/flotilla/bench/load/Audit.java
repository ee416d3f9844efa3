package dev.flotilla.bench.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Query;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Tally;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The checks after a run: every write is still there, and each account was charged it once. */
public final class Audit {
  /** How far the platform's promise lets usage lag. */
  public static final Duration USAGE_LAG = Duration.ofSeconds(5);

  /**
   * Writes, over all accounts.
   *
   * @param made those known to have committed
   * @param doubtful those whose outcome is unknown, and that reading back did not find
   * @param counted what the accounts' usage says
   */
  public record Writes(long made, long doubtful, long counted) {
    public static Writes of(List<Charge> charges) {
      return new Writes(
          charges.stream().mapToLong(Charge::made).sum(),
          charges.stream().mapToLong(Charge::doubtful).sum(),
          charges.stream().mapToLong(Charge::counted).sum());
    }
  }

  /** One account's writes, and what its usage said before and after them. */
  public record Charge(String account, long made, long doubtful, long before, long after) {
    /** With the writes that another process made in the same account, at the same time. */
    public Charge with(Charge other) {
      return new Charge(
          account,
          made + other.made,
          doubtful + other.doubtful,
          Math.min(before, other.before),
          Math.max(after, other.after));
    }

    long counted() {
      return after - before;
    }

    public boolean addsUp() {
      return counted() >= made && counted() <= made + doubtful;
    }

    @Override
    public String toString() {
      return "%s made %s to %s writes, but its usage says %s"
          .formatted(account, made, made + doubtful, counted());
    }
  }

  private final Workers workers;
  private final Population population;
  private final Consumer<String> wrong;

  public Audit(Workers workers, Population population, Tally tally) {
    this(workers, population, tally::wrong);
  }

  public Audit(Workers workers, Population population, Consumer<String> wrong) {
    this.workers = workers;
    this.population = population;
    this.wrong = wrong;
  }

  /** Call it once the load has stopped, if the accounts were made for this run. */
  public Writes run(Duration usageLag) {
    List<Charge> charges = charges(Map.of(), usageLag);
    charges.stream().filter(charge -> !charge.addsUp()).map(Charge::toString).forEach(wrong);
    return Writes.of(charges);
  }

  /**
   * Reads the writes back, and leaves the judging of usage to the caller. It waits {@code usageLag}
   * out in full, because a double count can come late too.
   */
  public List<Charge> charges(Map<String, Long> countedBefore, Duration usageLag) {
    long settledNanos = System.nanoTime() + usageLag.toNanos();
    workers.forEach(population.databases().size(), this::readBack);
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(settledNanos - System.nanoTime()));
    AtomicLongMap<String> made = AtomicLongMap.create();
    AtomicLongMap<String> doubtful = AtomicLongMap.create();
    for (Database database : population.databases()) {
      made.addAndGet(database.account.slug(), database.model.committedWrites());
      doubtful.addAndGet(database.account.slug(), database.model.doubtfulWrites());
    }
    Map<String, Long> counted = counted();
    return population.accounts().stream()
        .map(account ->
            new Charge(
                account.slug(),
                made.get(account.slug()) + account.setUpWrites().sum(),
                doubtful.get(account.slug()) + account.doubtfulSetUpWrites().sum(),
                countedBefore.getOrDefault(account.slug(), 0L),
                requireNonNull(counted.get(account.slug()))))
        .toList();
  }

  /** The writes in each account's usage. */
  public Map<String, Long> counted() {
    Map<String, Long> counted = new ConcurrentHashMap<>();
    workers.forEach(
        population.accounts().size(),
        index -> {
          Account account = population.accounts().get(index);
          return workers
              .insist(index, account.at(workers.edge(index, index))::usage)
              .thenAccept(reply -> counted.put(account.slug(), reply.value().writes()));
        });
    return counted;
  }

  private CompletableFuture<?> readBack(int index) {
    Database database = population.database(index);
    CompletableFuture<?> done = completedFuture(null);
    for (int owner : database.model.ownersToReadBack()) {
      done = done.thenCompose(_ -> readBack(index, owner));
    }
    return done;
  }

  private CompletableFuture<Void> readBack(int index, int owner) {
    Database database = population.database(index);
    return workers
        .retry(
            index,
            () -> new Query.Listing(database, owner).send(workers.edge(index, index)),
            verdict -> verdict instanceof Verdict.Failed)
        .thenAccept(verdict -> {
          if (verdict instanceof Verdict.Failed(String code, boolean _)) {
            throw new IllegalStateException("cannot read " + database.name + " back: " + code);
          }
          if (verdict instanceof Verdict.Wrong(String reason)) {
            wrong.accept(database.name + ", after the run: " + reason);
          }
        });
  }
}
