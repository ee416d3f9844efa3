package dev.flotilla.bench.site;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.App;
import dev.flotilla.bench.app.Apps;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.AdminClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What each of a site's databases is, by its number. Of 12 million in all, 160,000 belong to one
 * account that every site shares, 12,000 hold 1 MB and at least 200 hold 40 MB.
 */
final class Mix {
  private static final String GIANT = "fleet-giant";
  private static final int GIANT_EVERY = 75;
  private static final int MEDIUM_EVERY = 1_000;
  private static final int LARGE_EVERY = 60_000;
  private static final int MEDIUM_KILOBYTES = 1_000;
  private static final int LARGE_KILOBYTES = 40_000;

  private final Workers workers;
  private final Workload workload;
  private final String site;
  private final String adminToken;
  private final List<Account> accounts;

  /** Creates the accounts that do not exist yet. */
  Mix(Workers workers, Workload workload, String site, String adminToken) {
    this.workers = workers;
    this.workload = workload;
    this.site = site;
    this.adminToken = adminToken;
    this.accounts =
        IntStream.rangeClosed(0, workload.accounts)
            .mapToObj(i -> open(i == 0 ? GIANT : "fleet-" + site + "-" + i))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
  }

  /** Creates the account if need be, and gets tokens for it. */
  CompletableFuture<Account> open(String slug) {
    AdminClient admin = workers.edge(0, 0).admin(adminToken);
    return workers
        .insist(0, () -> admin.createOrganization(slug, null))
        .thenCompose(_ -> workers.insist(0, () -> admin.mintApiToken(slug)))
        .thenApply(Reply::value)
        .thenCompose(token -> {
          AccountClient client = workers.edge(0, 0).account(slug, token);
          return workers
              .insist(0, () -> client.mintGroupToken(Account.GROUP, AccountClient.Grant.FULL))
              .thenApply(groupToken -> new Account(slug, token, groupToken.value()));
        });
  }

  List<Account> accounts() {
    return accounts;
  }

  String name(int number) {
    return site + "-" + number;
  }

  Account account(int number) {
    return accounts.get(number % GIANT_EVERY == 0 ? 0 : 1 + number % workload.accounts);
  }

  Database database(Inventory.Item item) {
    RandomGenerator random = new SplittableRandom(item.number());
    Account account = account(item.number());
    App app = Apps.choose(name(item.number()), workload.ownSchemas, random);
    String token = random.nextDouble() < workload.groupTokens ? account.groupToken() : item.token();
    return new Database(account, app, name(item.number()), item.id(), token, item.awayAt());
  }

  /** What makes a few databases large: attachments, which do not compress. */
  static List<Sql> ballast(int number) {
    List<Sql> sql = new ArrayList<>();
    boolean large = number % LARGE_EVERY == MEDIUM_EVERY / 2;
    if (large || number % MEDIUM_EVERY == 0) {
      sql.add(Sql.of("CREATE TABLE attachments (id INTEGER PRIMARY KEY, body BLOB NOT NULL)"));
      sql.add(
          Sql.of(
              "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)"
                  + " INSERT INTO attachments SELECT i, randomblob(1000) FROM n",
              large ? LARGE_KILOBYTES : MEDIUM_KILOBYTES));
    }
    return sql;
  }
}
