package dev.flotilla.bench.load;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.App;
import dev.flotilla.bench.app.Apps;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.AdminClient;
import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * The accounts and databases that a run queries. Database i is created at edge i mod n, its home,
 * and belongs to the thread of task i.
 */
public final class Population {
  private static final int BLOCKS_A_TRANSACTION = 40;
  private static final Pattern EXISTS = Pattern.compile("already exists|UNIQUE constraint failed");

  private final Workers workers;
  private final Workload workload;
  private final List<Account> accounts = new ArrayList<>();
  private final Database[] databases;

  /** Creates the accounts, under names that no other run uses. */
  public Population(Workers workers, Workload workload, String adminToken) {
    this.workers = workers;
    this.workload = workload;
    this.databases = new Database[workload.databases];
    String run = UUID.randomUUID().toString().substring(0, 8);
    for (int i = 0; i < workload.accounts; i++) {
      String slug = "bench-" + run + "-" + i;
      EdgeClient edge = workers.edge(0, i);
      String token = edge.admin(adminToken).createOrganization(slug, null).join().value();
      Reply<String> groupToken =
          edge.account(slug, token).mintGroupToken(Account.GROUP, AccountClient.Grant.FULL).join();
      accounts.add(new Account(slug, token, groupToken.value()));
    }
  }

  /** Of databases that exist already, and have not been written to since they were seeded. */
  public Population(
      Workers workers, Workload workload, List<Account> accounts, List<Database> databases) {
    this.workers = workers;
    this.workload = workload;
    this.accounts.addAll(accounts);
    this.databases = databases.toArray(Database[]::new);
  }

  public List<Account> accounts() {
    return accounts;
  }

  public List<Database> databases() {
    return Arrays.asList(databases);
  }

  /** The database, through the edge at its home. */
  public DatabaseClient client(int index) {
    return database(index).at(home(index));
  }

  public Database database(int index) {
    return databases[index];
  }

  public EdgeClient home(int index) {
    return workers.edge(index, index);
  }

  /** Creates every database, with its schema and rows. */
  public void fill() {
    workers.forEach(databases.length, this::create);
  }

  CompletableFuture<Void> create(int index) {
    RandomGenerator random = new SplittableRandom(workload.seed * databases.length + index);
    Account account = anyAccount(random);
    String name = workload.prefix + name(index);
    return workers
        .insist(index, () -> account.at(home(index)).createDatabase(name, Account.GROUP, name))
        .thenCompose(reply -> {
          databases[index] = adopt(account, reply.value(), random);
          return setUp(workers, index, databases[index], List.of(), /* triedBefore= */ false);
        });
  }

  /** The name of a database, which is also the idempotency key of its create. */
  public static String name(int index) {
    return "app-" + index;
  }

  Account anyAccount(RandomGenerator random) {
    return accounts.get(random.nextInt(accounts.size()));
  }

  /** Chooses a new database's app, and the kind of token that it is queried with. */
  Database adopt(Account account, AccountClient.Created created, RandomGenerator random) {
    App app = Apps.choose(created.database().name(), workload.ownSchemas, random);
    String token =
        random.nextDouble() < workload.groupTokens ? account.groupToken() : created.token();
    return new Database(
        account, app, created.database().name(), created.database().id(), token, /* awayAt= */ "");
  }

  public static CompletableFuture<Void> setUp(
      Workers workers, int index, Database database, List<Sql> more, boolean triedBefore) {
    List<Sql> sql = new ArrayList<>(database.app.migration());
    sql.addAll(database.app.seed(database.name));
    sql.addAll(more);
    return insert(workers, index, database, sql, triedBefore);
  }

  /** Adds blocks of rows to a database until it has this many. */
  public CompletableFuture<Void> grow(int index, int blocks) {
    Database database = databases[index];
    if (database.blocks >= blocks) {
      return CompletableFuture.completedFuture(null);
    }
    int first = database.blocks;
    database.blocks = Math.min(blocks, first + BLOCKS_A_TRANSACTION);
    List<Sql> sql = database.app.grow(database.name, first, database.blocks - 1);
    return insert(workers, index, database, sql, /* triedBefore= */ false)
        .thenCompose(_ -> grow(index, blocks));
  }

  /**
   * It is one transaction, so a repeat that finds its work proves that an earlier try committed.
   */
  private static CompletableFuture<Void> insert(
      Workers workers, int index, Database database, List<Sql> sql, boolean triedBefore) {
    AtomicBoolean doubtful = new AtomicBoolean(triedBefore);
    Supplier<CompletableFuture<Verdict>> attempt =
        () ->
            database
                .at(workers.edge(index, index))
                .transaction(sql)
                .thenApply(reply -> {
                  doubtful.compareAndSet(false, reply.unknown());
                  return doubtful.get() && alreadyExists(reply)
                      ? Verdict.RIGHT
                      : Verdict.ofQuery(reply, database.id);
                });
    return workers
        .retry(index, attempt, verdict -> verdict instanceof Verdict.Failed)
        .thenAccept(verdict -> {
          if (!(verdict instanceof Verdict.Right)) {
            throw new IllegalStateException("cannot set up " + database.name + ": " + verdict);
          }
          database.account.setUpWrites().increment();
        });
  }

  private static boolean alreadyExists(Reply<Answer> reply) {
    return reply.ok()
        && reply.value().failure().filter(e -> EXISTS.matcher(e.message()).find()).isPresent();
  }

  /** The shard of each database, by its name. */
  public Map<String, Integer> shards(String adminToken) {
    Map<String, Integer> shards = new ConcurrentHashMap<>();
    workers.forEach(
        databases.length,
        index -> {
          Database database = databases[index];
          AdminClient admin = home(index).admin(adminToken);
          return workers
              .insist(index, () -> admin.locate(database.account.slug(), database.name))
              .thenAccept(reply -> shards.put(database.name, reply.value().shard()));
        });
    return shards;
  }

  /** Deletes every database. The API has no way to delete the accounts. */
  public void clear() {
    workers.forEach(
        databases.length,
        index -> {
          Database database = databases[index];
          AccountClient account = database.account.at(home(index));
          return workers
              .insist(index, () -> account.deleteDatabase(database.name, "end-" + database.name))
              .thenApply(Reply::value);
        });
  }
}
