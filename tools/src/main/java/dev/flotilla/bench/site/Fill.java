package dev.flotilla.bench.site;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.RateLimiter;
import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.client.AccountClient;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code flotilla bench fill}. */
@Command(
    name = "fill",
    description = {
      "Bring one site's share of a fleet's --databases into being, at most --rate a second in the"
          + " whole fleet.",
      "Run again, it goes on where it stopped."
    })
public final class Fill extends SiteCommand {
  private static final int CONFLICT = 409;
  private static final int SAVE_EVERY = 2_000;

  @Option(names = "--in-flight", description = "Databases that this site is making at a time.")
  int inFlight = 256;

  private final BlockingQueue<Inventory.Item> made = new LinkedBlockingQueue<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  @Override
  int run(Site site) throws InterruptedException, SQLException {
    Workers own = site.workers().only(this::isOwn);
    Workers others = site.workers().avoiding(name);
    BitSet done = site.inventory().numbers();
    int wanted = databases(site);
    RateLimiter pace = RateLimiter.create(workload.rate * site.share());
    Semaphore places = new Semaphore(inFlight);
    for (int next = done.nextClearBit(0);
        next < wanted && failure.get() == null;
        next = done.nextClearBit(next + 1)) {
      int number = next;
      Workers workers = livesAway(number) ? others : own;
      places.acquire();
      pace.acquire();
      CompletableFuture.supplyAsync(
              () -> make(workers, site.mix(), number), workers.thread(number).loop())
          .thenCompose(Function.identity())
          .thenAccept(made::add)
          .whenComplete((_, cause) -> {
            failure.compareAndSet(null, cause);
            places.release();
          });
      if (made.size() >= SAVE_EVERY) {
        save(site, done);
      }
    }
    places.acquire(inFlight);
    save(site, done);
    Throwable thrown = failure.get();
    if (thrown != null) {
      throw new IllegalStateException("the fill stopped: " + thrown.getMessage(), thrown);
    }
    return 0;
  }

  private int databases(Site site) {
    return (int) Math.ceil(workload.databases * site.share());
  }

  private void save(Site site, BitSet done) throws SQLException {
    List<Inventory.Item> items = new ArrayList<>();
    made.drainTo(items);
    site.inventory().add(items);
    items.forEach(item -> done.set(item.number()));
    terminal.progress(
        "%s: %s of %s"
            .formatted(Instant.now().getEpochSecond(), done.cardinality(), databases(site)));
  }

  private CompletableFuture<Inventory.Item> make(Workers workers, Mix mix, int number) {
    int edge = new SplittableRandom(number).nextInt(workers.edges().size());
    String awayAt = livesAway(number) ? workers.edges().get(edge).site() : "";
    AccountClient account = mix.account(number).at(workers.edge(number, edge));
    String name = mix.name(number);
    return workers
        .insist(number, () -> account.createDatabase(name, Account.GROUP, ""))
        .thenCompose(reply -> {
          boolean existed = reply.status() == CONFLICT;
          CompletableFuture<Inventory.Item> found =
              existed
                  ? find(workers, account, name, number, awayAt)
                  : completedFuture(
                      new Inventory.Item(
                          number, reply.value().database().id(), reply.value().token(), awayAt));
          return found.thenCompose(it ->
              Population.setUp(workers, number, mix.database(it), Mix.ballast(number), existed)
                  .thenApply(_ -> it));
        });
  }

  /** An earlier try, or an earlier process, made the database. */
  private static CompletableFuture<Inventory.Item> find(
      Workers workers, AccountClient account, String name, int number, String awayAt) {
    return workers
        .insist(number, () -> account.getDatabase(name))
        .thenCombine(
            workers.insist(number, () -> account.mintDatabaseToken(name, AccountClient.Grant.FULL)),
            (database, token) ->
                new Inventory.Item(number, database.value().id(), token.value(), awayAt));
  }
}
