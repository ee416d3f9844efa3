package dev.flotilla.bench.site;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.App;
import dev.flotilla.bench.app.Apps;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Model;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.Reply;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The databases that every site reads and writes. They are made for one run, in an account of their
 * own: each site makes those that live at it, and then looks all of them up.
 */
final class SharedDatabases {
  private static final String CHARGE_PREFIX = "database ";

  private final Workers workers;
  private final Workload workload;
  private final Account account;
  private final Ranking ranking;
  private final String site;
  private final Database[] databases;

  /** {@code workers} reach only the site's own edges. */
  SharedDatabases(
      Workers workers, Workload workload, Account account, Ranking ranking, String site) {
    this.workers = workers;
    this.workload = workload;
    this.account = account;
    this.ranking = ranking;
    this.site = site;
    this.databases = new Database[ranking.shared()];
  }

  List<Database> open() {
    workers.forEach(
        databases.length,
        index -> livesHere(index) ? make(index) : CompletableFuture.completedFuture(null));
    workers.forEach(databases.length, this::find);
    return List.of(databases);
  }

  /**
   * This site's writes to each, and the entries that it read back. No site knows the others'
   * writes, so only the sum of all their records shows that none was lost or made twice.
   */
  List<Audit.Charge> charges() {
    return List.of(databases).stream()
        .map(it ->
            new Audit.Charge(
                CHARGE_PREFIX + it.name,
                it.model.committedWrites(),
                it.model.doubtfulWrites(),
                /* before= */ 0,
                it.model.writesSeen()))
        .toList();
  }

  static boolean isOfDatabase(Audit.Charge charge) {
    return charge.account().startsWith(CHARGE_PREFIX);
  }

  static String describe(Audit.Charge charge) {
    return "%s had %s to %s writes, but holds %s"
        .formatted(
            charge.account(), charge.made(), charge.made() + charge.doubtful(), charge.after());
  }

  private CompletableFuture<?> make(int index) {
    String name = Population.name(index);
    return workers
        .insist(index, () -> client(index).createDatabase(name, Account.GROUP, name))
        .thenApply(Reply::value)
        .thenCompose(created -> {
          Database database = database(index, created.database().id(), created.token());
          return Population.setUp(workers, index, database, List.of(), /* triedBefore= */ false);
        });
  }

  private CompletableFuture<?> find(int index) {
    String name = Population.name(index);
    return await(index, () -> client(index).getDatabase(name))
        .thenAcceptBoth(
            await(index, () -> client(index).mintDatabaseToken(name, AccountClient.Grant.FULL)),
            (found, token) -> databases[index] = database(index, found.id(), token));
  }

  /** The site that makes it may be later than this one. */
  private <T> CompletableFuture<T> await(int index, Supplier<CompletableFuture<Reply<T>>> call) {
    return workers.retry(index, call, reply -> !reply.ok()).thenApply(Reply::value);
  }

  private Database database(int index, String id, String ownToken) {
    RandomGenerator random = new SplittableRandom(index);
    String name = Population.name(index);
    App app = Apps.choose(name, workload.ownSchemas, random);
    String token = random.nextDouble() < workload.groupTokens ? account.groupToken() : ownToken;
    String awayAt = livesHere(index) ? "" : ranking.home(index);
    return new Database(account, app, name, id, token, awayAt, Model.shared());
  }

  private boolean livesHere(int index) {
    return ranking.home(index).equals(site);
  }

  private AccountClient client(int index) {
    return account.at(workers.edge(index, index));
  }
}
