package dev.flotilla.bench.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One account's writes to a growing set of databases. A repeat of a write changes nothing, so each
 * is repeated until it is acknowledged, and the right usage is known exactly. Any thread may call.
 *
 * <p>An ordinary write inserts one row, and a marked one two. Usage's rows less its writes are thus
 * the marked writes that it has counted, which times a single write amid thousands.
 */
final class TenantWrites {
  private static final Sql TABLE =
      Sql.of("CREATE TABLE IF NOT EXISTS events (id INTEGER PRIMARY KEY, at INTEGER)");
  private static final String INSERT = "INSERT OR IGNORE INTO events VALUES (?, unixepoch())";
  private static final Duration POLL = Duration.ofMillis(10);

  /** Marks start at random moments, so that they do not fall into step with hosts' reports. */
  private static final int LONGEST_GAP_MILLIS = 200;

  private record Target(int index, String id, AtomicInteger rows) {}

  private final Workers workers;
  private final Population population;
  private final Account account;
  private final Tally tally;
  private final List<Target> targets = new ArrayList<>();
  private final AtomicLong transactions = new AtomicLong();
  private final AtomicLong rows = new AtomicLong();

  TenantWrites(Workers workers, Population population, Account account, Tally tally) {
    this.workers = workers;
    this.population = population;
    this.account = account;
    this.tally = tally;
  }

  long transactions() {
    return transactions.get();
  }

  long rows() {
    return rows.get();
  }

  /** The id of each database, by name. */
  synchronized Map<String, String> ids() {
    return targets.stream().collect(toMap(target -> Population.name(target.index()), Target::id));
  }

  /** Makes a new database's first write. Later ones may then choose it. */
  CompletableFuture<Void> adopt(int index, String id) {
    Target target = new Target(index, id, new AtomicInteger());
    return write(target, 1).thenRun(() -> add(target));
  }

  CompletableFuture<Void> writeAny() {
    Target target = anyTarget();
    return target == null ? completedFuture(null) : write(target, 1);
  }

  private synchronized void add(Target target) {
    targets.add(target);
  }

  private synchronized @Nullable Target anyTarget() {
    return targets.isEmpty()
        ? null
        : targets.get(ThreadLocalRandom.current().nextInt(targets.size()));
  }

  private CompletableFuture<Void> write(Target target, int count) {
    List<Sql> sql = new ArrayList<>();
    if (target.rows().get() == 0) {
      sql.add(TABLE);
    }
    for (int i = 0; i < count; i++) {
      sql.add(Sql.of(INSERT, target.rows().incrementAndGet()));
    }
    transactions.incrementAndGet();
    rows.addAndGet(count);
    return insist(target, sql).thenAccept(_ -> {});
  }

  private CompletableFuture<Answer> insist(Target target, List<Sql> sql) {
    String name = Population.name(target.index());
    DatabaseClient client =
        population.home(target.index()).database(account.slug(), name, account.groupToken());
    return workers
        .retry(
            target.index(),
            () -> client.transaction(sql),
            reply -> Verdict.ofQuery(reply, target.id()) instanceof Verdict.Failed)
        .thenApply(reply -> {
          if (Verdict.ofQuery(reply, target.id()) instanceof Verdict.Wrong(String reason)) {
            tally.wrong(name + ": " + reason);
          }
          return reply.value();
        });
  }

  /**
   * Makes one marked write after another, on a thread of its own, and times each one's counting.
   */
  CompletableFuture<Waits.Summary> measureLagUntil(long endNanos) {
    return CompletableFuture.supplyAsync(() -> measureLag(endNanos), Thread::startVirtualThread);
  }

  private Waits.Summary measureLag(long endNanos) {
    Waits lags = new Waits();
    for (int marks = 0; System.nanoTime() - endNanos < 0; ) {
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(ThreadLocalRandom.current().nextInt(LONGEST_GAP_MILLIS)));
      Target target = anyTarget();
      if (target != null) {
        write(target, 2).join();
        lags.add(nanosUntilCounted(++marks));
      }
    }
    return lags.summary();
  }

  private long nanosUntilCounted(int marks) {
    long startNanos = System.nanoTime();
    AccountClient client = account.at(population.home(marks));
    for (long waited = 0; ; waited = System.nanoTime() - startNanos) {
      Reply<AccountClient.Usage> usage = client.usage().join();
      if (usage.ok() && usage.value().rowsWritten() - usage.value().writes() >= marks) {
        return System.nanoTime() - startNanos;
      }
      if (waited > Audit.USAGE_LAG.toNanos()) {
        tally.wrong("a write was not counted within " + Audit.USAGE_LAG.toSeconds() + " s");
        return waited;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** Checks that each database has every row. Call it once the writes have ended. */
  void readBack() {
    workers.forEach(
        targets.size(),
        position -> {
          Target target = targets.get(position);
          List<List<Long>> expected = List.of(List.of(target.rows().longValue()));
          return insist(target, List.of(Sql.of("SELECT count(*) FROM events")))
              .thenAccept(answer -> {
                if (!answer.rows(0).rows().equals(expected)) {
                  tally.wrong(target + " has " + answer.rows(0).rows() + " rows");
                }
              });
        });
  }
}
